package dev.tiller.bench.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.queue.StepKind;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadSearchTest {
  private static final WorkloadSearch SEARCH = new WorkloadSearch(0.005, false);

  @Test
  void workloadsRunWithoutARejectedDecision() {
    List<WorkloadSearch.Outcome> outcomes =
        LongStream.range(0, 10).mapToObj(seed -> SEARCH.runWorkload(seed, Long.MAX_VALUE)).toList();

    assertThat(outcomes)
        .allSatisfy(outcome ->
            assertThat(outcome.failure())
                .as("seed=%d %s", outcome.seed(), outcome.actions())
                .isNull());
    assertThat(outcomes.stream().map(WorkloadSearch.Outcome::digest)).doesNotHaveDuplicates();
  }

  @Test
  void workloadAboveTheLimitIsRepeatedWithTheSameSteps() {
    WorkloadSearch.Outcome once = SEARCH.runWorkload(3, Long.MAX_VALUE);
    WorkloadSearch.Outcome repeated = SEARCH.runWorkload(3, 0);

    assertThat(repeated.failure()).isNull();
    assertThat(repeated.digest()).isEqualTo(once.digest());
    assertThat(repeated.stepCount()).isEqualTo(once.stepCount()).isPositive();
  }

  @Test
  void costlyStepIsRecordedWithItsKindAndSubject() {
    var recorder = new StepRecorder(7);
    recorder.recordAction("drain");

    recorder.measureLeaderAction(
        "schedule_call",
        () -> {
          recorder.onStepStarted();
          ThreadMXBean threads = ManagementFactory.getThreadMXBean();
          for (long endNanos = threads.getCurrentThreadCpuTime() + 6_000_000;
              threads.getCurrentThreadCpuTime() < endNanos; ) {
            Thread.onSpinWait();
          }
          recorder.onStepEnded(StepKind.RECONCILIATION, "web");
        });

    Step step = recorder.getStepsByIndex().get(0L);
    assertThat(step.cpuNanos()).isGreaterThanOrEqualTo(6_000_000);
    assertThat(step)
        .isEqualTo(new Step(7, 0, "reconciliation", 1, "web", "drain", step.cpuNanos()));
  }
}
