package dev.tiller.core.scheduler;

import static dev.tiller.core.scheduler.SchedulerFixtures.addSlot;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomPlacement;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomResources;
import static dev.tiller.core.scheduler.SchedulerFixtures.createRandomWorker;
import static dev.tiller.core.scheduler.SchedulerFixtures.createResources;
import static dev.tiller.core.scheduler.SchedulerFixtures.createSlot;
import static dev.tiller.core.scheduler.SchedulerFixtures.createUniformCluster;
import static dev.tiller.core.scheduler.SchedulerFixtures.putJob;
import static dev.tiller.core.scheduler.SchedulerFixtures.putWorker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Worker;
import dev.tiller.core.scheduler.Preemption.Choice;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PreemptionTest {
  private ClusterState state = ClusterState.EMPTY;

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

    List<Choice> choices = Preemption.selectVictims(state, spec, taskCount, id -> id != 0);

    assertThat(choices).hasSizeLessThanOrEqualTo(taskCount);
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
    return worker.id() != 0
        && Fit.isPlaceable(worker)
        && Fit.matchesPlacement(worker.info(), spec.getPlacement())
        && Fit.hasCapacity(remaining, spec.getTask().getResources(), null);
  }

  private boolean isPreemptible(AssignedSlot slot, int priorityLimit) {
    JobState job = state.findJob(slot.jobName());
    return getPriority(slot) < priorityLimit
        && job.getSpec().getType() != JobType.SYSTEM
        && job.job().getQuarantineReason().isEmpty()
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
    assertThat(Preemption.selectVictims(state, spec, 4, _ -> true)).isEmpty();
    assertThat(Preemption.selectVictims(state, spec, 6, _ -> true)).hasSize(2);

    state = putWorker(state, idleWorker.setStatus(Worker.Status.DOWN));
    assertThat(Preemption.selectVictims(state, spec, 4, _ -> true)).hasSize(4);
  }

  @Test
  void onlyVictimOfLargeClusterIsFoundWithinFewCalls() {
    state = createUniformCluster(2000, 1);
    for (int i = 0; i < 8000; i++) {
      addTask("job-" + i, i == 4321 ? 10 : 50, i / 4, 1000);
    }

    List<String> victims =
        LongStream.range(1, 9)
            .boxed()
            .flatMap(sequence -> {
              state = state.withHead(ChainHead.newBuilder().setSequence(sequence).build());
              return selectVictimNames(1000).stream();
            })
            .toList();

    assertThat(victims).containsOnly("job-4321");
  }

  private void addTask(String jobName, int priority, int workerId, int cpuMillis) {
    Resources resources = createResources(cpuMillis, 1, 0);
    state = putJob(state, createSpec(jobName, priority, resources).build(), "");
    state = addSlot(state, jobName, createSlot(workerId, resources));
  }

  private List<String> selectVictimNames(int cpuMillis) {
    JobSpec spec = createSpec("urgent", 50, createResources(cpuMillis, 1, 0)).build();
    return Preemption.selectVictims(state, spec, 1, _ -> true).stream()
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
