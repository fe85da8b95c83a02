package dev.tiller.server.http.views;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.ClusterState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TaskEntryTest {
  @ParameterizedTest
  @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
  void detailOfAFailedCheckIsRedactedWhateverTheStopReason(StopReason reason) {
    TaskEnd end =
        TaskEnd.newBuilder().setReason(reason).setDetail("health check failed: PASSWORD").build();
    var task = new TaskEntry.Ended("job", 0, end, 0);

    assertThat(task.renderTask(ClusterState.EMPTY, Visibility.FULL).toString())
        .contains("PASSWORD");
    assertThat(task.renderTask(ClusterState.EMPTY, Visibility.REDACTED).toString())
        .doesNotContain("PASSWORD");
  }

  @Test
  void nameOfADownloadedArtifactIsRedacted() {
    Task task = Task.newBuilder().setActivity("downloading artifact KEY").build();
    var live = new TaskEntry.Live("job", Slot.getDefaultInstance(), task);

    assertThat(live.renderTask(ClusterState.EMPTY, Visibility.REDACTED).toString())
        .contains("downloading artifact <redacted>")
        .doesNotContain("KEY");
  }

  @ParameterizedTest
  @CsvSource({"7, ''", "8, successor"})
  void taskOfARemovedWorkerDoesNotBelongToTheNextWithItsId(long taskId, String expectedName) {
    var tip = new Tip(ClusterState.EMPTY, 1, 1);
    tip.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(
                Worker.newBuilder()
                    .setInfo(WorkerInfo.newBuilder().setName("successor"))
                    .setPrecedingTaskId(7))
            .build());

    var task = new TaskEntry.Ended("job", 0, TaskEnd.newBuilder().setTaskId(taskId).build(), 0);

    assertThat(task.renderTask(tip.getState(), Visibility.FULL).worker()).isEqualTo(expectedName);
    assertThat(task.isOnWorker(tip.getState().findWorker(0))).isEqualTo(!expectedName.isEmpty());
  }
}
