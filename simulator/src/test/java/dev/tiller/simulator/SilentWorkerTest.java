package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** New tasks avoid the workers that have fallen silent, and only those. */
class SilentWorkerTest extends DirectedTest {
  private static final int WORKER_COUNT = 60;
  private static final int LARGE_WORKER_COUNT = 768;
  private static final int RACK_SIZE = 4;
  private static final long JOB_INTERVAL_NANOS = 20 * MILLISECOND;

  private final Map<String, Long> submitNanosByJob = new LinkedHashMap<>();
  private int markCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsFromOneSecondAfterTheLossOfADatacenterStartAtOnce(boolean losesServers) {
    startFleet();
    List<Server> lostServers =
        losesServers ? List.of(cluster.findLeader(), getFollower()) : List.of();
    Server survivor = cluster.getFollowers().getLast();
    long lossNanos = cluster.events.getNowNanos();
    Runnable heal =
        isolateHosts(
            Stream.concat(
                    listMachines("dc0").stream().map(machine -> machine.hostId),
                    lostServers.stream().map(server -> server.hostId))
                .toList());

    submitJobs(survivor, 4 * SECOND);
    cluster.runFor(SECOND);

    assertThat(listLateJobs(lossNanos + SECOND, SECOND)).isEmpty();
    heal.run();
  }

  @Test
  @ExpectedToFail(
      value = "N704: under an established leader, a task sent to a silent worker awaits its lease",
      withExceptions = AssertionError.class)
  void jobsOfTheFirstSecondAfterTheLossStartWithinFiveSeconds() {
    startFleet();
    Runnable heal = isolateMachines(listMachines("dc0"));

    submitJobs(getFollower(), SECOND);
    cluster.runFor(5 * SECOND);
    heal.run();

    assertThat(listLateJobs(0, 5 * SECOND)).isEmpty();
  }

  /** U113: the expected failure above would also hide a checker's violation with this timing. */
  @Test
  void jobsOfTheFirstSecondAfterTheLossStartWithinThirtySeconds() {
    startFleet();
    Runnable heal = isolateMachines(listMachines("dc0"));

    submitJobs(getFollower(), SECOND);
    cluster.runFor(30 * SECOND);
    heal.run();

    assertThat(listLateJobs(0, 30 * SECOND)).isEmpty();
  }

  @Test
  void idleDatacenterIsAvoidedBeforeItGetsATask() {
    startFleet();
    Runnable heal = isolateMachines(listMachines("dc0"));
    cluster.runFor(2_500 * MILLISECOND);

    submitJobs(getFollower(), SECOND);
    cluster.runFor(SECOND);

    assertThat(listLateJobs(0, SECOND)).isEmpty();
    heal.run();
  }

  @Test
  void threeSilentWorkersRevealTheRestOfTheirRack() {
    startFleet();
    List<Machine> rack = listMachines("dc0").subList(0, RACK_SIZE);
    Runnable heal = isolateMachines(rack);

    for (Machine machine : rack.subList(1, RACK_SIZE)) {
      submitJob(getFollower(), createPinnedJob(machine));
    }
    cluster.runFor(400 * MILLISECOND);

    assertThat(listUnresponsiveNames())
        .containsExactlyInAnyOrderElementsOf(
            rack.stream().map(machine -> machine.info.getName()).toList());
    heal.run();
  }

  @Test
  void threeSilentWorkersOfALargeDatacenterCauseProbesOfOnlyASample() {
    startLargeFleet();
    List<Machine> datacenter = listMachines("dc0");
    List<Machine> silentMachines =
        List.of(datacenter.get(0), datacenter.get(RACK_SIZE), datacenter.get(2 * RACK_SIZE));
    Set<Machine> probedMachines = new HashSet<>();
    for (Machine machine : datacenter) {
      machine.dropsMessage =
          message -> {
            if (message.hasProbe()) {
              probedMachines.add(machine);
            }
            return false;
          };
    }
    Runnable heal = isolateMachines(silentMachines);

    silentMachines.forEach(machine -> submitJob(getFollower(), createPinnedJob(machine)));
    cluster.runFor(SECOND);

    assertThat(listUnresponsiveNames()).hasSize(3);
    assertThat(probedMachines.size()).isBetween(1, datacenter.size() / 2);
    heal.run();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void silentSampleRevealsTheRestOfALargeDatacenter(int lossDivisor) {
    startLargeFleet();
    List<Machine> datacenter = listMachines("dc0");
    List<Machine> silentMachines = datacenter.subList(0, datacenter.size() / lossDivisor);
    Runnable heal = isolateMachines(silentMachines);

    for (int rackIndex = 0; rackIndex < 3; rackIndex++) {
      submitJob(getFollower(), createPinnedJob(silentMachines.get(rackIndex * RACK_SIZE)));
    }
    cluster.runFor(600 * MILLISECOND);

    assertThat(listUnresponsiveNames()).hasSameSizeAs(silentMachines);
    heal.run();
  }

  @Test
  void workersThatAreLateRepeatedlyCauseALimitedNumberOfProbes() {
    startLargeFleet();
    List<Machine> lateMachines = cluster.machines.subList(0, LARGE_WORKER_COUNT / 4);
    List<GatewayMessage> messages = new ArrayList<>();
    for (Machine machine : cluster.machines.subList(lateMachines.size(), LARGE_WORKER_COUNT)) {
      machine.dropsMessage = message -> !messages.add(message);
    }

    for (int round = 0; round < 5; round++) {
      List<Runnable> resumes = lateMachines.stream().map(Machine::pauseAgent).toList();
      for (String datacenter : List.of("dc0", "dc1", "dc2")) {
        for (int rackIndex = 0; rackIndex < 3; rackIndex++) {
          Machine machine = listMachines(datacenter).get(rackIndex * RACK_SIZE);
          submitJob(getFollower(), createPinnedJob(machine));
        }
      }
      cluster.runFor(600 * MILLISECOND);
      resumes.forEach(Runnable::run);
      cluster.runFor(2 * SECOND);
    }

    // Two for each connection, and the round of probes that reaches that limit.
    int connectionCount = 3 * LARGE_WORKER_COUNT;
    assertThat(messages.stream().filter(GatewayMessage::hasProbe).count())
        .isBetween(1L, 3L * connectionCount);
  }

  @Test
  void pausedWorkerIsAvoidedUntilItAnswers() {
    startFleet();
    Machine machine = cluster.machines.getFirst();
    Runnable resume = machine.pauseAgent();

    submitJob(getFollower(), createPinnedJob(machine));
    cluster.runFor(300 * MILLISECOND);
    assertThat(listUnresponsiveNames()).containsExactly(machine.info.getName());

    resume.run();
    cluster.runFor(50 * MILLISECOND);
    assertThat(listUnresponsiveNames()).isEmpty();
  }

  @Test
  void promptStartsCauseNoProbe() {
    startFleet();
    List<GatewayMessage> messages = new ArrayList<>();
    cluster.machines.forEach(machine -> machine.dropsMessage = message -> !messages.add(message));

    submitJobs(getFollower(), 3 * SECOND);

    assertThat(messages)
        .anyMatch(GatewayMessage::hasAssignment)
        .noneMatch(GatewayMessage::hasProbe);
  }

  /** No report confirms the launches, so every gateway probes, and only one gets an answer. */
  @Test
  void answerOnOneConnectionRefutesTheTimeoutsOfTheOthers() {
    startFleet();
    List<Integer> faultyIds =
        cluster.getFollowers().subList(0, 2).stream().map(server -> server.hostId).toList();
    Runnable heal =
        faults.partitionServers(
            faultyIds, cluster.machines.stream().map(machine -> machine.hostId).toList());
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> true);

    submitJobs(cluster.findLeader(), 200 * MILLISECOND);
    cluster.runFor(250 * MILLISECOND);

    assertThat(markCount).isZero();
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> false);
    heal.run();
  }

  @Test
  void gatewayThatReachesNoWorkerDelaysNoStartAndMarksEachWorkerAtMostOnce() {
    startFleet();
    Runnable heal =
        faults.partitionServers(
            List.of(getFollower().hostId),
            cluster.machines.stream().map(machine -> machine.hostId).toList());

    submitJobs(cluster.findLeader(), 8 * SECOND);

    assertThat(listLateJobs(0, 20 * MILLISECOND)).isEmpty();
    assertThat(markCount).isLessThanOrEqualTo(WORKER_COUNT / 3);
    assertThat(listUnresponsiveNames()).isEmpty();
    heal.run();
  }

  @Test
  void pausedGatewaysMarkNoWorker() {
    startFleet();
    Machine machine = cluster.machines.getFirst();
    machine.dropsReport = _ -> true;
    List<Runnable> resumes = new ArrayList<>();
    machine.dropsMessage =
        message -> {
          if (message.hasProbe() && resumes.isEmpty()) {
            cluster.servers.forEach(
                server -> resumes.add(server.getThread(Component.GATEWAY).pauseThread()));
          }
          return false;
        };

    submitJob(getFollower(), createPinnedJob(machine));
    cluster.runUntil("a gateway probes", SECOND, () -> !resumes.isEmpty());
    cluster.runFor(400 * MILLISECOND);
    resumes.forEach(Runnable::run);
    cluster.runFor(SECOND);

    assertThat(markCount).isZero();
    machine.dropsReport = _ -> false;
  }

  @Test
  void distantWorkersAreNotMarked() {
    startFleet(
        WORKER_COUNT,
        () ->
            faults.impairPackets(
                faults.getServerHostIds(),
                listMachines("dc0").stream().map(machine -> machine.hostId).toList(),
                0,
                200 * MILLISECOND));

    submitJobs(getFollower(), 4 * SECOND);

    assertThat(markCount).isZero();
  }

  private void startLargeFleet() {
    startFleet(LARGE_WORKER_COUNT, () -> {});
    // Connections that open late get a probe, which measures their round trip.
    cluster.runFor(10 * SECOND);
  }

  private void startFleet() {
    startFleet(WORKER_COUNT, () -> {});
  }

  /** Starts five servers, and three datacenters with racks of RACK_SIZE workers. */
  private void startFleet(int workerCount, Runnable configureNetwork) {
    cluster = new Cluster(Cluster.Options.createDefault(1, 5, 0));
    for (int index = 0; index < workerCount; index++) {
      WorkerInfo.Builder info =
          Cluster.createWorkerInfo(index).toBuilder().setDatacenter("dc" + index % 3);
      info.setAttributes(
          0, Variable.newBuilder().setName("meta.rack").setValue("r" + index / 3 / RACK_SIZE));
      cluster.addMachine(info.build());
    }
    faults = new Faults(cluster);
    configureNetwork.run();
    cluster.start();
    cluster.runFor(6 * SECOND);
    cluster.committedLog.addObserver(
        (_, before, after) -> markCount += countNewMarks(before, after));
  }

  private static int countNewMarks(ClusterState before, ClusterState after) {
    return (int)
        after.getWorkers().toList().stream()
            .filter(worker ->
                worker.isUnresponsive() && !before.findWorker(worker.id()).isUnresponsive())
            .count();
  }

  private List<String> listUnresponsiveNames() {
    return cluster.getState().getWorkers().toList().stream()
        .filter(worker -> worker.isUnresponsive())
        .map(worker -> worker.info().getName())
        .toList();
  }

  private List<Machine> listMachines(String datacenter) {
    return cluster.machines.stream()
        .filter(machine -> machine.info.getDatacenter().equals(datacenter))
        .toList();
  }

  private Runnable isolateMachines(List<Machine> machines) {
    return isolateHosts(machines.stream().map(machine -> machine.hostId).toList());
  }

  private Runnable isolateHosts(List<Integer> hostIds) {
    return faults.partitionServers(
        hostIds, faults.getHostIds().stream().filter(id -> !hostIds.contains(id)).toList());
  }

  private JobSpec.Builder createJob() {
    return Jobs.createService("job-" + submitNanosByJob.size(), 1);
  }

  private JobSpec.Builder createPinnedJob(Machine machine) {
    return Jobs.addConstraint(
        createJob(), "name", Constraint.Operator.EQUAL, machine.info.getName());
  }

  private void submitJob(Server server, JobSpec.Builder spec) {
    submitNanosByJob.put(spec.getName(), cluster.events.getNowNanos());
    cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), server);
  }

  private void submitJobs(Server server, long durationNanos) {
    for (int count = 0; count < durationNanos / JOB_INTERVAL_NANOS; count++) {
      submitJob(server, createJob());
      cluster.runFor(JOB_INTERVAL_NANOS);
    }
  }

  /** Returns the jobs from {@code fromNanos} on that have not started within the timeout. */
  private List<String> listLateJobs(long fromNanos, long timeoutNanos) {
    return submitNanosByJob.entrySet().stream()
        .filter(entry -> entry.getValue() >= fromNanos)
        .filter(entry ->
            getRuns(entry.getKey()).stream()
                .noneMatch(run -> run.startNanos - entry.getValue() <= timeoutNanos))
        .map(Map.Entry::getKey)
        .toList();
  }
}
