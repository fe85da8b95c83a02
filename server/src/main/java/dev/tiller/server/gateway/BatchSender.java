package dev.tiller.server.gateway;

import static dev.tiller.server.gateway.BatchWeights.MAX_BATCH_WEIGHT;
import static dev.tiller.server.gateway.BatchWeights.REGISTRATION_WEIGHT;
import static dev.tiller.server.gateway.BatchWeights.REPORT_WEIGHT;

import com.google.common.collect.Iterables;
import dev.tiller.core.controller.commands.EarlierTaskReports;
import dev.tiller.core.decision.TaskIdFloors;
import dev.tiller.core.model.EarlierTask;
import dev.tiller.core.model.LostConnection;
import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.ReportsApplied;
import dev.tiller.server.admission.Acceptance;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Collects sessions' renewals and reports into batches for the leader. Renewals go first, so that
 * no backlog of reports or probe results outlasts a lease. A session waits in each queue at most
 * once, so memory is bounded by the number of workers and tasks.
 */
final class BatchSender {
  /** Of a server. With several shards, each may have half as many. */
  private static final int MAX_BATCHES_IN_FLIGHT = 4;

  /**
   * Applies instead behind a full batch, when waiting would not make the next one larger. The
   * shards divide it.
   */
  private static final int MAX_FULL_BATCHES_IN_FLIGHT = 16;

  /**
   * The renewals of stalled batches are late once the leader resumes. So after this long without a
   * new batch, one with recent renewals may exceed MAX_BATCHES_IN_FLIGHT.
   */
  private static final long STALLED_FLUSH_INTERVAL_NANOS = Timeouts.MAX_COMMAND_DELAY_NANOS / 4;

  /**
   * A batch is as late as its oldest renewal, so an older one is dropped. A worker that stays with
   * this gateway replaces its queued renewal sooner.
   */
  private static final long MAX_RENEWAL_WAIT_NANOS = 2_500_000_000L;

  /** The rest of a batch is left to reports, so that renewals cannot starve them. */
  private static final int MAX_RENEWAL_WEIGHT = 800;

  /** A change of status rewrites the worker's attributes, and a batch must fit in one entry. */
  private static final int ATTRIBUTE_BYTES_PER_WEIGHT = 1024;

  /**
   * A renewal alone waits up to this long for others, so that an idle cluster writes few entries.
   */
  private static final long RENEWAL_DELAY_NANOS = 150_000_000;

  /** Reports that are held for longer wait for their session's next renewal or report. */
  private static final long MAX_HOLD_NANOS = 1_000_000_000;

  /** More than a worker runs and remembers. */
  private static final int MAX_EARLIER_TASK_COUNT = 8192;

  /** The batch holds the last of the session's reports up to {@code requestId}. */
  private record ReportRequest(Session session, long requestId) {}

  /** Gets the renewals of a batch once its entry, {@code sequence}, has applied. */
  interface Listener {
    void onBatchApplied(List<Renewal> renewals, long sequence, boolean expired);
  }

  private final int serverId;
  private final int maxInFlightCount;
  private final int maxFullInFlightCount;
  private final GatewayHost host;
  private final Executor executor;
  private final Supplier<ClusterState> stateSupplier;
  private final Listener listener;
  private final CoalescedTask flushTask;
  private final SequencedSet<Session> renewalQueue = new LinkedHashSet<>();
  private final SequencedMap<Session, ProbeResult> probeResults = new LinkedHashMap<>();
  private final SequencedSet<Session> reportQueue = new LinkedHashSet<>();

  /** Since when each session's reports have been ahead of this server's state. */
  private final Map<Session, Long> heldNanosBySession = new LinkedHashMap<>();

  private int inFlightCount;
  private boolean lastBatchFull;
  private boolean urgent;
  private long flushedNanos;

  BatchSender(
      int serverId,
      int shardCount,
      GatewayHost host,
      Executor executor,
      Supplier<ClusterState> stateSupplier,
      Listener listener) {
    this.serverId = serverId;
    this.maxInFlightCount = MAX_BATCHES_IN_FLIGHT / Math.min(shardCount, 2);
    this.maxFullInFlightCount =
        Math.max(MAX_FULL_BATCHES_IN_FLIGHT / shardCount, 3 * maxInFlightCount);
    this.host = host;
    this.executor = executor;
    this.stateSupplier = stateSupplier;
    this.listener = listener;
    this.flushTask = new CoalescedTask(executor, this::flush);
    this.flushedNanos = host.readNanos();
  }

  /** Queues the session's renewal or disconnection. */
  void queueRenewal(Session session, boolean isUrgent) {
    renewalQueue.add(session);
    if (isUrgent) {
      scheduleFlush();
    }
  }

  /** Replaces the session's queued result. The batch adds the ids of the worker and the server. */
  void queueProbeResult(Session session, ProbeResult result) {
    probeResults.put(session, result);
    scheduleFlush();
  }

  void queueReports(Session session) {
    reportQueue.add(session);
    scheduleFlush();
  }

  boolean hasHeldReports() {
    return !heldNanosBySession.isEmpty();
  }

  /** Queues the held reports that {@code state} has caught up with. */
  void releaseReports(ClusterState state) {
    if (heldNanosBySession.isEmpty()) {
      return;
    }
    long nowNanos = host.readNanos();
    heldNanosBySession
        .entrySet()
        .removeIf(held -> {
          boolean isReached = held.getKey().assignments.isWorkerInHistory(state);
          if (isReached) {
            queueReports(held.getKey());
          }
          return isReached || nowNanos - held.getValue() > MAX_HOLD_NANOS;
        });
  }

  private void scheduleFlush() {
    urgent = true;
    flushTask.scheduleRun();
  }

  void handleTimers(long nowNanos) {
    // All shards flush in the same tick, so that their batches can share an entry.
    if (!renewalQueue.isEmpty()
        && Math.floorDiv(nowNanos, RENEWAL_DELAY_NANOS)
            != Math.floorDiv(flushedNanos, RENEWAL_DELAY_NANOS)) {
      urgent = true;
      flush();
    }
    if (!renewalQueue.isEmpty()
        && nowNanos - flushedNanos >= STALLED_FLUSH_INTERVAL_NANOS
        && inFlightCount < maxFullInFlightCount) {
      flushedNanos = nowNanos;
      sendBatch(stateSupplier.get());
    }
  }

  private void flush() {
    while (urgent && inFlightCount < (lastBatchFull ? maxFullInFlightCount : maxInFlightCount)) {
      flushedNanos = host.readNanos();
      sendBatch(stateSupplier.get());
      urgent = !renewalQueue.isEmpty() || !probeResults.isEmpty() || !reportQueue.isEmpty();
    }
  }

  private void sendBatch(ClusterState state) {
    WorkerBatch.Builder batch = WorkerBatch.newBuilder();
    List<Renewal> renewals = new ArrayList<>();
    List<ReportRequest> reportRequests = new ArrayList<>();
    int weight = 0;
    while (weight < MAX_RENEWAL_WEIGHT && !renewalQueue.isEmpty()) {
      weight += addRenewal(renewalQueue.removeFirst(), state, batch, renewals);
    }
    while (weight < MAX_RENEWAL_WEIGHT && !probeResults.isEmpty()) {
      Map.Entry<Session, ProbeResult> first = probeResults.pollFirstEntry();
      weight += addProbeResult(first.getKey(), first.getValue(), state, batch);
    }
    while (weight < MAX_BATCH_WEIGHT && !reportQueue.isEmpty()) {
      Session session = reportQueue.removeFirst();
      // Another history may have given the same ids to other tasks.
      if (!session.assignments.isWorkerInHistory(state)) {
        heldNanosBySession.putIfAbsent(session, flushedNanos);
        continue;
      }
      int reportWeight =
          addReports(session, state, batch, Math.ceilDiv(MAX_BATCH_WEIGHT - weight, REPORT_WEIGHT));
      weight += reportWeight;
      if (reportWeight > 0 && session.reports.isEmpty() && session.reportRequestId != 0) {
        reportRequests.add(new ReportRequest(session, session.reportRequestId));
      }
    }
    lastBatchFull = weight >= MAX_RENEWAL_WEIGHT;
    if (weight == 0) {
      return;
    }
    inFlightCount++;
    host.submitBatch(
        batch.build(),
        renewals.stream()
            .map(Renewal::acceptance)
            .min(Comparator.comparingLong(acceptance -> acceptance.nanos() - flushedNanos))
            .orElse(new Acceptance(state.getSequence(), flushedNanos)),
        (sequence, expired) ->
            executor.execute(() -> {
              inFlightCount--;
              listener.onBatchApplied(renewals, sequence, expired);
              if (!expired) {
                reportRequests.forEach(BatchSender::confirmReports);
              }
              flush();
            }));
  }

  private static void confirmReports(ReportRequest request) {
    request
        .session()
        .sendMessage(
            GatewayMessage.newBuilder()
                .setReportsApplied(ReportsApplied.newBuilder().setRequestId(request.requestId())));
  }

  /** Returns the weight that was added. */
  private int addRenewal(
      Session session, ClusterState state, WorkerBatch.Builder batch, List<Renewal> renewals) {
    WorkerState worker = session.findWorker(state);
    int weight = 0;
    Renewal renewal = session.queuedRenewal;
    session.queuedRenewal = null;
    if (renewal != null && flushedNanos - renewal.acceptance().nanos() > MAX_RENEWAL_WAIT_NANOS) {
      executor.execute(() -> listener.onBatchApplied(List.of(renewal), 0, true));
    } else if (renewal != null
        && worker != null
        && session.isRegistered(worker)
        && !TaskIdFloors.mustRaiseTaskIds(
            state, session.connection.getWorkerName(), session.registration.getFormerIdBase())) {
      renewals.add(renewal);
      batch.addRenewals(
          session
              .toMessage(worker)
              .setRequestId(renewal.requestId())
              .setTermsSequence(
                  state.getClusterInfo().getFormerPromiseTermsCount() == 0
                      ? 0
                      : renewal.termsSequence())
              .setObservedSequence(renewal.observedSequence()));
      weight += BatchWeights.getRenewalWeight(worker);
    } else if (renewal != null && session.connection.checkAuthorization()) {
      renewals.add(renewal);
      batch.addRegistrations(
          session.registration.toBuilder()
              .setRequestId(renewal.requestId())
              .setObservedSequence(renewal.observedSequence())
              .setNameKnown(state.findWorker(session.connection.getWorkerName()) != null));
      weight += REGISTRATION_WEIGHT;
    }
    if (weight > 0) {
      // In the batch that registers a worker, its volumes are known before it gets a task.
      weight += session.volumes.addDifferences(state, batch);
      weight += addEarlierTasks(session, state, batch);
    }
    if (worker != null && (session.disconnected || session.lost)) {
      addDisconnection(session, worker, batch);
      weight += BatchWeights.STATUS_CHANGE_WEIGHT;
    }
    session.disconnected = false;
    session.lost = false;
    return weight == 0
        ? 0
        : weight + session.registration.getSerializedSize() / ATTRIBUTE_BYTES_PER_WEIGHT;
  }

  /** Returns the weight that was added. */
  private static int addEarlierTasks(
      Session session, ClusterState state, WorkerBatch.Builder batch) {
    if (session.earlierTasks.isEmpty()) {
      return 0;
    }
    List<EarlierTask> tasks =
        session.earlierTasks.stream()
            .limit(MAX_EARLIER_TASK_COUNT)
            .filter(task -> EarlierTaskReports.isUnrecorded(state, task))
            .toList();
    if (!tasks.isEmpty()) {
      batch
          .addEarlierTaskReportsBuilder()
          .setWorkerName(session.connection.getWorkerName())
          .addAllTasks(tasks);
    }
    return tasks.size() * REPORT_WEIGHT;
  }

  /** Returns the weight that was added. */
  private int addProbeResult(
      Session session, ProbeResult result, ClusterState state, WorkerBatch.Builder batch) {
    WorkerState worker = session.findWorker(state);
    if (worker == null) {
      return 0;
    }
    batch.addProbeResults(
        result.toBuilder().mergeSession(session.toMessage(worker).build()).setServerId(serverId));
    return BatchWeights.STATUS_CHANGE_WEIGHT
        + session.registration.getSerializedSize() / ATTRIBUTE_BYTES_PER_WEIGHT;
  }

  private void addDisconnection(Session session, WorkerState worker, WorkerBatch.Builder batch) {
    WorkerSession.Builder message =
        session
            .toMessage(worker)
            .setRequestId(session.lastRequestId)
            .setObservedSequence(session.disconnectedSequence);
    if (session.disconnected) {
      batch.addDisconnections(message);
    } else {
      batch.addLostConnections(
          LostConnection.newBuilder()
              .setSession(message)
              .setServerId(serverId)
              .setConnectionCount(session.primary ? 1 + session.standbyCount : 0));
    }
  }

  /** Returns the weight that was added. */
  private int addReports(
      Session session, ClusterState state, WorkerBatch.Builder batch, int maxCount) {
    // Reports of an incarnation that was superseded still free its slots early.
    WorkerState current = session.findWorker(state);
    WorkerState named =
        current != null ? current : state.findWorker(session.connection.getWorkerName());
    if (named == null || session.reports.isEmpty()) {
      session.reports.clear();
      return 0;
    }
    WorkerReports.Builder reports = WorkerReports.newBuilder().setSession(session.toMessage(named));
    Iterables.limit(Iterables.consumingIterable(session.reports.values()), maxCount)
        .forEach(reports::addReports);
    batch.addReports(reports);
    if (!session.reports.isEmpty()) {
      reportQueue.add(session);
    }
    return reports.getReportsCount() * REPORT_WEIGHT;
  }
}
