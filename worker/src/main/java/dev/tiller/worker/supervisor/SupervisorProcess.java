package dev.tiller.worker.supervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.DownloadOrder;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.driver.Driver.RetainedTask;
import dev.tiller.worker.driver.SharedContent;
import dev.tiller.worker.driver.TaskRuntime;
import dev.tiller.worker.driver.TaskSupervisor;
import dev.tiller.worker.network.ExecutorEventLoop;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import dev.tiller.worker.wire.Attached;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.SecretValues;
import dev.tiller.worker.wire.SupervisorEvent;
import dev.tiller.worker.wire.SupervisorRequest;
import dev.tiller.worker.wire.UpdateFiles;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The supervisor's entry point. It serves one agent at a time on a Unix domain socket, and its exit
 * ends the PID namespace that holds every task.
 */
public final class SupervisorProcess implements TaskRuntime {
  public static final int PROTOCOL_VERSION = 1;

  /** The release of this code. Only a jar records it. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          SupervisorProcess.class.getPackage().getImplementationVersion(), "unknown");

  private static final Logger logger = LoggerFactory.getLogger(SupervisorProcess.class);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(15);
  private static final Duration COLLECTION_INTERVAL = Duration.ofSeconds(30);
  private static final Duration DISK_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_QUEUED_REQUESTS = 32;

  private final WorkerDirectory directory;
  private final TaskServices services;
  private final StoredResults storedResults;
  private final long incarnation = new SecureRandom().nextLong() | 1;
  private final Linux.KillTimer killTimer = new Linux.KillTimer();
  private final ExecutorEventLoop loop =
      new ExecutorEventLoop(new DefaultEventExecutor(), Linux::readBootNanos);
  private final TaskSupervisor tasks = new TaskSupervisor(loop, this);
  private final Set<Long> volumeIdsToDelete = ConcurrentHashMap.newKeySet();
  private final Semaphore collectionRequests = new Semaphore(0);
  private final Semaphore queuedRequestPermits = new Semaphore(MAX_QUEUED_REQUESTS);

  // Confined to the loop.
  private ExecSettings settings = ExecSettings.getDefaultInstance();
  private @Nullable MessageChannel<SupervisorRequest> agent;
  private ByteString caPublicKey = ByteString.EMPTY;
  private boolean idleAtLastCheck;

  private SupervisorProcess(WorkerDirectory directory) {
    this.directory = directory;
    this.storedResults = new StoredResults(directory);
    this.services = TaskServices.create(loop, directory);
  }

  /** The only argument is the worker's data directory. */
  public static void main(String[] arguments) throws IOException {
    // A failed lookup opens every jar, which keeps them readable after an upgrade replaces them.
    var _ = ClassLoader.getSystemResource("dev/tiller/worker/absent");
    loadRuntimeFiles();
    // The loss of any thread could leave a task without supervision.
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
      try {
        logger.error("supervisor thread {} failed", thread.getName(), error);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    });
    var directory = new WorkerDirectory(Path.of(arguments[0]));
    try (FileChannel lock = directory.tryLock("supervisor")) {
      if (lock == null) {
        throw new IOException("another supervisor uses " + directory.root());
      }
      new SupervisorProcess(directory).serveAgents();
    }
  }

  /** An upgrade of Java may delete the libraries and tables that these load at their first use. */
  private static void loadRuntimeFiles() throws IOException {
    var _ = ZoneId.getAvailableZoneIds();
    var _ = TimeZone.getDefault();
    var _ = Linux.readBootNanos();
    var _ = URI.create("http://localhost").toURL().openConnection(Proxy.NO_PROXY);
    try (var socket = new Socket()) {
      var _ = socket.supportedOptions();
    }
  }

  @Override
  public TaskProcess createProcess(TaskLaunch launch, ProcessListener listener) {
    return new TaskExecution(new TaskContext(launch, settings, directory), services, listener);
  }

  @Override
  public Runnable startDownload(DownloadOrder order, DownloadListener listener) {
    var attempt = new DownloadAttempt(order, settings, directory, services, listener);
    Thread.startVirtualThread(attempt::runDownloads);
    return attempt::cancelDownloads;
  }

  private void deleteVolumes(List<Long> volumeIds) {
    volumeIdsToDelete.addAll(volumeIds);
    collectionRequests.release();
  }

  @Override
  public void storeResult(TaskReport result) {
    storedResults.writeResultLater(result.toBuilder().setIncarnation(incarnation).build());
  }

  @Override
  public void deleteResult(long taskId) {
    storedResults.deleteResultLater(incarnation, taskId);
  }

  @Override
  public void armWatchdog(long deadlineNanos) {
    killTimer.setDeadline(deadlineNanos);
  }

  @Override
  public void disarmWatchdog() {
    killTimer.clearDeadline();
  }

  private void serveAgents() throws IOException {
    Thread.ofPlatform().daemon().name("collector").start(this::collectDirectories);
    Thread.ofPlatform().daemon().name("disk-reclaimer").start(this::reclaimDiskSpace);
    loop.execute(this::exitIfIdle);
    try (var handle = new Linux.DirectoryHandle(directory.getRunDirectory());
        var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      Path socketPath = handle.resolveFile(WorkerDirectory.SOCKET_NAME);
      Files.deleteIfExists(socketPath);
      server.bind(UnixDomainSocketAddress.of(socketPath));
      // Only one agent holds the directory's lock. Reading its connection to the end first orders
      // all of its requests before the next agent's.
      while (true) {
        try (var channel = new MessageChannel<>(acceptAgent(server), SupervisorRequest.parser())) {
          readRequests(channel);
        }
        loop.execute(() -> agent = null);
      }
    }
  }

  /** Waits for a free descriptor, whose lack must not end the tasks. */
  private static SocketChannel acceptAgent(ServerSocketChannel server) {
    while (true) {
      try {
        return server.accept();
      } catch (IOException e) {
        logger.warn("cannot accept an agent; retrying: {}", e.toString());
        Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
      }
    }
  }

  private void readRequests(MessageChannel<SupervisorRequest> channel) {
    while (true) {
      SupervisorRequest request = channel.receiveMessage();
      if (request == null) {
        return;
      }
      SupervisorRequest interned = internContent(request);
      queuedRequestPermits.acquireUninterruptibly();
      loop.execute(() -> {
        queuedRequestPermits.release();
        handleRequest(channel, interned);
      });
    }
  }

  private static SupervisorRequest internContent(SupervisorRequest request) {
    SupervisorRequest.Builder interned = request.toBuilder();
    if (request.hasStartTask()) {
      interned.setStartTask(SharedContent.internLaunch(request.getStartTask()));
    } else if (request.hasUpdateFiles()) {
      interned
          .getUpdateFilesBuilder()
          .clearFiles()
          .addAllFiles(SharedContent.internFiles(request.getUpdateFiles().getFilesList()));
    }
    return interned.build();
  }

  private void handleRequest(MessageChannel<SupervisorRequest> channel, SupervisorRequest request) {
    switch (request.getKindCase()) {
      case ATTACH -> attachAgent(channel, request.getAttach());
      case EXTEND_LEASES_RAW_NANOS -> extendLeases(request);
      case PROMISED_UNTIL_RAW_NANOS -> tasks.extendOnPromises(request.getPromisedUntilRawNanos());
      case START_TASK -> {
        if (request.hasRejection()) {
          tasks.rejectTask(request.getStartTask(), request.getRejection());
        } else {
          tasks.startTask(request.getStartTask());
        }
      }
      case STOP_TASK ->
          tasks.stopTask(request.getStopTask().getTaskId(), request.getStopTask().getReason());
      case KILL_TASK ->
          tasks.killTask(request.getKillTask().getTaskId(), request.getKillTask().getReason());
      case UPDATE_FILES -> {
        UpdateFiles update = request.getUpdateFiles();
        if (update.getSecretValuesCount() > 0 && tasks.hasTask(update.getTaskId())) {
          services
              .secrets()
              .addValues(
                  SecretValues.newBuilder()
                      .setTaskId(update.getTaskId())
                      .addAllValues(update.getSecretValuesList())
                      .build());
        }
        tasks.updateFiles(
            update.getTaskId(),
            update.getFilesList(),
            update.getSignalsList(),
            update.getSecretValuesList());
      }
      case DOWNLOAD_ORDERS -> tasks.getPrefetcher().setDownloadOrders(request.getDownloadOrders());
      case DELETE_VOLUMES -> deleteVolumes(request.getDeleteVolumes().getVolumeIdsList());
      case ADD_SECRET_VALUES -> services.secrets().addValues(request.getAddSecretValues());
      case RELEASE_TASK_ID -> {
        tasks.releaseTask(request.getReleaseTaskId());
        services.secrets().removeTask(request.getReleaseTaskId());
      }
      case EXEC -> {
        Consumer<LogChunk> callback =
            reply -> channel.sendMessage(SupervisorEvent.newBuilder().setExec(reply).build());
        if (request.getExec().getUsage()) {
          services.usageMonitor().handleRequest(request.getExec(), callback);
        } else {
          services.execSessions().handleRequest(request.getExec(), callback);
        }
      }
      case EXIT -> Runtime.getRuntime().halt(0);
      case KIND_NOT_SET -> logger.warn("ignoring a request of an unknown kind");
    }
  }

  private void extendLeases(SupervisorRequest request) {
    tasks.updateRestartPolicies(request.getRestartPoliciesList());
    tasks.extendLeases(request.getExtendLeasesRawNanos(), request.getPromiseTerms());
    sendEvent(SupervisorEvent.newBuilder().setLeasesExtended(true));
  }

  private void attachAgent(MessageChannel<SupervisorRequest> channel, ExecSettings newSettings) {
    if (settings.equals(ExecSettings.getDefaultInstance())) {
      TaskCgroup.deleteAll(newSettings.getCgroups());
    }
    settings = newSettings;
    if (caPublicKey.isEmpty()) {
      caPublicKey = newSettings.getCaPublicKey();
    }
    services
        .workerAddress()
        .setAddress(
            settings.getWorkerAddress(), ports -> loop.execute(() -> stopTasksWithPorts(ports)));
    agent = channel;
    idleAtLastCheck = false;
    List<RetainedTask> retainedTasks =
        tasks.attachListener(report -> sendEvent(SupervisorEvent.newBuilder().setReport(report)));
    Attached.Builder attached =
        AttachedTasks.encodeTasks(retainedTasks)
            .setProtocolVersion(PROTOCOL_VERSION)
            .setIncarnation(incarnation)
            .setVersion(VERSION)
            .setCaPublicKey(caPublicKey)
            .setPromiseTerms(tasks.getPromiseTerms())
            .setPromisedUntilNanos(tasks.getPromisedUntilNanos())
            .addAllFeatures(Capabilities.FEATURES);
    tasks.findLeaseStartNanos().ifPresent(attached::setLeaseStartNanos);
    sendEvent(SupervisorEvent.newBuilder().setAttached(attached));
    tasks
        .getPrefetcher()
        .attachDownloadListener(
            statuses -> sendEvent(SupervisorEvent.newBuilder().setDownloadStatuses(statuses)));
  }

  private void stopTasksWithPorts(Set<Integer> ports) {
    for (RetainedTask task : tasks.listTasks()) {
      if (!Collections.disjoint(ports, task.launch().getPortsList())) {
        tasks.stopTask(task.launch().getTaskId(), StopReason.WORKER_STOPPED);
      }
    }
  }

  private void sendEvent(SupervisorEvent.Builder event) {
    if (agent != null) {
      agent.sendMessage(event.build());
    }
  }

  /** Exits once it has had no agent, no task and no batch result for two checks in a row. */
  private void exitIfIdle() {
    boolean reachable =
        Files.exists(directory.getRunDirectory().resolve(WorkerDirectory.SOCKET_NAME));
    boolean idle =
        agent == null
            && tasks.listTasks().stream()
                .noneMatch(task -> isRunning(task) || (reachable && isBatchResult(task)));
    if (idle && idleAtLastCheck) {
      Runtime.getRuntime().halt(0);
    }
    idleAtLastCheck = idle;
    loop.scheduleAction(IDLE_CHECK_INTERVAL.toNanos(), this::exitIfIdle);
  }

  private static boolean isRunning(RetainedTask task) {
    return task.report().getStopReason() == StopReason.NONE;
  }

  private static boolean isBatchResult(RetainedTask task) {
    return task.launch().getJobType() == JobType.BATCH
        && task.report().getStopReason() != StopReason.LEASE_EXPIRED;
  }

  private void reclaimDiskSpace() {
    while (true) {
      try {
        services.collector().reclaimSpace(directory::readDiskSpace);
      } catch (IOException | RuntimeException e) {
        logger.warn("cannot reclaim disk space: {}", e.toString());
        Uninterruptibles.sleepUninterruptibly(COLLECTION_INTERVAL);
      }
      Uninterruptibles.sleepUninterruptibly(DISK_CHECK_INTERVAL);
    }
  }

  /** An Error ends the supervisor, through the handler of uncaught exceptions. */
  private void collectDirectories() {
    while (true) {
      try {
        for (long volumeId : List.copyOf(volumeIdsToDelete)) {
          volumeIdsToDelete.remove(volumeId);
          directory.deleteSlotVolumes(volumeId);
        }
        services.collector().deleteOldDirectories(Instant.now());
        services.downloadCache().deleteOldEntries(Instant.now(), directory::readDiskSpace);
        directory.rotateSupervisorLog();
      } catch (IOException | RuntimeException e) {
        logger.warn("cannot delete old directories: {}", e.toString());
      }
      var _ = Uninterruptibles.tryAcquireUninterruptibly(collectionRequests, COLLECTION_INTERVAL);
      collectionRequests.drainPermits();
    }
  }
}
