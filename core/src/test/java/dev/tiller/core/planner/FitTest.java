package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.createConstraint;
import static dev.tiller.core.planner.SchedulerFixtures.createResources;
import static dev.tiller.core.planner.SchedulerFixtures.createSlot;
import static dev.tiller.core.planner.SchedulerFixtures.createWorker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FitTest {
  private static final Worker WORKER = createWorker(7, 4000, 4096, "dc1", "r12").build();
  private static final WorkerInfo INFO = WORKER.getInfo();

  @ParameterizedTest
  @CsvSource({
    "meta.rack, EQUAL, r12, true",
    "meta.rack, EQUAL, r1, false",
    "meta.rack, NOT_EQUAL, r12, false",
    "meta.rack, NOT_EQUAL, r1, true",
    "meta.rack, IN, r1 r12, true",
    "meta.rack, IN, r1 r2, false",
    "meta.rack, REGEXP, 1, true",
    "meta.rack, REGEXP, ^r1$, false",
    "meta.rack, REGEXP, (, false",
    "name, EQUAL, w-7, true",
    "datacenter, EQUAL, dc1, true",
    "meta.absent, EQUAL, '', false",
    "meta.absent, REGEXP, .*, false",
    "meta.absent, NOT_EQUAL, x, true",
    "'', DISTINCT_HOSTS, '', true"
  })
  void constraintIsTestedAgainstItsAttribute(
      String attribute, Constraint.Operator operator, String values, boolean expected) {
    Constraint constraint = createConstraint(attribute, operator, values.split(" ", -1));

    Placement placement =
        Placement.newBuilder().addDatacenters("dc1").addConstraints(constraint).build();

    assertThat(Fit.matchesPlacement(INFO, placement)).isEqualTo(expected);
    assertThat(Fit.matchesPlacement(WorkerState.createIdle(WORKER, 1), placement))
        .isEqualTo(expected);
  }

  @Test
  void workerMustBeInOneOfTheDatacenters() {
    Placement.Builder placement = Placement.newBuilder();
    assertThat(Fit.matchesPlacement(INFO, placement.build())).isTrue();
    assertThat(Fit.matchesPlacement(INFO, placement.addDatacenters("dc2").build())).isFalse();
    assertThat(Fit.matchesPlacement(INFO, placement.addDatacenters("dc1").build())).isTrue();
  }

  @Test
  void onlyReadyWorkerWithoutDrainIsPlaceable() {
    assertThat(isPlaceable(WORKER.toBuilder())).isTrue();
    assertThat(isPlaceable(WORKER.toBuilder().setDrainDeadlineAtMs(1))).isFalse();
    assertThat(isPlaceable(WORKER.toBuilder().setStatus(Worker.Status.DOWN))).isFalse();
    assertThat(isPlaceable(WORKER.toBuilder().setStatus(Worker.Status.DISCONNECTED))).isFalse();
  }

  @Property(seed = "1", tries = 100)
  void capacityIsExactInEachResource(
      @ForAll @IntRange(min = 1, max = 4000) int cpuMillis,
      @ForAll @IntRange(min = 1, max = 4096) int memoryMib,
      @ForAll @IntRange(max = 4) int portCount) {
    Slot slot = createSlot(7, createResources(cpuMillis, memoryMib, portCount));
    WorkerState worker = WorkerState.createIdle(WORKER, 1).replaceSlot("job", null, slot, 1);
    int cpu = 4000 - cpuMillis;
    int memory = 4096 - memoryMib;
    int ports = 4 - portCount;

    assertThat(Fit.hasCapacity(worker, createResources(cpu, memory, ports), null)).isTrue();
    assertThat(Fit.hasCapacity(worker, createResources(cpu + 1, memory, ports), null)).isFalse();
    assertThat(Fit.hasCapacity(worker, createResources(cpu, memory + 1, ports), null)).isFalse();
    assertThat(Fit.hasCapacity(worker, createResources(cpu, memory, ports + 1), null)).isFalse();
    assertThat(Fit.hasCapacity(worker, createResources(4000, 4096, 4), slot)).isTrue();
    assertThat(Fit.hasCapacity(worker, createResources(4001, 4096, 4), slot)).isFalse();
  }

  private static boolean isPlaceable(Worker.Builder worker) {
    return Fit.isPlaceable(WorkerState.createIdle(worker.build(), 1));
  }
}
