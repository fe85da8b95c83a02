package dev.tiller.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.worker.agent.Agent;
import dev.tiller.worker.agent.AgentConfig;
import dev.tiller.worker.agent.HistoryStore;
import dev.tiller.worker.exec.ExecDriver;
import dev.tiller.worker.exec.FileLogReader;
import dev.tiller.worker.network.ExecutorEventLoop;
import dev.tiller.worker.network.TlsConnector;
import dev.tiller.worker.supervisor.DiskMonitor;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.volumes.DiskVolumeStore;
import dev.tiller.worker.wire.ExecSettings;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.security.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker: an agent with the {@code exec} driver, for each supervisor in turn. */
public final class TillerWorker implements AutoCloseable {
  private record Attachment(ExecDriver driver, Agent agent) {}

  private static final Logger logger = LoggerFactory.getLogger(TillerWorker.class);
  private static final Duration ATTACH_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_FIRST_ATTACH_ATTEMPTS = 5;

  private final WorkerConfig config;
  private final WorkerDirectory directory;
  private final DiskMonitor diskMonitor;
  private final Closer resources;
  private final DetectionCache detections;
  private final ExecSettings settings;
  private final HistoryFile historyFile;
  private final ExecutorEventLoop loop;
  private final TlsConnector connector;
  private final Thread attachmentThread;

  // Guarded by this.
  private @Nullable Attachment attachment;
  private boolean closing;

  private TillerWorker(WorkerConfig config, boolean resetsHistory, Closer resources)
      throws IOException, InterruptedException {
    this.config = config;
    this.resources = resources;
    directory = WorkerDirectory.create(config.dataDirectory());
    FileChannel lock = directory.tryLock("agent");
    if (lock == null) {
      throw new IOException("another worker uses the data directory " + directory.root());
    }
    resources.register(lock);
    diskMonitor = new DiskMonitor(directory);
    var transport = new Transport("worker", 1);
    resources.register(transport::close);
    var storedServers = HistoryFile.readGateways(directory);
    // One after another, the lookups of a slow name server would outlast a lease.
    Stream.concat(config.servers().stream(), storedServers.stream())
        .forEach(server -> transport.prefetchAddress(server.host()));
    detections = DetectionCache.open(directory);
    ExecSettings detected = MachineDetector.detectSettings(config, storedServers, detections);
    // The history file can be opened only after the enrolment.
    var historyStore = new AtomicReference<HistoryStore>(new HistoryStore.InMemory());
    Supplier<List<InetSocketAddress>> servers =
        () ->
            Stream.concat(
                    config.servers().stream(),
                    requireNonNull(historyStore.get()).getGateways().stream())
                .distinct()
                .map(server -> InetSocketAddress.createUnresolved(server.host(), server.port()))
                .toList();
    WorkerCredentials credentials =
        WorkerCredentials.open(
            directory.getTlsDirectory(),
            config.name(),
            new CertificateClient(transport, servers),
            config.joinToken());
    resources.register(credentials::close);
    PublicKey caKey =
        Credentials.readFrom(directory.getTlsDirectory()).caCertificate().getPublicKey();
    settings = detected.toBuilder().setCaPublicKey(ByteString.copyFrom(caKey.getEncoded())).build();
    if (resetsHistory) {
      HistoryFile.resetFile(directory);
    }
    historyFile = resources.register(HistoryFile.open(directory));
    historyStore.set(historyFile);
    loop = new ExecutorEventLoop((EventExecutor) transport.selectEventLoop(), Linux::readBootNanos);
    connector = new TlsConnector(transport, credentials, loop);
    ExecDriver firstDriver = attachFirstDriver();
    attachmentThread =
        Thread.ofPlatform().name("worker-attachment").unstarted(() -> runAgents(firstDriver));
  }

  /**
   * Enrols if need be, which blocks while no server answers, and attaches to the supervisor. A
   * non-daemon thread then runs until {@link #close}.
   *
   * @param resetsHistory forgets the history that earlier agents have followed
   */
  public static TillerWorker start(WorkerConfig config, boolean resetsHistory)
      throws IOException, InterruptedException {
    Closer resources = Closer.create();
    try {
      var worker = new TillerWorker(config, resetsHistory, resources);
      worker.attachmentThread.start();
      Thread diskWatcher =
          Thread.ofPlatform().daemon().name("disk-watcher").start(worker::watchDisk);
      resources.register(diskWatcher::interrupt);
      return worker;
    } catch (IOException | InterruptedException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** With {@link WorkerConfig#stopTasksOnExit}, blocks until every task has exited. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closing = true;
      if (attachment == null) {
        attachmentThread.interrupt();
      } else {
        endAttachment(attachment);
      }
    }
    Uninterruptibles.joinUninterruptibly(attachmentThread);
    resources.close();
  }

  private void endAttachment(Attachment ending) {
    if (config.stopTasksOnExit()) {
      loop.execute(() -> ending.agent().shutDown(ending.driver()::exitSupervisor));
    } else {
      ending.driver().close();
    }
  }

  private void watchDisk() {
    diskMonitor.watchDisk(pressure -> loop.execute(() -> updateDiskPressure(pressure)));
  }

  private synchronized void updateDiskPressure(boolean pressure) {
    if (attachment != null) {
      attachment.agent().updateDiskPressure(pressure);
    }
  }

  private void runAgents(ExecDriver firstDriver) {
    ExecDriver driver = firstDriver;
    try {
      while (runAgent(driver)) {
        logger.error("lost the supervisor, whose log is {}", directory.getSupervisorLog());
        driver = reattachDriver();
      }
    } catch (InterruptedException e) {
      logger.debug("worker closed while it had no supervisor", e);
    }
  }

  /** Blocks until the driver's connection closes, and returns false if the worker is closing. */
  private boolean runAgent(ExecDriver driver) {
    WorkerInfo info =
        MachineDetector.describeWorker(config, driver, diskMonitor.isUnderPressure(), detections);
    var volumes = new DiskVolumeStore(directory, loop, driver::deleteVolumes);
    var agent =
        new Agent(
            new AgentConfig(info, driver.getIncarnation(), config.servers(), config.useStandby()),
            loop,
            new SplittableRandom(),
            connector,
            driver,
            volumes,
            driver.addExecSupport(new FileLogReader(directory, loop)),
            historyFile);
    logger.info(
        "worker started: name={} incarnation={} cpu_millis={} memory_mib={} address={}",
        info.getName(),
        Long.toHexString(driver.getIncarnation()),
        info.getCpuMillis(),
        info.getMemoryMib(),
        info.getAddress());
    loop.execute(agent::start);
    synchronized (this) {
      attachment = new Attachment(driver, agent);
      if (closing) {
        endAttachment(attachment);
      }
    }
    driver.deliverReports(loop);
    driver.close();
    loop.execute(agent::close);
    volumes.close();
    synchronized (this) {
      attachment = null;
      return !closing;
    }
  }

  /**
   * A supervisor may be killed just then, and keeps its socket and its lock while it exits. Only
   * repeated failures mean that none can start here.
   */
  private ExecDriver attachFirstDriver() throws IOException, InterruptedException {
    for (int attempt = 1; attempt < MAX_FIRST_ATTACH_ATTEMPTS; attempt++) {
      try {
        return ExecDriver.attachToSupervisor(directory, settings);
      } catch (IOException e) {
        logger.debug("cannot attach to a supervisor; retrying", e);
        Thread.sleep(ATTACH_RETRY_DELAY.multipliedBy(attempt - 1));
      }
    }
    return ExecDriver.attachToSupervisor(directory, settings);
  }

  private ExecDriver reattachDriver() throws InterruptedException {
    while (true) {
      try {
        return ExecDriver.attachToSupervisor(directory, settings);
      } catch (IOException e) {
        logger.error("cannot attach to a supervisor; retrying: {}", e.getMessage());
        Thread.sleep(ATTACH_RETRY_DELAY);
      }
    }
  }
}
