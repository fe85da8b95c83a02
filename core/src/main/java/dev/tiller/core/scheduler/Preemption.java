package dev.tiller.core.scheduler;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Worker;
import dev.tiller.core.scheduler.VictimSelector.Candidate;
import dev.tiller.core.scheduler.VictimSelector.Selection;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds tasks of lower priority whose end frees capacity for a blocked job. */
public final class Preemption {
  /** Bounds one call, which runs on the controller's thread: each slot costs one job lookup. */
  private static final int MAX_EXAMINED_SLOT_COUNT = 4096;

  private static final int MAX_CHOICE_COUNT = 1024;

  /** The search ends once it has this many more workers to compare than tasks to place. */
  private static final int EXTRA_WORKER_COUNT = 32;

  /**
   * Capacity for one task, which exists once {@code victims} and the tasks that are already
   * stopping have ended. {@code victims} may be empty. A later choice on the same worker relies on
   * the earlier ones.
   */
  public record Choice(int workerId, List<AssignedSlot> victims) {}

  private Preemption() {}

  /**
   * Returns choices for up to {@code taskCount} tasks of {@code spec}, the least disruptive first:
   * by the highest priority among the victims, and then by their number.
   *
   * <p>In a large cluster one call examines only some of the matching workers, starting at one that
   * depends on the state's sequence. Call again on a later state while tasks remain blocked.
   */
  public static List<Choice> selectVictims(
      ClusterState state, JobSpec spec, int taskCount, IntPredicate isWorkerAvailable) {
    int choiceCount =
        Math.min(
            taskCount - countFitsOnDisconnectedWorkers(state, spec, taskCount, isWorkerAvailable),
            MAX_CHOICE_COUNT);
    if (choiceCount == 0) {
      return List.of();
    }
    boolean isOnePerWorker =
        spec.getType() == JobType.SYSTEM || Fit.requiresDistinctHosts(spec.getPlacement());
    int workerCount = state.getWorkers().size();
    // Multiples of the golden ratio cover the workers evenly over successive sequences.
    long firstWorkerId =
        Math.unsignedMultiplyHigh(state.getSequence() * 0x9E3779B97F4A7C15L, workerCount);
    var selections = new PriorityQueue<>(Selection.DISRUPTION_ORDER);
    int examinedSlotCount = 0;
    for (int step = 0, visitedCount = 0; visitedCount < workerCount; step++) {
      if (examinedSlotCount >= MAX_EXAMINED_SLOT_COUNT
          || selections.size() >= choiceCount + EXTRA_WORKER_COUNT) {
        break;
      }
      // Ids of workerCount and above exist only while the ids of removed workers are unused.
      WorkerState worker =
          state.findWorker(
              step < workerCount ? (int) ((firstWorkerId + step) % workerCount) : step);
      if (worker == null) {
        continue;
      }
      visitedCount++;
      if (canHostWhenIdle(worker, spec)
          && isWorkerAvailable.test(worker.id())
          && !(isOnePerWorker && hasTaskOf(worker, spec.getName()))) {
        examinedSlotCount += worker.slots().size();
        addSelection(selections, createSelector(state, worker, spec));
      }
    }
    List<Choice> choices = new ArrayList<>();
    while (choices.size() < choiceCount && !selections.isEmpty()) {
      Selection selection = selections.remove();
      VictimSelector selector = selection.selector();
      choices.add(
          new Choice(
              selector.getWorkerId(), selection.victims().stream().map(Candidate::slot).toList()));
      if (!isOnePerWorker) {
        selector.commitSelection(selection);
        addSelection(selections, selector);
      }
    }
    return choices;
  }

  /**
   * Returns how many of {@code taskCount} tasks fit on disconnected workers. One faulty server can
   * mark any worker as disconnected, so that status must not cause a stop; only a majority can mark
   * it as down.
   */
  private static int countFitsOnDisconnectedWorkers(
      ClusterState state, JobSpec spec, int taskCount, IntPredicate isWorkerAvailable) {
    if (spec.getType() == JobType.SYSTEM) {
      return 0;
    }
    boolean isOnePerWorker = Fit.requiresDistinctHosts(spec.getPlacement());
    WorkerUsage demand = Fit.getDemand(spec.getTask().getResources());
    int fitCount = 0;
    for (WorkerState worker : state.getWorkers().toList()) {
      if (worker.status() == Worker.Status.DISCONNECTED
          && !worker.isDraining()
          && isWorkerAvailable.test(worker.id())
          && Fit.matchesPlacement(worker.info(), spec.getPlacement())
          && !(isOnePerWorker && hasTaskOf(worker, spec.getName()))) {
        int limit = isOnePerWorker ? Math.min(fitCount + 1, taskCount) : taskCount;
        WorkerUsage free = Fit.getFreeResources(worker);
        while (fitCount < limit && Fit.coversDemand(free, demand)) {
          free = free.minus(demand);
          fitCount++;
        }
      }
    }
    return fitCount;
  }

  private static void addSelection(PriorityQueue<Selection> selections, VictimSelector selector) {
    Selection selection = selector.selectVictims();
    if (selection != null) {
      selections.add(selection);
    }
  }

  private static boolean canHostWhenIdle(WorkerState worker, JobSpec spec) {
    return Fit.isPlaceable(worker)
        && Fit.coversDemand(worker.capacity(), Fit.getDemand(spec.getTask().getResources()))
        && Fit.matchesPlacement(worker.info(), spec.getPlacement());
  }

  private static boolean hasTaskOf(WorkerState worker, String jobName) {
    for (AssignedSlot slot : worker.slots()) {
      if (slot.jobName().equals(jobName)) {
        return true;
      }
    }
    return false;
  }

  private static VictimSelector createSelector(
      ClusterState state, WorkerState worker, JobSpec spec) {
    // The free resources come from the primary records, so a stale usage never stops a task.
    WorkerUsage free = worker.capacity();
    List<Candidate> candidates = new ArrayList<>();
    for (AssignedSlot slot : worker.slots()) {
      if (Slots.isStopping(slot.slot().getTask())) {
        continue;
      }
      WorkerUsage usage = WorkerUsage.ofSlot(slot.slot());
      free = free.minus(usage);
      JobSpec victimSpec = findPreemptibleSpec(state, slot.jobName());
      if (victimSpec != null && victimSpec.getPriority() < spec.getPriority()) {
        candidates.add(new Candidate(slot, victimSpec.getPriority(), usage));
      }
    }
    return new VictimSelector(
        worker.id(), free, Fit.getDemand(spec.getTask().getResources()), candidates);
  }

  private static @Nullable JobSpec findPreemptibleSpec(ClusterState state, String jobName) {
    JobState job = state.findVisibleJob(jobName);
    if (job == null || !job.job().getQuarantineReason().isEmpty()) {
      return null;
    }
    return job.getSpec().getType() == JobType.SYSTEM ? null : job.getSpec();
  }
}
