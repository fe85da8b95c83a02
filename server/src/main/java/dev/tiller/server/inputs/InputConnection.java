package dev.tiller.server.inputs;

import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.GatewayMessage;

/** A connection on which an authenticated worker asks for inputs. Compared by identity. */
public interface InputConnection {
  String getWorkerName();

  /** Returns whether the connection's key is the worker's in {@code state}. Thread-safe. */
  boolean isAuthorizedIn(ClusterState state);

  /** A standby connection gets a task's inputs only until the task has started. Thread-safe. */
  boolean isStandby();

  /** Never blocks. Runs {@code onWritten}, on any thread, once the socket has taken the message. */
  void sendInputs(GatewayMessage message, Runnable onWritten);

  void closeOnLimit(String reason);
}
