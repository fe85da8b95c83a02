package dev.tiller.server.gateway;

import dev.tiller.protocol.wire.GatewayMessage;

/** An ordered connection to an authenticated worker. Compared by identity. */
public interface WorkerConnection {
  /** Returns the only worker for which this connection may act. */
  String getWorkerName();

  /** Returns whether the connection's key still stands for that worker, and closes it if not. */
  boolean checkAuthorization();

  /** Never blocks. If the message cannot be delivered, the connection must close. */
  void sendToWorker(GatewayMessage message);
}
