package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;
import static dev.tiller.simulator.EventQueue.MILLISECOND;
import static dev.tiller.simulator.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.StopReason;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.protocol.wire.Plans;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Races between planners, the controller and changes to workers. */
class PlanningTest extends DirectedTest {
  /** Two allocations get one index: https://github.com/hashicorp/nomad/issues/10727 */
  @Test
  void secondPlanForOneSlotHasNoEffect() {
    startCluster(3, 4);
    var duplicateCount = new AtomicInteger();
    changePlans(plans -> {
      for (Plan plan : List.copyOf(plans.getPlansList())) {
        duplicateCount.incrementAndGet();
        int otherId = (plan.getWorkerIds(0) + 1) % 4;
        plans.setPlans(0, plans.getPlans(0).toBuilder().addWorkerIds(otherId));
        plans.addPlans(plan.toBuilder().setWorkerIds(0, otherId));
      }
    });

    for (int index = 0; index < 6; index++) {
      runJob(Jobs.createService("job-" + index, 1));
    }

    assertThat(duplicateCount.get()).isPositive();
    assertThat(cluster.logChecker.getCreatedTaskCount()).isEqualTo(6);
  }

  /** N1220. The new slots request workers for the stable version and for a canary at once. */
  @Test
  void onePlannerAnswersBothRequestsOfAJob() {
    startCluster(1, 3);
    JobSpec.Builder spec = Jobs.createService("service", 1);
    spec.getUpdateBuilder().setCanary(1).setAutoPromote(false).setMaxParallel(1);
    runJob(spec);

    execute(Jobs.putJob(setCpu(spec.setCount(3), 1_000)));

    assertThat(awaitRunning("service", 3, 5 * SECOND)).isLessThan(25 * MILLISECOND);
    assertThat(getCounters().evaluationTimeouts.sum()).isZero();
  }

  /**
   * Each retry selects the node that was rejected: https://github.com/hashicorp/nomad/issues/13017
   */
  @Test
  void planForAFullWorkerIsReplacedAtOnce() {
    startCluster(3, 3);
    runJob(setCpu(Jobs.createService("filler", 1), 4_000));
    int fullId = getJob("filler").slots().get(0).getTask().getWorkerId();
    changePlans(plans -> plans.getPlansBuilderList().forEach(plan -> plan.setWorkerIds(0, fullId)));

    for (int index = 0; index < 6; index++) {
      assertThat(measureStartNanos(cluster.findLeader(), "job-" + index))
          .isLessThan(25 * MILLISECOND);
    }

    assertThat(getCounters().placementConflicts.sum()).isPositive();
  }

  /**
   * Plans fail while the pipeline is never empty: https://github.com/hashicorp/nomad/issues/28444
   */
  @Test
  void jobsStartOnceWhileEntriesAreAlwaysInFlight() {
    startCluster(5, 20);
    cluster.findLeader().diskBytesPerSecond = 1_000_000;

    for (int index = 0; index < 400; index++) {
      cluster.clients.submitCommand(Jobs.putJob(Jobs.createService("job-" + index, 1)));
      cluster.runFor(MILLISECOND / 2);
    }

    cluster.runUntil("every job starts", SECOND / 2, () -> cluster.tasks.getStartCount() == 400);
    assertThat(cluster.logChecker.getCreatedTaskCount()).isEqualTo(400);
    assertThat(cluster.findLeader().getNode().getCounters().skippedEntries.sum()).isZero();
  }

  /**
   * Each node transition queues an evaluation per job:
   * https://github.com/hashicorp/nomad/pull/14621
   */
  @Test
  void flappingWorkersQueueEachJobOnce() {
    startCluster(3, 300);
    for (int index = 0; index < 10; index++) {
      runJob(Jobs.createSystemJob("system-" + index));
    }
    List<Machine> flapping = cluster.machines.subList(10, 300);

    for (int round = 0; round < 6; round++) {
      flapping.forEach(round % 2 == 0 ? Machine::crashAgent : Machine::start);
      for (int step = 0; step < 20; step++) {
        cluster.runFor(10 * MILLISECOND);
        Server leader = cluster.findLeader();
        PeerStatus status = leader.getNode().getStatus().servers().get(leader.id - 1).status();
        assertThat(status.getQueuedJobCount())
            .isLessThanOrEqualTo(cluster.getState().getJobCount());
      }
      assertThat(measureStartNanos(cluster.findLeader(), "job-" + round))
          .isLessThan(100 * MILLISECOND);
    }

    assertThat(cluster.tasks.getStartCount()).isEqualTo(3_006);
  }

  /** Capacity is freed during planning: https://github.com/kubernetes/kubernetes/issues/72122 */
  @Test
  void capacityFreedDuringPlanningWakesTheJob() {
    startCluster(3, 1);
    runJob(setCpu(Jobs.createService("job-0", 1), 4_000));

    for (int index = 1; index <= 60; index++) {
      Server server = cluster.getServer(index % 3 + 1);
      var stop = cluster.clients.createWrite(Jobs.stopJob("job-" + (index - 1), true));
      var put =
          cluster.clients.createWrite(
              Jobs.putJob(setCpu(Jobs.createService("job-" + index, 1), 4_000)));
      cluster.events.scheduleAction(3 * MILLISECOND, () -> cluster.clients.sendWrite(stop, server));
      cluster.events.scheduleAction(
          150 * MICROSECOND * index, () -> cluster.clients.sendWrite(put, server));

      // The sweep of blocked jobs would take 10 s.
      assertThat(awaitRunning("job-" + index, 1, SECOND)).isLessThan(50 * MILLISECOND);
      cluster.runFor(100 * MILLISECOND);
    }
  }

  /** Collection makes a completed job run again: https://github.com/hashicorp/nomad/issues/4299 */
  @Test
  void collectionDuringEvaluationRerunsNoCompletedJob() {
    startCluster(3, 10);
    for (int index = 0; index < 1_000; index++) {
      cluster.clients.submitCommand(Jobs.putJob(Jobs.createBatch("job-" + index, 1, 10)));
      cluster.runFor(MILLISECOND);
    }
    cluster.runUntilSettled();

    cluster.servers.forEach(server -> faults.stepWallClock(server, 25 * 3_600_000L));
    cluster.runUntil("collection starts", SECOND, () -> cluster.getState().getJobCount() < 1_000);
    assertThat(cluster.getState().getJobCount()).isPositive();
    changeLeader();

    cluster.runUntil("collection ends", 5 * SECOND, () -> cluster.getState().getJobCount() == 0);
    assertThat(cluster.logChecker.getCreatedTaskCount()).isEqualTo(1_000);
    assertThat(cluster.tasks.getStartCount()).isEqualTo(1_000);
  }

  @Test
  void systemJobPreemptsNothingWhereItsSlotIsGivenUp() {
    startCluster(3, 2);
    runJob(
        Jobs.addConstraint(
            setCpu(Jobs.createService("high", 1), 4_000), "name", Constraint.Operator.EQUAL, "w0"));
    JobSpec.Builder system = Jobs.makeFailing(setCpu(Jobs.createSystemJob("system"), 3_000), 10);
    system.getRestartBuilder().setMaxAttempts(1);
    runJob(system);

    runJob(setCpu(Jobs.createService("low", 1), 3_000).setPriority(10));
    cluster.runFor(15 * SECOND);

    assertThat(cluster.logChecker.getEndCount(StopReason.PREEMPTED)).isZero();
  }

  @Test
  void longSearchDelaysNoSmallJobAndMovesToAServerThatAnswers() {
    startCluster(3, 80);
    List<Runnable> resumeActions =
        cluster.servers.stream()
            .map(server -> server.getThread(Component.SEARCH).pauseThread())
            .toList();
    cluster.clients.submitCommand(Jobs.putJob(setCpu(Jobs.createService("large", 1_200), 1)));

    for (int index = 0; index < 6; index++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(measureStartNanos(cluster.findLeader(), "job-" + index))
          .isLessThan(25 * MILLISECOND);
    }
    assertThat(getJob("large").slots().size()).isZero();

    resumeActions.getFirst().run();
    cluster.runUntil("the job is placed", 2 * SECOND, () -> getJob("large").slots().size() > 0);
    resumeActions.subList(1, resumeActions.size()).forEach(Runnable::run);
  }

  /** TCP delivers the messages of a lossy leader after its successor's. */
  @Test
  void lateEvaluationOfAFormerLeaderDiscardsNoQueuedSearch() {
    startCluster(3, 80);
    Runnable deliver = faults.delayMessages(cluster.findLeader(), PeerMessage::hasEvaluations);
    submitLargeJobs("old");
    cluster.runUntilSettled();
    changeLeader();
    cluster.runUntilSettled();
    List<Runnable> resumeActions =
        cluster.servers.stream()
            .map(server -> server.getThread(Component.SEARCH).pauseThread())
            .toList();
    List<String> jobNames = submitLargeJobs("new");

    deliver.run();
    cluster.runFor(5 * MILLISECOND);
    resumeActions.forEach(Runnable::run);

    cluster.runUntil(
        "the jobs are placed",
        50 * MILLISECOND,
        () -> jobNames.stream().allMatch(name -> getJob(name).slots().size() > 0));
  }

  @Test
  void deferredPlanThatIsLostWithAConnectionIsRequestedAgainAtOnce() {
    startCluster(3, 80);
    Server leader = cluster.findLeader();
    Runnable endLoss =
        Faults.addFilter(
            leader.inboundFilters,
            message ->
                message.getPlans().getPlansList().stream().allMatch(Plan::getDeferred)
                    ? message
                    : null);
    List<String> jobNames = submitLargeJobs("job");
    endLoss.run();
    assertThat(jobNames).anyMatch(name -> getJob(name).slots().size() == 0);

    cluster.getFollowers().forEach(follower -> leader.getNode().onPeerMessagesLost(follower.id));

    cluster.runUntil(
        "the jobs are placed",
        50 * MILLISECOND,
        () -> jobNames.stream().allMatch(name -> getJob(name).slots().size() > 0));
  }

  /** Gives each server a search that exceeds the quick planner's effort. */
  private List<String> submitLargeJobs(String namePrefix) {
    List<String> jobNames = cluster.servers.stream().map(each -> namePrefix + each.id).toList();
    for (String name : jobNames) {
      JobSpec.Builder spec = Jobs.createService(name, 1_200);
      spec.getTaskBuilder().getResourcesBuilder().setCpuMillis(1).setMemoryMib(1);
      executeOn(cluster.findLeader(), Jobs.putJob(spec));
      cluster.runFor(5 * MILLISECOND);
    }
    return jobNames;
  }

  private ControllerCounters getCounters() {
    return cluster.findLeader().getNode().getCounters().controller;
  }

  private void changePlans(Consumer<Plans.Builder> change) {
    Faults.addFilter(
        cluster.findLeader().inboundFilters,
        message -> {
          if (!message.hasPlans()) {
            return message;
          }
          PeerMessage.Builder changed = message.toBuilder();
          change.accept(changed.getPlansBuilder());
          return changed.build();
        });
  }
}
