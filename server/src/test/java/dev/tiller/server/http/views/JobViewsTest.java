package dev.tiller.server.http.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobViewsTest {
  /** N129. Slots 0 to 2 have completed with revision 1, and slot 3 has failed with it. */
  @ParameterizedTest
  @CsvSource({
    "1, 4, false, 3, 1, PENDING",
    "1, 2, false, 2, 0, RUNNING",
    "2, 4, false, 0, 0, PENDING",
    "2, 3, false, 0, 0, PENDING",
    "1, 4, true, 0, 0, TEMPLATE"
  })
  void batchJobCountsOnlyTheSlotsOfItsCurrentRun(
      long revision,
      int count,
      boolean isTemplate,
      int completedCount,
      int failedCount,
      JobStatus status) {
    IntTrie<Slot> slots = IntTrie.empty();
    for (int index = 0; index < 4; index++) {
      StopReason reason = index < 3 ? StopReason.COMPLETED : StopReason.FAILED;
      TaskEnd end = TaskEnd.newBuilder().setRevision(1).setReason(reason).build();
      slots = slots.with(index, Slot.newBuilder().setIndex(index).setLastEnd(end).build());
    }
    JobSpec.Builder spec = JobSpec.newBuilder().setType(JobType.BATCH).setCount(count);
    if (isTemplate) {
      spec.getParametersBuilder().addRequired("REGION");
    }
    JobVersion version =
        JobVersion.newBuilder().setVersion(2).setRevision(revision).setSpec(spec).build();
    var job =
        new JobState("job", Job.newBuilder().setVersion(2).build(), List.of(version), slots, null);

    JobSummary summary = JobViews.renderSummary(ClusterState.EMPTY, job, Visibility.FULL);

    assertThat(summary.tasks().completed()).isEqualTo(completedCount);
    assertThat(summary.tasks().failed()).isEqualTo(failedCount);
    assertThat(summary.status()).isEqualTo(status);
  }

  /** N715. */
  @Test
  void templateShowsItsWaitingLaunches() {
    Job record =
        Job.newBuilder()
            .setVersion(1)
            .addAllWaitingLaunchesAtMs(List.of(60_000L, 120_000L))
            .build();
    JobSpec.Builder spec = JobSpec.newBuilder().setType(JobType.BATCH);
    spec.getScheduleBuilder().setCron("* * * * *");
    JobVersion version = JobVersion.newBuilder().setVersion(1).setSpec(spec).build();
    var job = new JobState("job", record, List.of(version), IntTrie.empty(), null);

    assertThat(JobViews.renderSummary(ClusterState.EMPTY, job, Visibility.FULL).blockedReason())
        .isEqualTo("2 launches since 19700101T000100Z wait for an unfinished run");
  }

  /** N532. Slot 0 has failed once, and slot 1 runs. */
  @ParameterizedTest
  @CsvSource({"1, 2, RUNNING", "2, 2, PENDING", "1, 3, PENDING", "1, 1, PENDING"})
  void runningBatchJobAwaitsNoStartOfAnAbandonedSlot(int maxAttempts, int count, JobStatus status) {
    TaskEnd end = TaskEnd.newBuilder().setRevision(1).setReason(StopReason.FAILED).build();
    IntTrie<Slot> slots =
        IntTrie.<Slot>empty().with(0, Slot.newBuilder().setLastEnd(end).setFailureCount(1).build());
    if (count > 1) {
      Task task = Task.newBuilder().setId(2).setRevision(1).setStartedAtMs(1).build();
      slots = slots.with(1, Slot.newBuilder().setIndex(1).setTask(task).build());
    }
    JobSpec.Builder spec = JobSpec.newBuilder().setType(JobType.BATCH).setCount(count);
    spec.getRestartBuilder().setMaxAttempts(maxAttempts);
    JobVersion version = JobVersion.newBuilder().setVersion(1).setRevision(1).setSpec(spec).build();
    var job =
        new JobState("job", Job.newBuilder().setVersion(1).build(), List.of(version), slots, null);

    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(Worker.newBuilder().setStatus(Worker.Status.READY))
            .build());

    assertThat(JobViews.getStatus(proposed.getState(), job)).isEqualTo(status);
  }
}
