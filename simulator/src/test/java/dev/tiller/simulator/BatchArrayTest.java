package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.simulator.TaskChecker.Run;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchArrayTest extends DirectedTest {
  @Test
  void parallelismHoldsThroughLeaderChangesAndALostWorker() {
    startCluster(5, 3);
    execute(Jobs.putJob(setLease(Jobs.createBatch("array", 60, 700), 5_000).setParallelism(4)));
    for (int round = 0; round < 3; round++) {
      cluster.runFor(SECOND);
      changeLeader();
    }
    Runnable resume = getRunning("array").getFirst().machine.pauseAgent();
    cluster.runFor(10 * SECOND);
    resume.run();
    cluster.runUntilSettled();

    assertThat(getJob("array").getSummary().completedCount()).isEqualTo(60);
    List<Run> runs = getRuns("array");
    assertThat(runs.stream().mapToLong(run -> countRunsAt(runs, run.startNanos)).max()).hasValue(4);
  }

  private static long countRunsAt(List<Run> runs, long nanos) {
    return runs.stream().filter(run -> run.startNanos <= nanos && nanos < run.stopNanos).count();
  }
}
