package dev.tiller.core.planner;

import com.google.common.collect.ComparisonChain;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Hold;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.Preemption;
import dev.tiller.core.planner.PreemptibleCapacities.Estimate;
import dev.tiller.core.planner.VictimSelector.Candidate;
import dev.tiller.core.planner.VictimSelector.Selection;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Finds tasks of lower priority whose end frees capacity for a blocked job. */
final class VictimSearch {
  /** These bound the controller's check of one plan. The job's next plan continues. */
  static final int MAX_WORKER_COUNT = 16;

  private static final int MAX_VICTIM_COUNT = 128;

  /** A gang has one plan for all its tasks. */
  private static final int MAX_GANG_VICTIM_COUNT = 32 * JobSpecs.MAX_GANG_SIZE;

  /** The search selects victims on this many more workers than it can use, to compare them. */
  private static final int EXTRA_WORKER_COUNT = 32;

  /** And on up to this many further ones while the best victims exceed an availability budget. */
  private static final int MAX_BUDGET_WORKER_COUNT = 512;

  private static final int UNITS_PER_HOST = 8;

  /**
   * A worker that has victims, ordered as {@link Selection#DISRUPTION_ORDER} by its estimate.
   *
   * @param promised the capacity for the job's tasks that are chosen or awaited there
   * @param shortfall 0 unless the evaluation has a vacated worker
   * @param randomIndex breaks ties, so that concurrent searches choose different workers
   */
  private record Host(
      int workerId,
      Estimate estimate,
      boolean isDeferred,
      boolean hasEarlierVictims,
      WorkerUsage promised,
      double shortfall,
      int randomIndex)
      implements Comparable<Host> {
    @Override
    public int compareTo(Host other) {
      return ComparisonChain.start()
          .compare(estimate.highestPriority(), other.estimate.highestPriority())
          .compareFalseFirst(isDeferred, other.isDeferred)
          .compare(estimate.victimCount(), other.estimate.victimCount())
          .compareFalseFirst(hasEarlierVictims, other.hasEarlierVictims)
          .compare(shortfall, other.shortfall)
          .compare(randomIndex, other.randomIndex)
          .result();
    }
  }

  private final Candidates candidates;
  private final PreemptibleCapacities preemptibleCapacities;
  private final VictimBudgets budgets;
  private final int priority;
  private final Int2IntOpenHashMap chosenCountsByWorkerId = new Int2IntOpenHashMap();
  private int budgetWorkerCount;

  VictimSearch(Candidates candidates, PreemptibleCapacities preemptibleCapacities) {
    this.candidates = candidates;
    this.preemptibleCapacities = preemptibleCapacities;
    budgets = new VictimBudgets(candidates.state, candidates.meter);
    priority = Ranks.getPriority(candidates.evaluation.getRank());
    candidates.getChosenWorkerIds().forEach(workerId -> chosenCountsByWorkerId.addTo(workerId, 1));
  }

  /**
   * Returns preemptions for up to {@code taskCount} tasks, the least disruptive first: by the
   * highest priority among the victims, by those beyond their budgets, and then by their number. It
   * estimates the victims of every worker, and selects them on the workers with the best estimates.
   * A task gets no preemption yet if its best victims are on a worker whose hold queue it may not
   * join. It reorders {@code hostIds}.
   */
  List<Preemption> findPreemptions(IntArrayList hostIds, int taskCount) {
    var selections =
        new PriorityQueue<>(
            candidates.evaluation.getHasVacatedWorker()
                ? Selection.DISRUPTION_ORDER.thenComparingDouble(
                    selection -> selection.selector().computeShortfall())
                : Selection.DISRUPTION_ORDER);
    boolean isGang = candidates.evaluation.getGang();
    int maxWorkerCount = isGang ? taskCount : MAX_WORKER_COUNT;
    int maxVictimCount = isGang ? MAX_GANG_VICTIM_COUNT : MAX_VICTIM_COUNT;
    int sampleSize = Math.min(taskCount, maxWorkerCount) + EXTRA_WORKER_COUNT;
    PriorityQueue<Host> hosts = rankHosts(hostIds, sampleSize);
    while (!hosts.isEmpty() && selections.size() < sampleSize) {
      addSelection(selections, createSelector(hosts.remove()));
    }
    List<Preemption> preemptions = new ArrayList<>();
    IntSet workerIds = new IntOpenHashSet();
    int victimCount = 0;
    for (int index = 0;
        index < taskCount && victimCount < maxVictimCount && !selections.isEmpty();
        index++) {
      Selection selection = removeBestSelection(selections, hosts);
      VictimSelector selector = selection.selector();
      if (workerIds.add(selector.getWorkerId()) && workerIds.size() > maxWorkerCount) {
        break;
      }
      victimCount += selection.victims().size();
      selector.commitSelection(selection);
      if (!selector.isDeferred()) {
        preemptions.add(createPreemption(selection));
      }
      if (!candidates.isOnePerWorker) {
        addSelection(selections, selector);
      }
    }
    return preemptions;
  }

  /** A budget only shrinks, so a selection is made again only once it is the best. */
  private Selection removeBestSelection(
      PriorityQueue<Selection> selections, PriorityQueue<Host> hosts) {
    while (true) {
      Selection best = selections.element();
      // An estimate may have been too low, and ignores the budgets.
      int nextPriority =
          hosts.isEmpty() ? Integer.MAX_VALUE : hosts.element().estimate().highestPriority();
      if (best.isOutdated()) {
        addSelection(selections, selections.remove().selector());
      } else if (nextPriority < best.highestPriority()
          || (nextPriority == best.highestPriority()
              && best.excessCount() > 0
              && budgetWorkerCount++ < MAX_BUDGET_WORKER_COUNT)) {
        addSelection(selections, createSelector(hosts.remove()));
      } else {
        return selections.remove();
      }
    }
  }

  /** {@code selection} must have been committed. */
  private static Preemption createPreemption(Selection selection) {
    Preemption.Builder preemption =
        Preemption.newBuilder().setWorkerId(selection.selector().getWorkerId());
    for (Candidate victim : selection.victims()) {
      preemption.addVictimTaskIds(victim.slot().slot().getTask().getId());
      if (victim.budget().remainingCount >= 0 && victim.budget().minHealthyCount > 0) {
        preemption.putMinHealthyCounts(victim.slot().jobName(), victim.budget().minHealthyCount);
      }
    }
    return preemption.build();
  }

  /**
   * Returns {@code hostIds}, and those of {@code contendedIds} on which another job awaits its
   * victims. A task uses such a worker only if its further victims have the lowest priority.
   */
  IntArrayList addHeldWorkers(IntArrayList hostIds, IntArrayList contendedIds) {
    if (candidates.evaluation.getKind() == Evaluation.Kind.SYSTEM_TASKS || usesVolumes()) {
      return hostIds;
    }
    var workerIds = new IntArrayList(hostIds);
    for (int workerId : contendedIds) {
      Hold hold = candidates.getWorker(workerId).worker().getHold();
      if (hold.getAwaitedTaskCount() > 0
          && !hold.getJobName().equals(candidates.evaluation.getJobName())) {
        workerIds.add(workerId);
      }
    }
    return workerIds;
  }

  /** A slot with a volume cannot use another worker's capacity. */
  private boolean usesVolumes() {
    JobState job = candidates.state.findJob(candidates.evaluation.getJobName());
    return job != null && job.hasVolumes();
  }

  /** A system job needs victims on every worker, so a random {@code sampleSize} of them suffice. */
  private PriorityQueue<Host> rankHosts(IntArrayList hostIds, int sampleSize) {
    int maxCount =
        candidates.evaluation.getKind() == Evaluation.Kind.SYSTEM_TASKS
            ? sampleSize
            : Integer.MAX_VALUE;
    boolean mayExtendHold = !candidates.isOnePerWorker && !usesVolumes();
    List<Host> hosts = new ArrayList<>();
    for (int index = 0; index < hostIds.size() && hosts.size() < maxCount; index++) {
      int workerId = candidates.drawElement(hostIds, index);
      Estimate estimate = estimateVictims(workerId, candidates.demand);
      if (estimate == null) {
        continue;
      }
      candidates.meter.addUnits(UNITS_PER_HOST);
      WorkerState worker = candidates.getWorker(workerId);
      Hold ownHold = findOwnHold(workerId);
      int awaitedCount = ownHold == null ? 0 : HoldQueues.countUnplacedTasks(worker, ownHold);
      List<Hold> earlierHolds = worker.hasHold() ? candidates.listEarlierHolds(worker) : List.of();
      boolean isHeld = !earlierHolds.isEmpty();
      candidates.meter.addUnits((long) earlierHolds.size() * worker.getSlotCount());
      WorkerUsage promised =
          HoldQueues.sumDemand(worker, earlierHolds)
              .plus(candidates.demand.times(awaitedCount + chosenCountsByWorkerId.get(workerId)));
      if (!promised.equals(WorkerUsage.NONE)) {
        estimate = estimateVictims(workerId, promised.plus(candidates.demand));
      }
      if (estimate != null && (ownHold == null || mayExtendHold)) {
        hosts.add(
            new Host(
                workerId,
                estimate,
                isHeld
                    && !HoldQueues.mayEnqueue(earlierHolds, candidates.evaluation.getResources()),
                isHeld || ownHold != null,
                promised,
                computeShortfall(workerId, promised),
                index));
      }
    }
    return new PriorityQueue<>(hosts);
  }

  private double computeShortfall(int workerId, WorkerUsage promised) {
    return candidates.evaluation.getHasVacatedWorker()
        ? VictimSelector.computeShortfall(
            Fit.getFreeResources(candidates.getWorker(workerId)).minus(promised), candidates.demand)
        : 0;
  }

  /** Returns whether preemption could free capacity on any of {@code workerIds}. */
  boolean hasVictims(IntArrayList workerIds) {
    return workerIds.intStream().anyMatch(id -> estimateVictims(id, candidates.demand) != null);
  }

  private @Nullable Estimate estimateVictims(int workerId, WorkerUsage demand) {
    return preemptibleCapacities.estimateVictims(candidates.state, workerId, priority, demand);
  }

  private @Nullable Hold findOwnHold(int workerId) {
    return candidates.evaluation.getAwaitedTaskCount() == 0
        ? null
        : HoldQueues.findPreemptionHold(
            candidates.getWorker(workerId), candidates.evaluation.getJobName());
  }

  private void addSelection(PriorityQueue<Selection> selections, VictimSelector selector) {
    candidates.meter.addUnits(selector.getCandidateCount());
    Selection selection = selector.selectVictims();
    if (selection != null) {
      selections.add(selection);
    }
  }

  private VictimSelector createSelector(Host host) {
    WorkerState worker = candidates.getWorker(host.workerId());
    candidates.meter.addUnits((long) PreemptibleCapacities.UNITS_PER_SLOT * worker.getSlotCount());
    // The free resources come from the primary records, so a stale usage never stops a task.
    WorkerUsage free = worker.capacity().minus(host.promised());
    List<Candidate> victims = new ArrayList<>();
    for (AssignedSlot slot : worker.slots()) {
      if (LongStops.endsSoon(candidates.state, worker, slot, priority)) {
        continue;
      }
      WorkerUsage usage = LongStops.getLastingUsage(candidates.state, worker, slot, priority);
      free = free.minus(usage);
      int victimPriority =
          PreemptibleCapacities.getVictimPriority(candidates.state, slot.jobName());
      if (victimPriority < priority
          && !LongStops.awaitsLongLease(worker, slot.slot())
          && !slot.jobName().equals(candidates.evaluation.getJobName())) {
        victims.add(new Candidate(slot, victimPriority, usage, budgets.getBudget(slot)));
      }
    }
    return new VictimSelector(
        worker.id(), host.isDeferred(), host.hasEarlierVictims(), free, candidates.demand, victims);
  }
}
