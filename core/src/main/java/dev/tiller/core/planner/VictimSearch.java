package dev.tiller.core.planner;

import dev.tiller.core.model.Preemption;
import dev.tiller.core.planner.VictimSelector.Candidate;
import dev.tiller.core.planner.VictimSelector.Selection;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/** Finds tasks of lower priority whose end frees capacity for a blocked job. */
final class VictimSearch {
  /** These bound the controller's check of one plan. The job's next plan continues. */
  static final int MAX_WORKER_COUNT = 16;

  private static final int MAX_VICTIM_COUNT = 128;

  /** The search ends once it has this many more workers to compare than it can use. */
  private static final int EXTRA_WORKER_COUNT = 32;

  private final Candidates candidates;
  private final PreemptibleCapacities preemptibleCapacities;
  private final int priority;
  private final Int2IntOpenHashMap chosenCountsByWorkerId = new Int2IntOpenHashMap();

  VictimSearch(Candidates candidates, PreemptibleCapacities preemptibleCapacities) {
    this.candidates = candidates;
    this.preemptibleCapacities = preemptibleCapacities;
    priority = Ranks.getPriority(candidates.evaluation.getRank());
    candidates.getChosenWorkerIds().forEach(workerId -> chosenCountsByWorkerId.addTo(workerId, 1));
  }

  /**
   * Returns preemptions for up to {@code taskCount} tasks, the least disruptive first: by the
   * highest priority among the victims, and then by their number. It compares a random sample of
   * the workers that have victims, and returns none only if none has. It reorders {@code hostIds}.
   */
  List<Preemption> findPreemptions(IntArrayList hostIds, int taskCount) {
    var selections = new PriorityQueue<>(Selection.DISRUPTION_ORDER);
    int sampleSize = Math.min(taskCount, MAX_WORKER_COUNT) + EXTRA_WORKER_COUNT;
    for (int i = 0; i < hostIds.size() && selections.size() < sampleSize; i++) {
      int workerId = candidates.drawElement(hostIds, i);
      if (canFree(workerId) && !hasOwnPreemption(candidates.getWorker(workerId))) {
        addSelection(selections, createSelector(candidates.getWorker(workerId)));
      }
    }
    List<Preemption> preemptions = new ArrayList<>();
    IntSet workerIds = new IntOpenHashSet();
    int victimCount = 0;
    while (preemptions.size() < taskCount
        && victimCount < MAX_VICTIM_COUNT
        && !selections.isEmpty()) {
      Selection selection = selections.remove();
      VictimSelector selector = selection.selector();
      if (workerIds.add(selector.getWorkerId()) && workerIds.size() > MAX_WORKER_COUNT) {
        break;
      }
      Preemption.Builder preemption = Preemption.newBuilder().setWorkerId(selector.getWorkerId());
      for (Candidate victim : selection.victims()) {
        preemption.addVictimTaskIds(victim.slot().slot().getTask().getId());
      }
      victimCount += selection.victims().size();
      preemptions.add(preemption.build());
      if (!candidates.isOnePerWorker) {
        selector.commitSelection(selection);
        addSelection(selections, selector);
      }
    }
    return preemptions;
  }

  /** Returns whether preemption could free capacity on any of {@code workerIds}. */
  boolean hasVictims(IntArrayList workerIds) {
    return workerIds.intStream().anyMatch(this::canFree);
  }

  private boolean canFree(int workerId) {
    return preemptibleCapacities.canFree(candidates.state, workerId, priority, candidates.demand);
  }

  /** The capacity that is being freed there is already among the awaited tasks. */
  private boolean hasOwnPreemption(WorkerState worker) {
    return worker.worker().getHold().getAwaitedTaskCount() > 0
        && worker.worker().getHold().getJobName().equals(candidates.evaluation.getJobName());
  }

  private void addSelection(PriorityQueue<Selection> selections, VictimSelector selector) {
    candidates.meter.addUnits(selector.getCandidateCount());
    Selection selection = selector.selectVictims();
    if (selection != null) {
      selections.add(selection);
    }
  }

  private VictimSelector createSelector(WorkerState worker) {
    candidates.meter.addUnits((long) PreemptibleCapacities.UNITS_PER_SLOT * worker.getSlotCount());
    // The free resources come from the primary records, so a stale usage never stops a task.
    WorkerUsage free = worker.capacity();
    for (int count = chosenCountsByWorkerId.get(worker.id()); count > 0; count--) {
      free = free.minus(candidates.demand);
    }
    List<Candidate> victims = new ArrayList<>();
    for (AssignedSlot slot : worker.slots()) {
      if (LongStops.endsSoon(candidates.state, slot, priority)) {
        continue;
      }
      WorkerUsage usage = WorkerUsage.ofSlot(slot.slot());
      free = free.minus(usage);
      int victimPriority =
          PreemptibleCapacities.getVictimPriority(candidates.state, slot.jobName());
      if (victimPriority < priority && !slot.jobName().equals(candidates.evaluation.getJobName())) {
        victims.add(new Candidate(slot, victimPriority, usage));
      }
    }
    return new VictimSelector(worker.id(), free, candidates.demand, victims);
  }
}
