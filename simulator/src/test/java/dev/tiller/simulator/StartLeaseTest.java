package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A task whose start the servers have not recorded is replaced within seconds, and never doubled.
 */
class StartLeaseTest extends DirectedTest {
  private int jobCount;

  @Test
  void taskThatIsCutOffAtItsStartStopsBeforeItIsReplaced() {
    startSettledCluster(3, 2);
    Runnable heal = submitAndCutOff(Jobs.createService("service", 1));

    assertThat(awaitSecondRun(5 * SECOND)).isGreaterThan(2 * SECOND);
    Run first = getRuns("service").getFirst();
    assertThat(first.stopReason).isEqualTo(StopReason.LEASE_EXPIRED);
    assertThat(getRuns("service").getLast().startNanos - first.stopNanos).isGreaterThan(SECOND);
    heal.run();
  }

  @Test
  void confirmedTaskHasItsWholeLease() {
    startSettledCluster(3, 2);
    runJob(Jobs.createService("service", 1));
    assertWholeLease(faults.isolateHost(getRunning("service").getFirst().machine.hostId));
  }

  @Test
  void taskOfAJobThatRunsAtMostOnceHasNoStartLease() {
    startSettledCluster(3, 2);
    JobSpec.Builder spec = Jobs.createBatch("service", 1, 30_000);
    spec.getRestartBuilder().setAtMostOnce(true);
    assertWholeLease(submitAndCutOff(spec));
  }

  @Test
  void taskHasNoStartLeaseByDefault() {
    startSettledCluster(3, 0);
    cluster.addMachine(Cluster.disableStartLeases(Cluster.createWorkerInfo(0))).start();
    cluster.runFor(SECOND);
    assertWholeLease(submitAndCutOff(Jobs.createService("service", 1)));
  }

  @Test
  void taskOnAnOldWorkerHasNoStartLease() {
    startSettledCluster(3, 0);
    WorkerInfo.Builder builder = Cluster.createWorkerInfo(0).toBuilder();
    int promisesIndex =
        builder.getAttributesList().indexOf(Capabilities.createAttribute(Capabilities.PROMISES));
    WorkerInfo info = builder.removeAttributes(promisesIndex).build();
    cluster.addMachine(info).start();
    cluster.runFor(SECOND);
    assertWholeLease(submitAndCutOff(Jobs.createService("service", 1)));
  }

  @Test
  void lostConfirmationIsRepeated() {
    startSettledCluster(3, 1);
    Machine machine = cluster.machines.getFirst();
    machine.dropsMessage = GatewayMessage::hasReportsApplied;
    runJob(Jobs.createService("service", 1));
    cluster.runFor(10 * SECOND);
    machine.dropsMessage = _ -> false;
    cluster.runFor(3 * SECOND);

    assertWholeLease(faults.isolateHost(machine.hostId));
  }

  @Test
  @ExpectedToFail(
      value = "N1060: the worker applies the start lease, and the servers the job's lease",
      withExceptions = AssertionError.class)
  void slotIsNotEmptyForAWholeLeaseIfOnlyTheConfirmationIsLost() {
    startSettledCluster(3, 2);
    cluster.machines.forEach(machine -> machine.dropsMessage = GatewayMessage::hasReportsApplied);
    runJob(Jobs.createService("service", 1));
    Runnable heal = faults.isolateHost(getRunning("service").getFirst().machine.hostId);
    cluster.machines.forEach(machine -> machine.dropsMessage = _ -> false);

    cluster.runFor(12 * SECOND);
    List<Run> running = getRunning("service");
    heal.run();

    assertThat(running).hasSize(1);
  }

  /** The leader answers each batch, but the reports in it are lost. */
  @Test
  void answerToAnUnrecordedReportConfirmsNothing() {
    startSettledCluster(3, 2);
    List<Runnable> undos =
        cluster.servers.stream()
            .map(server ->
                faults.changeCommands(
                    server,
                    forwarded -> {
                      if (forwarded.getCommand().hasWorkerBatch()) {
                        forwarded.getCommandBuilder().getWorkerBatchBuilder().clearReports();
                      }
                    }))
            .toList();
    Runnable reconnect =
        faults.partitionServers(List.of(cluster.findLeader().hostId), listMachineIds());
    cluster.runFor(10 * SECOND);
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    cluster.runFor(SECOND);
    Runnable heal = faults.isolateHost(getRunning("service").getFirst().machine.hostId);
    undos.forEach(Runnable::run);

    awaitSecondRun(5 * SECOND);
    heal.run();
    reconnect.run();
  }

  @Test
  void delayedLaunchStartsNoTaskThatWasReplaced() {
    startSettledCluster(3, 2);
    execute(Jobs.drainWorker("w1", true, 0));
    Runnable resume = cluster.machines.getFirst().pauseAgent();
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    execute(Jobs.drainWorker("w1", false, 0));
    awaitRunning("service", 1, 5 * SECOND);
    resume.run();
    cluster.runFor(5 * SECOND);

    assertThat(getRuns("service"))
        .singleElement()
        .matches(run -> run.machine.info.getName().equals("w1"));
  }

  @Test
  void unconfirmedTaskOnPromisesIsNotReplaced() {
    startSettledCluster(3, 2);
    // The short lease makes the worker ask early enough for the voters' intermittent promises.
    runJob(setLease(Jobs.createSystemJob("system"), 5_000));
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> true);
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    awaitRunning("service", 1, 3 * SECOND);
    Machine machine = getRunning("service").getFirst().machine;
    Server gateway = cluster.getServer(machine.getAgent().getPrimaryServerId());
    Runnable heal = faults.splitPromisesFromLeader(machine, gateway, cluster.findLeader());
    cluster.runFor(20 * SECOND);

    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
    assertThat(getTask().getStartLeaseMs()).isPositive();
    cluster.machines.forEach(each -> each.dropsReport = _ -> false);
    heal.run();
  }

  @Test
  void applyRejectsTheLossOfAnUnconfirmedTaskWithinTheMargin() {
    startSettledCluster(3, 1);
    Runnable heal = submitAndCutOff(Jobs.createService("service", 1));

    assertLossIsRejected(Leases.getExpiryMillis(Leases.START_LEASE_MILLIS) - 1);
    heal.run();
  }

  @Test
  void applyRejectsTheLossOfAConfirmedTaskAfterItsStartLease() {
    startSettledCluster(3, 1);
    runJob(Jobs.createService("service", 1));

    assertLossIsRejected(Leases.getExpiryMillis(Leases.START_LEASE_MILLIS));
  }

  @Test
  void taskOfAnEarlierEpochIsNotUnconfirmed() {
    startSettledCluster(3, 1);
    Runnable heal = submitAndCutOff(Jobs.createService("service", 1));
    assertThat(Slots.isUnconfirmed(getTask(), cluster.getState().getClusterInfo())).isTrue();
    cluster.operator.forceRecovery(List.of(cluster.findLeader()));
    cluster.runUntil(
        "the epoch begins", 20 * SECOND, () -> cluster.getState().getClusterInfo().getHoldMs() > 0);

    assertThat(Slots.isUnconfirmed(getTask(), cluster.getState().getClusterInfo())).isFalse();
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
    startSettledCluster(5, 60);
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

  @Test
  void startsOnASlowClusterNeedNoPromises() {
    startSettledCluster(3, 12);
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

  @Test
  void ordinaryStartWaitsForNoConfirmation() {
    startSettledCluster(3, 30);
    var waitingReports = new ArrayList<TaskReport>();
    cluster.machines.forEach(machine ->
        machine.dropsReport = report -> report.getPreparing() && !waitingReports.add(report));
    submitJobs(getFollower(), 2_500 * MILLISECOND);
    cluster.runFor(10 * MILLISECOND);

    assertThat(cluster.tasks.getStartCount()).isEqualTo(jobCount);
    assertThat(waitingReports.size()).isLessThan(jobCount / 100);
  }

  @Test
  void taskWaitsForItsConfirmationIfTheGrantIsTooOld() {
    startSettledCluster(3, 1);
    Machine machine = cluster.machines.getFirst();
    machine.dropsMessage = GatewayMessage::hasGrant;
    cluster.runFor(3_500 * MILLISECOND);
    List<Slot> slotsWithEvent = new ArrayList<>();
    cluster.committedLog.addObserver((entry, _, _) ->
        entry.getTransactionsList().stream()
            .flatMap(transaction -> transaction.getJobWritesList().stream())
            .filter(write -> write.getUnreportedSlotIndexesCount() == 0)
            .forEach(write -> slotsWithEvent.addAll(write.getPutSlotsList())));

    assertThat(measureStartNanos(getFollower(), "service")).isLessThan(20 * MILLISECOND);
    assertThat(getJob("service").slots().get(0).hasLastEnd()).isFalse();
    assertThat(slotsWithEvent)
        .filteredOn(slot -> slot.hasTask() && !Slots.isStarted(slot.getTask()))
        .hasSize(1);
    machine.dropsMessage = _ -> false;
  }

  /** The log makes progress, so no voter promises. */
  @Test
  void unconfirmedTaskOutlastsLateGrants() {
    startSettledCluster(3, 1);
    requireAllLeases();
    Machine machine = cluster.machines.getFirst();
    machine.dropsMessage = GatewayMessage::hasReportsApplied;
    execute(Jobs.putJob(Jobs.createService("service", 1)));
    awaitRunning("service", 1, SECOND);
    cluster.runFor(3 * SECOND);
    Runnable heal =
        faults.impairPackets(faults.getServerIds(), listMachineIds(), 0, 1_500 * MILLISECOND);
    cluster.runFor(20 * SECOND);

    machine.dropsMessage = _ -> false;
    heal.run();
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

  /** No server clears a loss in its first 11.2 s. */
  private void startSettledCluster(int serverCount, int workerCount) {
    startCluster(serverCount, workerCount);
    cluster.runFor(6 * SECOND);
  }

  /** Isolates the task's worker after the start, and before any report. Returns the undo. */
  private Runnable submitAndCutOff(JobSpec.Builder spec) {
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> true);
    execute(Jobs.putJob(spec));
    awaitRunning("service", 1, 3 * SECOND);
    Runnable heal = faults.isolateHost(getRunning("service").getFirst().machine.hostId);
    cluster.machines.forEach(machine -> machine.dropsReport = _ -> false);
    return heal;
  }

  private void assertLossIsRejected(long attestedMillis) {
    List<Attestation> early =
        faults.getServerIds().stream()
            .map(id ->
                Faults.createFalseAttestation(id).toBuilder().setElapsedMs(attestedMillis).build())
            .toList();

    new Damage(cluster).commitFalseLosses(cluster.findLeader(), early);
    cluster.runFor(500 * MILLISECOND);

    assertThat(cluster.committedLog.getRejectionReasons())
        .singleElement()
        .asString()
        .contains("no majority attests");
  }

  private void assertWholeLease(Runnable heal) {
    long taskId = getTask().getId();
    cluster.runFor(12 * SECOND);
    assertThat(getRuns("service")).singleElement().matches(Run::isRunning);
    assertThat(getTask().getId()).isEqualTo(taskId);
    heal.run();
  }

  private long awaitSecondRun(long timeoutNanos) {
    return cluster.runUntil(
        "the replacement starts", timeoutNanos, () -> getRuns("service").size() == 2);
  }

  private Task getTask() {
    return getJob("service").slots().get(0).getTask();
  }

  private List<Integer> listMachineIds() {
    return cluster.machines.stream().map(machine -> machine.hostId).toList();
  }
}
