package dev.tiller.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tiller.core.controller.queue.StepKind;
import dev.tiller.core.model.Member;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.protocol.tls.FileSync;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.transport.ServerAddresses;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.raft.RaftOptions;
import dev.tiller.server.admin.IncarnationFile;
import dev.tiller.server.config.ServerConfig;
import dev.tiller.server.config.ServerCredentials;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.http.HttpApiServer;
import dev.tiller.server.http.endpoints.RotationEndpoints;
import dev.tiller.server.http.limits.RequestLimits;
import dev.tiller.server.inputs.InputService;
import dev.tiller.server.jvm.CallerRunsListMapper;
import dev.tiller.server.jvm.ComponentThread;
import dev.tiller.server.jvm.HeapSizer;
import dev.tiller.server.jvm.IoThreads;
import dev.tiller.server.jvm.LibraryPreloader;
import dev.tiller.server.jvm.ParallelListMapper;
import dev.tiller.server.jvm.PeriodicTasks;
import dev.tiller.server.jvm.ThreadSlowdown;
import dev.tiller.server.jvm.ThreadTimesReader;
import dev.tiller.server.jvm.WarmUp;
import dev.tiller.server.log.driver.CompactionPolicy;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.driver.RaftLog;
import dev.tiller.server.log.driver.RaftLogOptions;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.DirectoryLock;
import dev.tiller.server.log.storage.LocalDisk;
import dev.tiller.server.log.storage.TimelineFile;
import dev.tiller.server.log.storage.UnrevokedTokensFile;
import dev.tiller.server.metrics.ServerMetrics;
import dev.tiller.server.metrics.StartupPhases;
import dev.tiller.server.metrics.StartupPhases.Phase;
import dev.tiller.server.network.LogRunner;
import dev.tiller.server.network.ServerNetwork;
import dev.tiller.server.network.WorkerConnectionLimit;
import dev.tiller.server.network.WorkerTrust;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running server: a {@link ServerNode} with its threads, log, network and HTTP API. */
public final class TillerServer implements AutoCloseable {
  /** Short, because a correction of the wall clock can invalidate the certificate. */
  private static final Duration CERTIFICATE_CHECK_INTERVAL = Duration.ofSeconds(5);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WORKER_MOVE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TICK_INTERVAL = Duration.ofNanos(Timeouts.TICK_NANOS);

  /** Signatures take at most a quarter of the cores. A thread starts only with the first JWTs. */
  private static final int SIGNING_THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  // Not static, so that logging can initialize while the configuration is parsed.
  private final Logger logger = LoggerFactory.getLogger(TillerServer.class);
  private final ServerConfig config;
  private final ServerHooks hooks;
  private final ServerCredentials credentials;
  private final Map<Component, ComponentThread> threads = new EnumMap<>(Component.class);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("timer").daemon().factory());
  private final ScheduledExecutorService heapTimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("heap").daemon().factory());
  private final ComponentThread inputThread =
      new ComponentThread("inputs", (_, error) -> handleFailure("inputs thread", error));
  private final ExecutorService signingExecutor =
      new ThreadPoolExecutor(
          SIGNING_THREAD_COUNT,
          SIGNING_THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform()
              .name("signer-", 0)
              .daemon()
              .uncaughtExceptionHandler((_, error) -> handleFailure("signer thread", error))
              .factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  // An interrupt would fail the write in progress, so this is no ComponentThread.
  private final ExecutorService fileExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform()
              .name("files")
              .daemon()
              .uncaughtExceptionHandler((_, error) -> handleFailure("files thread", error))
              .factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final ServerNode node;
  private final ServerNetwork network;
  private final DirectoryLock lock;
  private final LogRunner logRunner;
  private final RaftLog log;
  private final ServerMetrics metrics;
  private final StartupPhases phases;
  private final CompletableFuture<Void> preloadEnd;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile @Nullable HttpApiServer httpServer;
  private boolean closed;

  private TillerServer(
      ServerConfig config, ServerHooks hooks, DirectoryLock lock, StartupPhases phases)
      throws IOException {
    this.phases = phases;
    this.lock = lock;
    this.config = config;
    this.hooks = hooks;
    LocalDisk disk = IncarnationFile.openDisk(config, hooks.getMarkDirectory());
    disk.allowMarkInProcess();
    var preload = SnapshotPreloader.startLoad(disk);
    preloadEnd = preload.thenRun(() -> {});
    credentials = new ServerCredentials(config);
    credentials.renewIfDue(Instant.now());
    for (Component component : Component.values()) {
      String name = component.name().toLowerCase(Locale.ROOT);
      threads.put(
          component,
          new ComponentThread(name, (_, error) -> handleFailure(name + " thread", error)));
    }
    // The shards' pushes must not keep their loops from reading renewals.
    var workerTransport =
        new Transport("worker", IoThreads.getThreadCount(), hooks.getLinkFilter(), TICK_INTERVAL);
    var environment = new Environment(workerTransport);
    Member self = config.getSelf();
    node = new ServerNode(self.getId(), environment, new SecureRandom().nextLong());
    network =
        new ServerNetwork(self, node, environment, credentials.getTlsContext(), workerTransport);
    node.setPreloadedSnapshot(preload::join);
    logRunner =
        new LogRunner(
            new RaftLogOptions(
                IncarnationFile.readIdentity(config),
                Peers.toMembership(config.members(), _ -> 0),
                hooks.wrapDisk(disk),
                hooks.getDiskHook(),
                DataDirectory.DEFAULT_SEGMENT_BYTES,
                CompactionPolicy.DEFAULT,
                RaftOptions.Limits.DEFAULT,
                new SecureRandom()),
            disk.openFrameCounter(),
            credentials.getTlsContext(),
            hooks.getLinkFilter(),
            hooks.wrapListener(node),
            hooks.wrapApplyExecutor(getExecutor(Component.REPLICA)),
            this::terminateServer);
    log = logRunner.getLog();
    metrics =
        new ServerMetrics(node, log, network::getWorkerConnectionCount, credentials::getExpiry);
    threads.forEach(
        (component, thread) -> metrics.registerQueue(component, thread::getQueuedTaskCount));
  }

  /** Returns once all ports are bound. The server begins to serve when it has caught up. */
  public static TillerServer start(ServerConfig config) throws IOException {
    return start(config, ServerHooks.NONE);
  }

  /** Loads and syncs the configuration, and meanwhile initializes what {@link #start} needs. */
  public static ServerConfig loadConfig(Path configPath) throws IOException {
    CompletableFuture<Void> libraries = LibraryPreloader.preloadLibraries();
    ServerConfig config = ServerConfig.loadConfig(configPath);
    FileSync.syncWithAncestors(configPath);
    libraries.join();
    return config;
  }

  public static TillerServer start(ServerConfig config, ServerHooks hooks) throws IOException {
    var phases = new StartupPhases(System::nanoTime);
    phases.endPhase(Phase.JVM);
    DirectoryLock lock = DirectoryLock.acquireLock(config.getRaftDirectory());
    TillerServer server;
    try {
      // The log syncs its own files.
      FileSync.syncWithAncestors(config.tlsDirectory());
      FileSync.syncWithAncestors(config.dataDirectory());
      server = new TillerServer(config, hooks, lock, phases);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
    try {
      server.startParts();
    } catch (IOException | RuntimeException e) {
      server.stopParts();
      throw e;
    }
    return server;
  }

  public ServerNode getNode() {
    return node;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  public Executor getExecutor(Component component) {
    return Objects.requireNonNull(threads.get(component));
  }

  /**
   * Blocks until the server has been closed.
   *
   * @throws IOException if it cannot continue, for example because its build is too old
   */
  public void awaitTermination() throws IOException, InterruptedException {
    try {
      termination.get();
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e.getCause());
    }
  }

  /** Leaves service, hands over leadership, lets requests and workers move, and stops. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (!termination.isDone()) {
      CompletableFuture<Void> drained = node.beginShutdown();
      waitUntil(() -> drained.isDone() || !node.getStatus().hasQuorum(), DRAIN_TIMEOUT);
      waitUntil(
          () ->
              node.getGateway().getPrimaryWorkerCount() == 0
                  || node.getStatus().countServingPeers() == 0,
          WORKER_MOVE_TIMEOUT);
    }
    stopParts();
    logger.info("stopped");
    termination.complete(null);
  }

  /**
   * The log starts first: it loads the state while the rest starts. If it terminates the server
   * meanwhile, {@link #close} waits for this method, so that it stops every part.
   */
  private synchronized void startParts() throws IOException {
    InetAddress bindAddress = InetAddress.getAllByName(config.bindAddress())[0];
    threads.values().forEach(ComponentThread::start);
    node.start(log);
    phases.endPhase(Phase.COMPONENTS);
    logRunner.start(new InetSocketAddress(bindAddress, config.getSelf().getPeerPort()), network);
    phases.endPhase(Phase.FILES);
    pollStartupPhases();
    var keyFile = new SecretsKeyFile(config.serverId(), config.getSecretsKeyFile());
    var inputs = new InputService(inputThread, signingExecutor, node, keyFile);
    node.setStateListener(inputs::onStateChanged);
    inputThread.start();
    var workerTrust = new WorkerTrust(credentials::getAuthorities);
    schedulePeriodically(
        () -> getExecutor(Component.BACKGROUND).execute(workerTrust::checkConnections),
        WorkerTrust.CHECK_INTERVAL);
    schedulePeriodically(inputs::handleTimer, Duration.ofMillis(InputService.INTERVAL_MILLIS));
    schedulePeriodically(node::handleTimers, TICK_INTERVAL);
    schedulePeriodically(new WarmUp(node), Duration.ofSeconds(1));
    schedulePeriodically(metrics::sampleState, ServerMetrics.SAMPLE_INTERVAL);
    PeriodicTasks.scheduleTask(
        heapTimer,
        new HeapSizer(Runtime.getRuntime().maxMemory()),
        HeapSizer.CHECK_INTERVAL,
        e -> handleFailure("heap thread", e));
    Member self = config.getSelf();
    HttpApiServer startedHttpServer =
        HttpApiServer.start(
            new InetSocketAddress(bindAddress, self.getHttpPort()),
            usesHttps() ? credentials.getCredentials() : null,
            node,
            RequestLimits.DEFAULT,
            metrics::scrapeMetrics,
            network.getTaskLogSource(),
            keyFile,
            new RotationEndpoints(
                    self.getId(), credentials, workerTrust::listCurrentWorkers, keyFile)
                .createRoutes());
    httpServer = startedHttpServer;
    if (usesHttps()) {
      credentials.setListener(startedHttpServer::updateCredentials);
    }
    schedulePeriodically(
        () ->
            getExecutor(Component.BACKGROUND).execute(() -> credentials.renewIfDue(Instant.now())),
        CERTIFICATE_CHECK_INTERVAL);
    // After a restart of all servers, the workers' handshakes would take the processors from the
    // load, without which no worker can be served.
    preloadEnd.join();
    network.openWorkerListener(bindAddress, workerTrust, inputs);
    logger
        .atInfo()
        .addKeyValue("server", self.getId())
        .addKeyValue("url", ServerAddresses.formatHttpUrl(self))
        .log("listening");
  }

  private void pollStartupPhases() {
    phases.recordStatus(log.getStatus(), node.getStatus());
    if (phases.isComplete()) {
      long uptimeMillis = ManagementFactory.getRuntimeMXBean().getUptime();
      logger.info("started: {}", phases.formatDurations(uptimeMillis));
    } else {
      var _ = timer.schedule(this::pollStartupPhases, Timeouts.TICK_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void stopParts() {
    HttpApiServer startedHttpServer = httpServer;
    if (startedHttpServer != null) {
      startedHttpServer.close();
    }
    logRunner.close();
    timer.shutdownNow();
    heapTimer.shutdownNow();
    threads.values().forEach(ComponentThread::stop);
    inputThread.stop();
    signingExecutor.shutdown();
    network.close();
    metrics.close();
    fileExecutor.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(fileExecutor, DRAIN_TIMEOUT);
    lock.close();
  }

  private boolean usesHttps() {
    return !ServerAddresses.isLoopback(config.getSelf().getHost());
  }

  private void schedulePeriodically(Runnable task, Duration interval) {
    PeriodicTasks.scheduleTask(timer, task, interval, e -> handleFailure("timer thread", e));
  }

  private void handleFailure(String source, Throwable error) {
    logger.error("the {} failed", source, error);
    terminateServer("the %s failed: %s".formatted(source, error));
  }

  /** Stops without handing anything over. */
  void terminateServer(String reason) {
    if (termination.completeExceptionally(new IOException(reason))) {
      Thread.ofPlatform().name("shutdown").daemon().start(this::close);
    }
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
      Uninterruptibles.sleepUninterruptibly(TICK_INTERVAL);
    }
  }

  private final class Environment implements ServerEnvironment {
    private final UnrevokedTokensFile tokensFile =
        new UnrevokedTokensFile(config.dataDirectory(), hooks.getDiskHook());
    private final ThreadSlowdown replicaSlowdown = new ThreadSlowdown();
    private final CompletableFuture<ThreadTimesReader> timesReader =
        CompletableFuture.supplyAsync(ThreadTimesReader::new, getExecutor(Component.BACKGROUND));
    private final TimelineFile timelineFile = new TimelineFile(config.dataDirectory());
    private final ListMapper partitionMapper =
        CallerRunsListMapper.createForProcessors("partition");
    private final Transport workerTransport;

    Environment(Transport workerTransport) {
      this.workerTransport = workerTransport;
    }

    /** Each shard runs on the event loop of its connections, so no message changes threads. */
    @Override
    public List<Executor> getGatewayShardExecutors() {
      return workerTransport.listExecutors(error -> handleFailure("gateway shard", error));
    }

    @Override
    public int getMaxLeaseMillis() {
      return config.maxLeaseMillis();
    }

    @Override
    public String getSite() {
      return config.site();
    }

    @Override
    public int getMaxWorkerConnectionCount() {
      return WorkerConnectionLimit.computeMaxCount(
          ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount());
    }

    @Override
    public byte[] readUnrevokedTokens() throws IOException {
      return tokensFile.readBytes();
    }

    @Override
    public void writeUnrevokedTokens(byte[] bytes) throws IOException {
      tokensFile.writeBytes(bytes);
    }

    @Override
    public Executor getFileExecutor() {
      return fileExecutor;
    }

    @Override
    public ListMapper getListMapper() {
      return new ParallelListMapper();
    }

    @Override
    public ListMapper getPartitionMapper() {
      return partitionMapper;
    }

    @Override
    public byte[] readTimeline() {
      return timelineFile.readBytes();
    }

    @Override
    public void writeTimeline(byte[] bytes) {
      timelineFile.writeBytes(bytes);
    }

    @Override
    public long readNanos() {
      return hooks.readNanos();
    }

    @Override
    public long readRawNanos() {
      return hooks.readRawNanos();
    }

    @Override
    public double sampleReplicaSlowdown() {
      ComponentThread thread = Objects.requireNonNull(threads.get(Component.REPLICA));
      return timesReader.isDone()
          ? replicaSlowdown.takeSample(timesReader.join().readTimes(thread))
          : 1;
    }

    @Override
    public long getReplicaDelayNanos() {
      return replicaSlowdown.getDelayNanos();
    }

    @Override
    public long readWallMillis() {
      return hooks.readWallMillis();
    }

    @Override
    public Executor getExecutor(Component component) {
      return TillerServer.this.getExecutor(component);
    }

    @Override
    public void sendToPeer(int serverId, PeerMessage message) {
      PeerMessage filteredMessage = hooks.filterPeerMessage(serverId, message);
      if (filteredMessage != null) {
        log.sendMessage(serverId, filteredMessage);
      }
    }

    @Override
    public LinkStatistics readLinkStatistics(int serverId) {
      return logRunner.readLinkStatistics(serverId);
    }

    @Override
    public void recordLatency(Stage stage, long nanos) {
      metrics.recordLatency(stage, nanos);
    }

    @Override
    public void recordStep(StepKind kind, long nanos) {
      metrics.recordStep(kind, nanos);
    }

    @Override
    public void failServer(String reason) {
      terminateServer(reason);
    }
  }
}
