package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews one worker's lease, applies its assignments to a {@link Driver} and reports on its tasks.
 * Confined to its {@link EventLoop}. It holds no state that must survive it: a new agent with the
 * same driver and incarnation continues where it ended.
 */
public final class Agent {
  private static final Logger logger = LoggerFactory.getLogger(Agent.class);
  private static final long MAX_RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(2);
  private static final int MIN_RENEWALS_PER_LEASE = 5;
  private static final int MAX_GRANT_TIMEOUT_FACTOR = 3;
  private static final int MIN_WAITS_PER_HEADROOM = 4;

  private final String workerName;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Driver driver;
  private final LogReader logReader;
  private final GatewayLinks links;
  private final RenewalLog renewals;
  private final TaskTable tasks;
  private final InputTable inputs;
  private final FollowedHistory history = new FollowedHistory();

  /** The version of the newest assignment received. */
  private long assignmentVersion;

  private boolean needsFullAssignment;

  /**
   * The newest assignment, until the first grant proves it current. It may come from a lagging
   * gateway and be older than what an earlier agent applied.
   */
  private @Nullable Assignment unconfirmedAssignment = Assignment.getDefaultInstance();

  /** Until the first grant, the start of this agent; no task starts under that value. */
  private long leaseStartNanos;

  private @Nullable Timer renewalTimer;
  private long scheduledIntervalNanos;
  private @Nullable Timer grantTimer;
  private long timedRequestId;
  private String lastRefusal = "";

  /** True while a driver's report must not start tasks or send messages, as the caller will. */
  private boolean reconciling;

  private @Nullable Runnable shutdownCallback;
  private boolean closed;

  public Agent(
      AgentConfig config,
      EventLoop loop,
      RandomGenerator random,
      GatewayConnector connector,
      Driver driver,
      LogReader logReader) {
    this.workerName = config.info().getName();
    this.loop = loop;
    this.random = random;
    this.driver = driver;
    this.logReader = logReader;
    this.renewals = new RenewalLog(loop.readNanos());
    this.leaseStartNanos = loop.readNanos();
    this.inputs = new InputTable(driver);
    this.tasks = new TaskTable(driver, inputs);
    this.links = new GatewayLinks(config, loop, random, connector, new LinkListener());
  }

  public void start() {
    driver.attachListener(this::recordReport).forEach(tasks::adoptTask);
    links.open();
  }

  /** Closes the connections and leaves the tasks to the driver, as the death of the agent does. */
  public void close() {
    closed = true;
    links.close();
    cancelGrantTimer();
    cancelRenewalTimer();
  }

  /** Stops every task, reports them as WORKER_STOPPED, closes, and then runs {@code callback}. */
  public void shutDown(Runnable callback) {
    shutdownCallback = callback;
    reconcileTasks();
  }

  /** Returns whether this agent has honored a grant. */
  public boolean hasJoined() {
    return unconfirmedAssignment == null;
  }

  /** Returns 0 if there is no primary connection. */
  public int getPrimaryServerId() {
    return links.getPrimaryServerId();
  }

  /** Returns 0 if there is no standby connection. */
  public int getStandbyServerId() {
    return links.getStandbyServerId();
  }

  private void recordReport(TaskReport report) {
    if (!closed) {
      tasks.recordReport(report);
      if (!reconciling) {
        reconcileTasks();
      }
    }
  }

  private void recordAssignment(Assignment assignment) {
    if (!history.acceptPosition(assignment.getPosition())
        || assignment.getVersion() <= assignmentVersion) {
      return;
    }
    if (assignment.getBaseVersion() != 0
        && (assignment.getBaseVersion() != assignmentVersion || !hasJoined())) {
      requestFullAssignment();
      return;
    }
    needsFullAssignment = false;
    assignmentVersion = assignment.getVersion();
    if (hasJoined()) {
      applyAssignment(assignment);
    } else {
      unconfirmedAssignment = assignment;
    }
    honorGrants();
  }

  /** A delta lacks its base if an assignment from the previous primary gateway arrived late. */
  private void requestFullAssignment() {
    if (!needsFullAssignment) {
      needsFullAssignment = true;
      sendRenewal();
    }
  }

  private void applyAssignment(Assignment assignment) {
    reconciling = true;
    tasks.applyAssignment(assignment);
    reconciling = false;
  }

  private void honorGrants() {
    long requestId = renewals.honorNewestGrant(assignmentVersion);
    if (requestId == RenewalLog.NONE) {
      reconcileTasks();
      return;
    }
    // Tasks that the assignment omits are killed before the extension can cover them.
    if (unconfirmedAssignment != null) {
      applyAssignment(unconfirmedAssignment);
      unconfirmedAssignment = null;
    }
    leaseStartNanos = renewals.getSentNanos(requestId);
    driver.extendLeases(leaseStartNanos);
    tasks.queueReportsSentBefore(requestId);
    lastRefusal = "";
    if (requestId >= timedRequestId) {
      cancelGrantTimer();
      links.recordTimelyGrant();
    } else {
      links.recordLateGrant();
    }
    reconcileTasks();
  }

  /** Starts what can start, and sends everything that there is to report in one message. */
  private void reconcileTasks() {
    if (closed) {
      return;
    }
    if (shutdownCallback != null) {
      continueShutdown(shutdownCallback);
      return;
    }
    reconciling = true;
    boolean needsGrant = tasks.startWaitingTasks(loop.readNanos() - leaseStartNanos);
    reconciling = false;
    sendReports();
    InputRequest request = inputs.pollRequest();
    if (request != null) {
      links.sendOnPrimary(WorkerMessage.newBuilder().setInputRequest(request).build());
    }
    if ((needsGrant && !renewals.isAwaitingGrant())
        || getRenewalIntervalNanos() < scheduledIntervalNanos) {
      sendRenewal();
    }
  }

  /** Reports are held until the end, or the controller would place replacements here. */
  private void continueShutdown(Runnable callback) {
    reconciling = true;
    tasks.stopAllTasks();
    reconciling = false;
    if (!tasks.hasStartedTasks()) {
      sendReports();
      close();
      callback.run();
    }
  }

  private void sendReports() {
    TaskReports reports;
    while ((reports = tasks.pollReports(renewals.getLastRequestId())) != null) {
      links.sendOnPrimary(WorkerMessage.newBuilder().setReports(reports).build());
    }
  }

  private void sendRenewal() {
    cancelRenewalTimer();
    scheduledIntervalNanos = getRenewalIntervalNanos();
    if (links.getPrimaryServerId() == 0) {
      return;
    }
    long requestId = renewals.recordRequest(loop.readNanos());
    links.sendRenewal(
        Renew.newBuilder()
            .setRequestId(requestId)
            .setAssignmentVersion(assignmentVersion)
            .setPosition(history.getPosition())
            .setNeedsFullAssignment(needsFullAssignment));
    scheduleRenewal(0);
    if (grantTimer == null) {
      timedRequestId = requestId;
      scheduleGrantTimeout();
    }
  }

  /** {@code elapsedNanos} is the part of the interval that has already passed. */
  private void scheduleRenewal(long elapsedNanos) {
    // Without a takeover, only an overdue grant reveals a silent primary.
    long intervalNanos = scheduledIntervalNanos / (links.isTakeoverUnavailable() ? 2 : 1);
    long delayNanos = random.nextLong(intervalNanos * 9 / 10, intervalNanos * 11 / 10);
    cancelRenewalTimer();
    renewalTimer = loop.scheduleAction(Math.max(0, delayNanos - elapsedNanos), this::sendRenewal);
  }

  private void cancelRenewalTimer() {
    if (renewalTimer != null) {
      renewalTimer.cancel();
    }
  }

  /** The timeout grows, so that a slow cluster is not left before it can answer. */
  private void scheduleGrantTimeout() {
    long timeoutNanos =
        getRenewalIntervalNanos()
            / 2
            * Math.min(links.getOverdueGrantCount() + 1, MAX_GRANT_TIMEOUT_FACTOR);
    if (links.getOverdueGrantCount() > 0) {
      timeoutNanos = limitWaitNanos(timeoutNanos, getRenewalIntervalNanos() / 2);
    }
    grantTimer =
        loop.scheduleAction(
            random.nextLong(timeoutNanos, timeoutNanos * 3 / 2),
            () -> {
              grantTimer = null;
              links.recordOverdueGrant();
              if (grantTimer == null) {
                scheduleGrantTimeout();
              }
            });
  }

  /**
   * Leaves time for further attempts before a lease ends. Never limits below {@code floorNanos}.
   */
  private long limitWaitNanos(long waitNanos, long floorNanos) {
    long headroomNanos = tasks.findLeaseHeadroomNanos(loop.readNanos() - leaseStartNanos);
    return Math.min(waitNanos, Math.max(floorNanos, headroomNanos / MIN_WAITS_PER_HEADROOM));
  }

  private void cancelGrantTimer() {
    if (grantTimer != null) {
      grantTimer.cancel();
      grantTimer = null;
    }
  }

  private long getRenewalIntervalNanos() {
    return Math.min(
        MAX_RENEWAL_INTERVAL_NANOS, tasks.getShortestLeaseNanos() / MIN_RENEWALS_PER_LEASE);
  }

  private final class LinkListener implements GatewayLinks.Listener {
    @Override
    public void onPrimaryChanged() {
      cancelGrantTimer();
      sendRenewal();
      tasks.queueReportsSentBefore(Long.MAX_VALUE);
      inputs.requestAllInputs();
      reconcileTasks();
    }

    @Override
    public void onRenewalExpired() {
      sendRenewal();
    }

    @Override
    public void onMessage(GatewayMessage message, Consumer<WorkerMessage> replySender) {
      switch (message.getKindCase()) {
        case ASSIGNMENT -> recordAssignment(message.getAssignment());
        case GRANT -> recordGrant(message.getGrant());
        case REFUSAL -> recordRefusal(message.getRefusal());
        case TASK_INPUTS -> {
          inputs.recordInputs(message.getTaskInputs());
          reconcileTasks();
        }
        case LOG_REQUEST -> readLog(message.getLogRequest(), replySender);
        // A newer server may send kinds that this agent does not know.
        case STATUS, TAKEOVER, KIND_NOT_SET -> {}
      }
    }

    @Override
    public long getRenewalIntervalNanos() {
      return Agent.this.getRenewalIntervalNanos();
    }

    @Override
    public long getShortestLeaseNanos() {
      return tasks.getShortestLeaseNanos();
    }

    @Override
    public long limitWaitNanos(long waitNanos, long floorNanos) {
      return Agent.this.limitWaitNanos(waitNanos, floorNanos);
    }

    private void recordGrant(Grant grant) {
      if (!history.acceptPosition(grant.getPosition())) {
        return;
      }
      renewals.recordGrant(grant);
      honorGrants();
      if (links.suspectStandby(grant.getFailedServerIdsList())) {
        // The pending renewal was scheduled for a worker that has a standby.
        scheduleRenewal(loop.readNanos() - leaseStartNanos);
      }
    }

    private void recordRefusal(Refusal refusal) {
      if (history.tryMoveTo(refusal.getPosition(), loop.readNanos() - leaseStartNanos)) {
        logger.warn("worker {} moves to a newer history, as its own has ended", workerName);
        // Versions and grants of two histories cannot be compared.
        assignmentVersion = 0;
        unconfirmedAssignment = Assignment.getDefaultInstance();
        renewals.discardGrants();
        sendRenewal();
      } else if (!refusal.getReason().equals(lastRefusal)) {
        lastRefusal = refusal.getReason();
        logger.error("a gateway refused worker {}: {}", workerName, lastRefusal);
      }
    }

    private void readLog(LogRequest request, Consumer<WorkerMessage> replySender) {
      logReader.readChunk(
          request,
          tasks.hasEnded(request.getTaskId()),
          chunk -> replySender.accept(WorkerMessage.newBuilder().setLogChunk(chunk).build()));
    }
  }
}
