package dev.tiller.server.gateway;

import dev.tiller.core.model.Registration;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** What a gateway knows about one connection of one worker incarnation. */
final class Session {
  static final long NO_RENEWAL = Long.MIN_VALUE;

  final WorkerConnection connection;
  final Registration registration;
  final AssignmentSender assignments = new AssignmentSender();

  /** The latest report of each task that is not in a batch yet. */
  final Long2ObjectMap<TaskReport> reports = new Long2ObjectLinkedOpenHashMap<>(0);

  /** The latest renewal that is not in a batch yet. */
  long renewalRequestId = NO_RENEWAL;

  boolean disconnected;
  boolean primary;

  /** For a standby connection, the server of the primary one; otherwise 0. */
  int primaryServerId;

  /** The key under which the gateway finds this session for pushes, or -1. */
  int indexedWorkerId = -1;

  long heardNanos;

  private @Nullable WorkerInfo matchedInfo;

  Session(WorkerConnection connection, Registration registration) {
    this.connection = connection;
    this.registration = registration;
  }

  /** Returns the worker's record if this incarnation holds it. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable WorkerState findWorker(ClusterState state) {
    WorkerState worker = state.findWorker(indexedWorkerId);
    if (worker == null
        || (worker.info() != matchedInfo
            && !worker.info().getName().equals(connection.getWorkerName()))) {
      worker = state.findWorker(connection.getWorkerName());
    }
    return worker != null && worker.incarnation() == registration.getIncarnation() ? worker : null;
  }

  /** Returns whether {@code worker} holds what this session registered. */
  @SuppressWarnings("ReferenceEquality")
  boolean isRegistered(WorkerState worker) {
    if (worker.info() != matchedInfo && worker.info().equals(registration.getInfo())) {
      matchedInfo = worker.info();
    }
    return worker.info() == matchedInfo;
  }

  WorkerSession toMessage(WorkerState worker) {
    return WorkerSession.newBuilder()
        .setWorkerId(worker.id())
        .setIncarnation(registration.getIncarnation())
        .build();
  }

  void sendMessage(GatewayMessage.Builder message) {
    connection.sendToWorker(message.build());
  }
}
