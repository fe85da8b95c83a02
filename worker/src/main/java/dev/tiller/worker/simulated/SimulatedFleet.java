package dev.tiller.worker.simulated;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.net.InetAddresses;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs thousands of simulated workers, each with its own certificate and TLS connections, on a few
 * threads. A worker's connections, agent and tasks share one thread. Thread-safe.
 */
public final class SimulatedFleet implements AutoCloseable {
  /**
   * The settings of every worker of a fleet.
   *
   * @param credentialsByName called once for each worker, from several threads
   * @param useStandby false for a single connection per worker
   */
  public record Options(
      List<GatewayAddress> seeds,
      Function<String, Credentials> credentialsByName,
      TaskObserver observer,
      int threadCount,
      boolean useStandby) {}

  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(100);

  private final Options options;
  private final List<Transport> transports;
  private final AtomicInteger nextTransportIndex = new AtomicInteger();
  private final Map<String, SimulatedWorker> workersByName = new ConcurrentHashMap<>();
  private final Set<String> cutOffNames = ConcurrentHashMap.newKeySet();

  public SimulatedFleet(Options options) {
    this.options = options;
    this.transports =
        IntStream.range(0, options.threadCount())
            .mapToObj(index ->
                new Transport(
                    "fleet-" + index,
                    1,
                    (sender, receiver) -> isCutOff(sender) || isCutOff(receiver)))
            .toList();
    // Linux connects slowly beyond 14,000 connections between one pair of addresses.
    for (Transport transport : transports) {
      transport.setLoopbackSource(
          InetAddresses.fromInteger(ThreadLocalRandom.current().nextInt(0x7f010000, 0x7fff0000)));
    }
  }

  /** Starts a worker for each element, and returns before they have connected. */
  public List<SimulatedWorker> addWorkers(List<WorkerInfo> infos) {
    return infos.parallelStream().map(this::addWorker).toList();
  }

  public SimulatedWorker getWorker(String name) {
    return requireNonNull(workersByName.get(name), name);
  }

  public List<SimulatedWorker> listWorkers() {
    return List.copyOf(workersByName.values());
  }

  /**
   * Waits until every worker holds a grant and, if {@code serverCount} is above 1, all its
   * connections.
   */
  public void awaitReady(int serverCount, Duration timeout)
      throws InterruptedException, TimeoutException {
    boolean needsStandby = serverCount > 1;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      var statuses = listWorkers().stream().map(SimulatedWorker::readStatus).toList();
      long unreadyCount =
          statuses.stream()
              .map(CompletableFuture::join)
              .filter(status -> !status.joined() || (needsStandby && !status.connected()))
              .count();
      if (unreadyCount == 0) {
        return;
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new TimeoutException(
            "%s of %s workers are not ready after %s"
                .formatted(unreadyCount, statuses.size(), timeout));
      }
      Thread.sleep(READINESS_POLL_INTERVAL);
    }
  }

  /** Closes every connection. The observer sees no stop of the tasks that still run. */
  @Override
  public void close() {
    listWorkers().forEach(SimulatedWorker::pauseWorker);
    cutOffNames.clear();
    transports.forEach(Transport::close);
  }

  private SimulatedWorker addWorker(WorkerInfo info) {
    Transport transport = transports.get(nextTransportIndex.getAndIncrement() % transports.size());
    var credentials =
        new SimulatedCredentials(
            options.credentialsByName().apply(info.getName()),
            new CertificateClient(transport, this::listSeedAddresses));
    var worker = new SimulatedWorker(info, options, credentials, transport, cutOffNames);
    checkArgument(
        workersByName.putIfAbsent(info.getName(), worker) == null,
        "duplicate worker name %s",
        info.getName());
    worker.restartWorker();
    return worker;
  }

  private List<InetSocketAddress> listSeedAddresses() {
    return options.seeds().stream()
        .map(seed -> InetSocketAddress.createUnresolved(seed.host(), seed.port()))
        .toList();
  }

  private boolean isCutOff(Identity identity) {
    return identity instanceof Identity.Worker(String name) && cutOffNames.contains(name);
  }
}
