package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.protocol.wire.GatewayMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The loss of a site with the leader, a follower and a third of the workers. */
class SiteLossTest extends DirectedTest {
  private final Map<String, Long> submitNanosByJob = new LinkedHashMap<>();
  private final List<GatewayMessage> promises = new ArrayList<>();
  private List<Machine> lostMachines;
  private Server survivor;
  private long lossNanos;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void changesStartWithinSecondsAndLostTasksAfterOneLease(long seed) {
    startFleet(seed, 150);
    runJob(createJob("service", 150));
    submitJobs(200 * MILLISECOND, 5 * MILLISECOND);
    Runnable heal = loseSite();
    submitJobs(3 * SECOND, 5 * MILLISECOND);
    cluster.runFor(22 * SECOND);

    assertThat(measureStarts(lossNanos - SECOND, lossNanos + SECOND).getMax())
        .isLessThan(2 * SECOND);
    assertThat(measureStarts(lossNanos + SECOND, Long.MAX_VALUE).getMax()).isLessThan(SECOND);
    assertThat(getRunning("service"))
        .hasSize(150)
        .noneMatch(run -> lostMachines.contains(run.machine));
    assertThat(promises).isEmpty();
    heal.run();
  }

  /** The leader is slowed until the replacements exceed its capacity, as in a large fleet. */
  @Test
  void replacementsGoByPriorityAndDelayNoChange() {
    startFleet(1, 90);
    for (int index = 0; index < 1_500; index++) {
      boolean isHigh = index % 3 == 0;
      JobSpec.Builder spec = createJob((isHigh ? "high-" : "low-") + index, 9);
      cluster.clients.submitCommand(Jobs.putJob(spec.setPriority(isHigh ? 90 : 10)));
      cluster.runFor(2 * MILLISECOND);
    }
    cluster.runUntilSettled();
    int lostCount =
        lostMachines.stream().mapToInt(machine -> cluster.tasks.getRunning(machine).size()).sum();
    Runnable heal = loseSite();
    cluster.runFor(18 * SECOND);
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(6);
    submitJobs(7 * SECOND, 20 * MILLISECOND);
    cluster.runFor(5 * SECOND);
    cluster.costs = WorkCosts.TYPICAL;

    assertThat(measureStarts(0, Long.MAX_VALUE).getAverage()).isLessThan(50.0 * MILLISECOND);
    assertThat(measureStarts(0, Long.MAX_VALUE).getMax()).isLessThan(300 * MILLISECOND);
    LongSummaryStatistics high = measureReplacements("high-");
    LongSummaryStatistics low = measureReplacements("low-");
    assertThat(high.getAverage()).isLessThan(low.getAverage() - 300 * MILLISECOND);
    assertThat(low.getMax()).isLessThan(25 * SECOND);
    assertThat(high.getCount() + low.getCount()).isEqualTo(lostCount);
    heal.run();
  }

  /** The new leader is slower than the wave at first, as one with uncompiled code is. */
  @Test
  @ExpectedToFail(
      value = "N1002: the new leader's backlog lasts beyond the first second",
      withExceptions = AssertionError.class)
  void changesFromOneSecondAfterTheLossStartWithinASecondBehindABacklog() {
    startFleet(1, 150);
    Runnable heal = loseSite();
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(6);
    submitJobs(2 * SECOND, MILLISECOND / 2);
    cluster.costs = WorkCosts.TYPICAL.multiplyBy(2);
    submitJobs(SECOND, MILLISECOND / 2);
    cluster.costs = WorkCosts.TYPICAL;
    cluster.runFor(23 * SECOND);
    heal.run();

    assertThat(measureStarts(lossNanos + SECOND, Long.MAX_VALUE).getMax()).isLessThan(SECOND);
  }

  private void startFleet(long seed, int workerCount) {
    cluster = new Cluster(Cluster.Options.createDefault(seed, 5, 0));
    cluster.costs = WorkCosts.TYPICAL;
    for (int index = 0; index < workerCount; index++) {
      cluster.addMachine(
          Cluster.createWorkerInfo(index).toBuilder().setDatacenter("dc" + index % 3).build());
    }
    faults = new Faults(cluster);
    cluster.start();
    // The workers' renewals spread out, and the servers' floors age.
    cluster.runFor(30 * SECOND);
    lostMachines =
        cluster.machines.stream()
            .filter(machine -> machine.info.getDatacenter().equals("dc0"))
            .toList();
    cluster.tasks.mustKeepLease = machine -> !lostMachines.contains(machine);
    survivor = cluster.getFollowers().getLast();
    cluster.machines.forEach(machine ->
        machine.dropsMessage = message -> message.hasPromised() && !promises.add(message));
  }

  private Runnable loseSite() {
    List<Integer> lostIds =
        new ArrayList<>(List.of(cluster.findLeader().hostId, getFollower().hostId));
    lostMachines.forEach(machine -> lostIds.add(machine.hostId));
    lossNanos = cluster.events.getNowNanos();
    return faults.partitionServers(
        lostIds, faults.getHostIds().stream().filter(id -> !lostIds.contains(id)).toList());
  }

  private static JobSpec.Builder createJob(String name, int count) {
    JobSpec.Builder spec = setCpu(Jobs.createService(name, count), 10);
    spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(1);
    return spec;
  }

  private void submitJobs(long durationNanos, long intervalNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += intervalNanos) {
      JobSpec.Builder spec = createJob("job-" + submitNanosByJob.size(), 1);
      submitNanosByJob.put(spec.getName(), cluster.events.getNowNanos());
      cluster.clients.sendWrite(cluster.clients.createWrite(Jobs.putJob(spec)), survivor);
      cluster.runFor(intervalNanos);
    }
  }

  private LongSummaryStatistics measureReplacements(String jobPrefix) {
    return cluster.machines.stream()
        .flatMap(machine -> cluster.tasks.getRunning(machine).stream())
        .filter(run -> run.launch.getJobName().startsWith(jobPrefix) && run.startNanos > lossNanos)
        .mapToLong(run -> run.startNanos - lossNanos)
        .summaryStatistics();
  }

  /**
   * Measures from each submission in the range to its first start, other than one in the lost site
   * after the loss.
   */
  private LongSummaryStatistics measureStarts(long fromNanos, long toNanos) {
    return submitNanosByJob.entrySet().stream()
        .filter(entry -> entry.getValue() >= fromNanos && entry.getValue() < toNanos)
        .mapToLong(entry ->
            getRuns(entry.getKey()).stream()
                    .filter(
                        run -> run.startNanos < lossNanos || !lostMachines.contains(run.machine))
                    .findFirst()
                    .orElseThrow()
                    .startNanos
                - entry.getValue())
        .summaryStatistics();
  }
}
