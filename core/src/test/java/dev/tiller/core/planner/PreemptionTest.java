package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.addSlot;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomPlacement;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomResources;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomWorker;
import static dev.tiller.core.planner.SchedulerFixtures.createResources;
import static dev.tiller.core.planner.SchedulerFixtures.createSlot;
import static dev.tiller.core.planner.SchedulerFixtures.createUniformCluster;
import static dev.tiller.core.planner.SchedulerFixtures.putJob;
import static dev.tiller.core.planner.SchedulerFixtures.putWorker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Plan;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PreemptionTest {
  private static final int EXCLUDED_WORKER_ID = 2;

  private record Choice(int workerId, List<AssignedSlot> victims) {}

  private final Planner planner = new Planner(new Random(1), Effort.UNLIMITED);
  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos;

  /** A job that is in the state has a task on worker 1. */
  private Plan createPlan(JobSpec spec, int taskCount) {
    boolean isSystemJob = spec.getType() == JobType.SYSTEM;
    Occupancy.Builder occupancy = Occupancy.newBuilder();
    if (state.findJob(spec.getName()) != null) {
      occupancy.addLastingWorkerIds(1);
    }
    nowNanos += 1_000_000_000;
    return planner.createPlan(
        state,
        Evaluation.newBuilder()
            .setKind(isSystemJob ? Evaluation.Kind.SYSTEM_TASKS : Evaluation.Kind.TASKS)
            .setJobName(spec.getName())
            .setRank(Ranks.createRank(spec.getPriority(), isSystemJob, 1))
            .setResources(spec.getTask().getResources())
            .setPlacement(spec.getPlacement())
            .setTaskCount(taskCount)
            .setOccupancy(occupancy)
            .addConflictingWorkerIds(EXCLUDED_WORKER_ID)
            .build(),
        nowNanos);
  }

  private List<Choice> listChoices(Plan plan) {
    List<Choice> choices = new ArrayList<>();
    for (Preemption preemption : plan.getShortage().getPreemptionsList()) {
      WorkerState worker = state.findWorker(preemption.getWorkerId());
      choices.add(
          new Choice(
              worker.id(),
              preemption.getVictimTaskIdsList().stream().map(worker::findSlotOfTask).toList()));
    }
    return choices;
  }

  @Property(seed = "1", tries = 400, shrinking = ShrinkingMode.OFF)
  void choicesAreValidMinimalAndComplete(@ForAll long seed) {
    var random = new Random(seed);
    createRandomCluster(random);
    JobSpec spec =
        createSpec("urgent", random.nextInt(6), createRandomResources(random))
            .setType(random.nextInt(4) == 0 ? JobType.SYSTEM : JobType.SERVICE)
            .setPlacement(createRandomPlacement(random))
            .build();
    state = putJob(state, spec, "");
    state = addSlot(state, "urgent", createSlot(1, createResources(1, 1, 0)));
    int taskCount = random.nextInt(1, 12);

    Plan plan = createPlan(spec, taskCount);

    List<Choice> choices = listChoices(plan);
    for (int workerId : plan.getWorkerIdsList()) {
      state = addSlot(state, "urgent", createSlot(workerId, spec.getTask().getResources()));
    }
    if (spec.getType() != JobType.SYSTEM) {
      taskCount -= plan.getWorkerIdsCount();
      assertThat(choices).hasSizeLessThanOrEqualTo(taskCount);
    }
    for (Choice choice : choices) {
      WorkerState worker = state.findWorker(choice.workerId());
      assertThat(choice.victims()).allMatch(slot -> isPreemptible(slot, spec.getPriority()));
      assertThat(fitsWithout(worker, spec, slot -> containsSlot(choice, slot))).isTrue();
      for (AssignedSlot spared : choice.victims()) {
        assertThat(fitsWithout(worker, spec, s -> containsSlot(choice, s) && !s.equals(spared)))
            .isFalse();
        assertThat(fitsAnywhere(spec, getPriority(spared))).isFalse();
      }
      for (AssignedSlot victim : choice.victims()) {
        assertThat(worker.hasSlot(victim.slot())).isTrue();
        worker = worker.replaceSlot(victim.jobName(), victim.slot(), null, 1);
      }
      Slot slot = createSlot(worker.id(), spec.getTask().getResources());
      state = addSlot(state.withWorker(worker), "urgent", slot);
    }
    if (choices.size() < taskCount && !fitsOnDisconnectedWorker(spec)) {
      assertThat(fitsAnywhere(spec, spec.getPriority())).isFalse();
    }
  }

  private void createRandomCluster(Random random) {
    state = ClusterState.EMPTY;
    for (int id = 0; id < 16; id += id < 2 ? 1 : random.nextInt(1, 3)) {
      state = putWorker(state, createRandomWorker(id, random));
      for (int i = 0; i < 12; i++) {
        Resources resources =
            createResources(random.nextInt(1, 900), random.nextInt(1, 900), random.nextInt(2));
        if (Fit.hasCapacity(state.findWorker(id), resources, null)) {
          JobSpec spec =
              createSpec("job-" + id + "-" + i, random.nextInt(5), resources)
                  .setType(random.nextInt(10) == 0 ? JobType.SYSTEM : JobType.BATCH)
                  .build();
          state = putJob(state, spec, random.nextInt(10) == 0 ? "damaged" : "");
          Slot.Builder slot = createSlot(id, resources).toBuilder();
          if (random.nextInt(10) == 0) {
            slot.getTaskBuilder().setStopReason(StopReason.SCALED_DOWN);
          }
          state = addSlot(state, spec.getName(), slot.build());
        }
      }
    }
  }

  private static boolean containsSlot(Choice choice, AssignedSlot slot) {
    return choice.victims().contains(slot);
  }

  private boolean fitsAnywhere(JobSpec spec, int priorityLimit) {
    return state.getWorkers().toList().stream()
        .anyMatch(worker -> fitsWithout(worker, spec, slot -> isPreemptible(slot, priorityLimit)));
  }

  private boolean fitsOnDisconnectedWorker(JobSpec spec) {
    return spec.getType() != JobType.SYSTEM
        && state.getWorkers().toList().stream()
            .anyMatch(worker ->
                worker.status() == Worker.Status.DISCONNECTED
                    && Fit.matchesPlacement(worker.info(), spec.getPlacement())
                    && Fit.hasCapacity(worker, spec.getTask().getResources(), null));
  }

  private static boolean fitsWithout(
      WorkerState worker, JobSpec spec, Predicate<AssignedSlot> isRemoved) {
    boolean isOnePerWorker =
        spec.getType() == JobType.SYSTEM || Fit.requiresDistinctHosts(spec.getPlacement());
    WorkerState remaining = worker;
    for (AssignedSlot slot : worker.slots()) {
      if (isOnePerWorker && slot.jobName().equals(spec.getName())) {
        return false;
      }
      if (Slots.isStopping(slot.slot().getTask()) || isRemoved.test(slot)) {
        remaining = remaining.replaceSlot(slot.jobName(), slot.slot(), null, 1);
      }
    }
    return worker.id() != EXCLUDED_WORKER_ID
        && Fit.isPlaceable(worker)
        && Fit.matchesPlacement(worker.info(), spec.getPlacement())
        && Fit.hasCapacity(remaining, spec.getTask().getResources(), null);
  }

  private boolean isPreemptible(AssignedSlot slot, int priorityLimit) {
    JobState job = state.findJob(slot.jobName());
    return getPriority(slot) < priorityLimit
        && job.record().getQuarantineReason().isEmpty()
        && !Slots.isStopping(slot.slot().getTask());
  }

  private int getPriority(AssignedSlot slot) {
    return state.findJob(slot.jobName()).getSpec().getPriority();
  }

  @Test
  void oneLargeVictimIsPreferredToSeveralSmallOnesOfEqualPriority() {
    state = createUniformCluster(1, 1);
    addTask("small-1", 10, 0, 1000);
    addTask("small-2", 10, 0, 1000);
    addTask("large", 10, 0, 2000);

    assertThat(selectVictimNames(2000)).containsExactly("large");
  }

  @Test
  void lowerPriorityIsPreferredToFewerVictims() {
    state = createUniformCluster(2, 1);
    addTask("high", 20, 0, 4000);
    addTask("low-1", 10, 1, 2000);
    addTask("low-2", 10, 1, 2000);

    assertThat(selectVictimNames(4000)).containsExactlyInAnyOrder("low-1", "low-2");
  }

  @Test
  void freeCapacityOfDisconnectedWorkerPreventsPreemptionUntilItIsDown() {
    state = createUniformCluster(2, 1);
    for (int i = 0; i < 4; i++) {
      addTask("low-" + i, 10, 0, 1000);
    }
    Worker.Builder idleWorker = state.findWorker(1).worker().toBuilder();
    JobSpec spec = createSpec("urgent", 50, createResources(1000, 1, 0)).build();

    state = putWorker(state, idleWorker.setStatus(Worker.Status.DISCONNECTED));
    assertThat(listChoices(createPlan(spec, 4))).isEmpty();
    assertThat(listChoices(createPlan(spec, 6))).hasSize(2);

    state = putWorker(state, idleWorker.setStatus(Worker.Status.DOWN));
    assertThat(listChoices(createPlan(spec, 4))).hasSize(4);
  }

  @Test
  void onlyVictimOfLargeClusterIsFoundAtOnceAndAgainAfterAChangeOfPriority() {
    state = createUniformCluster(2000, 1);
    for (int i = 0; i < 8000; i++) {
      addTask("job-" + i, i == 4321 ? 10 : 50, i / 4, 1000);
    }

    assertThat(selectVictimNames(1000)).containsExactly("job-4321");

    Resources resources = createResources(1000, 1, 0);
    state = putJob(state, createSpec("job-4321", 50, resources).build(), "");
    state = putJob(state, createSpec("job-77", 10, resources).build(), "");

    assertThat(selectVictimNames(1000)).containsExactly("job-77");
  }

  /** N125. */
  @Test
  void lowestPriorityAmong8000WorkersIsFoundWithinTheThoroughEffort() {
    state = createUniformCluster(8000, 1);
    for (int workerId = 0; workerId < 8000; workerId++) {
      addTask("job-" + workerId, workerId == 4321 ? 0 : 40, workerId, 4000);
    }
    Evaluation evaluation =
        Evaluation.newBuilder()
            .setJobName("urgent")
            .setRank(Ranks.createRank(50, false, 1))
            .setResources(createResources(4000, 1, 0))
            .setTaskCount(1)
            .build();

    Plan plan = new Planner(new Random(1), Effort.THOROUGH).createPlan(state, evaluation, 0);

    assertThat(listChoices(plan)).extracting(Choice::workerId).containsExactly(4321);
  }

  private void addTask(String jobName, int priority, int workerId, int cpuMillis) {
    Resources resources = createResources(cpuMillis, 1, 0);
    state = putJob(state, createSpec(jobName, priority, resources).build(), "");
    state = addSlot(state, jobName, createSlot(workerId, resources));
  }

  private List<String> selectVictimNames(int cpuMillis) {
    JobSpec spec = createSpec("urgent", 50, createResources(cpuMillis, 1, 0)).build();
    return listChoices(createPlan(spec, 1)).stream()
        .flatMap(choice -> choice.victims().stream())
        .map(AssignedSlot::jobName)
        .toList();
  }

  private static JobSpec.Builder createSpec(String name, int priority, Resources resources) {
    return JobSpec.newBuilder()
        .setName(name)
        .setPriority(priority)
        .setTask(TaskTemplate.newBuilder().setResources(resources));
  }
}
