package dev.tiller.worker.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.DownloadOrders;
import dev.tiller.protocol.wire.DownloadStatuses;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.RestartPolicyUpdate;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.agent.LogReader;
import dev.tiller.worker.driver.Driver;
import dev.tiller.worker.driver.Driver.RetainedTask;
import dev.tiller.worker.driver.Prefetcher;
import dev.tiller.worker.supervisor.AttachedTasks;
import dev.tiller.worker.supervisor.MessageChannel;
import dev.tiller.worker.supervisor.StoredResults;
import dev.tiller.worker.supervisor.SupervisorProcess;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.ProcessLimits;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.CgroupSettings;
import dev.tiller.worker.wire.DeleteVolumes;
import dev.tiller.worker.wire.EndTask;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.SecretValues;
import dev.tiller.worker.wire.SupervisorEvent;
import dev.tiller.worker.wire.SupervisorRequest;
import dev.tiller.worker.wire.UpdateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@code exec} driver: one connection to the supervisor process, which runs the tasks. */
public final class ExecDriver implements Driver, Prefetcher, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ExecDriver.class);

  private final MessageChannel<SupervisorEvent> channel;
  private final Attached attached;
  private final ExecSettings settings;
  private final StoredResults storedResults;
  private final List<TaskReport> earlierResults;
  private final SupervisorWatchdog watchdog = new SupervisorWatchdog();
  private final Map<Long, Consumer<LogChunk>> execCallbacks = new ConcurrentHashMap<>();
  private Consumer<TaskReport> listener = _ -> {};
  private List<RetainedTask> retainedTasks;
  private List<RestartPolicyUpdate> restartPolicies = List.of();
  private Consumer<DownloadStatuses> downloadListener = _ -> {};

  ExecDriver(
      MessageChannel<SupervisorEvent> channel,
      Attached attached,
      ExecSettings settings,
      StoredResults storedResults) {
    this.storedResults = storedResults;
    this.earlierResults = storedResults.readEarlierResults(attached.getIncarnation());
    this.channel = channel;
    this.retainedTasks = AttachedTasks.decodeTasks(attached);
    this.attached = attached.toBuilder().clearTasks().clearTemplates().clearTexts().build();
    this.settings = settings;
  }

  /**
   * Starts a supervisor if none runs, or if that of another release, Java runtime or data directory
   * runs no task. That of another cluster is replaced once its tasks have been stopped. Blocks
   * until it answers or the thread is interrupted.
   */
  public static ExecDriver attachToSupervisor(WorkerDirectory directory, ExecSettings settings)
      throws IOException, InterruptedException {
    ExecDriver driver = openDriver(directory, settings);
    try {
      ProcessHandle supervisor = directory.findSupervisor();
      driver.refuseOldSupervisor(supervisor);
      if (driver.hasServedAnotherCluster()) {
        driver.stopRetainedTasks();
      } else if (!driver.needsReplacement(supervisor, directory)) {
        return driver;
      }
      for (RetainedTask task : driver.attachListener(_ -> {})) {
        driver.storedResults.writeResult(
            task.report().toBuilder().setIncarnation(driver.getIncarnation()).build());
      }
      driver.exitSupervisor();
      supervisor.onExit().join();
    } catch (IOException e) {
      driver.close();
      throw e;
    }
    driver.close();
    return openDriver(directory, settings);
  }

  /** One without tasks is replaced like that of any other release. */
  void refuseOldSupervisor(ProcessHandle supervisor) throws IOException {
    if (!getSupervisorFeatures().contains(Capabilities.RAW_CLOCK) && !retainedTasks.isEmpty()) {
      throw new IOException(
          ("the supervisor with pid=%d has a version before 0.3.0, and has tasks; drain the worker"
                  + " with an agent of 0.3.0 first, or kill that process and with it the tasks")
              .formatted(supervisor.pid()));
    }
  }

  private boolean hasServedAnotherCluster() {
    return !attached.getCaPublicKey().isEmpty()
        && !attached.getCaPublicKey().equals(settings.getCaPublicKey());
  }

  /** Returns once each has its final report, which its lease bounds. */
  private void stopRetainedTasks() throws IOException {
    Map<Long, RetainedTask> tasksById = new HashMap<>();
    for (RetainedTask task : retainedTasks) {
      tasksById.put(task.launch().getTaskId(), task);
      stopTask(task.launch().getTaskId(), StopReason.WORKER_STOPPED);
    }
    while (tasksById.values().stream()
        .anyMatch(task -> task.report().getStopReason() == StopReason.NONE)) {
      SupervisorEvent event = channel.receiveMessage();
      if (event == null) {
        throw new IOException("the supervisor exited while it stopped another cluster's tasks");
      }
      TaskReport report = event.getReport();
      tasksById.computeIfPresent(
          report.getTaskId(), (_, task) -> new RetainedTask(task.launch(), report));
    }
    retainedTasks = List.copyOf(tasksById.values());
  }

  private boolean needsReplacement(ProcessHandle supervisor, WorkerDirectory directory)
      throws IOException {
    boolean isIdle =
        retainedTasks.stream().allMatch(task -> task.report().getStopReason() != StopReason.NONE);
    Path formerRoot = SupervisorLauncher.readDataDirectory(supervisor);
    boolean hasMoved = !isSameFile(formerRoot, directory.root());
    if (hasMoved && !isIdle) {
      throw new IOException(
          "the data directory was moved from %s to %s while tasks run; move it back, or wait for the end of their leases"
              .formatted(formerRoot, directory.root()));
    }
    return isIdle
        && (!formerRoot.equals(directory.root())
            || !getSupervisorVersion().equals(SupervisorProcess.VERSION)
            || !isSameFile(
                Path.of("/proc/" + supervisor.pid() + "/exe"), Path.of("/proc/self/exe")));
  }

  private static boolean isSameFile(Path first, Path second) {
    try {
      return Files.isSameFile(first, second);
    } catch (IOException _) {
      return false;
    }
  }

  private static ExecDriver openDriver(WorkerDirectory directory, ExecSettings baseSettings)
      throws IOException, InterruptedException {
    var channel =
        new MessageChannel<>(
            SupervisorLauncher.openConnection(directory), SupervisorEvent.parser());
    ExecSettings settings;
    try {
      CgroupSettings cgroups = detectCgroups(directory);
      long processLimit =
          CgroupDetector.forSupervisor(directory.findSupervisor()).detectProcessLimit();
      settings =
          baseSettings.toBuilder()
              .setCgroups(
                  cgroups.toBuilder()
                      .setTotalProcessLimit(ProcessLimits.getTotalLimit(processLimit)))
              .setMachineProcessLimit(processLimit)
              .setAcceptsContentTables(true)
              .build();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    channel.sendMessage(SupervisorRequest.newBuilder().setAttach(settings).build());
    SupervisorEvent event = channel.receiveMessage();
    if (event == null) {
      channel.close();
      throw new IOException("the supervisor exited; see " + directory.getSupervisorLog());
    }
    int version = event.getAttached().getProtocolVersion();
    if (version != SupervisorProcess.PROTOCOL_VERSION) {
      channel.close();
      throw new IOException(
          "the running supervisor has protocol version %s, expected %s; drain the worker and end that process"
              .formatted(version, SupervisorProcess.PROTOCOL_VERSION));
    }
    return new ExecDriver(channel, event.getAttached(), settings, new StoredResults(directory));
  }

  /** Workers that share a cgroup get different prefixes. */
  public static CgroupSettings detectCgroups(WorkerDirectory directory) throws IOException {
    return CgroupDetector.forSupervisor(directory.findSupervisor())
        .detectCgroups(
            "tiller-%s-"
                .formatted(Hashing.murmur3_32_fixed().hashString("" + directory.root(), UTF_8)));
  }

  /** Returns the settings that the supervisor has received, which include its cgroups. */
  public ExecSettings getSettings() {
    return settings;
  }

  /** Returns an empty string for a supervisor that reports none. */
  public String getSupervisorVersion() {
    return attached.getVersion();
  }

  public List<String> getSupervisorFeatures() {
    return attached.getFeaturesList();
  }

  public long getIncarnation() {
    return attached.getIncarnation();
  }

  /** Passes reports to the listener on {@code loop}, and blocks until the connection has closed. */
  public void deliverReports(Executor loop) {
    SupervisorEvent event;
    while ((event = channel.receiveMessage()) != null) {
      watchdog.recordEvent(event.hasLeasesExtended(), System.nanoTime());
      if (event.hasReport()) {
        TaskReport report = event.getReport();
        loop.execute(() -> listener.accept(report));
      } else if (event.hasExec()) {
        LogChunk reply = event.getExec();
        Consumer<LogChunk> callback = execCallbacks.remove(reply.getRequestId());
        if (callback != null) {
          loop.execute(() -> callback.accept(reply));
        }
      } else if (event.hasDownloadStatuses()) {
        DownloadStatuses statuses = event.getDownloadStatuses();
        loop.execute(() -> downloadListener.accept(statuses));
      }
    }
    // Frees the agent and its content before the next agent attaches.
    loop.execute(() -> listener = _ -> {});
    loop.execute(() -> downloadListener = _ -> {});
  }

  /**
   * Returns a reader that passes exec and usage requests to the supervisor, and the rest to {@code
   * logs}.
   */
  public LogReader addExecSupport(LogReader logs) {
    return (request, taskEnded, callback) -> {
      if (!request.hasExec() && !request.getUsage()) {
        logs.readChunk(request, taskEnded, callback);
      } else {
        // Each server draws its request ids from a random start, so they do not collide.
        execCallbacks.put(request.getRequestId(), callback);
        sendRequest(SupervisorRequest.newBuilder().setExec(request));
      }
    };
  }

  /** Ends the supervisor and its tasks, which closes the connection. */
  public void exitSupervisor() {
    sendRequest(SupervisorRequest.newBuilder().setExit(true));
  }

  @Override
  public List<RetainedTask> attachListener(Consumer<TaskReport> listener) {
    this.listener = listener;
    List<RetainedTask> tasks = retainedTasks;
    // The content of a task must not outlive the task.
    retainedTasks = List.of();
    return tasks;
  }

  @Override
  public void extendLeases(long renewalSentNanos, PromiseTerms terms) {
    if (watchdog.recordExtension(System.nanoTime())) {
      logger.error(
          "the supervisor left {} lease extensions unanswered", watchdog.getUnansweredCount());
      close();
    }
    sendExtension(
        SupervisorRequest.newBuilder()
            .addAllRestartPolicies(restartPolicies)
            .setExtendLeasesRawNanos(renewalSentNanos)
            .setPromiseTerms(terms));
  }

  @Override
  public boolean hasRetainedTerms() {
    return watchdog.getUnansweredCount() == 0;
  }

  @Override
  public boolean acceptsPromises() {
    return getSupervisorFeatures().contains(Capabilities.PROMISES);
  }

  @Override
  public void updateRestartPolicies(List<RestartPolicyUpdate> updates) {
    restartPolicies = updates;
  }

  @Override
  public void extendOnPromises(long promisedUntilNanos) {
    sendExtension(SupervisorRequest.newBuilder().setPromisedUntilRawNanos(promisedUntilNanos));
  }

  @Override
  public long getPromisedUntilNanos() {
    return attached.getPromisedUntilNanos();
  }

  @Override
  public PromiseTerms getPromiseTerms() {
    return attached.getPromiseTerms();
  }

  /**
   * A burst of large starts must not delay it, but it must not cover a task that is to be killed.
   */
  private void sendExtension(SupervisorRequest.Builder extension) {
    channel.sendAhead(
        extension.build(),
        queued ->
            queued instanceof SupervisorRequest request
                && (request.hasStartTask()
                    || request.hasAddSecretValues()
                    || request.hasReleaseTaskId()));
  }

  @Override
  public OptionalLong findLeaseStartNanos() {
    return attached.hasLeaseStartNanos()
        ? OptionalLong.of(attached.getLeaseStartNanos())
        : OptionalLong.empty();
  }

  @Override
  public void startTask(TaskLaunch launch) {
    sendRequest(SupervisorRequest.newBuilder().setStartTask(launch));
  }

  @Override
  public void rejectTask(TaskLaunch launch, TaskReport report) {
    sendRequest(SupervisorRequest.newBuilder().setStartTask(launch).setRejection(report));
  }

  @Override
  public void stopTask(long taskId, StopReason reason) {
    sendRequest(
        SupervisorRequest.newBuilder()
            .setStopTask(EndTask.newBuilder().setTaskId(taskId).setReason(reason)));
  }

  @Override
  public void killTask(long taskId, StopReason reason) {
    sendRequest(
        SupervisorRequest.newBuilder()
            .setKillTask(EndTask.newBuilder().setTaskId(taskId).setReason(reason)));
  }

  @Override
  public void updateFiles(
      long taskId, List<InlineFile> files, List<String> signals, List<String> secretValues) {
    channel.sendUpdate(
        UpdateFiles.newBuilder()
            .setTaskId(taskId)
            .addAllFiles(files)
            .addAllSignals(signals)
            .addAllSecretValues(secretValues)
            .build());
  }

  @Override
  public void addSecretValues(long taskId, List<String> values) {
    if (!values.isEmpty()) {
      sendRequest(
          SupervisorRequest.newBuilder()
              .setAddSecretValues(
                  SecretValues.newBuilder().setTaskId(taskId).addAllValues(values)));
    }
  }

  @Override
  public Prefetcher getPrefetcher() {
    return this;
  }

  @Override
  public void attachDownloadListener(Consumer<DownloadStatuses> listener) {
    downloadListener = listener;
  }

  @Override
  public void setDownloadOrders(DownloadOrders orders) {
    sendRequest(SupervisorRequest.newBuilder().setDownloadOrders(orders));
  }

  /** Deletes the volumes' directories whose names end in these ids. Any thread may call it. */
  public void deleteVolumes(List<Long> volumeIds) {
    sendRequest(
        SupervisorRequest.newBuilder()
            .setDeleteVolumes(DeleteVolumes.newBuilder().addAllVolumeIds(volumeIds)));
  }

  @Override
  public void releaseTask(long taskId) {
    sendRequest(SupervisorRequest.newBuilder().setReleaseTaskId(taskId));
  }

  @Override
  public List<TaskReport> listEarlierResults() {
    return Collections.unmodifiableList(earlierResults);
  }

  @Override
  public void releaseEarlierResults(int count) {
    List<TaskReport> released = earlierResults.subList(0, count);
    released.forEach(
        result -> storedResults.deleteResultLater(result.getIncarnation(), result.getTaskId()));
    released.clear();
  }

  /** Leaves the supervisor and its tasks running. */
  @Override
  public void close() {
    channel.close();
  }

  private void sendRequest(SupervisorRequest.Builder request) {
    channel.sendMessage(request.build());
  }
}
