package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Variable;
import dev.tiller.simulator.TaskChecker.Run;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class GangTest extends DirectedTest {
  private static JobSpec.Builder createGang() {
    JobSpec.Builder spec = setLease(Jobs.createService("gang", 3), 5_000).setGang(true);
    return Jobs.addConstraint(spec, "", Constraint.Operator.DISTINCT_HOSTS);
  }

  private static String getPeers(Run run) {
    return run.launch.getTemplate().getEnvList().stream()
        .filter(variable -> variable.getName().equals("TILLER_PEERS"))
        .map(Variable::getValue)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void lostWorkerRestartsTheGangWithNewPeersThroughLeaderChanges() {
    startCluster(5, 4);
    runJob(createGang());
    List<Run> firstRuns = getRunning("gang");

    Runnable resume = firstRuns.getFirst().machine.pauseAgent();
    for (int round = 0; round < 5; round++) {
      cluster.runFor(2 * SECOND);
      changeLeader();
    }
    cluster.runUntil("the gang has restarted", 30 * SECOND, () -> getRuns("gang").size() == 6);
    resume.run();

    List<Run> runs =
        getRunning("gang").stream()
            .sorted(Comparator.comparingInt(run -> run.launch.getSlotIndex()))
            .toList();
    String addresses =
        runs.stream().map(run -> run.machine.info.getAddress()).collect(Collectors.joining(","));
    assertThat(runs).hasSize(3).doesNotContainAnyElementsOf(firstRuns);
    assertThat(runs).extracting(GangTest::getPeers).containsOnly(addresses);
    assertThat(runs).noneMatch(run -> run.launch.hasRestart());
  }

  @Test
  void gangWithoutRoomAfterADrainRunsNoTask() {
    startCluster(3, 3);
    runJob(createGang());
    String workerName = getRunning("gang").getFirst().machine.info.getName();

    execute(Jobs.drainWorker(workerName, true, 60_000));
    cluster.runFor(20 * SECOND);
    assertThat(getRunning("gang")).isEmpty();

    execute(Jobs.drainWorker(workerName, false, 0));
    awaitRunning("gang", 3, SECOND / 2);
  }
}
