package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bounds latencies while any one or two of five gateways fail. -Dpaths.seeds runs more seeds. */
class RedundantPathsTest extends DirectedTest {
  private static final int WORKER_COUNT = 10;

  private enum Fault {
    DEAD,
    SLOW,
    LOSSY,
    PAUSED,
    CUT_FROM_PEERS
  }

  /** The maxima, in nanoseconds, from a commit to the start, and from there to its record. */
  private record Latencies(long delivery, long report, long start) {}

  private final Map<String, Long> submitNanosByJob = new LinkedHashMap<>();
  private final Map<String, Long> placeNanosByJob = new HashMap<>();
  private final Map<String, Long> recordNanosByJob = new HashMap<>();
  private final Set<String> ineligibleNames = new HashSet<>();
  private boolean hasLargeSpecs;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("paths.seeds", 12));
  }

  /** The servers see nothing wrong, so they reach no verdict. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void faultsBetweenWorkersAndTwoGatewaysDelayNoAssignment(long seed) {
    startObservedCluster(seed);
    List<Server> failed = drawServers(cluster.servers);

    Latencies latencies = measureLatencies(failed, /* affectsPeers= */ false);

    assertThat(latencies.delivery()).isLessThan(5 * MILLISECOND);
    assertThat(latencies.report()).isLessThan(80 * MILLISECOND);
    assertThat(latencies.start()).isLessThan(20 * MILLISECOND);
    assertThat(ineligibleNames).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void largeLaunchIsFetchedFromAStandbyAfterOneTimeout(long seed) {
    startObservedCluster(seed);
    hasLargeSpecs = true;

    Latencies latencies = measureLatencies(drawServers(cluster.servers), /* affectsPeers= */ false);

    assertThat(latencies.start()).isLessThan(80 * MILLISECOND);
    assertThat(latencies.report()).isLessThan(80 * MILLISECOND);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void faultsOfTwoFollowersDelayNoAssignment(long seed) {
    startObservedCluster(seed);
    List<Server> failed = drawServers(cluster.getFollowers());

    Latencies latencies = measureLatencies(failed, /* affectsPeers= */ true);

    assertThat(latencies.delivery()).isLessThan(15 * MILLISECOND);
    assertThat(latencies.report()).isLessThan(80 * MILLISECOND);
    assertThat(latencies.start()).isLessThan(100 * MILLISECOND);
    assertThat(ineligibleNames).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lossOfTheLeaderAndAFollowerDelaysStartsOnlyByTheElection(long seed) {
    startObservedCluster(seed);
    List<Server> failed =
        List.of(cluster.findLeader(), drawServers(cluster.getFollowers()).getFirst());
    List<Fault> kinds = List.of(Fault.DEAD, Fault.PAUSED, Fault.CUT_FROM_PEERS);

    Latencies latencies = measureLatencies(failed, kinds, /* affectsPeers= */ true);

    assertThat(latencies.start()).isLessThan(SECOND);
    assertThat(ineligibleNames).isEmpty();
  }

  @Test
  void closeOfAnyConnectionsButTheLastLeavesTheWorkerEligible() {
    startObservedCluster(1);
    Machine machine = cluster.machines.getFirst();
    // The agent cannot renew elsewhere before the leader hears of the closes.
    Runnable resume = machine.pauseAgent();
    for (WorkerSocket socket : machine.sockets) {
      if (socket.server.id != machine.getAgent().listStandbyServerIds().getLast()) {
        socket.close();
        socket.resetConnection();
      }
    }
    cluster.runFor(SECOND);
    resume.run();
    cluster.runFor(10 * SECOND);

    assertThat(ineligibleNames).isEmpty();
  }

  @Test
  void closeOfAllConnectionsMakesTheWorkerIneligibleAtOnce() {
    startObservedCluster(1);
    Machine machine = cluster.machines.getFirst();

    machine.crashAgent();

    cluster.runUntil("it is ineligible", 20 * MILLISECOND, () -> !ineligibleNames.isEmpty());
    machine.start();
  }

  @Test
  void workerThatDiesBehindASilentStandbyBecomesIneligibleAsASilentOneDoes() {
    startObservedCluster(1);
    Machine machine = cluster.machines.getFirst();
    Runnable heal =
        faults.blockTraffic(
            List.of(machine.hostId), List.of(machine.getAgent().listStandbyServerIds().getFirst()));

    machine.crashAgent();

    cluster.runUntil("it is ineligible", 6100 * MILLISECOND, () -> !ineligibleNames.isEmpty());
    heal.run();
    machine.start();
  }

  private void startObservedCluster(long seed) {
    cluster = new Cluster(Cluster.Options.createDefault(seed, 5, WORKER_COUNT)).start();
    faults = new Faults(cluster);
    cluster.runFor(6 * SECOND);
    requireAllLeases();
    cluster.committedLog.addObserver((_, _, state) -> recordState(state));
  }

  private void recordState(ClusterState state) {
    long nowNanos = cluster.events.getNowNanos();
    for (String name : submitNanosByJob.keySet()) {
      JobState job = recordNanosByJob.containsKey(name) ? null : state.findJob(name);
      if (job != null && job.slots().get(0) != null && job.slots().get(0).hasTask()) {
        placeNanosByJob.putIfAbsent(name, nowNanos);
        if (Slots.isStarted(job.slots().get(0).getTask())) {
          recordNanosByJob.put(name, nowNanos);
        }
      }
    }
    state
        .getWorkers()
        .forEach(worker -> {
          if (worker.status() != Worker.Status.READY) {
            ineligibleNames.add(worker.info().getName());
          }
        });
  }

  /** Returns two of {@code servers}, or sometimes one. */
  private List<Server> drawServers(List<Server> servers) {
    List<Server> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled, cluster.events.random);
    return shuffled.subList(0, cluster.events.drawPercent(25) ? 1 : 2);
  }

  private Latencies measureLatencies(List<Server> failed, boolean affectsPeers) {
    List<Fault> kinds = List.of(Fault.values());
    return measureLatencies(failed, affectsPeers ? kinds : kinds.subList(0, 4), affectsPeers);
  }

  /** Submits jobs to a healthy server during the faults, and for two seconds after their end. */
  private Latencies measureLatencies(List<Server> failed, List<Fault> kinds, boolean affectsPeers) {
    Server healthy =
        cluster.servers.stream()
            .filter(server -> !failed.contains(server))
            .findFirst()
            .orElseThrow();
    submitJobs(healthy, SECOND / 2);
    int socketCount = countSockets();
    List<Runnable> undos = new ArrayList<>();
    for (Server server : failed) {
      Fault kind = kinds.get(cluster.events.random.nextInt(kinds.size()));
      undos.add(injectFault(server, kind, affectsPeers));
    }
    submitJobs(healthy, SECOND);
    assertThat(countSockets()).as("connection attempts").isEqualTo(socketCount);
    submitJobs(healthy, 5 * SECOND);
    undos.forEach(Runnable::run);
    submitJobs(healthy, 2 * SECOND);
    cluster.runUntilSettled();

    var maxima = new Latencies(0, 0, 0);
    for (String name : submitNanosByJob.keySet()) {
      Run run = getRuns(name).getFirst();
      maxima =
          new Latencies(
              Math.max(maxima.delivery(), run.startNanos - placeNanosByJob.get(name)),
              Math.max(maxima.report(), recordNanosByJob.get(name) - run.startNanos),
              Math.max(maxima.start(), run.startNanos - submitNanosByJob.get(name)));
    }
    return maxima;
  }

  private Runnable injectFault(Server server, Fault kind, boolean affectsPeers) {
    List<Integer> self = List.of(server.hostId);
    List<Integer> others =
        affectsPeers
            ? faults.getHostIds()
            : cluster.machines.stream().map(machine -> machine.hostId).toList();
    return switch (kind) {
      case DEAD -> faults.partitionServers(self, others);
      case SLOW -> faults.degradeTraffic(self, others, 0, 200 * MILLISECOND);
      case LOSSY ->
          Faults.combineUndos(
              List.of(
                  faults.degradeTraffic(self, others, 15, 0),
                  faults.degradeTraffic(others, self, 15, 0)));
      case PAUSED ->
          affectsPeers
              ? faults.pauseServer(server)
              : server.getThread(Component.GATEWAY).pauseThread();
      case CUT_FROM_PEERS -> faults.partitionServers(self, faults.getServerHostIds());
    };
  }

  private void submitJobs(Server server, long durationNanos) {
    for (int count = 0; count < durationNanos / (50 * MILLISECOND); count++) {
      String name = "job-" + submitNanosByJob.size();
      JobSpec.Builder spec = Jobs.createService(name, 1);
      spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(150).setMemoryMib(1);
      if (hasLargeSpecs) {
        Jobs.addContent(spec, 5000, cluster.events.random);
      }
      submitNanosByJob.put(name, cluster.events.getNowNanos());
      cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), server);
      cluster.runFor(50 * MILLISECOND);
    }
  }

  private int countSockets() {
    return cluster.machines.stream().mapToInt(machine -> machine.sockets.size()).sum();
  }
}
