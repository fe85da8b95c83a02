package dev.tiller.server.http.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TaskEntryTest {
  private static final LeaseEnds LEASE_ENDS = new LeaseEnds(TreeMap::new, () -> 0L);

  @ParameterizedTest
  @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
  void detailOfAFailedCheckIsRedactedWhateverTheStopReason(StopReason reason) {
    TaskEnd end =
        TaskEnd.newBuilder().setReason(reason).setDetail("health check failed: PASSWORD").build();
    var task = new TaskEntry.Ended("job", 0, end, 0);

    assertThat(task.renderTask(ClusterState.EMPTY, Visibility.FULL, LEASE_ENDS).toString())
        .contains("PASSWORD");
    assertThat(task.renderTask(ClusterState.EMPTY, Visibility.REDACTED, LEASE_ENDS).toString())
        .doesNotContain("PASSWORD");
  }

  @Test
  void causeOfARepeatedPullIsPublic() {
    String activity = "pulling image host:5000/app:1; retrying after HTTP status 502";
    Task task = Task.newBuilder().setActivity(activity).build();
    var live = new TaskEntry.Live("job", Slot.getDefaultInstance(), task);

    assertThat(live.renderTask(ClusterState.EMPTY, Visibility.REDACTED, LEASE_ENDS).toString())
        .contains(activity);
  }

  @Test
  void nameOfADownloadedArtifactIsRedacted() {
    Task task = Task.newBuilder().setActivity("downloading artifact KEY").build();
    var live = new TaskEntry.Live("job", Slot.getDefaultInstance(), task);

    assertThat(live.renderTask(ClusterState.EMPTY, Visibility.REDACTED, LEASE_ENDS).toString())
        .contains("downloading artifact <redacted>")
        .doesNotContain("KEY");
  }

  /** N531. The worker's incarnation is 2. */
  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void taskIsHealthyOnlyOnItsWorkersCurrentIncarnation(long incarnation, int expectedCount) {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(Worker.newBuilder().setIncarnation(2).setStatus(Worker.Status.READY))
            .build());
    Task task =
        Task.newBuilder()
            .setId(1)
            .setIncarnation(incarnation)
            .setStartedAtMs(1)
            .setHealthy(true)
            .build();
    Slot slot = Slot.newBuilder().setTask(task).build();
    var job =
        new JobState(
            "job",
            Job.newBuilder().setVersion(1).setRollout(Rollout.getDefaultInstance()).build(),
            List.of(
                JobVersion.newBuilder()
                    .setVersion(1)
                    .setSpec(JobSpec.newBuilder().setCount(1))
                    .build()),
            IntTrie.<Slot>empty().with(0, slot),
            null);

    JobSummary summary = JobViews.renderSummary(proposed.getState(), job, Visibility.FULL);
    var live = new TaskEntry.Live("job", slot, task);

    assertThat(live.renderTask(proposed.getState(), Visibility.FULL, LEASE_ENDS).healthy())
        .isEqualTo(expectedCount == 1);
    assertThat(summary.tasks().healthy()).isEqualTo(expectedCount);
    assertThat(summary.rollout().healthyCount()).isEqualTo(expectedCount);
  }

  /** The time is 100 s, and the first sample after the renewal is 7.5 s old. */
  @ParameterizedTest
  @CsvSource({
    "READY, NONE, , ",
    "DISCONNECTED, NONE, true, 113",
    "DOWN, NONE, true, 113",
    "DOWN, JOB_STOPPED, , 113"
  })
  void taskOfASilentWorkerShowsWhenItsLeaseEnds(
      Worker.Status status, StopReason stopReason, Boolean expectedUnknown, Long expectedSecond) {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(Worker.newBuilder().setStatus(status))
            .addRenewedWorkerIds(0)
            .setRenewalSequence(proposed.getSequence())
            .build());
    long sequence = proposed.getState().getRenewalSequence(0);
    var leaseEnds =
        new LeaseEnds(
            () ->
                new TreeMap<>(Map.of(sequence - 1, 9_000L, sequence + 1, 7_500L, sequence + 2, 0L)),
            () -> 100_000L);
    Task task = Task.newBuilder().setId(1).setLeaseMs(20_000).setStopReason(stopReason).build();

    TaskInfo info =
        new TaskEntry.Live("job", Slot.newBuilder().setTask(task).build(), task)
            .renderTask(proposed.getState(), Visibility.FULL, leaseEnds);

    assertThat(info.stateUnknown()).isEqualTo(expectedUnknown);
    assertThat(info.leaseEndsAt())
        .isEqualTo(expectedSecond == null ? null : Instant.ofEpochSecond(expectedSecond));
  }

  @ParameterizedTest
  @CsvSource({"7, ''", "8, successor"})
  void taskOfARemovedWorkerDoesNotBelongToTheNextWithItsId(long taskId, String expectedName) {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(
                Worker.newBuilder()
                    .setInfo(WorkerInfo.newBuilder().setName("successor"))
                    .setPrecedingTaskId(7))
            .build());

    var task = new TaskEntry.Ended("job", 0, TaskEnd.newBuilder().setTaskId(taskId).build(), 0);

    assertThat(task.renderTask(proposed.getState(), Visibility.FULL, LEASE_ENDS).worker())
        .isEqualTo(expectedName);
    assertThat(task.isOnWorker(proposed.getState().findWorker(0)))
        .isEqualTo(!expectedName.isEmpty());
  }
}
