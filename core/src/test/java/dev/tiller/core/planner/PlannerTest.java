package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.DISTINCT_HOSTS;
import static dev.tiller.core.planner.SchedulerFixtures.addSlot;
import static dev.tiller.core.planner.SchedulerFixtures.createConstraint;
import static dev.tiller.core.planner.SchedulerFixtures.createEvaluation;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomPlacement;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomResources;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomWorker;
import static dev.tiller.core.planner.SchedulerFixtures.createResources;
import static dev.tiller.core.planner.SchedulerFixtures.createSlot;
import static dev.tiller.core.planner.SchedulerFixtures.createUniformCluster;
import static dev.tiller.core.planner.SchedulerFixtures.createWorker;
import static dev.tiller.core.planner.SchedulerFixtures.putWorker;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final Pattern FAILURE_COUNT = Pattern.compile("[:;] (\\d+) ");

  private final Planner planner = new Planner(new Random(1), Effort.UNLIMITED);
  private long nowNanos;

  /** Each call is later than the previous plan stays pending. */
  private Plan createPlan(ClusterState state, Evaluation.Builder evaluation) {
    nowNanos += 20_000_000;
    return planner.createPlan(state, evaluation.build(), nowNanos);
  }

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
      Evaluation evaluation = createRandomEvaluation(random);

      boolean hasPending = seed % 2 == 0;
      Plan plan = planner.createPlan(state, evaluation, step * (hasPending ? 3L : 20L) * 1_000_000);

      ClusterState after = checkPlan(state, evaluation, plan, hasPending);
      history.add(random.nextBoolean() ? after : state);
    }
  }

  private static Evaluation createRandomEvaluation(Random random) {
    return Evaluation.newBuilder()
        .setId(random.nextLong())
        .setTaskCount(random.nextInt(1, random.nextBoolean() ? 4 : 40))
        .setResources(createRandomResources(random))
        .setPlacement(createRandomPlacement(random))
        .setOccupancy(
            Occupancy.newBuilder()
                .addAllLastingWorkerIds(random.ints(random.nextInt(20), 0, 210).boxed().toList()))
        .addAllAvoidedWorkerIds(random.ints(random.nextInt(20), 0, 210).boxed().toList())
        .build();
  }

  /** Checks each placement against an exhaustive search, and returns the state after the plan. */
  private static ClusterState checkPlan(
      ClusterState initialState, Evaluation evaluation, Plan plan, boolean hasPending) {
    ClusterState state = initialState;
    List<Integer> occupied = new ArrayList<>(evaluation.getOccupancy().getLastingWorkerIdsList());
    for (int workerId : plan.getWorkerIdsList()) {
      List<Integer> eligible = findEligibleWorkers(state, evaluation, occupied);
      assertThat(eligible).contains(workerId);
      eligible.removeAll(evaluation.getAvoidedWorkerIdsList());
      // A pending plan may hide the preferred workers.
      if (!hasPending && !eligible.isEmpty()) {
        assertThat(eligible).contains(workerId);
        checkSpread(state, evaluation.getPlacement().getSpread(), occupied, eligible, workerId);
      }
      occupied.add(workerId);
      state = addSlot(state, "job", createSlot(workerId, evaluation.getResources()));
    }
    assertThat(plan.getEvaluationId()).isEqualTo(evaluation.getId());
    if (plan.getWorkerIdsCount() < evaluation.getTaskCount()) {
      assertThat(findEligibleWorkers(state, evaluation, occupied)).isEmpty();
      assertThat(BitSet.valueOf(plan.getShortage().getMatchingWorkers().toByteArray()).stream())
          .containsExactlyElementsOf(
              state.getWorkers().toList().stream()
                  .filter(worker -> Fit.matchesPlacement(worker.info(), evaluation.getPlacement()))
                  .map(WorkerState::id)
                  .toList());
      assertThat(
              FAILURE_COUNT
                  .matcher(plan.getShortage().getReason())
                  .results()
                  .mapToInt(match -> Integer.parseInt(match.group(1)))
                  .sum())
          .isEqualTo(state.getWorkers().size());
    } else {
      assertThat(plan.getWorkerIdsCount()).isEqualTo(evaluation.getTaskCount());
      assertThat(plan.hasShortage()).isFalse();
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
    String group = Fit.getAttribute(state.findWorker(chosen).info(), spread);
    assertThat(eligible)
        .filteredOn(
            id -> Objects.equals(group, Fit.getAttribute(state.findWorker(id).info(), spread)))
        .allMatch(
            id -> Collections.frequency(occupied, id) >= Collections.frequency(occupied, chosen));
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
    state = addSlot(state, "other", createSlot(6, createResources(1, 1, 4)));

    Plan plan =
        createPlan(
            state,
            Evaluation.newBuilder()
                .setTaskCount(2)
                .setResources(createResources(2000, 2048, 1))
                .setPlacement(
                    Placement.newBuilder()
                        .addDatacenters("dc1")
                        .addConstraints(
                            createConstraint("meta.rack", Constraint.Operator.EQUAL, "r1"))
                        .addConstraints(DISTINCT_HOSTS)));

    assertThat(plan.getWorkerIdsList()).containsExactly(3);
    assertThat(plan.getShortage().getReason())
        .isEqualTo(
            "no fit among 7 workers: 1 excluded by datacenter in [dc1]; 1 excluded by meta.rack ="
                + " r1; 1 down, disconnected, cordoned, draining or low on disk; 1 excluded by distinct_hosts; 1 without"
                + " 2000m of free cpu; 1 without 2048MiB of free memory; 1 without enough free"
                + " ports");
  }

  @Test
  void pendingPlansKeepConsecutivePlansApartButNeverBlock() {
    ClusterState state = createUniformCluster(50, 1);
    Evaluation wholeWorker = createEvaluation(1, 4000).build();
    List<Integer> workerIds = new ArrayList<>();

    for (int i = 0; i < 50; i++) {
      workerIds.addAll(planner.createPlan(state, wholeWorker, i).getWorkerIdsList());
    }

    assertThat(workerIds).hasSize(50).doesNotHaveDuplicates();
    assertThat(planner.createPlan(state, wholeWorker, 50).getWorkerIdsList()).hasSize(1);
  }

  @Test
  void pendingPlanExpires() {
    ClusterState state =
        addSlot(createUniformCluster(2, 1), "other", createSlot(1, createResources(2000, 1, 0)));
    Evaluation evaluation = createEvaluation(1, 1000).build();

    assertThat(planner.createPlan(state, evaluation, 0).getWorkerIds(0)).isEqualTo(1);
    assertThat(planner.createPlan(state, evaluation, 19_999_999).getWorkerIds(0)).isEqualTo(0);
    assertThat(planner.createPlan(state, evaluation, 20_000_000).getWorkerIds(0)).isEqualTo(1);
  }

  @Test
  void packingLeavesIdleWorkersAndHeadroomOnTheOthers() {
    ClusterState state = createUniformCluster(1000, 1);
    Evaluation.Builder evaluation = createEvaluation(4, 50);
    for (int i = 0; i < 17_000; i++) {
      // Jobs arrive over days, not in a burst.
      nowNanos += 10_000_000_000L;
      for (int workerId : createPlan(state, evaluation).getWorkerIdsList()) {
        state = addSlot(state, "other", createSlot(workerId, evaluation.getResources()));
      }
    }

    Plan wholeWorkers = createPlan(state, createEvaluation(1000, 4000));
    Plan oneOnEachWorker =
        createPlan(
            state,
            createEvaluation(1000, 100)
                .setPlacement(Placement.newBuilder().addConstraints(DISTINCT_HOSTS)));

    // At 85% allocation, an exact best fit gives 150 and 150, and a random fit 0 and about 900.
    assertThat(wholeWorkers.getWorkerIdsCount()).isGreaterThan(40);
    assertThat(oneOnEachWorker.getWorkerIdsCount()).isEqualTo(1000);
  }

  @Test
  void quickPlannerPlacesSmallJobsAndGivesUpLongSearches() {
    ClusterState state = createUniformCluster(10_000, 100);
    Planner quick = new Planner(new Random(1), Effort.QUICK);
    Planner thorough = new Planner(new Random(1), Effort.THOROUGH);
    Evaluation tooLarge = createEvaluation(1, 5000).build();
    Evaluation regexp =
        createEvaluation(1, 1)
            .setPlacement(
                Placement.newBuilder()
                    .addConstraints(
                        createConstraint("name", Constraint.Operator.REGEXP, "[xy]{2}")))
            .build();

    assertThat(quick.createPlan(state, tooLarge, 0)).isNull();
    assertThat(quick.createPlan(state, createEvaluation(1000, 1).build(), 0)).isNull();
    assertThat(quick.createPlan(state, regexp, 0)).isNull();
    assertThat(quick.createPlan(state, createEvaluation(50, 4000).build(), 0).getWorkerIdsList())
        .hasSize(50);
    assertThat(thorough.createPlan(state, tooLarge, 0).getShortage().getUnsatisfiable()).isTrue();
    assertThat(thorough.createPlan(state, regexp, 0)).isNull();
    assertThat(planner.createPlan(state, regexp, 0).getShortage().getReason())
        .endsWith("10000 excluded by name regexp [xy]{2}");
  }

  @Test
  void quickPlannerExplainsASelectiveConstraintThatNoWorkerPasses() {
    ClusterState state = createUniformCluster(10_000, 100);
    Planner quick = new Planner(new Random(1), Effort.QUICK);
    for (Constraint constraint :
        List.of(
            createConstraint("meta.rack", Constraint.Operator.EQUAL, "absent"),
            createConstraint("name", Constraint.Operator.REGEXP, "^w-[0-9]+gpu$"))) {
      Placement.Builder placement =
          Placement.newBuilder().addDatacenters("dc0").addConstraints(constraint);

      Plan plan =
          quick.createPlan(state, createEvaluation(1, 1).setPlacement(placement).build(), 0);

      assertThat(plan.getShortage().getReason())
          .startsWith("no fit among 10000 workers: 10000 excluded by " + constraint.getAttribute());
    }
  }

  @Test
  void constraintOnAnAbsentAttributeMatchesTheFirstWorkerThatHasIt() {
    ClusterState state = putWorker(ClusterState.EMPTY, createWorker(0, 4000, 4096, "dc0", null));
    Evaluation.Builder evaluation =
        createEvaluation(1, 1)
            .setPlacement(
                Placement.newBuilder()
                    .addConstraints(createConstraint("meta.rack", Constraint.Operator.EQUAL, "r")));
    assertThat(createPlan(state, evaluation).getWorkerIdsList()).isEmpty();

    state = putWorker(state, createWorker(1, 4000, 4096, "dc0", "r"));

    assertThat(createPlan(state, evaluation).getWorkerIdsList()).containsExactly(1);
  }

  @Test
  void constraintStaysCorrectWhileAttributeValuesChurn() {
    ClusterState state = createUniformCluster(3, 1);
    for (int i = 0; i < 3000; i++) {
      state = putWorker(state, createWorker(i % 3, 4000, 4096, "dc0", "rack-" + i));
      Constraint constraint = createConstraint("meta.rack", Constraint.Operator.EQUAL, "rack-" + i);

      Plan plan =
          createPlan(
              state,
              createEvaluation(2, 4000)
                  .setPlacement(Placement.newBuilder().addConstraints(constraint)));

      assertThat(plan.getWorkerIdsList()).containsExactly(i % 3);
    }
  }

  @Test
  void staticPortThatIsInUseEverywhereCostsOneVisitOfEachWorker() {
    ClusterState full = createUniformCluster(1000, 1);
    for (int index = 0; index < 30_000; index++) {
      // A worker's first task has port 1, and it has three more ports.
      var resources = createResources(1, 1, index < 1000 ? 1 : 0);
      full = addSlot(full, "other", createSlot(index % 1000, resources));
    }
    Evaluation.Builder evaluation = createEvaluation(100, 1);
    evaluation.getResourcesBuilder().addPortNames("http").addStaticPorts(1);

    Plan plan = new Planner(new Random(1), Effort.THOROUGH).createPlan(full, evaluation.build(), 0);

    assertThat(plan).as("the plan within the effort").isNotNull();
    assertThat(plan.getShortage().getReason()).contains("1000 where a static port is in use");
  }
}
