package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.StopReason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sequences of job changes that random seeds showed to be error-prone. */
class ReconciliationTest extends DirectedTest {
  @BeforeEach
  void startOneWorker() {
    startCluster(3, 1);
  }

  @Test
  void heldRolloutDoesNotPreemptItsOwnStableVersion() {
    JobSpec.Builder spec = setCpu(Jobs.createService("service", 2), 1_500);
    // The third slot fits nowhere, so it takes one of the two unavailable slots that are allowed.
    spec.getUpdateBuilder().setCanary(1).setMaxParallel(2);
    runJob(spec);

    runJob(setCommand(spec, "v2").setPriority(10).setCount(3));
    cluster.runFor(15 * SECOND);

    assertThat(cluster.logChecker.getEndCount(StopReason.PREEMPTED)).isZero();
    assertThat(getRunning("service")).hasSize(2);
  }

  @Test
  void stableVersionKeepsToMaxAttemptsDuringAHeldRollout() {
    JobSpec.Builder failing = Jobs.makeFailing(Jobs.createService("service", 2), 500);
    execute(Jobs.putJob(failing));
    cluster.runFor(100 * MILLISECOND);
    JobSpec.Builder fixed = Jobs.createService("service", 2);
    fixed.getUpdateBuilder().setCanary(1);
    fixed.getRestartBuilder().setMaxAttempts(2);

    runJob(fixed);

    assertThat(cluster.logChecker.getEndCount(StopReason.FAILED)).isEqualTo(2);
  }

  @Test
  void completionThatOvertakesTheEndOfItsPredecessorIsKept() {
    runJob(Jobs.createService("job", 1));
    long oldTaskId = cluster.getState().getLastTaskId();
    Machine machine = cluster.machines.getFirst();
    Runnable resume = machine.pauseAgent();
    execute(Jobs.stopJob("job", false));
    execute(Jobs.putJob(Jobs.createBatch("job", 1, 10)));
    machine.dropsReport = report -> report.getTaskId() == oldTaskId;

    resume.run();
    cluster.runFor(SECOND);
    machine.dropsReport = _ -> false;
    cluster.runUntilSettled();

    assertThat(getRuns("job")).hasSize(2);
  }

  @Test
  void jobThatDependsOnAStoppedTemplateFails() {
    JobSpec.Builder template = Jobs.createBatch("template", 1, 10);
    template.getParametersBuilder().addOptional("REGION");
    runJob(template);
    runJob(Jobs.createBatch("dependent", 1, 10).addDependsOn("template"));

    execute(Jobs.stopJob("template", false));
    cluster.runUntilSettled();

    assertThat(getJob("dependent").record().getFailed()).isTrue();
  }
}
