package dev.tiller.server.gateway;

import dev.tiller.client.TokenBucket;
import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.LaunchRequest;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.Takeover;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.server.admission.Acceptance;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.gateway.Gateway.View;
import dev.tiller.server.gateway.WorkerChange.Urgency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Serves the connections of a part of the workers: forwards renewals and reports, and sends
 * assignments and grants. Private methods run on the shard's executor; the others are thread-safe.
 */
final class GatewayShard {

  private static final long SCAN_INTERVAL_NANOS = 1_000_000_000;
  private static final int MAX_PENDING_REPORTS = 65_536;

  /** Few starts wait for a worker's message, so under load they are handled in batches. */
  private static final long INBOX_INTERVAL_NANOS = 5_000_000;

  private static final int EVENTS_PER_DRAIN = 256;

  /** The first assignments are written before further ones are built. */
  private static final int CHANGES_PER_PUSH = 256;

  private final int serverId;
  private final Executor executor;
  private final GatewayHost host;
  private final BatchSender batches;
  private final HeldRenewals heldRenewals;
  private final Disconnections disconnections;
  private final WorkerProbes probes;
  private final CoalescedTask pushTask;
  private final CoalescedTask tickTask;
  private final CoalescedTask drainTask;
  private final TokenBucket inboxPacer;
  private final IgnoredRenewals ignoredRenewals;
  private final HeardDatacenters heardDatacenters;
  private final Inbox inbox;
  private final Queue<WorkerChange> changes = new ConcurrentLinkedQueue<>();
  private final DeferredChanges deferredChanges = new DeferredChanges();
  private final Map<WorkerConnection, Session> sessions = new LinkedHashMap<>();
  private final LaunchRequests launchRequests = new LaunchRequests();
  private final LaunchVerifier launchVerifier = new LaunchVerifier();
  private final PeerContents peerContents = new PeerContents();
  private final SessionIndex index = new SessionIndex();
  private ClusterState state = ClusterState.EMPTY;
  private View view = View.INITIAL;
  private boolean hasServed;
  private long servingSinceNanos;
  private long scannedNanos;
  private volatile ClusterState latestState = ClusterState.EMPTY;
  private volatile long latestStateNanos;
  private volatile int primaryWorkerCount;
  private volatile boolean hasSubscribers;
  private volatile boolean isAwaitingState;

  /** The limits of a server are divided among its {@code shardCount} shards. */
  GatewayShard(
      int serverId,
      int shardCount,
      Executor executor,
      GatewayHost host,
      IgnoredRenewals ignoredRenewals,
      HeardDatacenters heardDatacenters) {
    this.heardDatacenters = heardDatacenters;
    this.ignoredRenewals = ignoredRenewals;
    this.serverId = serverId;
    this.executor = executor;
    this.host = host;
    this.inbox = new Inbox(executor);
    this.batches =
        new BatchSender(serverId, shardCount, host, executor, () -> latestState, this::sendGrants);
    this.disconnections = new Disconnections(batches);
    this.probes = new WorkerProbes(shardCount, host, batches);
    this.heldRenewals = new HeldRenewals(host);
    this.pushTask = new CoalescedTask(executor, this::pushAssignments);
    this.tickTask = new CoalescedTask(executor, this::handleTick);
    this.drainTask = new CoalescedTask(executor, this::drainInbox);
    this.inboxPacer = new TokenBucket(INBOX_INTERVAL_NANOS * shardCount, 8, host.readNanos());
    this.scannedNanos = host.readNanos();
  }

  void onMessage(WorkerConnection connection, WorkerMessage message) {
    inbox.addMessage(message, () -> handleMessage(connection, message));
    scheduleDrain();
  }

  void onClosed(WorkerConnection connection) {
    inbox.addEvent(() -> closeSession(connection));
    scheduleDrain();
  }

  private void scheduleDrain() {
    if (inboxPacer.tryAcquire(host.readNanos())) {
      drainTask.scheduleRun();
    }
  }

  private void drainInbox() {
    if (inbox.runEvents(EVENTS_PER_DRAIN)) {
      drainTask.scheduleRun();
    } else {
      announceAwaitedState();
    }
  }

  /** The shard reads {@code newState} at its next push, message or tick. */
  void setState(ClusterState newState, long nowNanos) {
    latestState = newState;
    latestStateNanos = nowNanos;
  }

  /** The shard reads {@code change} at its next push or tick. */
  void queueChange(WorkerChange change) {
    changes.add(change);
  }

  /** Only {@link Session#primary} may be read on another thread. */
  @Nullable Session findSession(int workerId) {
    return index.findSession(workerId);
  }

  void schedulePush() {
    if (hasSubscribers) {
      pushTask.scheduleRun();
    }
  }

  void setView(View newView) {
    executor.execute(() -> changeView(newView));
  }

  void handleTimers() {
    tickTask.scheduleRun();
  }

  int getPrimaryWorkerCount() {
    return primaryWorkerCount;
  }

  boolean hasSubscribers() {
    return hasSubscribers;
  }

  /** Returns whether a worker's message waits for a later state, whichever workers that changes. */
  boolean isAwaitingState() {
    return isAwaitingState;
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
      case REPORTS -> handleReports(session, message.getReports());
      case VOLUME_INVENTORY -> session.volumes.recordInventory(message.getVolumeInventory());
      case STANDBY -> handleStandby(session, message.getStandby());
      case LAUNCH_REQUEST -> handleLaunchRequest(session, message.getLaunchRequest());
      case PROBE -> probes.recordAnswer(state, session, message.getProbe());
      case LEAVE -> session.standbyCount = 0;
      default -> {}
    }
  }

  private void openSession(WorkerConnection connection, Registration registration) {
    Session session = sessions.get(connection);
    if (session == null || !session.registration.equals(registration)) {
      closeSession(connection);
      String problem = Registrations.findProblem(registration, connection.getWorkerName());
      if (problem != null) {
        sendRefusal(connection, problem);
        return;
      }
      session = new Session(connection, registration, launchVerifier, peerContents);
      sessions.put(connection, session);
    }
    sendStatus(session, false);
  }

  private void closeSession(WorkerConnection connection) {
    Session session = sessions.remove(connection);
    if (session != null) {
      // No grant could be sent, and the renewal could register an incarnation that has ended.
      session.queuedRenewal = null;
      heldRenewals.dropRenewal(session);
      launchRequests.dropRequest(session);
      if (index.containsSession(session) && view.serving()) {
        disconnections.reportClose(session, latestState.getSequence());
      }
      index.removeSession(session);
      session.closed = true;
    }
  }

  private void handleStandby(Session session, Standby standby) {
    index.setPrimary(session, false);
    session.primaryServerId = standby.getPrimaryServerId();
    session.assignments.recordStandby(standby);
    if (session.assignments.isSubscribed()) {
      pushAssignments();
      indexSession(session, false);
    } else {
      // The worker may have left the history of these reports.
      session.reports.clear();
      index.removeSession(session);
    }
    offerTakeover(session);
  }

  private void handleLaunchRequest(Session session, LaunchRequest request) {
    pushAssignments();
    if (hasServed) {
      launchRequests.addRequest(session, request, state);
    } else {
      session.assignments.sendLaunches(state, null, request);
    }
  }

  /** Starts or continues the session's assignments. A promotion ends the deferral of changes. */
  private void indexSession(Session session, boolean promoted) {
    WorkerState worker = session.findWorker(state);
    // A restarted server's snapshot may hold a key that it has since revoked.
    if (worker != null && hasServed) {
      WorkerState checked = index.containsSession(session) && !promoted ? worker : null;
      index.addSession(session, worker.id());
      session.assignments.sendIfUrgent(state, worker, checked);
    }
  }

  private void handleRenewal(Session session, Renew renew) {
    boolean promoted = !session.primary;
    index.setPrimary(session, true);
    session.standbyCount = renew.getStandbyCount();
    session.primaryServerId = 0;
    session.disconnected = false;
    session.heardNanos = host.readNanos();
    heardDatacenters.recordRenewal(
        session.registration.getInfo().getDatacenter(), session.heardNanos);
    pushAssignments();
    session.lastRequestId = renew.getRequestId();
    session.earlierTasks = renew.getEarlierTasksList();
    long observedSequence =
        renew.hasObservedSequence()
            ? Math.min(renew.getObservedSequence(), session.sentSequence)
            : session.sentSequence;
    var renewal =
        new Renewal(
            session,
            renew.getRequestId(),
            observedSequence,
            renew.getTermsSequence(),
            new Acceptance(state.getSequence(), session.heardNanos));
    session.assignments.recordRenewal(renew);
    indexSession(session, promoted);
    probes.recordRenewal(state, session);
    if (session.assignments.isWorkerInHistory(state)) {
      heldRenewals.dropRenewal(session);
      if (!requestEarlierTasks(session, renew)) {
        queueRenewal(renewal, promoted || renew.getUrgent());
      }
    } else {
      heldRenewals.holdRenewal(renewal, renew.getPosition());
    }
  }

  /**
   * A worker's first renewal in an epoch permits the release of the hold, so it must list the
   * earlier tasks. Returns whether this one does not, and an assignment makes the worker send
   * another.
   */
  private boolean requestEarlierTasks(Session session, Renew renew) {
    WorkerState worker =
        renew.getOmitsEarlierTasks()
                && renew.getPosition().getSequence() < state.getClusterInfo().getEpochSequence()
                && hasServed
            ? session.findWorker(state)
            : null;
    if (worker != null) {
      session.assignments.sendIfNewer(state, worker);
    }
    return worker != null;
  }

  private void queueRenewal(Renewal renewal, boolean urgent) {
    renewal.session().queuedRenewal = renewal;
    batches.queueRenewal(renewal.session(), urgent);
    if (!renewal.session().reports.isEmpty()) {
      batches.queueReports(renewal.session());
    }
  }

  private void handleReports(Session session, TaskReports reports) {
    session.reportRequestId = reports.getRequestId();
    if (reports.hasPosition()) {
      session.assignments.recordPosition(reports.getPosition());
    }
    for (TaskReport report : reports.getReportsList()) {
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
  private void sendGrants(List<Renewal> renewals, long sequence, boolean expired) {
    pushAssignments();
    long nowNanos = host.readNanos();
    // A leader that finds recent renewals late, as with a fast clock, lets the leases run out.
    // One that this server accepted while it was behind is late by its own outdated timestamp.
    long recentNanos = Math.min(Timeouts.STALL_NANOS, nowNanos - servingSinceNanos);
    if (expired
        && view.serving()
        && renewals.stream()
            .allMatch(renewal -> nowNanos - renewal.acceptance().nanos() < recentNanos)) {
      ignoredRenewals.recordIgnoredRenewal(nowNanos);
    }
    for (Renewal renewal : renewals) {
      Session session = renewal.session();
      if (session.closed) {
        continue;
      }
      WorkerState worker = session.findWorker(state);
      if (worker != null && sequence != 0 && state.getRenewalSequence(worker.id()) >= sequence) {
        sendGrant(renewal, worker);
      } else if (expired || predatesRecord(renewal)) {
        sendStatus(session, true);
      } else if (worker == null) {
        sendRefusal(session.connection, describeRefusal(session));
      } else {
        ignoredRenewals.recordDeclinedRenewal(state, worker.id(), nowNanos);
        if (session.queuedRenewal == null) {
          session.queuedRenewal = renewal;
        }
        batches.queueRenewal(session, false);
      }
    }
  }

  private boolean predatesRecord(Renewal renewal) {
    WorkerState named = state.findWorker(renewal.session().connection.getWorkerName());
    return named != null && renewal.observedSequence() < named.worker().getStatusSequence();
  }

  private String describeRefusal(Session session) {
    return state.findWorker(session.connection.getWorkerName()) == null
        ? "the cluster has removed this worker, or its state budget admits no further worker"
        : "another live agent uses this worker's name, or the state budget does not admit its"
            + " attributes";
  }

  private void sendGrant(Renewal renewal, WorkerState worker) {
    Session session = renewal.session();
    ignoredRenewals.recordGrant();
    if (session.primary) {
      index.addSession(session, worker.id());
    }
    session.assignments.sendIfNewer(state, worker);
    session.assignments.recordGrant();
    session.sentSequence = Math.max(session.sentSequence, state.getSequence());
    Grant.Builder grant =
        Grant.newBuilder()
            .setRequestId(renewal.requestId())
            .setAssignmentVersion(worker.assignmentVersion())
            .setRenewalSequence(state.getRenewalSequence(worker.id()))
            .setSequence(session.sentSequence)
            .setPosition(Histories.getPosition(state))
            .setPrefersStandby(host.prefersOtherServers())
            .setPromiseTerms(state.getClusterInfo().getPromiseTerms())
            .addAllRestartPolicies(RestartPolicyUpdates.listUpdates(state, worker))
            .addAllFailedServerIds(view.failedServerIds());
    HistoryPosition contained =
        session.assignments.findContainedPosition(state, grant.getPosition());
    if (contained != null) {
      grant
          .setContainedPosition(contained)
          .addAllIntermediatePositions(Histories.listIntermediatePositions(state, contained));
    }
    session.sendMessage(GatewayMessage.newBuilder().setGrant(grant));
  }

  private void sendStatus(Session session, boolean renewalExpired) {
    session.sentSequence = Math.max(session.sentSequence, latestState.getSequence());
    session.sendMessage(
        GatewayMessage.newBuilder()
            .setStatus(
                GatewayStatus.newBuilder()
                    .setServerId(serverId)
                    .setProtocolLevel(Gateway.PROTOCOL_LEVEL)
                    .setServing(view.serving())
                    .setPrefersStandby(host.prefersOtherServers())
                    .setWorkerCount(latestState.getWorkers().size())
                    .addAllMembers(view.members())
                    .setSequence(session.sentSequence)
                    .setRenewalExpired(renewalExpired)));
  }

  private static void sendRefusal(WorkerConnection connection, String reason) {
    connection.sendToWorker(
        GatewayMessage.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build());
  }

  private void pushAssignments() {
    long publishedNanos = latestStateNanos;
    advanceState();
    if (changes.isEmpty()) {
      return;
    }
    WorkerChange change;
    for (int count = 0; count < CHANGES_PER_PUSH && (change = changes.poll()) != null; count++) {
      advanceState();
      pushChange(change);
    }
    if (!changes.isEmpty()) {
      pushTask.scheduleRun();
    }
    host.recordAssignmentLatency(host.readNanos() - publishedNanos);
  }

  @SuppressWarnings("ReferenceEquality")
  private void advanceState() {
    if (state != latestState) {
      state = latestState;
      batches.releaseReports(state);
      launchRequests.answerRequests(state);
      announceAwaitedState();
    }
  }

  private void pushChange(WorkerChange change) {
    if (change.revokesKey()) {
      checkAuthorizations(Objects.requireNonNull(change.old()).info().getName());
    }
    Session session = index.findSession(change.workerId());
    WorkerState worker = session == null ? null : session.findWorker(state);
    if (session != null && worker != null) {
      if (change.urgency() == Urgency.PRIMARY) {
        deferredChanges.addChange(session, change, host.readNanos());
      }
      if (change.urgency() != Urgency.PRIMARY || session.primary) {
        session.assignments.sendIfUrgent(
            state, worker, change.urgency() == Urgency.NONE ? worker : change.old());
      }
    }
    probes.recordChange(state, change, session);
  }

  @SuppressWarnings("ReferenceEquality")
  private void announceAwaitedState() {
    isAwaitingState = batches.hasHeldReports() || launchRequests.hasHeldRequests();
    // The dispatcher may have passed this shard before the announcement.
    if (isAwaitingState && state != latestState) {
      schedulePush();
    }
  }

  /** A revoked key loses its silent connections too. */
  private void checkAuthorizations(String workerName) {
    sessions.keySet().stream()
        .filter(connection -> connection.getWorkerName().equals(workerName))
        .forEach(WorkerConnection::checkAuthorization);
  }

  private void changeView(View newView) {
    View previous = view;
    view = newView;
    hasServed |= view.serving();
    servingSinceNanos = previous.serving() ? servingSinceNanos : host.readNanos();
    boolean statusChanged =
        view.serving() != previous.serving() || !view.members().equals(previous.members());
    for (Session session : sessions.values()) {
      if (statusChanged) {
        sendStatus(session, false);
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
    long tickNanos = host.readNanos();
    inbox.addEvent(() -> probes.reportTimeouts(view.serving(), tickNanos));
    drainInbox();
    long nowNanos = host.readNanos();
    deferredChanges.sendLateChanges(
        state, nowNanos, session -> probes.watchLaunches(state, session));
    probes.handleTick(state, sessions.values(), nowNanos);
    heldRenewals.checkRenewals(state, renewal -> queueRenewal(renewal, true));
    batches.handleTimers(nowNanos);
    announceAwaitedState();
    primaryWorkerCount = index.getPrimaryCount();
    hasSubscribers = !index.isEmpty();
    long elapsedNanos = nowNanos - scannedNanos;
    if (elapsedNanos < SCAN_INTERVAL_NANOS) {
      return;
    }
    scannedNanos = nowNanos;
    // Workers were not silent while this server was paused or out of service.
    boolean trustworthy = view.serving() && elapsedNanos < 2 * SCAN_INTERVAL_NANOS;
    // Nor is a worker silent whose renewal waits in the inbox.
    inbox.addEvent(() -> scanSessions(trustworthy && view.serving(), nowNanos));
    drainInbox();
  }

  /** Every message that arrived before {@code nowNanos} has been handled. */
  private void scanSessions(boolean trustworthy, long nowNanos) {
    disconnections.reportClosedPrimaries(nowNanos);
    for (Session session : sessions.values()) {
      if (!index.containsSession(session)) {
        indexIfVacant(session);
      } else if (!trustworthy) {
        session.heardNanos = nowNanos;
      } else if (session.primary) {
        disconnections.reportIfSilent(session, latestState.getSequence(), nowNanos);
      }
    }
    probes.scanSessions(state, sessions.values(), nowNanos);
  }

  /** A standby may have subscribed before this server knew its worker, and does not repeat that. */
  private void indexIfVacant(Session session) {
    WorkerState worker =
        !session.primary && session.assignments.isSubscribed() ? session.findWorker(state) : null;
    Session indexed = worker == null ? null : index.findSession(worker.id());
    if (worker != null && (indexed == null || indexed.findWorker(state) == null)) {
      indexSession(session, false);
    }
  }
}
