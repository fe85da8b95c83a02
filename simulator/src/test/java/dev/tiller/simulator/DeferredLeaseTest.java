package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader's task on a worker that it has not heard is replaced at once, and never doubled. */
class DeferredLeaseTest extends DirectedTest {
  private int jobCount;

  @Test
  void taskOnAWorkerThatWasLostWithTheLeaderMovesWithinASecond() {
    startTwoDatacenters();
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));
    execute(Jobs.drainWorker("w1", false, 0));

    awaitRunning("service", 1, SECOND);
    resume.run();
    cluster.runFor(5 * SECOND);

    assertThat(getRuns("service"))
        .singleElement()
        .matches(run -> run.machine.info.getName().equals("w1"));
  }

  /** The launch arrives, and the worker's grant from before the election is still valid. */
  @Test
  void taskDoesNotStartWhileItsWorkerCannotRenew() {
    startTwoDatacenters();
    Runnable heal = muteFirstWorker();
    placeAfterElection(Jobs.createService("service", 1));
    execute(Jobs.drainWorker("w1", false, 0));

    cluster.runFor(2 * SECOND);
    heal.run();
    cluster.runFor(5 * SECOND);

    assertThat(getRuns("service"))
        .singleElement()
        .matches(run -> run.machine.info.getName().equals("w1"));
  }

  @Test
  void startAfterAnElectionWaitsForOneCommitAndKeepsItsWholeLease() {
    startCluster(3, 1);
    Machine machine = cluster.machines.getFirst();
    machine.dropsReport = _ -> true;
    Runnable resume = machine.pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));
    long taskId = getTask().getId();
    assertThat(cluster.getState().isAwaitingLease(getTask())).isTrue();
    resume.run();

    awaitRunning("service", 1, 20 * MILLISECOND);
    Runnable heal = faults.isolateHost(machine.hostId);
    cluster.runFor(12 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
    assertThat(getTask().getId()).isEqualTo(taskId);
    machine.dropsReport = _ -> false;
    heal.run();
  }

  @Test
  void workerThatHasRenewedInTheTermStartsATaskWithoutAGrant() {
    startCluster(3, 1);
    changeLeader();
    cluster.runFor(3 * SECOND);
    Machine machine = cluster.machines.getFirst();
    machine.dropsMessage = GatewayMessage::hasGrant;

    assertThat(measureStartNanos(cluster.findLeader(), "service")).isLessThan(20 * MILLISECOND);
    machine.dropsMessage = _ -> false;
  }

  @Test
  void noLeaseIsDeferredInADatacenterThatRenewsDuringTheElection() {
    startCluster(3, 400);
    cluster.runFor(10 * SECOND);
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> true);

    placeAfterElection(Jobs.createService("service", 20));

    assertThat(getJob("service").slots().toList())
        .hasSize(20)
        .allMatch(slot -> slot.getTask().getLeaseAfterSequence() == 0);
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> false);
  }

  @Test
  void taskThatFitsOnlyOnTheSilentWorkerIsPlacedAgainOnce() {
    startCluster(3, 1);
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));
    long firstId = getTask().getId();
    cluster.runFor(SECOND);
    long secondId = getTask().getId();
    cluster.runFor(2 * SECOND);

    assertThat(getTask().getId()).isEqualTo(secondId).isGreaterThan(firstId);
    resume.run();
    awaitRunning("service", 1, 100 * MILLISECOND);
  }

  /** N1652. */
  @Test
  void gangStopsNoRunningTaskForAWorkerThatPauses() {
    startCluster(3, 2);
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    JobSpec.Builder spec = Jobs.createBatch("service", 2, 30_000).setGang(true);
    spec.getTaskBuilder()
        .getResourcesBuilder()
        .setCpuMillis(cluster.machines.getFirst().info.getCpuMillis());
    changeLeader();
    execute(Jobs.putJob(spec));
    cluster.runFor(2 * SECOND);
    resume.run();

    awaitRunning("service", 2, SECOND);
    assertThat(getRuns("service")).hasSize(2);
  }

  @Test
  void jobThatRunsAtMostOnceLosesNoAttempt() {
    startCluster(3, 1);
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    JobSpec.Builder spec = Jobs.createBatch("service", 1, 30_000);
    spec.getRestartBuilder().setAtMostOnce(true).setMaxAttempts(1);
    placeAfterElection(spec);
    cluster.runFor(2 * SECOND);
    resume.run();

    awaitRunning("service", 1, SECOND);
  }

  @Test
  void taskOnAnOldWorkerHasItsLeaseAtOnce() {
    startCluster(3, 0);
    WorkerInfo.Builder builder = Cluster.createWorkerInfo(0).toBuilder();
    int promisesIndex =
        builder.getAttributesList().indexOf(Capabilities.createAttribute(Capabilities.PROMISES));
    cluster.addMachine(builder.removeAttributes(promisesIndex).build()).start();
    cluster.runFor(SECOND);
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));

    assertThat(cluster.getState().isAwaitingLease(getTask())).isFalse();
    resume.run();
  }

  @Test
  void applyRejectsARefillAfterTheRenewal() {
    startCluster(3, 1);
    Machine machine = cluster.machines.getFirst();
    machine.dropsReport = _ -> true;
    Runnable resume = machine.pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));
    resume.run();
    awaitRunning("service", 1, SECOND);
    cluster.runFor(10 * MILLISECOND);
    assertThat(getTask().getLeaseAfterSequence()).isPositive();

    new Damage(cluster).commitFalseLosses(cluster.findLeader(), List.of());
    cluster.runFor(500 * MILLISECOND);

    assertThat(cluster.committedLog.getRejectionReasons())
        .singleElement()
        .asString()
        .contains("no majority attests");
    machine.dropsReport = _ -> false;
  }

  @Test
  void taskOfAnEarlierEpochMayHaveALease() {
    startCluster(3, 1);
    Machine machine = cluster.machines.getFirst();
    Runnable heal = faults.isolateHost(machine.hostId);
    placeAfterElection(Jobs.createService("service", 1));
    Task task = getTask();
    assertThat(cluster.getState().isAwaitingLease(task)).isTrue();
    cluster.operator.forceRecovery(List.of(cluster.findLeader()));
    cluster.runUntil(
        "the epoch begins", 20 * SECOND, () -> cluster.getState().getClusterInfo().getHoldMs() > 0);

    assertThat(cluster.getState().isAwaitingLease(task)).isFalse();
    heal.run();
  }

  /** Promises extend a lease, but begin none: the leader may refill the slot at any time. */
  @Test
  void taskDoesNotStartOnPromises() {
    startCluster(3, 1);
    runJob(setLease(Jobs.createSystemJob("system"), 5_000));
    Machine machine = cluster.machines.getFirst();
    Runnable resumeAgent = machine.pauseAgent();
    placeAfterElection(Jobs.createService("service", 1));
    assertThat(cluster.getState().isAwaitingLease(getTask())).isTrue();
    cluster.runFor(20 * MILLISECOND);
    Runnable resumeDisks = faults.stallAllDisks();
    resumeAgent.run();
    cluster.runFor(10 * SECOND);

    assertThat(getRuns("system")).singleElement().matches(Run::isRunning);
    assertThat(getRuns("service")).isEmpty();
    resumeDisks.run();
    awaitRunning("service", 1, 5 * SECOND);
  }

  @Test
  void startsOnASlowClusterNeedNoPromises() {
    startCluster(3, 12);
    cluster.runFor(6 * SECOND);
    requireAllLeases();
    cluster.servers.forEach(server -> server.disk.syncNanos = 600 * MILLISECOND);
    cluster.runFor(15 * SECOND);
    cluster.machines.forEach(machine ->
        machine.dropsMessage =
            message -> {
              assertThat(message.hasPromised()).isFalse();
              return false;
            });
    for (int round = 0; round < 40; round++) {
      submitJobs(getFollower(), MILLISECOND);
      cluster.runFor(300 * MILLISECOND);
    }
    cluster.runFor(10 * SECOND);

    assertThat(cluster.tasks.getStartCount()).isEqualTo(jobCount);
    cluster.servers.forEach(server -> server.disk.syncNanos = 0);
  }

  /** The log makes progress, so no voter promises. */
  @Test
  void taskWithUnansweredReportsOutlastsLateGrants() {
    startCluster(3, 1);
    cluster.runFor(6 * SECOND);
    requireAllLeases();
    Machine machine = cluster.machines.getFirst();
    machine.dropsMessage = GatewayMessage::hasReportsApplied;
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    awaitRunning("service", 1, SECOND);
    cluster.runFor(3 * SECOND);
    Runnable heal =
        faults.impairPackets(
            faults.getServerHostIds(), List.of(machine.hostId), 0, 1_500 * MILLISECOND);
    cluster.runFor(20 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
    machine.dropsMessage = _ -> false;
    heal.run();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "isolation",
        "pause",
        "replica",
        "batches",
        "renewals",
        "all disks",
        "all replicas"
      })
  void faultOfTheLeaderStopsNoTaskThatIsStarting(String fault) {
    startCluster(5, 60);
    cluster.runFor(6 * SECOND);
    requireAllLeases();
    for (int round = 0; round < 3; round++) {
      Server leader = cluster.findLeader();
      submitJobs(getFollower(), 300 * MILLISECOND);
      // The launches of these reach the workers, and no report is recorded before the fault.
      cluster.machines.forEach(machine -> machine.dropsReport = _ -> true);
      submitJobs(getFollower(), 80 * MILLISECOND);
      Runnable undo = injectFault(fault, leader);
      cluster.machines.forEach(machine -> machine.dropsReport = _ -> false);
      cluster.runFor(12 * SECOND);
      undo.run();
      cluster.runUntilSettled();
    }

    assertThat(cluster.tasks.getStartCount()).isEqualTo(jobCount);
  }

  @Override
  void configureCluster() {
    cluster.maxLeaseMillis = 30_000;
  }

  private Runnable injectFault(String fault, Server leader) {
    return switch (fault) {
      case "isolation" -> faults.isolateHost(leader.hostId);
      case "pause" -> faults.pauseServer(leader);
      case "replica" -> leader.getThread(Component.REPLICA).pauseThread();
      case "batches" -> faults.dropBatches(leader);
      case "renewals" -> faults.ignoreRenewals(leader);
      case "all disks" -> faults.stallAllDisks();
      case "all replicas" ->
          Faults.combineUndos(
              cluster.servers.stream()
                  .map(server -> server.getThread(Component.REPLICA).pauseThread())
                  .toList());
      default -> throw new IllegalArgumentException(fault);
    };
  }

  private void submitJobs(Server server, long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += 2 * MILLISECOND) {
      JobSpec.Builder spec = setCpu(Jobs.createService("job" + jobCount++, 1), 1);
      spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(1);
      cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), server);
      cluster.runFor(2 * MILLISECOND);
    }
  }

  private Task getTask() {
    return getJob("service").slots().get(0).getTask();
  }

  /** The second datacenter's worker is draining. */
  private void startTwoDatacenters() {
    startCluster(3, 1);
    cluster
        .addMachine(Cluster.createWorkerInfo(1).toBuilder().setDatacenter("other").build())
        .start();
    cluster.runFor(SECOND);
    execute(Jobs.drainWorker("w1", true, 0));
  }

  private Runnable muteFirstWorker() {
    return faults.blockTraffic(
        List.of(cluster.machines.getFirst().hostId), faults.getServerHostIds());
  }

  private void placeAfterElection(JobSpec.Builder spec) {
    // The gateways forward the renewals that they hold.
    cluster.runFor(200 * MILLISECOND);
    changeLeader();
    execute(Jobs.putJob(spec));
    cluster.runUntil("the task is placed", SECOND, () -> getJob("service").slots().get(0) != null);
  }
}
