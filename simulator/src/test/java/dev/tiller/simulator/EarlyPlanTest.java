package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.EarlyPlan;
import dev.tiller.core.model.JobSpec;
import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The follower that takes a job change plans it, and the leader only checks that plan. */
class EarlyPlanTest extends DirectedTest {
  @BeforeEach
  void startFollowersPlanner() {
    startCluster(3, 6);
    measureStartNanos(getFollower(), "first");
    cluster.runFor(100 * MILLISECOND);
  }

  @Test
  void newJobScalingAndSurgeNeedNoEvaluation() {
    List<Runnable> resumeActions =
        cluster.servers.stream()
            .map(server -> server.getThread(Component.PLANNER).pauseThread())
            .toList();
    JobSpec.Builder spec = Jobs.createService("job", 2);
    spec.getUpdateBuilder().setMaxSurge(1).setMaxParallel(1);

    executeOn(getFollower(), Jobs.putJob(spec));
    awaitRunning("job", 2, 25 * MILLISECOND);
    executeOn(getFollower(), Jobs.scaleJob("job", 4));
    awaitRunning("job", 4, 25 * MILLISECOND);
    cluster.runFor(100 * MILLISECOND);
    executeOn(getFollower(), Jobs.putJob(setCommand(spec.setCount(4), "next")));
    awaitRunning("job", 5, 25 * MILLISECOND);

    assertThat(getCounters().earlyPlans.sum()).isEqualTo(3);
    resumeActions.forEach(Runnable::run);
  }

  @Test
  void planForAFullWorkerIsReplacedAtOnce() {
    executeOn(getFollower(), Jobs.putJob(setCpu(Jobs.createService("filler", 1), 4_000)));
    awaitRunning("filler", 1, SECOND);
    int fullId = getJob("filler").slots().get(0).getTask().getWorkerId();
    changeEarlyPlans(early -> early.getPlanBuilder().setWorkerIds(0, fullId));

    assertThat(measureStartNanos(getFollower(), "job")).isLessThan(25 * MILLISECOND);

    assertThat(getCounters().placementConflicts.sum()).isEqualTo(1);
    assertThat(getJob("job").slots().get(0).getTask().getWorkerId()).isNotEqualTo(fullId);
  }

  @Test
  void planForAnotherEvaluationIsIgnored() {
    executeOn(getFollower(), Jobs.putJob(Jobs.createService("job", 1)));
    awaitRunning("job", 1, SECOND);
    long usedCount = getCounters().earlyPlans.sum();
    long planCount = getFollower().getNode().getCounters().plans.sum();
    changeEarlyPlans(early -> early.setEvaluationHash(early.getEvaluationHash() + 1));

    executeOn(getFollower(), Jobs.scaleJob("job", 2));
    awaitRunning("job", 2, 25 * MILLISECOND);

    assertThat(getFollower().getNode().getCounters().plans.sum()).isGreaterThan(planCount);
    assertThat(getCounters().earlyPlans.sum()).isEqualTo(usedCount);
  }

  @Test
  void earlyPlansCountAsTheTurnsOfTheirServer() {
    for (int index = 0; index < 10; index++) {
      measureStartNanos(getFollower(), "early-" + index);
    }
    long planCount = getFollower().getNode().getCounters().plans.sum();

    for (int index = 0; index < 10; index++) {
      measureStartNanos(cluster.findLeader(), "job-" + index);
    }

    assertThat(getFollower().getNode().getCounters().plans.sum()).isEqualTo(planCount);
  }

  private ControllerCounters getCounters() {
    return cluster.findLeader().getNode().getCounters().controller;
  }

  private void changeEarlyPlans(Consumer<EarlyPlan.Builder> change) {
    Faults.addFilter(
        cluster.findLeader().inboundFilters,
        message -> {
          if (!message.hasCommands()) {
            return message;
          }
          PeerMessage.Builder changed = message.toBuilder();
          changed.getCommandsBuilder().getCommandsBuilderList().stream()
              .filter(ForwardedCommand.Builder::hasEarlyPlan)
              .forEach(command -> change.accept(command.getEarlyPlanBuilder()));
          return changed.build();
        });
  }
}
