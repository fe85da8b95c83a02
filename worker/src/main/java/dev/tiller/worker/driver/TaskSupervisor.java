package dev.tiller.worker.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.RestartPolicyUpdate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.EventLoop.Timer;
import dev.tiller.worker.driver.TaskRuntime.TaskProcess;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Enforces leases, timeouts and health checks on the processes of a {@link TaskRuntime}. Both
 * drivers use it, so that simulated workers run the lease logic of real ones.
 *
 * <p>Leases are measured on the raw clock. Timers and the watchdog follow the slewed one, so they
 * are set early and set again as the deadline approaches.
 */
public final class TaskSupervisor implements Driver {
  /** SIGKILL precedes the deadline by at least this much, so the watchdog is a last resort. */
  private static final long MIN_KILL_MARGIN_NANOS = MILLISECONDS.toNanos(250);

  /** Each dying task competes for CPU with the thread that has yet to kill the others. */
  private static final long KILL_MARGIN_PER_TASK_NANOS = MILLISECONDS.toNanos(20);

  private static final long MAX_KILL_MARGIN_NANOS = MILLISECONDS.toNanos(1500);
  private static final int KILL_MARGIN_LEASE_DIVISOR = 5;

  /** The stop signal precedes SIGKILL by at most this fraction of the lease. */
  private static final int STOP_SIGNAL_LEASE_DIVISOR = 10;

  /** A task that takes longer to end is first reported as unhealthy, and so leaves discovery. */
  private static final long ENDING_REPORT_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** A longer delay of a lease check is halved. A slew makes a shorter one at most 2 ms late. */
  private static final long MAX_EXACT_DELAY_NANOS = MILLISECONDS.toNanos(18);

  /** A slew may delay the watchdog by about this much of the servers' margin of 1 s. */
  private static final long MAX_WATCHDOG_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** No rendering has this character, so the next agent finds the task stale too. */
  private static final String OUTDATED_CONTENT = "\0";

  private static final long PROMISE_NANOS = MILLISECONDS.toNanos(Promises.PROMISE_MILLIS);

  private final EventLoop loop;
  private final TaskRuntime runtime;
  private final Executor reportExecutor;
  private final OrderedDownloads downloads;
  private final Long2ObjectOpenHashMap<SupervisedTask> tasks = new Long2ObjectOpenHashMap<>();

  /** Counts the tasks that have been neither killed nor seen to exit. */
  private final Int2IntAVLTreeMap liveTaskCountByLeaseMs = new Int2IntAVLTreeMap();

  /** By task id: those that have withheld an exit and have not ended. */
  private final Map<Long, RestartingProcess> processesAwaitingGrant = new TreeMap<>();

  private Consumer<TaskReport> listener = _ -> {};
  private boolean hasLease;
  private PromiseTerms promiseTerms = PromiseTerms.getDefaultInstance();
  private @Nullable Timer leaseTimer;

  // On the raw clock.
  private long leaseStartNanos;
  private long promisedUntilNanos;
  private long leaseTimerNanos;

  public TaskSupervisor(EventLoop loop, TaskRuntime runtime) {
    this(loop, runtime, Runnable::run);
  }

  /**
   * {@code reportExecutor} calls the listener, in order; it may hold back a paused agent's calls.
   */
  public TaskSupervisor(EventLoop loop, TaskRuntime runtime, Executor reportExecutor) {
    this.reportExecutor = reportExecutor;
    this.loop = loop;
    this.runtime = runtime;
    this.downloads = new OrderedDownloads(loop, runtime);
    this.promisedUntilNanos = loop.readRawNanos();
  }

  @Override
  public List<RetainedTask> attachListener(Consumer<TaskReport> listener) {
    this.listener = report -> reportExecutor.execute(() -> listener.accept(report));
    return listTasks();
  }

  @Override
  public Prefetcher getPrefetcher() {
    return downloads;
  }

  public boolean hasTask(long taskId) {
    return tasks.containsKey(taskId);
  }

  public List<RetainedTask> listTasks() {
    return tasks.values().stream().map(task -> new RetainedTask(task.launch, task.report)).toList();
  }

  @Override
  public void extendLeases(long renewalSentNanos, PromiseTerms terms) {
    if (!hasLease || renewalSentNanos - leaseStartNanos > 0) {
      hasLease = true;
      leaseStartNanos = renewalSentNanos;
      promiseTerms = terms;
      updateWatchdog();
      if (!processesAwaitingGrant.isEmpty()) {
        List.copyOf(processesAwaitingGrant.values())
            .forEach(process -> process.recordGrant(renewalSentNanos));
      }
    }
  }

  @Override
  public boolean acceptsPromises() {
    return true;
  }

  @Override
  public void extendOnPromises(long untilNanos) {
    // Unlike a grant, a promise does not prove that an overdue task is still assigned.
    List.copyOf(tasks.values()).forEach(SupervisedTask::killIfOverdue);
    promisedUntilNanos = getLaterNanos(promisedUntilNanos, untilNanos);
    updateWatchdog();
  }

  @Override
  public long getPromisedUntilNanos() {
    return promisedUntilNanos;
  }

  @Override
  public PromiseTerms getPromiseTerms() {
    return promiseTerms;
  }

  private static long getLaterNanos(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos > 0 ? firstNanos : secondNanos;
  }

  @Override
  public OptionalLong findLeaseStartNanos() {
    return hasLease ? OptionalLong.of(leaseStartNanos) : OptionalLong.empty();
  }

  @Override
  public void startTask(TaskLaunch launch) {
    if (!tasks.containsKey(launch.getTaskId())) {
      var task = new SupervisedTask(launch);
      tasks.put(launch.getTaskId(), task);
      task.start();
    }
  }

  @Override
  public void rejectTask(TaskLaunch launch, TaskReport report) {
    if (!tasks.containsKey(launch.getTaskId())) {
      var task = new SupervisedTask(launch);
      task.report = report;
      tasks.put(launch.getTaskId(), task);
      listener.accept(report);
    }
  }

  @Override
  public void stopTask(long taskId, StopReason reason) {
    SupervisedTask task = tasks.get(taskId);
    if (task != null) {
      task.stop(reason, "");
    }
  }

  @Override
  public void killTask(long taskId, StopReason reason) {
    SupervisedTask task = tasks.get(taskId);
    if (task != null) {
      task.killProcess(reason);
    }
  }

  @Override
  public void updateFiles(
      long taskId, List<InlineFile> files, List<String> signals, List<String> secretValues) {
    SupervisedTask task = tasks.get(taskId);
    if (task != null && task.process != null) {
      Map<String, InlineFile> filesByPath = Maps.uniqueIndex(files, InlineFile::getPath);
      TaskLaunch.Builder launch = task.launch.toBuilder();
      for (InlineFile.Builder file : launch.getTemplateBuilder().getFilesBuilderList()) {
        InlineFile replacement = filesByPath.get(file.getPath());
        if (replacement != null) {
          file.clear().mergeFrom(replacement);
          if (replacement.getOnChange().equals(RESTART_ACTION)) {
            file.setContent(OUTDATED_CONTENT);
          }
        }
      }
      task.launch = launch.build();
      task.process.updateFiles(files, signals);
    }
  }

  @Override
  public void updateRestartPolicies(List<RestartPolicyUpdate> updates) {
    for (RestartPolicyUpdate update : updates) {
      for (long taskId : update.getTaskIdsList()) {
        SupervisedTask task = tasks.get(taskId);
        if (task != null && task.process instanceof RestartingProcess process) {
          process.setPolicy(update.getPolicy());
        }
      }
    }
  }

  @Override
  public void releaseTask(long taskId) {
    SupervisedTask task = tasks.get(taskId);
    if (task != null && task.process == null) {
      tasks.remove(taskId);
      runtime.deleteResult(taskId);
    }
  }

  /**
   * Ends the incarnation as the loss of its machine does: every task dies, and none is reported.
   */
  public void simulateCrash() {
    listener = _ -> {};
    downloads.attachDownloadListener(_ -> {});
    downloads.setDownloadOrders(DownloadOrders.getDefaultInstance());
    if (leaseTimer != null) {
      leaseTimer.cancel();
    }
    tasks.values().forEach(task -> task.killProcess(StopReason.WORKER_STOPPED));
  }

  private void updateWatchdog() {
    if (liveTaskCountByLeaseMs.isEmpty()) {
      runtime.disarmWatchdog();
    } else {
      long nowNanos = loop.readNanos();
      long leaseNanos = MILLISECONDS.toNanos(liveTaskCountByLeaseMs.firstIntKey());
      long deadlineNanos = getLaterNanos(leaseStartNanos + leaseNanos, promisedUntilNanos);
      long remainingNanos = Math.max(0, deadlineNanos - loop.readRawNanos());
      long slewedNanos = Leases.subtractMaxSlew(remainingNanos + MAX_WATCHDOG_DELAY_NANOS);
      runtime.armWatchdog(nowNanos + Math.min(remainingNanos, slewedNanos));
    }
  }

  /** An extension does not move the timer: it fires early, finds nothing due, and is set again. */
  private void scheduleLeaseCheck(long atNanos) {
    if (leaseTimer != null) {
      if (leaseTimerNanos - atNanos <= 0) {
        return;
      }
      leaseTimer.cancel();
    }
    leaseTimerNanos = atNanos;
    long delayNanos = atNanos - loop.readRawNanos();
    leaseTimer =
        loop.scheduleAction(
            delayNanos > MAX_EXACT_DELAY_NANOS ? delayNanos / 2 : delayNanos, this::enforceLeases);
  }

  /**
   * Returns the time of SIGKILL for a lease or promise of {@code leaseNanos} that ends at {@code
   * endNanos}.
   */
  private long computeKillNanos(long endNanos, long leaseNanos) {
    long marginNanos =
        Math.min(KILL_MARGIN_PER_TASK_NANOS * tasks.size(), leaseNanos / KILL_MARGIN_LEASE_DIVISOR);
    return endNanos - Math.clamp(marginNanos, MIN_KILL_MARGIN_NANOS, MAX_KILL_MARGIN_NANOS);
  }

  private void enforceLeases() {
    leaseTimer = null;
    updateWatchdog();
    // The listener may start and release tasks during the iteration.
    List.copyOf(tasks.values()).forEach(SupervisedTask::enforceLease);
  }

  private final class SupervisedTask implements RestartingProcess.Listener, HealthMonitor.Listener {
    private TaskLaunch launch;
    private TaskReport report = TaskReport.getDefaultInstance();

    /** Null once the task has ended. */
    private @Nullable TaskProcess process;

    private @Nullable HealthMonitor healthMonitor;

    /** The run timeout, and after the stop signal the stop timeout. */
    private @Nullable Timer timeoutTimer;

    private StopReason stopReason = StopReason.NONE;
    private String stopDetail = "";

    /** The task had its result before it was stopped. */
    private boolean keepsResult;

    private boolean resultStored;
    private boolean live;
    private boolean started;

    SupervisedTask(TaskLaunch launch) {
      this.launch = launch;
    }

    void start() {
      if (!hasLease || loop.readRawNanos() - getGrantedStopSignalNanos() >= 0) {
        onExited(StopReason.LEASE_EXPIRED, 0, "the lease ran out before the task started");
        return;
      }
      setLive(true);
      // One more task can widen the kill margin of all the others.
      long shortestNanos = MILLISECONDS.toNanos(liveTaskCountByLeaseMs.firstIntKey());
      scheduleLeaseCheck(
          computeKillNanos(leaseStartNanos + shortestNanos, shortestNanos)
              - shortestNanos / STOP_SIGNAL_LEASE_DIVISOR);
      process =
          launch.hasRestart()
              ? new RestartingProcess(loop, runtime, launch, this)
              : runtime.createProcess(launch, this);
      process.start();
    }

    @Override
    public void onPreparing(String activity) {
      if (process != null && stopReason == StopReason.NONE) {
        publishReport(TaskReport.newBuilder().setPreparing(true).setDetail(activity));
      }
    }

    @Override
    public void onInitCommandStarted(String name) {
      scheduleTimeout();
      onPreparing("running init command " + name);
    }

    /** The timeout covers all commands, and no download. */
    private void scheduleTimeout() {
      long timeoutMs = launch.getTemplate().getTimeoutMs();
      if (timeoutMs > 0 && timeoutTimer == null && live && stopReason == StopReason.NONE) {
        timeoutTimer =
            loop.scheduleAction(
                MILLISECONDS.toNanos(timeoutMs),
                () -> stop(StopReason.TIMED_OUT, "exceeded its timeout of " + timeoutMs + " ms"));
      }
    }

    @Override
    public void onStarted() {
      boolean isRestart = started;
      started = true;
      if (process == null || stopReason != StopReason.NONE) {
        return;
      }
      scheduleTimeout();
      boolean healthy = HealthMonitor.isHealthyAtStart(launch);
      if (!healthy) {
        healthMonitor = new HealthMonitor(loop, launch, process, this, isRestart);
      }
      publishReport(TaskReport.newBuilder().setHealthy(healthy));
    }

    void killIfOverdue() {
      if (live && loop.readRawNanos() - getKillNanos() >= 0) {
        killProcess(StopReason.LEASE_EXPIRED);
      }
    }

    @Override
    public void enforceLease() {
      if (!live) {
        return;
      }
      long nowNanos = loop.readRawNanos();
      if (nowNanos - getKillNanos() >= 0) {
        killProcess(StopReason.LEASE_EXPIRED);
      } else if (nowNanos - getStopSignalNanos() >= 0) {
        scheduleLeaseCheck(getKillNanos());
        stop(StopReason.LEASE_EXPIRED, "");
      } else {
        scheduleLeaseCheck(getStopSignalNanos());
      }
    }

    void stop(StopReason reason, String detail) {
      if (process == null || stopReason != StopReason.NONE) {
        return;
      }
      stopReason = reason;
      // The servers may have ordered the stop for the failed checks, or for a start that is
      // overdue.
      boolean keepsDetail =
          reason == StopReason.JOB_STOPPED
              && (report.getCheckFailure() == CheckFailure.AT_THRESHOLD || report.getPreparing());
      stopDetail = keepsDetail ? report.getDetail() : detail;
      keepsResult = process.hasResult();
      cancelTimers();
      process.sendStopSignal(reason);
      if (live) {
        timeoutTimer = loop.scheduleAction(getStopTimeoutNanos(), () -> killProcess(reason));
        // The servers know of a stop that they have ordered.
        if (reason != StopReason.JOB_STOPPED) {
          scheduleEndingReport();
        }
      }
    }

    void killProcess(StopReason reason) {
      if (process == null || !live) {
        return;
      }
      if (stopReason == StopReason.NONE) {
        stopReason = reason;
        keepsResult = process.hasResult();
      }
      cancelTimers();
      process.killProcess(stopReason);
      setLive(false);
    }

    @Override
    public void onResult(StopReason reason, int exitCode, String detail) {
      // Any other result would let the slot's next task start, so it waits for all exits.
      if (reason == StopReason.COMPLETED
          && launch.getJobType() == JobType.BATCH
          && isOwnResult(reason)) {
        storeResult(createResult(reason, exitCode, detail));
        loop.scheduleAction(ENDING_REPORT_DELAY_NANOS, this::reportCompletion);
      }
      if (stopReason == StopReason.NONE) {
        cancelTimers();
        scheduleEndingReport();
      }
    }

    /** Keeps the slot from running again if the worker is lost while the sidecars stop. */
    private void reportCompletion() {
      if (process != null) {
        publishReport(TaskReport.newBuilder().setCompleted(true));
      }
    }

    private void scheduleEndingReport() {
      if (report.getHealthy() || hasCheckFailure()) {
        loop.scheduleAction(
            ENDING_REPORT_DELAY_NANOS, () -> onHealthChanged(false, "the task is ending"));
      }
    }

    @Override
    public void onExitWithheld(RestartingProcess exited, String detail) {
      cancelTimers();
      processesAwaitingGrant.put(launch.getTaskId(), exited);
      publishReport(TaskReport.newBuilder().setAwaitsGrant(true).setDetail(detail));
    }

    @Override
    public void onExited(StopReason reason, int exitCode, String detail) {
      process = null;
      processesAwaitingGrant.remove(launch.getTaskId());
      cancelTimers();
      setLive(false);
      TaskReport.Builder result = createResult(reason, exitCode, detail);
      storeResult(result);
      publishReport(result);
    }

    private TaskReport.Builder createResult(StopReason reason, int exitCode, String detail) {
      boolean stopped = !isOwnResult(reason);
      return TaskReport.newBuilder()
          .setTaskId(launch.getTaskId())
          .setStopReason(stopped ? stopReason : reason)
          .setStarted(started)
          .setExitCode(exitCode)
          .setDetail(stopped ? stopDetail : detail);
    }

    private void storeResult(TaskReport.Builder result) {
      if (!resultStored) {
        resultStored = true;
        runtime.storeResult(result.build());
      }
    }

    private boolean isOwnResult(StopReason reason) {
      return stopReason == StopReason.NONE || (keepsResult && reason != StopReason.NONE);
    }

    @Override
    public void onHealthChanged(boolean healthy, String detail) {
      if (healthy != report.getHealthy() || hasCheckFailure()) {
        publishReport(TaskReport.newBuilder().setHealthy(healthy).setDetail(detail));
      }
    }

    private boolean hasCheckFailure() {
      return report.getCheckFailure() != CheckFailure.NO_CHECK_FAILURE;
    }

    @Override
    public void onCheckFailed(CheckFailure failure, String detail) {
      if (failure != report.getCheckFailure()) {
        publishReport(TaskReport.newBuilder().setCheckFailure(failure).setDetail(detail));
      }
    }

    @Override
    public void onFailureThresholdReached(String detail) {
      stop(StopReason.UNHEALTHY, detail);
      if (process != null) {
        onHealthChanged(false, detail);
      }
    }

    private void publishReport(TaskReport.Builder builder) {
      int previousNumber =
          Math.max(report.getReportNumber(), builder.getPreparing() ? WAITING_REPORT_NUMBER : 0);
      report = builder.setTaskId(launch.getTaskId()).setReportNumber(previousNumber + 1).build();
      listener.accept(report);
    }

    private void setLive(boolean live) {
      if (this.live == live) {
        return;
      }
      this.live = live;
      int leaseMs = launch.getTemplate().getLeaseMs();
      int change = live ? 1 : -1;
      int previousCount = liveTaskCountByLeaseMs.addTo(leaseMs, change);
      if (previousCount + change == 0) {
        liveTaskCountByLeaseMs.remove(leaseMs);
      }
      updateWatchdog();
    }

    private void cancelTimers() {
      if (timeoutTimer != null) {
        timeoutTimer.cancel();
        timeoutTimer = null;
      }
      if (healthMonitor != null) {
        healthMonitor.close();
        healthMonitor = null;
      }
    }

    private long getLeaseNanos() {
      return MILLISECONDS.toNanos(launch.getTemplate().getLeaseMs());
    }

    private long getStopTimeoutNanos() {
      return MILLISECONDS.toNanos(launch.getTemplate().getStopTimeoutMs());
    }

    private long getKillNanos() {
      return getLaterNanos(
          computeKillNanos(leaseStartNanos + getLeaseNanos(), getLeaseNanos()),
          computeKillNanos(promisedUntilNanos, PROMISE_NANOS));
    }

    private long getStopSignalNanos() {
      return getLaterNanos(
          getGrantedStopSignalNanos(), computeStopSignalNanos(promisedUntilNanos, PROMISE_NANOS));
    }

    private long getGrantedStopSignalNanos() {
      return computeStopSignalNanos(leaseStartNanos + getLeaseNanos(), getLeaseNanos());
    }

    private long computeStopSignalNanos(long endNanos, long leaseNanos) {
      return computeKillNanos(endNanos, leaseNanos)
          - Math.min(getStopTimeoutNanos(), leaseNanos / STOP_SIGNAL_LEASE_DIVISOR);
    }
  }
}
