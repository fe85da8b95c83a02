package dev.tiller.server.gateway;

import dev.tiller.core.model.Member;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Takeover;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.concurrent.Pacer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Serves this server's worker connections: forwards renewals and reports, and sends assignments and
 * grants. Public methods are thread-safe; the rest runs on the gateway's executor.
 */
public final class Gateway {
  /** A primary connection without a renewal for this long is reported as disconnected. */
  private static final long SILENCE_NANOS = 5_000_000_000L;

  private static final long SCAN_INTERVAL_NANOS = 1_000_000_000;
  private static final long IGNORED_MEMORY_NANOS = 10_000_000_000L;
  private static final int MAX_PENDING_REPORTS = 65_536;

  /** Few starts wait for a worker's message, so under load they are handled in batches. */
  private static final long INBOX_INTERVAL_NANOS = 5_000_000;

  private static final int EVENTS_PER_DRAIN = 256;

  /**
   * The server's view of the cluster.
   *
   * @param failedServerIds peers whose workers should move to their standby connections
   */
  public record View(boolean serving, List<Member> members, List<Integer> failedServerIds) {}

  private final int serverId;
  private final Executor executor;
  private final GatewayHost host;
  private final BatchSender batches;
  private final CoalescedTask pushTask;
  private final CoalescedTask tickTask;
  private final CoalescedTask drainTask;
  private final Pacer inboxPacer;
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final Map<WorkerConnection, Session> sessions = new LinkedHashMap<>();
  private final Int2ObjectMap<Session> primariesByWorkerId = new Int2ObjectOpenHashMap<>();
  private ClusterState state = ClusterState.EMPTY;
  private View view = new View(false, List.of(), List.of());
  private GatewayMessage statusMessage;
  private long scannedNanos;
  private volatile ClusterState latestState = ClusterState.EMPTY;
  private volatile long latestStateNanos;
  private volatile View latestView = view;
  private volatile int primaryWorkerCount;
  private volatile boolean renewalsIgnored;
  private volatile long renewalsIgnoredNanos;
  private long lastIgnoredNanos;
  private boolean grantedSinceIgnored;

  public Gateway(int serverId, Executor executor, GatewayHost host) {
    this.serverId = serverId;
    this.executor = executor;
    this.host = host;
    this.batches = new BatchSender(host, executor, () -> latestState, this::sendGrants);
    this.pushTask = new CoalescedTask(executor, this::pushAssignments);
    this.tickTask = new CoalescedTask(executor, this::handleTick);
    this.drainTask = new CoalescedTask(executor, this::drainInbox);
    this.inboxPacer = new Pacer(INBOX_INTERVAL_NANOS, 8, host.readNanos());
    this.statusMessage = createStatusMessage(serverId, view);
    this.scannedNanos = host.readNanos();
  }

  public void onMessage(WorkerConnection connection, WorkerMessage message) {
    queueEvent(() -> handleMessage(connection, message));
  }

  public void onClosed(WorkerConnection connection) {
    queueEvent(() -> closeSession(connection));
  }

  private void queueEvent(Runnable event) {
    inbox.add(event);
    if (inboxPacer.tryAcquire(host.readNanos())) {
      drainTask.scheduleRun();
    }
  }

  private void drainInbox() {
    for (int count = 0; count < EVENTS_PER_DRAIN; count++) {
      Runnable event = inbox.poll();
      if (event == null) {
        return;
      }
      event.run();
    }
    drainTask.scheduleRun();
  }

  public void setState(ClusterState newState) {
    latestState = newState;
    latestStateNanos = host.readNanos();
    // A server that is catching up has no workers to push to. The tick covers the first one.
    if (primaryWorkerCount > 0) {
      pushTask.scheduleRun();
    }
  }

  public void setView(View newView) {
    if (!newView.equals(latestView)) {
      latestView = newView;
      executor.execute(() -> changeView(newView));
    }
  }

  public void handleTimers() {
    tickTask.scheduleRun();
  }

  public int getPrimaryWorkerCount() {
    return primaryWorkerCount;
  }

  /**
   * Returns for how long the leader has been confirming batches without applying their renewals.
   */
  public long getUngrantedNanos() {
    return renewalsIgnored ? host.readNanos() - renewalsIgnoredNanos : 0;
  }

  /** A new leader does not answer for the renewals that its predecessor ignored. */
  public void forgetIgnoredRenewals() {
    renewalsIgnored = false;
  }

  private void handleMessage(WorkerConnection connection, WorkerMessage message) {
    if (message.hasRegistration()) {
      openSession(connection, message.getRegistration());
      return;
    }
    Session session = sessions.get(connection);
    if (session == null) {
      return;
    }
    switch (message.getKindCase()) {
      case RENEW -> handleRenewal(session, message.getRenew());
      case REPORTS -> handleReports(session, message.getReports().getReportsList());
      case STANDBY -> {
        demoteSession(session);
        session.primaryServerId = message.getStandby().getPrimaryServerId();
        offerTakeover(session);
      }
      default -> {}
    }
  }

  private void openSession(WorkerConnection connection, Registration registration) {
    Session existing = sessions.get(connection);
    if (existing == null || !existing.registration.equals(registration)) {
      closeSession(connection);
      String problem = Registrations.findProblem(registration, connection.getWorkerName());
      if (problem != null) {
        sendRefusal(connection, problem);
        return;
      }
      sessions.put(connection, new Session(connection, registration));
    }
    connection.sendToWorker(statusMessage);
  }

  private void closeSession(WorkerConnection connection) {
    Session session = sessions.remove(connection);
    if (session != null) {
      // No grant could be sent, and the renewal could register an incarnation that has ended.
      session.renewalRequestId = Session.NO_RENEWAL;
      if (session.primary && isIndexed(session) && view.serving()) {
        reportDisconnection(session);
      }
      demoteSession(session);
    }
  }

  private void reportDisconnection(Session session) {
    session.disconnected = true;
    batches.queueRenewal(session, true);
  }

  private void demoteSession(Session session) {
    session.primary = false;
    if (isIndexed(session)) {
      primariesByWorkerId.remove(session.indexedWorkerId);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isIndexed(Session session) {
    return primariesByWorkerId.get(session.indexedWorkerId) == session;
  }

  private void indexSession(Session session, WorkerState worker) {
    if (session.indexedWorkerId != worker.id() && isIndexed(session)) {
      primariesByWorkerId.remove(session.indexedWorkerId);
    }
    session.indexedWorkerId = worker.id();
    primariesByWorkerId.put(worker.id(), session);
  }

  private void handleRenewal(Session session, Renew renew) {
    boolean promoted = !session.primary;
    session.primary = true;
    session.primaryServerId = 0;
    session.disconnected = false;
    session.heardNanos = host.readNanos();
    session.renewalRequestId = renew.getRequestId();
    if (promoted || renew.getAssignmentVersion() == 0) {
      session.assignments.resetVersion(renew.getAssignmentVersion());
    }
    pushAssignments();
    WorkerState worker = session.findWorker(state);
    if (worker != null && !isIndexed(session)) {
      indexSession(session, worker);
      session.assignments.sendIfUrgent(session, state, worker, null);
    }
    batches.queueRenewal(session, promoted);
  }

  private void handleReports(Session session, List<TaskReport> reports) {
    for (TaskReport report : reports) {
      TaskReport pending = session.reports.get(report.getTaskId());
      if (pending == null
          ? session.reports.size() < MAX_PENDING_REPORTS
          : pending.getStopReason() == StopReason.NONE) {
        session.reports.put(report.getTaskId(), report);
      }
    }
    batches.queueReports(session);
  }

  /** A grant names the assignment version of a state in which its renewal has applied. */
  private void sendGrants(List<BatchSender.Renewal> renewals, long sequence) {
    pushAssignments();
    for (BatchSender.Renewal renewal : renewals) {
      Session session = renewal.session();
      WorkerState worker = session.findWorker(state);
      if (!sessions.containsKey(session.connection)) {
        continue;
      }
      if (worker == null) {
        sendRefusal(session.connection, "another live agent uses this worker's name");
      } else if (sequence == 0 || state.getRenewalSequence(worker.id()) < sequence) {
        retryRenewal(renewal);
      } else {
        grantedSinceIgnored = true;
        if (session.primary) {
          indexSession(session, worker);
        }
        session.assignments.sendIfNewer(session, state, worker);
        session.sendMessage(
            GatewayMessage.newBuilder()
                .setGrant(
                    Grant.newBuilder()
                        .setRequestId(renewal.requestId())
                        .setAssignmentVersion(worker.assignmentVersion())
                        .addAllFailedServerIds(view.failedServerIds())));
      }
    }
  }

  private void retryRenewal(BatchSender.Renewal renewal) {
    lastIgnoredNanos = host.readNanos();
    grantedSinceIgnored = false;
    if (!renewalsIgnored) {
      renewalsIgnoredNanos = lastIgnoredNanos;
      renewalsIgnored = true;
    }
    Session session = renewal.session();
    if (session.renewalRequestId == Session.NO_RENEWAL) {
      session.renewalRequestId = renewal.requestId();
    }
    batches.queueRenewal(session, false);
  }

  private static void sendRefusal(WorkerConnection connection, String reason) {
    connection.sendToWorker(
        GatewayMessage.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build());
  }

  @SuppressWarnings("ReferenceEquality")
  private void pushAssignments() {
    long publishedNanos = latestStateNanos;
    ClusterState previous = state;
    state = latestState;
    if (state.getWorkers() == previous.getWorkers()) {
      return;
    }
    state
        .getWorkers()
        .forEachChangedKey(
            previous.getWorkers(),
            workerId -> {
              Session session = primariesByWorkerId.get(workerId);
              WorkerState worker = session == null ? null : session.findWorker(state);
              if (session != null && worker != null) {
                session.assignments.sendIfUrgent(
                    session, state, worker, previous.findWorker(workerId));
              }
            });
    host.recordAssignmentLatency(host.readNanos() - publishedNanos);
  }

  private void changeView(View newView) {
    View previous = view;
    view = newView;
    boolean statusChanged =
        view.serving() != previous.serving() || !view.members().equals(previous.members());
    statusMessage = createStatusMessage(serverId, view);
    for (Session session : sessions.values()) {
      if (statusChanged) {
        session.connection.sendToWorker(statusMessage);
      }
      if (statusChanged || !previous.failedServerIds().contains(session.primaryServerId)) {
        offerTakeover(session);
      }
    }
  }

  private void offerTakeover(Session session) {
    if (view.serving() && view.failedServerIds().contains(session.primaryServerId)) {
      session.sendMessage(
          GatewayMessage.newBuilder()
              .setTakeover(Takeover.newBuilder().setPrimaryServerId(session.primaryServerId)));
    }
  }

  private void handleTick() {
    pushAssignments();
    drainInbox();
    long nowNanos = host.readNanos();
    batches.handleTimers(nowNanos);
    primaryWorkerCount = primariesByWorkerId.size();
    // Workers leave a gateway that grants nothing, so their silence does not clear the leader.
    long memoryNanos = grantedSinceIgnored ? SCAN_INTERVAL_NANOS / 2 : IGNORED_MEMORY_NANOS;
    if (renewalsIgnored && nowNanos - lastIgnoredNanos > memoryNanos) {
      renewalsIgnored = false;
    }
    long elapsedNanos = nowNanos - scannedNanos;
    if (elapsedNanos < SCAN_INTERVAL_NANOS) {
      return;
    }
    scannedNanos = nowNanos;
    // Workers were not silent while this server was paused or out of service.
    boolean trustworthy = view.serving() && elapsedNanos < 2 * SCAN_INTERVAL_NANOS;
    for (Session session : List.copyOf(primariesByWorkerId.values())) {
      if (!trustworthy) {
        session.heardNanos = nowNanos;
      } else if (nowNanos - session.heardNanos > SILENCE_NANOS) {
        reportDisconnection(session);
        session.heardNanos = nowNanos;
      }
    }
  }

  private static GatewayMessage createStatusMessage(int serverId, View view) {
    return GatewayMessage.newBuilder()
        .setStatus(
            GatewayStatus.newBuilder()
                .setServerId(serverId)
                .setServing(view.serving())
                .addAllMembers(view.members()))
        .build();
  }
}
