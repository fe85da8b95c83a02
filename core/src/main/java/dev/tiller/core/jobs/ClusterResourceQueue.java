package dev.tiller.core.jobs;

import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.ClusterState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The jobs whose empty slots need counted resources of the cluster, in the order of their ranks. It
 * decides only whose turn it is: what is free follows from the state. Only serial steps change it.
 */
public final class ClusterResourceQueue {
  private enum Status {
    /** The job lacks units, and keeps those of its next start from later jobs. */
    WAITING,
    /** It has units and is searching for workers, and keeps those of all its empty slots. */
    PLACING,
    /** It has units but no worker, and keeps nothing. */
    BLOCKED
  }

  private static final class Entry {
    final String name;
    final long rank;
    final NamedCounts minDemand;
    final NamedCounts totalDemand;
    Status status;

    Entry(String name, long rank, NamedCounts minDemand, NamedCounts totalDemand, Status status) {
      this.name = name;
      this.rank = rank;
      this.minDemand = minDemand;
      this.totalDemand = totalDemand;
      this.status = status;
    }

    /** Returns what is left of {@code free} for later jobs. No count is negative. */
    NamedCounts subtractKept(NamedCounts free, NamedCounts limits) {
      return free.isEmpty() || status == Status.BLOCKED || !limits.coversDemand(minDemand)
          ? free
          : free.minus(status == Status.WAITING ? minDemand : totalDemand).max(NamedCounts.NONE);
    }
  }

  private static final int ENTRIES_PER_WORK = 4;

  private final ProposedState proposed;
  private final SharedJobQueue queue;
  private final PlacementQueue placements;
  private final NavigableSet<Entry> entries =
      new TreeSet<>(
          Comparator.<Entry>comparingLong(entry -> entry.rank).thenComparing(entry -> entry.name));
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final Set<Entry> placingEntries = new LinkedHashSet<>();

  // What the last call of wakeJobs saw.
  private @Nullable ClusterState seenState;
  private NamedCounts seenFree = NamedCounts.NONE;
  private NamedCounts seenLimits = NamedCounts.NONE;
  private boolean hasChangedEntries;

  public ClusterResourceQueue(
      ProposedState proposed, SharedJobQueue queue, PlacementQueue placements) {
    this.proposed = proposed;
    this.queue = queue;
    this.placements = placements;
  }

  /** Partitions may call this. */
  boolean containsJob(String jobName) {
    return !entriesByName.isEmpty() && entriesByName.containsKey(jobName);
  }

  /** Returns {@code goal} with the free units that earlier jobs leave to it. */
  JobGoal addUsableUnits(JobGoal goal) {
    NamedCounts limits = ClusterResources.getLimits(proposed.getState());
    NamedCounts free = computeFreeUnits(limits);
    long rank = placements.computeRank(goal.job());
    int visitedCount = 0;
    for (Entry entry : entries) {
      if (entry.rank > rank || entry.name.equals(goal.job().name()) || free.isEmpty()) {
        break;
      }
      visitedCount++;
      free = entry.subtractKept(free, limits);
    }
    proposed.addWork(visitedCount / ENTRIES_PER_WORK);
    return goal.withUsableClusterResources(free);
  }

  private NamedCounts computeFreeUnits(NamedCounts limits) {
    return limits
        .minus(proposed.getState().getNamespaces().sumClusterResources())
        .max(NamedCounts.NONE);
  }

  /** Records what the job's empty slots need. Returns what they wait for, or an empty string. */
  String updateJob(JobGoal goal, SlotTable table) {
    NamedCounts minDemand = NamedCounts.NONE;
    NamedCounts totalDemand = NamedCounts.NONE;
    for (Vacancies vacancies :
        List.of(Vacancies.ofStable(goal, table), Vacancies.ofTarget(goal, table))) {
      int taskCount = Math.clamp(goal.countAllowedStarts(table), 0, vacancies.countSlots());
      NamedCounts demand =
          ClusterResources.getDemand(vacancies.version().getSpec()).times(taskCount);
      totalDemand = totalDemand.plus(demand);
      if (!demand.isEmpty()
          && (minDemand.isEmpty() || goal.usableClusterResources().coversDemand(minDemand))) {
        minDemand = goal.getMinClusterDemand(vacancies.version());
      }
    }
    String name = goal.job().name();
    if (minDemand.isEmpty()) {
      removeJob(name);
      return "";
    }
    boolean isWaiting = !goal.usableClusterResources().coversDemand(minDemand);
    long rank =
        Ranks.createRank(
            goal.getSpec().getPriority(), false, placements.assignWaitingSinceMicros(name));
    putEntry(
        new Entry(
            name,
            rank,
            minDemand,
            totalDemand.max(minDemand),
            isWaiting ? Status.WAITING : Status.PLACING));
    return isWaiting ? describeShortage(minDemand, goal.usableClusterResources()) : "";
  }

  private void putEntry(Entry entry) {
    Entry old = entriesByName.get(entry.name);
    boolean needsScan =
        hasChangedEntries
            || (old != null
                && (old.status != entry.status
                    || old.rank != entry.rank
                    || !old.minDemand.equals(entry.minDemand)));
    removeJob(entry.name);
    hasChangedEntries = needsScan;
    entries.add(entry);
    entriesByName.put(entry.name, entry);
    if (entry.status == Status.PLACING) {
      placingEntries.add(entry);
    }
  }

  void removeJob(String jobName) {
    Entry old = entriesByName.remove(jobName);
    if (old != null) {
      entries.remove(old);
      placingEntries.remove(old);
      hasChangedEntries = true;
    }
  }

  /** It has no figure that changes with each start, because it is written to the job's record. */
  private String describeShortage(NamedCounts demand, NamedCounts usable) {
    NamedCounts limits = ClusterResources.getLimits(proposed.getState());
    var text = new StringJoiner("; ");
    demand
        .toMap()
        .forEach((name, count) -> {
          if (limits.getCount(name) == 0) {
            text.add(
                "the cluster has no resource %s, which `tiller resource put %1$s N` creates"
                    .formatted(name));
          } else if (limits.getCount(name) < count) {
            text.add(
                "it needs %d of the resource %s, but the cluster has %d"
                    .formatted(count, name, limits.getCount(name)));
          } else if (usable.getCount(name) < count) {
            text.add(
                "it waits for %d of the resource %s, which other tasks hold or earlier jobs wait for"
                    .formatted(count, name));
          }
        });
    return text.toString();
  }

  /** Gives a pass to each job that can now have units, or whose units a later job has taken. */
  @SuppressWarnings("ReferenceEquality")
  public void wakeJobs() {
    if (entries.isEmpty()) {
      seenState = null;
      return;
    }
    for (Entry entry : List.copyOf(placingEntries)) {
      if (!queue.isDirty(entry.name) && !placements.isPlanning(entry.name)) {
        entry.status = Status.BLOCKED;
        placingEntries.remove(entry);
        hasChangedEntries = true;
      }
    }
    if (!hasChangedEntries && seenState == proposed.getState()) {
      return;
    }
    seenState = proposed.getState();
    NamedCounts limits = ClusterResources.getLimits(seenState);
    NamedCounts free = computeFreeUnits(limits);
    boolean hasNewLimits = !limits.equals(seenLimits);
    if (hasChangedEntries || hasNewLimits || !free.equals(seenFree)) {
      hasChangedEntries = false;
      seenLimits = limits;
      seenFree = free;
      scanEntries(limits, hasNewLimits);
    }
  }

  private void scanEntries(NamedCounts limits, boolean hasNewLimits) {
    proposed.addWork(entries.size() / ENTRIES_PER_WORK);
    NamedCounts free = seenFree;
    for (Entry entry : entries) {
      boolean hasUnits = free.coversDemand(entry.minDemand);
      if (entry.status == Status.WAITING && hasUnits) {
        entry.status = Status.PLACING;
        placingEntries.add(entry);
        queue.markDirty(entry.name);
      } else if (hasNewLimits || (entry.status == Status.BLOCKED && !hasUnits)) {
        queue.markDirty(entry.name);
      }
      free = entry.subtractKept(free, limits);
    }
  }
}
