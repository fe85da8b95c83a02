package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.simulator.TaskChecker.Run;
import org.junit.jupiter.api.Test;

class ExtraSlotTest extends DirectedTest {
  @Test
  void serviceOutlastsAnOutageOfAllServersAndThenMakesUpForALostWorker() {
    startCluster(5, 3);
    JobSpec.Builder spec = setLease(Jobs.createService("service", 2), 300_000);
    spec.setSurgeAfterMs(20_000).getUpdateBuilder().setMinHealthyMs(3_000);
    runJob(setCpu(spec, 3_000));
    faults.getServerIds().forEach(id -> cluster.getServer(id).crashProcess(true));
    cluster.runFor(120 * SECOND);
    faults.getServerIds().forEach(id -> cluster.getServer(id).start());
    cluster.runFor(30 * SECOND);
    assertThat(getRuns("service")).hasSize(2).allMatch(Run::isRunning);

    Runnable resume = getRunning("service").getFirst().machine.pauseAgent();
    cluster.runFor(15 * SECOND);
    assertThat(getRuns("service")).hasSize(2);
    cluster.runFor(10 * SECOND);
    assertThat(getJob("service").slots().get(2).getTask().getHealthy()).isTrue();

    resume.run();
    cluster.runUntilSettled();
    assertThat(getRuns("service")).extracting(Run::isRunning).containsExactly(true, true, false);
  }

  @Test
  void taskRunsForItsShutdownDelayAndItsSuccessorWaits() {
    startCluster(3, 1);
    JobSpec.Builder spec = Jobs.createService("service", 1).setShutdownDelayMs(5_000);
    runJob(spec);
    long updateNanos = cluster.events.getNowNanos();

    execute(Jobs.putJob(setCommand(spec, "v2")));
    changeLeader();
    cluster.runUntilSettled();

    assertThat(getRuns("service")).hasSize(2);
    assertThat(getRuns("service").getFirst().stopNanos - updateNanos)
        .isBetween(4_999 * MILLISECOND, 5_100 * MILLISECOND);
  }
}
