package dev.tiller.core.scheduler;

import static dev.tiller.core.scheduler.SchedulerFixtures.DISTINCT_HOSTS;
import static dev.tiller.core.scheduler.SchedulerFixtures.addSlot;
import static dev.tiller.core.scheduler.SchedulerFixtures.createConstraint;
import static dev.tiller.core.scheduler.SchedulerFixtures.createEvaluation;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomPlacement;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomResources;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomWorker;
import static dev.tiller.core.scheduler.SchedulerFixtures.createResources;
import static dev.tiller.core.scheduler.SchedulerFixtures.createSlot;
import static dev.tiller.core.scheduler.SchedulerFixtures.createUniformCluster;
import static dev.tiller.core.scheduler.SchedulerFixtures.createWorker;
import static dev.tiller.core.scheduler.SchedulerFixtures.putWorker;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final Pattern FAILURE_COUNT = Pattern.compile("[:;] (\\d+) ");

  private final Planner planner = new Planner(new Random(1));

  /** One planner follows a history in which workers join, change, fill up and disappear. */
  @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
  void planIsValidCompleteAndEvenlySpread(@ForAll long seed) {
    var random = new Random(seed);
    List<ClusterState> history = new ArrayList<>(List.of(ClusterState.EMPTY));
    for (int step = 0; step < 150; step++) {
      ClusterState state =
          random.nextInt(10) == 0 ? history.get(random.nextInt(history.size())) : history.getLast();
      for (int i = random.nextInt(-10, 20); i > 0; i--) {
        state = putWorker(state, createRandomWorker(random.nextInt(200), random));
      }
      planner.synchronizeState(state);
      Evaluation evaluation = createRandomEvaluation(random);

      boolean reserves = seed % 2 == 0;
      Plan plan =
          reserves
              ? planner.createPlanAndReserve(evaluation, step * 3_000_000L)
              : planner.createPlan(evaluation);

      ClusterState after = checkPlan(state, evaluation, plan, reserves);
      history.add(random.nextBoolean() ? after : state);
    }
  }

  private static Evaluation createRandomEvaluation(Random random) {
    return Evaluation.newBuilder()
        .setId(random.nextLong())
        .setTaskCount(random.nextInt(1, random.nextBoolean() ? 4 : 40))
        .setResources(createRandomResources(random))
        .setPlacement(createRandomPlacement(random))
        .addAllOccupiedWorkerIds(random.ints(random.nextInt(20), 0, 210).boxed().toList())
        .addAllAvoidedWorkerIds(random.ints(random.nextInt(20), 0, 210).boxed().toList())
        .build();
  }

  /** Checks each placement against an exhaustive search, and returns the state after the plan. */
  private static ClusterState checkPlan(
      ClusterState initialState, Evaluation evaluation, Plan plan, boolean reserves) {
    ClusterState state = initialState;
    List<Integer> occupied = new ArrayList<>(evaluation.getOccupiedWorkerIdsList());
    for (int workerId : plan.getWorkerIdsList()) {
      List<Integer> eligible = findEligibleWorkers(state, evaluation, occupied);
      assertThat(eligible).contains(workerId);
      eligible.removeAll(evaluation.getAvoidedWorkerIdsList());
      // A reservation may hide the preferred workers.
      if (!reserves && !eligible.isEmpty()) {
        assertThat(eligible).contains(workerId);
        checkSpread(state, evaluation.getPlacement().getSpread(), occupied, eligible, workerId);
      }
      occupied.add(workerId);
      state = addSlot(state, "job", createSlot(workerId, evaluation.getResources()));
    }
    assertThat(plan.getEvaluationId()).isEqualTo(evaluation.getId());
    if (plan.getWorkerIdsCount() < evaluation.getTaskCount()) {
      assertThat(findEligibleWorkers(state, evaluation, occupied)).isEmpty();
      assertThat(plan.getBlockedReason()).isNotEmpty();
      assertThat(
              FAILURE_COUNT
                  .matcher(plan.getBlockedReason())
                  .results()
                  .mapToInt(match -> Integer.parseInt(match.group(1)))
                  .sum())
          .isEqualTo(state.getWorkers().size());
    } else {
      assertThat(plan.getWorkerIdsCount()).isEqualTo(evaluation.getTaskCount());
      assertThat(plan.getBlockedReason()).isEmpty();
    }
    return state;
  }

  private static void checkSpread(
      ClusterState state,
      String spread,
      List<Integer> occupied,
      List<Integer> eligible,
      int chosen) {
    Multiset<String> taskCounts = HashMultiset.create();
    occupied.stream()
        .filter(id -> state.findWorker(id) != null)
        .forEach(id -> taskCounts.add(Fit.getAttribute(state.findWorker(id).info(), spread)));
    List<Integer> eligibleCounts =
        eligible.stream()
            .map(id -> taskCounts.count(Fit.getAttribute(state.findWorker(id).info(), spread)))
            .toList();
    assertThat(eligibleCounts).allMatch(n -> n >= eligibleCounts.get(eligible.indexOf(chosen)));
  }

  private static List<Integer> findEligibleWorkers(
      ClusterState state, Evaluation evaluation, List<Integer> occupied) {
    List<Integer> workerIds = new ArrayList<>();
    for (WorkerState worker : state.getWorkers().toList()) {
      if (Fit.isPlaceable(worker)
          && Fit.hasCapacity(worker, evaluation.getResources(), null)
          && Fit.matchesPlacement(worker.info(), evaluation.getPlacement())
          && !(Fit.requiresDistinctHosts(evaluation.getPlacement())
              && occupied.contains(worker.id()))) {
        workerIds.add(worker.id());
      }
    }
    return workerIds;
  }

  @Test
  void blockedReasonCountsWorkersByFailedTest() {
    ClusterState state = ClusterState.EMPTY;
    state = putWorker(state, createWorker(0, 4000, 4096, "dc2", "r1"));
    state = putWorker(state, createWorker(1, 4000, 4096, "dc1", "r2"));
    state = putWorker(state, createWorker(2, 4000, 4096, "dc1", "r1").setDrainDeadlineAtMs(1));
    state = putWorker(state, createWorker(3, 4000, 4096, "dc1", "r1"));
    state = putWorker(state, createWorker(4, 1000, 4096, "dc1", "r1"));
    state = putWorker(state, createWorker(5, 4000, 1024, "dc1", "r1"));
    state = putWorker(state, createWorker(6, 4000, 4096, "dc1", "r1"));
    planner.synchronizeState(addSlot(state, "other", createSlot(6, createResources(1, 1, 4))));

    Plan plan =
        planner.createPlan(
            Evaluation.newBuilder()
                .setTaskCount(2)
                .setResources(createResources(2000, 2048, 1))
                .setPlacement(
                    Placement.newBuilder()
                        .addDatacenters("dc1")
                        .addConstraints(
                            createConstraint("meta.rack", Constraint.Operator.EQUAL, "r1"))
                        .addConstraints(DISTINCT_HOSTS))
                .build());

    assertThat(plan.getWorkerIdsList()).containsExactly(3);
    assertThat(plan.getBlockedReason())
        .isEqualTo(
            "no fit among 7 workers: 1 excluded by datacenter in [dc1]; 1 excluded by meta.rack ="
                + " r1; 1 down, disconnected or draining; 1 excluded by distinct_hosts; 1 without"
                + " 2000m of free cpu; 1 without 2048MiB of free memory; 1 without enough free"
                + " ports");
  }

  @Test
  void reservationsKeepConsecutivePlansApartButNeverBlock() {
    planner.synchronizeState(createUniformCluster(50, 1));
    Evaluation wholeWorker = createEvaluation(1, 4000).build();
    List<Integer> workerIds = new ArrayList<>();

    for (int i = 0; i < 50; i++) {
      workerIds.addAll(planner.createPlanAndReserve(wholeWorker, i).getWorkerIdsList());
    }

    assertThat(workerIds).hasSize(50).doesNotHaveDuplicates();
    assertThat(planner.createPlanAndReserve(wholeWorker, 50).getWorkerIdsList()).hasSize(1);
  }

  @Test
  void reservationExpires() {
    ClusterState state = createUniformCluster(2, 1);
    planner.synchronizeState(addSlot(state, "other", createSlot(1, createResources(2000, 1, 0))));
    Evaluation evaluation = createEvaluation(1, 1000).build();

    assertThat(planner.createPlanAndReserve(evaluation, 0).getWorkerIds(0)).isEqualTo(1);
    assertThat(planner.createPlanAndReserve(evaluation, 19_999_999).getWorkerIds(0)).isEqualTo(0);
    assertThat(planner.createPlanAndReserve(evaluation, 20_000_000).getWorkerIds(0)).isEqualTo(1);
  }

  @Test
  void packingLeavesIdleWorkersAndHeadroomOnTheOthers() {
    ClusterState state = createUniformCluster(1000, 1);
    planner.synchronizeState(state);
    Evaluation evaluation = createEvaluation(68_000, 50).build();
    for (int workerId : planner.createPlan(evaluation).getWorkerIdsList()) {
      state = addSlot(state, "job", createSlot(workerId, evaluation.getResources()));
    }
    planner.synchronizeState(state);

    Plan wholeWorkers = planner.createPlan(createEvaluation(1000, 4000).build());
    Plan oneOnEachWorker =
        planner.createPlan(
            createEvaluation(1000, 100)
                .setPlacement(Placement.newBuilder().addConstraints(DISTINCT_HOSTS))
                .build());

    // At 85% allocation, an exact best fit gives 150 and 150, and a random fit 0 and about 900.
    assertThat(wholeWorkers.getWorkerIdsCount()).isGreaterThan(40);
    assertThat(oneOnEachWorker.getWorkerIdsCount()).isEqualTo(1000);
  }

  @Test
  void constraintStaysCorrectWhileAttributeValuesChurn() {
    ClusterState state = createUniformCluster(3, 1);
    for (int i = 0; i < 3000; i++) {
      state = putWorker(state, createWorker(i % 3, 4000, 4096, "dc0", "rack-" + i));
      planner.synchronizeState(state);
      Constraint constraint = createConstraint("meta.rack", Constraint.Operator.EQUAL, "rack-" + i);

      Plan plan =
          planner.createPlan(
              createEvaluation(2, 4000)
                  .setPlacement(Placement.newBuilder().addConstraints(constraint))
                  .build());

      assertThat(plan.getWorkerIdsList()).containsExactly(i % 3);
    }
  }
}
