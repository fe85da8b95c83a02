package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random batch jobs arrive faster than they finish. {@link FairnessChecker} checks their order. */
class StarvationTest extends DirectedTest {
  private static final int EARLY_JOB_COUNT = 40;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void earlyJobsOfEverySizeFinishWhileSmallOnesKeepArriving(long seed) {
    var random = new SplittableRandom(seed);
    startCluster(3, random.nextInt(2, 5));

    Map<String, Long> runMillisByJob = new HashMap<>();
    int jobCount = 0;
    for (; jobCount < 1_000 && !haveEarlyJobsFinished(); jobCount++) {
      boolean isLarge = jobCount < EARLY_JOB_COUNT && jobCount > 20 && random.nextInt(4) == 0;
      int cpuMillis = isLarge ? random.nextInt(3_000, 4_001) : random.nextInt(400, 1_200);
      long runMillis = random.nextInt(500, 3_000);
      runMillisByJob.put("job-" + jobCount, runMillis);
      JobSpec.Builder spec = setCpu(Jobs.createBatch("job-" + jobCount, 1, runMillis), cpuMillis);
      if (random.nextInt(3) == 0) {
        Jobs.addConstraint(
            spec, "name", Constraint.Operator.REGEXP, "w[0%d]".formatted(jobCount % 4));
      }
      cluster.clients.submitCommand(Jobs.putJob(spec));
      cluster.runFor(random.nextLong(100 * MILLISECOND));
      if (random.nextInt(200) == 0) {
        changeLeader();
      }
    }

    assertThat(haveEarlyJobsFinished()).isTrue();
    assertThat(cluster.getState().getJobs())
        .filteredOn(job -> !job.record().getBlockedReason().isEmpty())
        .as("the queue behind them")
        .isNotEmpty();
    assertThat(cluster.logChecker.fairness.getWakeUpCount()).isPositive();
    // The queue may hold more than 120 s of work. A worker that fits no further job is 70% full.
    long workMillis =
        Streams.stream(cluster.getState().getJobs())
                .filter(job -> job.record().getFinishedAtMs() == 0)
                .mapToLong(job ->
                    runMillisByJob.get(job.name())
                        * job.getSpec().getTask().getResources().getCpuMillis())
                .sum()
            / cluster.machines.stream().mapToLong(machine -> machine.info.getCpuMillis()).sum();
    long deadlineNanos =
        cluster.events.getNowNanos() + Math.max(120 * SECOND, workMillis * MILLISECOND * 10 / 7);
    while (countUnfinishedJobs() > 0) {
      assertThat(cluster.events.getNowNanos()).isLessThan(deadlineNanos);
      long count = countUnfinishedJobs();
      cluster.runFor(5 * SECOND);
      assertThat(countUnfinishedJobs()).isLessThan(count);
    }
  }

  private long countUnfinishedJobs() {
    return Streams.stream(cluster.getState().getJobs())
        .filter(job -> job.record().getFinishedAtMs() == 0)
        .count();
  }

  private boolean haveEarlyJobsFinished() {
    for (int index = 0; index < EARLY_JOB_COUNT; index++) {
      var job = cluster.getState().findJob("job-" + index);
      if (job == null || job.record().getFinishedAtMs() == 0) {
        return false;
      }
    }
    return true;
  }
}
