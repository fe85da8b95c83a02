package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** L27: the checker reports a forged placement of the job "later" before the job "earlier". */
class FairnessCheckerTest extends DirectedTest {
  @BeforeEach
  void fillWorker() {
    startCluster(3, 1);
    runJob(setCpu(Jobs.createService("filler", 1), 2_500));
  }

  @Test
  @ExpectedToFail("N1982: the checker forgets the blocked jobs, as the new leader does")
  void overtakingIsReportedAfterALeaderChange() {
    submitBlockedJob("earlier");
    submitBlockedJob("later");

    changeLeader();

    assertOvertakingIsReported();
  }

  @Test
  void overtakingOfAnUnpromotedRolloutIsReported() {
    JobSpec.Builder spec = setCpu(Jobs.createService("earlier", 1), 1_000);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(false);
    runJob(spec);
    runJob(setCommand(spec, "v2"));
    execute(Jobs.scaleJob("earlier", 2));
    cluster.runFor(SECOND);
    submitBlockedJob("later");

    assertOvertakingIsReported();
  }

  private void submitBlockedJob(String name) {
    execute(Jobs.putJob(setCpu(Jobs.createBatch(name, 1, 1_000), 2_000)));
    cluster.runFor(SECOND);
  }

  private void assertOvertakingIsReported() {
    Task task =
        getJob("filler").slots().get(0).getTask().toBuilder()
            .setId(cluster.getState().getLastTaskId() + 1)
            .build();
    ClusterState state = Damage.deleteJob(cluster.getState(), "filler");
    JobWrite write =
        JobWrite.newBuilder().setName("later").addPutSlots(Slot.newBuilder().setTask(task)).build();

    assertThatThrownBy(
            () -> cluster.logChecker.fairness.checkWrite(write, state, state, state.getSequence()))
        .hasMessageContaining("of job=later overtakes job=earlier");
  }
}
