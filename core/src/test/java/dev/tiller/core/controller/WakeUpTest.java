package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Plan;
import dev.tiller.core.planner.Effort;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.Planner;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random jobs overfill a cluster with narrow and broad classes of workers, while plans come late
 * and from old snapshots. Less than a second passes, so no periodic search can repair a lost
 * wake-up.
 */
class WakeUpTest {
  private final Fleet fleet = new Fleet();
  private final ControllerFixture fixture = fleet.fixture;
  private final List<ClusterState> snapshots = new ArrayList<>();
  private final List<Plan> delayedPlans = new ArrayList<>();
  private final Planner planner = new Planner(new Random(1), Effort.UNLIMITED);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyTaskThatFitsIsPlaced(long seed) {
    var random = new Random(seed);
    fleet.addWorkers(120, 1000, "dc0");
    fleet.addWorkers(40, 1000, "dc1");
    fixture.plannerIds = List.of(2);
    int blockedCount = 0;
    for (int round = 0; round < 20; round++) {
      for (int step = 0; step < 25; step++) {
        makeRandomChange(random);
        exchangePlans(random, random.nextInt(4));
      }
      exchangePlansUntilSettled(random);
      fixture.getState().getJobs().forEach(this::assertNothingFits);
      blockedCount += fixture.controller.getBlockedJobCount();
    }
    assertThat(blockedCount).isGreaterThan(100);
  }

  /** Small jobs arrive while bulk work has claims, and are changed before they are placed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void everyTaskThatFitsIsPlacedOnceTheClaimsHaveEnded(long seed) {
    var random = new Random(seed);
    fleet.addWorkers(200, 1000, "dc0");
    fleet.addWorkers(40, 1000, "dc1");
    fixture.plannerIds = List.of(2);
    for (int round = 0; round < 8; round++) {
      for (int step = 0; step < 8; step++) {
        JobSpec.Builder spec = createRandomSpec("job-" + random.nextInt(20), random);
        if (random.nextInt(3) == 0) {
          boolean isSystemJob = spec.getType() == JobType.SYSTEM;
          spec.setCount(isSystemJob ? 0 : random.nextInt(520, 900));
          spec.getPlacementBuilder().clearDatacenters();
          spec.getTaskBuilder()
              .getResourcesBuilder()
              .setCpuMillis(random.nextInt(100, 400))
              .setMemoryMib(1);
        }
        if (fixture.getJob(spec.getName()) == null) {
          fleet.submitJob(spec);
          fixture.runRound();
        } else {
          fixture.stopJob(spec.getName(), true);
        }
        if (random.nextBoolean()) {
          exchangePlans(random, random.nextInt(4));
        }
      }
      exchangePlansUntilSettled(random);
      fixture.getState().getJobs().forEach(this::assertNothingFits);
    }
  }

  private void exchangePlansUntilSettled(Random random) {
    for (int millis = 0; millis < 40; millis += 4) {
      do {
        exchangePlans(random, 0);
        fleet.reportUntilSettled();
      } while (!fixture.evaluations.isEmpty());
      fixture.advanceBy(4);
    }
  }

  private void makeRandomChange(Random random) {
    String name = "job-" + random.nextInt(60);
    int workerId = random.nextInt(fixture.getState().getWorkers().size());
    switch (random.nextInt(12)) {
      case 0 -> fleet.addWorkers(1, 1000, "dc" + random.nextInt(3));
      case 1 -> fleet.moveWorker(workerId, "dc" + random.nextInt(3));
      case 2 -> fleet.disconnectWorker(workerId % 8);
      case 3 -> fleet.renewWorker(workerId % 8);
      case 4, 5 -> fixture.stopJob(name, true);
      case 6, 7 -> fleet.reportChanges();
      default -> {
        if (fixture.getJob(name) == null) {
          fixture.putJob(createRandomSpec(name, random));
        } else {
          fleet.scaleJob(name, random.nextInt(30));
        }
      }
    }
  }

  private static JobSpec.Builder createRandomSpec(String name, Random random) {
    JobSpec.Builder spec =
        createSpec(name, random.nextInt(1, 40), random.nextInt(100, 1001))
            .setPriority(10 * random.nextInt(3));
    spec.getTaskBuilder().getResourcesBuilder().setMemoryMib(random.nextInt(1 << 19));
    Constraint.Builder constraint = Constraint.newBuilder().setAttribute("name");
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> spec.getPlacementBuilder().addDatacenters("dc" + random.nextInt(3));
      case 3, 4 ->
          spec.getPlacementBuilder()
              .addConstraints(
                  constraint
                      .setOperator(Constraint.Operator.REGEXP)
                      .addValues(random.nextInt(10) + "$"));
      case 5, 6 ->
          spec.getPlacementBuilder()
              .addConstraints(
                  constraint
                      .setOperator(Constraint.Operator.NOT_EQUAL)
                      .addValues("w" + random.nextInt(9)));
      case 7 ->
          spec.getPlacementBuilder()
              .addConstraints(constraint.setOperator(Constraint.Operator.DISTINCT_HOSTS));
      case 8 ->
          spec.setType(JobType.SYSTEM).setCount(0).getPlacementBuilder().addDatacenters("dc1");
      default -> {}
    }
    return spec;
  }

  /** Plans on a snapshot that is {@code lag} calls old, and withholds {@code lag} plans. */
  private void exchangePlans(Random random, int lag) {
    snapshots.add(fixture.getState());
    ClusterState snapshot = snapshots.get(Math.max(0, snapshots.size() - 1 - lag));
    for (Evaluation evaluation : fixture.evaluations) {
      delayedPlans.add(planner.createPlan(snapshot, evaluation, fixture.proposed.getNowNanos()));
    }
    fixture.evaluations.clear();
    Collections.shuffle(delayedPlans, random);
    while (delayedPlans.size() > lag) {
      fixture.controller.addPlan(delayedPlans.removeLast());
    }
    fixture.runUntilSettled();
  }

  private void assertNothingFits(JobState job) {
    JobSpec spec = job.isVisible() ? job.getSpec() : null;
    boolean isSystemJob = spec != null && spec.getType() == JobType.SYSTEM;
    if (spec == null || (!isSystemJob && fixture.getTasks(job.name()).size() >= spec.getCount())) {
      return;
    }
    boolean isOnePerWorker = isSystemJob || Fit.requiresDistinctHosts(spec.getPlacement());
    for (WorkerState worker : fixture.getState().getWorkers().toList()) {
      assertThat(
              Fit.isPlaceable(worker)
                  && Fit.hasCapacity(worker, spec.getTask().getResources(), null)
                  && Fit.matchesPlacement(worker.info(), spec.getPlacement())
                  && !(isOnePerWorker && Fit.hasOtherSlot(worker, job.name(), -1))
                  && !worker.worker().hasHold())
          .as("job=%s fits workerId=%d", job.name(), worker.id())
          .isFalse();
    }
  }
}
