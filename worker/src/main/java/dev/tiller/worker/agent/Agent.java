package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.Assignment;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Grant;
import dev.tiller.protocol.wire.InputRequest;
import dev.tiller.protocol.wire.Leave;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.TaskInputs;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.protocol.wire.VolumeInventory;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Renews one worker's lease, applies its assignments to a {@link Driver} and reports on its tasks.
 * Confined to its {@link EventLoop}. It holds no state that must survive it: a new agent with the
 * same driver, incarnation and {@link HistoryStore} continues where it ended.
 */
public final class Agent {
  private static final Logger logger = LoggerFactory.getLogger(Agent.class);
  private final String workerName;
  private final EventLoop loop;
  private final Driver driver;
  private final LogReader logReader;
  private final GatewayLinks links;
  private final RequestHedger hedger;
  private final EarlierResults earlierResults;
  private final LaunchFetcher fetcher;
  private final AssignmentReceiver assignments;
  private final RenewalLog renewals;
  private final LateGrantLog lateGrants;
  private final TaskTable tasks;
  private final PromiseRequester promises;
  private final RenewalTimers timers;
  private final InputTable inputs;
  private final VolumeTable volumes;
  private final DownloadRelay downloads;
  private final FollowedHistory history;
  private final EarlierTaskLister earlierTasks;

  /**
   * The newest assignment, until the first grant proves it current. It may come from a lagging
   * gateway and be older than what an earlier agent applied.
   */
  private @Nullable Assignment unconfirmedAssignment = Assignment.getDefaultInstance();

  /** On the raw clock. Until the first grant, the start of this agent; no task starts under it. */
  private long leaseStartNanos;

  /** Of the last honored grant. */
  private long renewalSequence;

  private String lastRefusal = "";

  /** Lets tasks that exit together share one renewal. */
  private @Nullable Timer exitRenewalTimer;

  /** True while a driver's report must not start tasks or send messages, as the caller will. */
  private boolean reconciling;

  private @Nullable AgentShutdown shutdown;
  private boolean closed;

  public Agent(
      AgentConfig config,
      EventLoop loop,
      RandomGenerator random,
      GatewayConnector connector,
      Driver driver,
      VolumeStore volumeStore,
      LogReader logReader,
      HistoryStore historyStore) {
    this.workerName = config.info().getName();
    this.loop = loop;
    this.driver = driver;
    this.logReader = logReader;
    this.renewals = new RenewalLog(loop.readNanos());
    this.lateGrants = new LateGrantLog(logger, workerName);
    this.leaseStartNanos = loop.readRawNanos();
    this.inputs = new InputTable(driver);
    this.volumes = new VolumeTable(volumeStore, this::handleVolumeChange);
    this.tasks = new TaskTable(driver, inputs, volumes);
    this.links =
        new GatewayLinks(config, historyStore, loop, random, connector, new LinkListener());
    this.downloads = new DownloadRelay(config.info(), driver, links);
    this.promises = new PromiseRequester(loop, driver, links, tasks);
    this.timers =
        new RenewalTimers(loop, random, links, tasks, promises, lateGrants, new TimerOwner());
    this.hedger = new RequestHedger(loop, links, inputs::isAwaitingInputs);
    this.earlierResults = new EarlierResults(driver, hedger);
    this.history = new FollowedHistory(historyStore, links::updateStandbys);
    this.earlierTasks = new EarlierTaskLister(tasks, history, renewals);
    this.fetcher = new LaunchFetcher(loop, random, links, hedger, tasks, history);
    this.assignments =
        new AssignmentReceiver(links, tasks, fetcher, history, new AssignmentListener());
  }

  public void start() {
    driver.attachListener(this::recordReport).forEach(tasks::adoptTask);
    volumes.attachToStore();
    downloads.attachToDriver();
    links.open();
  }

  /** Closes the connections and leaves the tasks to the driver, as the death of the agent does. */
  public void close() {
    closed = true;
    links.close();
    fetcher.cancelTimer();
    promises.cancelTimer();
    timers.cancelTimers();
  }

  /** Stops every task, reports them as WORKER_STOPPED, closes, and then runs {@code callback}. */
  public void shutDown(Runnable callback) {
    AgentShutdown started =
        new AgentShutdown(loop, links, tasks, () -> closed, () -> leaveCluster(callback));
    shutdown = started;
    reconcileTasks();
    if (!closed) {
      started.scheduleAnnouncement();
    }
  }

  /** Call it repeatedly: it waits for a grant and a gateway, so that it delays no renewal. */
  public void updateDiskPressure(boolean pressure) {
    if (hasJoined() && links.getPrimaryServerId() != 0 && shutdown == null) {
      links.setFlagAttribute(Capabilities.DISK_PRESSURE_ATTRIBUTE, pressure);
    }
  }

  /** Returns whether this agent has honored a grant. */
  public boolean hasJoined() {
    return unconfirmedAssignment == null;
  }

  /** Returns 0 if there is no primary connection. */
  public int getPrimaryServerId() {
    return links.getPrimaryServerId();
  }

  /** Returns the servers of the standby connections, the best successor of the primary first. */
  public List<Integer> listStandbyServerIds() {
    return links.listStandbyServerIds();
  }

  /** Returns whether this agent has as many connections as it keeps. */
  public boolean hasAllConnections() {
    return links.hasAllLinks();
  }

  private void recordReport(TaskReport report) {
    if (!closed) {
      tasks.recordReport(report);
      if (report.getAwaitsGrant() && exitRenewalTimer == null) {
        exitRenewalTimer = loop.scheduleAction(0, this::renewForExits);
      }
      if (!reconciling) {
        reconcileTasks();
      }
    }
  }

  private void renewForExits() {
    exitRenewalTimer = null;
    if (!closed) {
      sendRenewal();
    }
  }

  private void handleVolumeChange() {
    if (!reconciling && !closed && links.getPrimaryServerId() != 0) {
      sendInventory();
      reconcileTasks();
    }
  }

  private void sendInventory() {
    VolumeInventory inventory = volumes.pollInventory();
    if (inventory != null) {
      links.sendOnPrimary(WorkerMessage.newBuilder().setVolumeInventory(inventory).build());
    }
  }

  private void applyAssignment(Assignment assignment, long baseLastTaskId) {
    reconciling = true;
    tasks.applyAssignment(assignment, baseLastTaskId);
    reconciling = false;
    for (long taskId : assignment.getExpeditedTaskIdsList()) {
      loop.scheduleAction(
          MILLISECONDS.toNanos(Slots.EXPEDITED_STOP_TIMEOUT_MILLIS),
          () -> {
            if (!closed) {
              driver.killTask(taskId, StopReason.JOB_STOPPED);
            }
          });
    }
  }

  private void honorGrants() {
    long requestId = renewals.honorNewestGrant(assignments.getVersion());
    if (requestId == RenewalLog.NONE) {
      reconcileTasks();
      return;
    }
    // Tasks that the assignment omits are killed before the extension can cover them.
    if (unconfirmedAssignment != null) {
      applyAssignment(unconfirmedAssignment, 0);
      unconfirmedAssignment = null;
      links.updateStandbys();
    }
    lateGrants.recordGrant(getLeaseAgeNanos());
    leaseStartNanos = renewals.getSentNanos(requestId);
    renewalSequence = renewals.getRenewalSequence(requestId);
    driver.extendLeases(leaseStartNanos, renewals.getTerms(requestId));
    promises.recordGrant(leaseStartNanos, renewals.getTerms(requestId));
    tasks.queueReportsSentBefore(requestId);
    tasks.reportSlowStarts(leaseStartNanos);
    if (shutdown != null && shutdown.isAnnounced()) {
      sendReports();
    }
    earlierResults.sendResults(history.getPosition());
    inputs.requestUnconfirmedInputs();
    lastRefusal = "";
    if (timers.recordGrant(requestId)) {
      links.recordTimelyGrant();
      fetcher.requestFromPrimary();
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
    if (shutdown != null) {
      reconciling = true;
      tasks.stopAllTasks();
      reconciling = false;
      shutdown.continueShutdown();
      return;
    }
    reconciling = true;
    boolean needsGrant = tasks.startWaitingTasks(getLeaseAgeNanos(), renewalSequence);
    reconciling = false;
    sendReports();
    fetcher.updateTimer();
    promises.updateTimer();
    // Only a grant's position is known to be no older than the files that the tasks have.
    InputRequest.Builder request = hasJoined() ? inputs.pollRequest() : null;
    if (request != null) {
      hedger.sendInputRequest(request.setPosition(history.getPosition()));
    }
    if (needsGrant) {
      timers.scheduleProbe(hedger.getTimeoutNanos());
    }
    if ((needsGrant && !renewals.isAwaitingGrant())
        || (tasks.hasDeferredLease() && !renewals.isAwaitingUrgentGrant())
        || timers.hasIntervalShrunk()) {
      sendRenewal();
    }
  }

  private void leaveCluster(Runnable callback) {
    sendReports();
    links.sendOnPrimary(WorkerMessage.newBuilder().setLeave(Leave.getDefaultInstance()).build());
    close();
    callback.run();
  }

  private void sendReports() {
    if (links.getPrimaryServerId() != 0 && earlierTasks.isRenewalDue()) {
      sendRenewal();
    }
    TaskReports.Builder reports;
    while ((reports = tasks.pollReports(renewals.getLastRequestId())) != null) {
      hedger.sendReports(reports.setPosition(history.getPosition()));
    }
  }

  private void sendRenewal() {
    timers.resetInterval();
    if (links.getPrimaryServerId() == 0) {
      return;
    }
    long termsSequence = getTermsSequence();
    long requestId = renewals.recordRequest(loop.readRawNanos(), tasks.hasDeferredLease());
    links.sendRenewal(
        earlierTasks.addTasks(
            Renew.newBuilder()
                .setRequestId(requestId)
                .setAssignmentVersion(assignments.getVersion())
                .setPosition(history.getPosition())
                .setNeedsFullAssignment(assignments.needsFullAssignment())
                .setUrgent(tasks.hasDeferredLease())
                .setTermsSequence(termsSequence)
                .setRequestsLaunches(hasJoined())));
    timers.recordRenewal(requestId);
  }

  /**
   * Returns the value for the next renewal, or 0 while earlier terms can still count: through the
   * grant of a pending renewal, a promise that has not ended, or the next agent of this driver.
   */
  private long getTermsSequence() {
    boolean isGrantFinal = hasJoined() && !renewals.isAwaitingGrant();
    boolean havePromisesEnded = promises.getRemainingNanos() <= 0;
    return isGrantFinal && havePromisesEnded && driver.hasRetainedTerms() ? renewalSequence : 0;
  }

  private long getLeaseAgeNanos() {
    return loop.readRawNanos() - leaseStartNanos;
  }

  private final class TimerOwner implements RenewalTimers.Owner {
    @Override
    public void sendRenewal() {
      Agent.this.sendRenewal();
    }

    @Override
    public long getLeaseAgeNanos() {
      return Agent.this.getLeaseAgeNanos();
    }

    @Override
    public long getTaskLeaseAgeNanos() {
      long startNanos =
          hasJoined() ? leaseStartNanos : driver.findLeaseStartNanos().orElse(leaseStartNanos);
      return loop.readRawNanos() - startNanos;
    }
  }

  private final class AssignmentListener implements AssignmentReceiver.Listener {
    @Override
    public boolean acceptsDeltas() {
      return hasJoined();
    }

    @Override
    public void onAssignment(Assignment assignment, long baseLastTaskId) {
      if (hasJoined()) {
        applyAssignment(assignment, baseLastTaskId);
      } else {
        unconfirmedAssignment = assignment;
      }
      honorGrants();
    }

    @Override
    public void onLaunches() {
      reconcileTasks();
    }
  }

  private final class LinkListener implements GatewayLinks.Listener {
    @Override
    public void onPrimaryChanged() {
      timers.cancelGrantTimer();
      promises.recordNewPrimary();
      hedger.replaceRequests(this::resendRequests);
    }

    private void resendRequests() {
      volumes.queueInventory();
      sendInventory();
      sendRenewal();
      tasks.queueReportsSentBefore(Long.MAX_VALUE);
      inputs.requestAllInputs();
      downloads.sendStatuses();
      fetcher.requestFromPrimary();
      reconcileTasks();
    }

    @Override
    public void onRenewalNeeded() {
      sendRenewal();
    }

    @Override
    public void onClosed(GatewayLink link) {
      assignments.recordClosedLink(link);
    }

    @Override
    public Standby.Builder createStandby() {
      return hasJoined()
          ? Standby.newBuilder()
              .setPosition(history.getPosition())
              .setAssignmentVersion(assignments.getVersion())
          : Standby.newBuilder();
    }

    @Override
    public void onMessage(GatewayLink link, GatewayMessage message) {
      switch (message.getKindCase()) {
        case ASSIGNMENT -> assignments.recordAssignment(link, message.getAssignment());
        case LAUNCHES -> assignments.recordLaunches(link, message.getLaunches());
        case GRANT -> recordGrant(link, message.getGrant());
        case PROMISED -> promises.recordPromises(link, message.getPromised());
        case REPORTS_APPLIED -> {
          earlierResults.recordReportsApplied(message.getReportsApplied().getRequestId());
          hedger.recordReportsApplied(link, message.getReportsApplied().getRequestId());
        }
        case REFUSAL -> recordRefusal(message.getRefusal());
        case TASK_INPUTS -> recordInputs(link, message.getTaskInputs());
        case VOLUME_MANIFESTS -> volumes.writeManifests(message.getVolumeManifests());
        case DOWNLOAD_ORDERS -> downloads.recordOrders(link, message.getDownloadOrders());
        case LOG_REQUEST -> readLog(link, message.getLogRequest());
        case PROBE ->
            link.sendMessage(WorkerMessage.newBuilder().setProbe(message.getProbe()).build());
        // A newer server may send kinds that this agent does not know.
        case STATUS, TAKEOVER, CONNECTION_LIMIT, RENEW_CERTIFICATE, KIND_NOT_SET -> {}
      }
    }

    @Override
    public boolean hasRecentPromises() {
      return promises.hasRecentPromises();
    }

    @Override
    public long getRenewalIntervalNanos() {
      return timers.getRenewalIntervalNanos();
    }

    @Override
    public long getShortestLeaseNanos() {
      return tasks.getShortestLeaseNanos();
    }

    @Override
    public long limitWaitNanos(long waitNanos, long floorNanos) {
      return timers.limitWaitNanos(waitNanos, floorNanos);
    }

    private void recordInputs(GatewayLink link, TaskInputs received) {
      boolean isFirstAnswer = received.getTaskIdsList().stream().anyMatch(inputs::isAwaitingInputs);
      inputs.recordInputs(received, links.isPrimary(link));
      if (isFirstAnswer && links.mayWinRace(link)) {
        links.recordFirstAnswer(link);
      }
      reconcileTasks();
    }

    private void recordGrant(GatewayLink link, Grant grant) {
      HistoryProof proof = HistoryProof.of(grant);
      // An assignment of a later term may have arrived first, on another connection.
      if (!history.isContinuedBy(proof) && !history.containsEarlierPosition(grant.getPosition())) {
        // The gateway holds a renewal until its state contains the renewal's position.
        if (links.isPrimary(link)) {
          sendRenewal();
        }
        return;
      }
      if (!history.acceptPosition(proof)) {
        return;
      }
      renewals.recordGrant(grant);
      driver.updateRestartPolicies(grant.getRestartPoliciesList());
      honorGrants();
      if (links.suspectStandbys(grant.getFailedServerIdsList())) {
        // The pending renewal was scheduled for a worker that has a standby.
        timers.scheduleRenewal(getLeaseAgeNanos());
      }
    }

    private void recordRefusal(Refusal refusal) {
      if (history.tryMoveTo(refusal.getPosition(), getLeaseAgeNanos())) {
        logger.warn("worker {} moves to a newer history, as its own has ended", workerName);
        // Versions and grants of two histories cannot be compared.
        assignments.recordHistoryChange();
        unconfirmedAssignment = Assignment.getDefaultInstance();
        renewals.discardGrants();
        inputs.requestAllInputs();
        links.updateStandbys();
        sendRenewal();
      } else if (!refusal.getReason().equals(lastRefusal)) {
        lastRefusal = refusal.getReason();
        logger.error("a gateway refused worker {}: {}", workerName, lastRefusal);
      }
    }

    private void readLog(GatewayLink link, LogRequest request) {
      logReader.readChunk(
          request,
          tasks.hasEnded(request.getTaskId()),
          chunk -> link.sendMessage(WorkerMessage.newBuilder().setLogChunk(chunk).build()));
    }
  }
}
