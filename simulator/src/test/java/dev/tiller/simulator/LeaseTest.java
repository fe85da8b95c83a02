package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

/** P3, and the faults of one worker, which must cost no other worker its lease. */
class LeaseTest extends DirectedTest {
  private static final long EXPIRY_NANOS =
      Leases.getExpiryMillis(Leases.DEFAULT_LEASE_MILLIS) * MILLISECOND;

  /** Lease rule 1. */
  @Test
  void delayedGrantCountsFromItsRequest() {
    Machine machine = startOneTask();
    List<Integer> machineIds = List.of(machine.hostId);
    Runnable releaseGrants = faults.blockTraffic(faults.getServerIds(), machineIds);
    cluster.runFor(2_500 * MILLISECOND);
    Runnable reconnect = faults.blockTraffic(machineIds, faults.getServerIds());
    cluster.runFor(12 * SECOND);

    releaseGrants.run();
    cluster.runFor(SECOND);
    Runnable releaseAssignments = faults.blockTraffic(faults.getServerIds(), machineIds);

    awaitReplacement(EXPIRY_NANOS);
    assertThat(getRuns("service").getFirst().stopReason).isEqualTo(StopReason.LEASE_EXPIRED);
    reconnect.run();
    releaseAssignments.run();
  }

  /** Lease rule 2. */
  @Test
  void grantWithoutItsAssignmentStartsNoStaleTask() {
    startCluster(3, 2);
    Machine machine = cluster.machines.getFirst();
    execute(Jobs.drainWorker("w1", true, 0));
    Runnable resume = machine.pauseAgent();
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    cluster.runFor(SECOND);
    execute(Jobs.drainWorker("w1", false, 0));
    machine.dropsMessage = GatewayMessage::hasAssignment;
    awaitRunning("service", 1, EXPIRY_NANOS + SECOND);

    resume.run();
    cluster.runFor(10 * SECOND);

    assertThat(cluster.getState().findWorker("w0").worker().getStatus())
        .isEqualTo(Worker.Status.READY);
    assertThat(getRuns("service"))
        .singleElement()
        .matches(run -> run.machine.info.getName().equals("w1"));
  }

  /** Lease rule 3. */
  @Test
  void lossIsRejectedIfALaterRenewalHasApplied() {
    Machine machine = startOneTask();
    int workerId = cluster.getState().findWorker(machine.info.getName()).id();
    long oldSequence = cluster.getState().getRenewalSequence(workerId);
    cluster.runFor(EXPIRY_NANOS + SECOND);
    List<Attestation> truthful =
        faults.getServerIds().stream()
            .map(id ->
                Attestation.newBuilder()
                    .setServerId(id)
                    .setSequence(oldSequence)
                    .setElapsedMs(EXPIRY_NANOS / MILLISECOND)
                    .build())
            .toList();

    new Damage(cluster).commitFalseLosses(cluster.findLeader(), truthful);
    cluster.runFor(SECOND);

    assertThat(cluster.committedLog.getRejectionReasons())
        .singleElement()
        .asString()
        .contains("no majority attests");
    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
  }

  @Test
  void pausedAgentLosesItsTaskBeforeTheReplacementStarts() {
    Runnable resume = startOneTask().pauseAgent();

    assertThat(awaitReplacement(EXPIRY_NANOS + SECOND)).isGreaterThan(18 * SECOND);
    resume.run();
  }

  @Test
  void restartedAgentKeepsItsTask() {
    Machine machine = startOneTask();

    machine.crashAgent();
    cluster.runFor(10 * SECOND);
    machine.start();
    cluster.runFor(30 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
  }

  @Test
  void departingWorkerFreesItsSlotAtOnce() {
    startOneTask().shutDown();

    assertThat(awaitReplacement(SECOND)).isLessThan(100 * MILLISECOND);
  }

  /**
   * A worker that fails with the leader stays ready for minutes:
   * https://github.com/hashicorp/nomad/issues/1747
   */
  @Test
  void workerThatDiesWithTheLeaderIsReplacedAfterOneLease() {
    Machine machine = startOneTask();
    Server leader = cluster.findLeader();

    machine.crashMachine();
    leader.crashProcess(false);

    assertThat(awaitReplacement(60 * SECOND)).isLessThan(EXPIRY_NANOS + SECOND);
    leader.start();
  }

  @Test
  void clonedWorkerDoublesNoTaskAndIsReported() {
    Machine original = startOneTask();
    Machine clone = cluster.addMachine(original.info);

    clone.start();
    awaitReplacement(EXPIRY_NANOS + SECOND);
    cluster.runFor(60 * SECOND);

    assertThat(getRuns("service")).hasSize(2);
    assertThat(cluster.getState().findWorker(original.info.getName()).worker().getIncarnation())
        .isEqualTo(clone.getIncarnation());
    assertThat(cluster.logChecker.getIncidents(Incident.Kind.DUPLICATE_WORKER)).hasSize(1);
  }

  @Test
  void renewalThatOutlivesItsIncarnationInAGatewayReportsNoClone() {
    startCluster(5, 200);
    // Spreads the renewals over more batches than a gateway keeps in flight.
    cluster.runFor(60 * SECOND);
    cluster.tasks.mustKeepLease = _ -> false;
    Runnable reconnectGateway = faults.partitionServers(List.of(5), List.of(1, 2, 3, 4));
    Runnable restoreQuorum = faults.partitionServers(List.of(1, 2), List.of(3, 4));
    cluster.runFor(5 * SECOND);
    cluster.machines.forEach(Machine::crashMachine);
    restoreQuorum.run();
    cluster.machines.forEach(Machine::start);
    cluster.runFor(10 * SECOND);

    reconnectGateway.run();
    cluster.runFor(10 * SECOND);

    assertThat(cluster.logChecker.getIncidents(Incident.Kind.DUPLICATE_WORKER)).isEmpty();
  }

  @Test
  void workersWithLargeAttributesFitInEntries() {
    startCluster(3, 1);
    for (int index = 1; index <= 1_500; index++) {
      WorkerInfo.Builder info = Cluster.createWorkerInfo(index).toBuilder();
      info.addAttributesBuilder().setName("meta.inventory").setValue("x".repeat(30_000));
      cluster.addMachine(info.build()).start();
    }
    cluster.runUntilSettled();

    // Each change of status rewrites the worker's record, and one batch collects them all.
    Runnable endStall = cluster.findLeader().getLog().stallDisk();
    cluster.runFor(500 * MILLISECOND);
    cluster.machines.forEach(Machine::crashAgent);
    cluster.runFor(100 * MILLISECOND);
    endStall.run();
    cluster.runFor(SECOND);

    cluster.machines.forEach(Machine::start);
  }

  /**
   * One agent's suspicions spread through the cluster:
   * https://github.com/hashicorp/consul/issues/5567
   */
  @Test
  void workerThatLosesMostOfItsInputAffectsOnlyItself() {
    startCluster(5, 500);
    runJob(Jobs.createSystemJob("system"));
    Machine faulty = cluster.machines.getFirst();
    cluster.tasks.mustKeepLease = machine -> machine.hostId != faulty.hostId;
    // The workers start together, and their renewals take a while to spread out.
    cluster.runFor(30 * SECOND);
    int healthyEntryCount = countEntries(30 * SECOND);

    faulty.dropsMessage = _ -> cluster.events.drawPercent(90);

    assertThat(countEntries(30 * SECOND)).isLessThan(healthyEntryCount * 11 / 10);
    assertThat(cluster.tasks.getStartCount()).isBetween(500, 505);
    faulty.dropsMessage = _ -> false;
    faulty.crashAgent();
    faulty.start();
  }

  @Test
  void tasksReturnToTheirWorkersAfterAnOutageLongerThanTheLease() {
    Machine machine = startOneTask();
    cluster.tasks.mustKeepLease = _ -> false;

    cluster.servers.forEach(server -> server.crashProcess(false));
    awaitRunning("service", 0, 20 * SECOND);
    cluster.runFor(10 * SECOND);
    cluster.servers.forEach(Server::start);

    awaitRunning("service", 1, 10 * SECOND);
    assertThat(getRunning("service").getFirst().machine).isSameAs(machine);
    assertThat(getJob("service").slots().get(0).getFailureCount()).isZero();
  }

  /** docs/job-file.md#leases states this bound: the lease less 8 s and a tenth. */
  @Test
  void tasksOutlastAnOutageWithinTheDocumentedBound() {
    startCluster(5, 2);
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 160), 10);
    spec.getTaskBuilder().setStopTimeoutMs(10_000).getResourcesBuilder().setMemoryMib(1);
    runJob(spec);
    requireAllLeases();

    cluster.servers.forEach(Server::losePower);
    cluster.runFor(10 * SECOND);
    cluster.servers.forEach(Server::start);
    cluster.runFor(20 * SECOND);

    assertThat(getRuns("service")).hasSize(160).allMatch(Run::isRunning);
  }

  private int countEntries(long durationNanos) {
    int firstIndex = cluster.committedLog.getLastIndex();
    cluster.runFor(durationNanos);
    return cluster.committedLog.getLastIndex() - firstIndex;
  }

  /** Returns the task's machine, the only one that may lose a lease. */
  private Machine startOneTask() {
    startCluster(5, 3);
    runJob(Jobs.createService("service", 1));
    Machine holder = getRunning("service").getFirst().machine;
    cluster.tasks.mustKeepLease = machine -> machine.hostId != holder.hostId;
    return holder;
  }

  private long awaitReplacement(long timeoutNanos) {
    return cluster.runUntil(
        "the replacement starts", timeoutNanos, () -> getRuns("service").size() == 2);
  }
}
