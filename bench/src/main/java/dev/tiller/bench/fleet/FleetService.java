package dev.tiller.bench.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.tiller.bench.control.ControlServer;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ControlResponse;
import dev.tiller.bench.control.wire.ResetFleet;
import dev.tiller.bench.control.wire.SetFault;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.worker.agent.GatewayConnector.GatewayAddress;
import dev.tiller.worker.simulated.SimulatedFleet;
import dev.tiller.worker.simulated.SimulatedWorker;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs simulated workers for a replayer, and returns their events. It starts no processes. */
public final class FleetService implements ControlServer.Handler {
  /** A reconnecting worker has more than its three connections; the limit may be 20,000 files. */
  public static final int MAX_WORKER_COUNT = 5_000;

  /** A saturated thread delays the grants of all its workers, as no real worker would. */
  private static final int WORKERS_PER_THREAD = 500;

  /** The tasks of a realistic change take the workers up to 1.8 ms of CPU time. */
  private static final int REQUESTS_PER_SECOND_PER_THREAD = 700;

  private record Session(SimulatedFleet fleet, EventBuffer events, int serverCount) {}

  private final CertificateAuthority authority;
  private volatile @Nullable Session session;

  public FleetService(CertificateAuthority authority) {
    this.authority = authority;
  }

  @Override
  public void handleRequest(ControlRequest request, ControlResponse.Builder response)
      throws InterruptedException, TimeoutException {
    if (request.hasResetFleet()) {
      resetFleet(request.getResetFleet());
      return;
    }
    Session current = session;
    checkState(current != null, "the fleet process was restarted, and has lost its workers");
    switch (request.getKindCase()) {
      case ADD_WORKERS -> current.fleet().addWorkers(request.getAddWorkers().getWorkersList());
      case AWAIT_WORKERS ->
          current
              .fleet()
              .awaitReady(
                  request.getAwaitWorkers().getIgnoresStandbys() ? 1 : current.serverCount(),
                  Duration.ofMillis(request.getAwaitWorkers().getTimeoutMs()));
      case FETCH_EVENTS ->
          response.setEvents(
              current.events().fetchBatch(request.getFetchEvents().getBatchNumber()));
      case SET_FAULT -> setFault(current, request.getSetFault());
      default ->
          throw new IllegalArgumentException("not a fleet request: " + request.getKindCase());
    }
  }

  private synchronized void resetFleet(ResetFleet reset) {
    checkArgument(
        reset.getWorkerCount() <= MAX_WORKER_COUNT,
        "workerCount=%s exceeds the limit of %s for one fleet process",
        reset.getWorkerCount(),
        MAX_WORKER_COUNT);
    if (session != null) {
      session.fleet().close();
      session = null;
    }
    if (reset.getServersCount() == 0) {
      return;
    }
    var events = new EventBuffer();
    var options =
        new SimulatedFleet.Options(
            reset.getServersList().stream()
                .map(server -> new GatewayAddress(server.getHost(), server.getWorkerPort()))
                .toList(),
            name -> authority.issueCredentials(new Identity.Worker(name), List.of()),
            events,
            countThreads(reset),
            reset.getUseStandby());
    var fleet = new SimulatedFleet(options);
    events.attachFleet(fleet);
    session = new Session(fleet, events, reset.getServersCount());
  }

  /**
   * More threads batch less, so those for the rate take at most half of the cores. See
   * journal/benchmark-overhead.md.
   */
  private static int countThreads(ResetFleet reset) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int countForRate =
        Math.min(reset.getRequestsPerSecond() / REQUESTS_PER_SECOND_PER_THREAD, coreCount / 2);
    return Math.clamp(
        Math.max(reset.getWorkerCount() / WORKERS_PER_THREAD, countForRate), 1, coreCount);
  }

  private static void setFault(Session session, SetFault fault) {
    boolean enabled = fault.getEnabled();
    Consumer<SimulatedWorker> action =
        switch (FaultKind.valueOf(fault.getKind())) {
          case KILL, WIPE -> enabled ? SimulatedWorker::killWorker : SimulatedWorker::restartWorker;
          case PAUSE -> enabled ? SimulatedWorker::pauseWorker : SimulatedWorker::resumeWorker;
          case ISOLATE -> enabled ? SimulatedWorker::cutOff : SimulatedWorker::reconnectAgent;
          case DISCONNECT -> enabled ? SimulatedWorker::restartAgent : _ -> {};
          default -> throw new IllegalArgumentException("not a worker fault: " + fault.getKind());
        };
    Set<String> names = Set.copyOf(fault.getWorkerNamesList());
    List<SimulatedWorker> workers =
        session.fleet().listWorkers().stream()
            .filter(worker -> names.contains(worker.getInfo().getName()))
            .toList();
    workers.forEach(action);
    // A worker answers in order, so the action has then taken effect.
    workers.stream().map(SimulatedWorker::readStatus).toList().forEach(CompletableFuture::join);
    if (enabled) {
      workers.forEach(worker -> session.events().recordLeaseStart(worker.getInfo().getName()));
    }
  }
}
