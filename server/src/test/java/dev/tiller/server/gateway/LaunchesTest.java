package dev.tiller.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.protocol.wire.TaskLaunch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaunchesTest {
  private static TaskLaunch createLaunch(int featureLevel, JobSpec.Builder spec, Task task) {
    Transaction transaction =
        Transaction.newBuilder()
            .setRepair(true)
            .setClusterInfo(ClusterInfo.newBuilder().setFeatureLevel(featureLevel))
            .addJobWrites(
                JobWrite.newBuilder()
                    .setName("job")
                    .setJob(Job.newBuilder().setVersion(1))
                    .addPutVersions(JobVersion.newBuilder().setVersion(1).setSpec(spec)))
            .build();
    ClusterState state = TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction, 1);
    Slot slot = Slot.newBuilder().setTask(task).build();
    return Launches.createLaunch(state, Launches.findPending(state, "job", slot, task));
  }

  /** N713. A leader of 0.3.0 would never restart the task. */
  @ParameterizedTest
  @CsvSource({"4, SERVICE, true", "4, SYSTEM, true", "4, BATCH, false", "3, SERVICE, false"})
  void workerLeavesTheRestartOnlyToAControllerThatPacesIt(
      int featureLevel, JobType type, boolean expected) {
    JobSpec.Builder spec = JobSpec.newBuilder().setType(type);
    spec.getTaskBuilder().getHealthCheckBuilder().setFailureThreshold(3);

    TaskLaunch launch = createLaunch(featureLevel, spec, Task.getDefaultInstance());

    assertThat(launch.getReportsCheckFailures()).isEqualTo(expected);
  }

  /** N591. */
  @ParameterizedTest
  @CsvSource({"9000, 9000", "0, 3000"})
  void minHealthyOfTheTaskTakesPrecedence(int storedMillis, int expectedMillis) {
    JobSpec.Builder spec = JobSpec.newBuilder();
    spec.getUpdateBuilder().setMinHealthyMs(3000);

    TaskLaunch launch =
        createLaunch(4, spec, Task.newBuilder().setMinHealthyMs(storedMillis).build());

    assertThat(launch.getMinHealthyMs()).isEqualTo(expectedMillis);
  }
}
