package dev.tiller.server.gateway;

import dev.tiller.core.model.EarlierTask;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a gateway knows about one connection of one worker incarnation. */
final class Session {
  final WorkerConnection connection;
  final Registration registration;
  final AssignmentSender assignments;
  final VolumeSync volumes;
  final ProbeState probe = new ProbeState();

  /** The latest report of each task that is not in a batch yet. */
  final Long2ObjectMap<TaskReport> reports = new Long2ObjectLinkedOpenHashMap<>(0);

  /** The latest renewal that is not in a batch yet. */
  @Nullable Renewal queuedRenewal;

  /** Those of the latest renewal. */
  List<EarlierTask> earlierTasks = List.of();

  long lastRequestId;

  /** Of the latest TaskReports, which is answered once all {@link #reports} have applied. */
  long reportRequestId;

  /** The worker's other connections, as of its last renewal. */
  int standbyCount;

  /** The close of this connection, which is not the worker's only one, is not in a batch yet. */
  boolean lost;

  /** The latest sequence that the worker was told. */
  long sentSequence;

  boolean disconnected;
  long disconnectedSequence;
  boolean closed;

  /** Changed only by {@link SessionIndex}. */
  volatile boolean primary;

  /** For a standby connection, the server of the primary one; otherwise 0. */
  int primaryServerId;

  /** The key under which the gateway finds this session for pushes, or -1. */
  int indexedWorkerId = -1;

  long heardNanos;

  private @Nullable WorkerInfo matchedInfo;
  private @Nullable Worker authorizedRecord;

  Session(
      WorkerConnection connection,
      Registration registration,
      LaunchVerifier launchVerifier,
      PeerContents peerContents) {
    this.connection = connection;
    this.registration = registration;
    this.volumes =
        new VolumeSync(
            connection.getWorkerName(),
            registration.getIncarnation(),
            registration.getFormerIdBase(),
            connection::sendToWorker);
    this.assignments = new AssignmentSender(connection, launchVerifier, peerContents);
  }

  /** Returns the worker's record if this incarnation and key hold it. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable WorkerState findWorker(ClusterState state) {
    WorkerState worker = state.findWorker(indexedWorkerId);
    if (worker == null
        || (worker.info() != matchedInfo
            && !worker.info().getName().equals(connection.getWorkerName()))) {
      worker = state.findWorker(connection.getWorkerName());
    }
    if (worker != null && worker.worker() != authorizedRecord) {
      authorizedRecord = connection.checkAuthorization() ? worker.worker() : null;
    }
    return worker != null
            && authorizedRecord != null
            && worker.incarnation() == registration.getIncarnation()
        ? worker
        : null;
  }

  /** Returns whether {@code worker} holds what this session registered. */
  @SuppressWarnings("ReferenceEquality")
  boolean isRegistered(WorkerState worker) {
    if (worker.info() != matchedInfo && worker.info().equals(registration.getInfo())) {
      matchedInfo = worker.info();
    }
    return worker.info() == matchedInfo;
  }

  WorkerSession.Builder toMessage(WorkerState worker) {
    return WorkerSession.newBuilder()
        .setWorkerId(worker.id())
        .setIncarnation(registration.getIncarnation());
  }

  void sendMessage(GatewayMessage.Builder message) {
    connection.sendToWorker(message.build());
  }
}
