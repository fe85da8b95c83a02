package dev.tiller.core.jobs;

import com.google.common.collect.Comparators;
import dev.tiller.core.controller.queue.SharedJobQueue;
import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.UnitDemands.Trigger;
import dev.tiller.core.jobs.UnitDemands.Turn;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.NamedCount;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.placement.PlacementQueue;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.CountTotals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.StringJoiner;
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

  /** {@code totalDemand} includes {@code minDemand}. */
  private record Entry(Turn turn, NamedCounts minDemand, NamedCounts totalDemand, Status status) {
    Entry withStatus(Status newStatus) {
      return new Entry(turn, minDemand, totalDemand, newStatus);
    }
  }

  /** The work of one query or change of {@link UnitDemands}. */
  private static final int DEMAND_WORK = 5;

  /** Bounds the changes of status in one call of {@link #wakeJobs}. */
  private static final int MAX_CHANGED_COUNT = 64;

  /** One call of {@link #wakeJobs} ends its checks after so many jobs that are still placing. */
  private static final int MAX_PLACING_COUNT = 8;

  private final ProposedState proposed;
  private final SharedJobQueue queue;
  private final PlacementQueue placements;
  private final Map<String, Entry> entriesByName = new HashMap<>();
  private final Map<String, UnitDemands> demandsByResource = new HashMap<>();

  /** In the order in which they are to be checked. */
  private final SequencedSet<String> placingNames = new LinkedHashSet<>();

  /** The resources with a limit in which a trigger may have fired. */
  private final SequencedSet<String> changedResources = new LinkedHashSet<>();

  // The parts of the state that the queue has last read.
  private ClusterInfo seenInfo = ClusterInfo.getDefaultInstance();
  private NamedCounts limits = NamedCounts.NONE;
  private CountTotals held = CountTotals.NONE;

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

  /** Returns {@code goal} with the free units of its resources that earlier jobs leave to it. */
  JobGoal addUsableUnits(JobGoal goal) {
    readState();
    var turn = new Turn(placements.computeRank(goal.job()), goal.job().name());
    Entry own = entriesByName.get(turn.jobName());
    Turn firstTurn = own == null ? turn : Comparators.min(turn, own.turn);
    List<NamedCount> usable =
        goal.job().versions().stream()
            .flatMap(version ->
                version.getSpec().getTask().getResources().getClusterResourcesList().stream())
            .map(NamedCount::getName)
            .distinct()
            .map(resource -> NamedCounts.createEntry(resource, countUsable(resource, firstTurn)))
            .toList();
    return goal.withUsableClusterResources(NamedCounts.of(usable));
  }

  private long countUsable(String resource, Turn turn) {
    proposed.addWork(DEMAND_WORK);
    UnitDemands demands = demandsByResource.get(resource);
    return Math.max(0, countFree(resource) - (demands == null ? 0 : demands.sumKeptBefore(turn)));
  }

  private long countFree(String resource) {
    return Math.max(0, limits.getCount(resource) - held.getCount(resource));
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
    readState();
    long rank =
        Ranks.createRank(
            goal.getSpec().getPriority(), false, placements.assignWaitingSinceMicros(name));
    putEntry(
        new Entry(
            new Turn(rank, name),
            minDemand,
            totalDemand.max(minDemand),
            isWaiting ? Status.WAITING : Status.PLACING));
    return isWaiting ? describeShortage(minDemand, goal.usableClusterResources()) : "";
  }

  private void putEntry(Entry entry) {
    String jobName = entry.turn.jobName();
    removeJob(jobName);
    entriesByName.put(jobName, entry);
    if (entry.status == Status.PLACING) {
      placingNames.add(jobName);
    }
    NamedCounts kept = entry.status == Status.WAITING ? entry.minDemand : entry.totalDemand;
    if (entry.status == Status.BLOCKED || !limits.coversDemand(entry.minDemand)) {
      kept = NamedCounts.NONE;
    }
    // A waiting job cannot start before any one resource that it lacks has enough units.
    String awaitedResource =
        entry.status == Status.WAITING
            ? Objects.requireNonNullElse(
                findLackingResource(entry), entry.minDemand.getNames().iterator().next())
            : "";
    for (String resource : entry.totalDemand.getNames()) {
      long minCount = entry.minDemand.getCount(resource);
      Trigger trigger = resource.equals(awaitedResource) ? Trigger.THRESHOLD_REACHED : Trigger.NONE;
      if (entry.status == Status.BLOCKED && minCount > 0) {
        trigger = Trigger.THRESHOLD_MISSED;
      }
      demandsByResource
          .computeIfAbsent(resource, _ -> new UnitDemands())
          .addDemand(entry.turn, kept.getCount(resource), minCount, trigger);
      recordChange(resource);
    }
  }

  private @Nullable String findLackingResource(Entry entry) {
    for (String resource : entry.minDemand.getNames()) {
      if (countUsable(resource, entry.turn) < entry.minDemand.getCount(resource)) {
        return resource;
      }
    }
    return null;
  }

  void removeJob(String jobName) {
    Entry old = entriesByName.remove(jobName);
    if (old == null) {
      return;
    }
    placingNames.remove(jobName);
    for (String resource : old.totalDemand.getNames()) {
      UnitDemands demands = Objects.requireNonNull(demandsByResource.get(resource));
      demands.removeDemand(old.turn);
      recordChange(resource);
      if (demands.isEmpty()) {
        demandsByResource.remove(resource);
      }
    }
  }

  private void recordChange(String resource) {
    proposed.addWork(DEMAND_WORK);
    if (limits.getCount(resource) > 0) {
      changedResources.add(resource);
    }
  }

  private Entry getEntry(String jobName) {
    return Objects.requireNonNull(entriesByName.get(jobName));
  }

  /** It has no figure that changes with each start, because it is written to the job's record. */
  private String describeShortage(NamedCounts demand, NamedCounts usable) {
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

  /**
   * Gives a pass to the jobs that can now have units, or whose units another job has taken. If it
   * leaves any to a later call, it has added work, so that another round follows.
   */
  public void wakeJobs() {
    if (entriesByName.isEmpty()) {
      return;
    }
    readState();
    findBlockedJobs();
    int changedCount = 0;
    while (changedCount < MAX_CHANGED_COUNT && !changedResources.isEmpty()) {
      String resource = changedResources.removeFirst();
      UnitDemands demands = demandsByResource.get(resource);
      Turn turn = demands == null ? null : demands.findTriggered(countFree(resource));
      if (turn != null) {
        changedCount++;
        Entry entry = getEntry(turn.jobName());
        Status status = findLackingResource(entry) == null ? Status.PLACING : Status.WAITING;
        putEntry(entry.withStatus(status));
        if (status != entry.status) {
          queue.markDirty(turn.jobName());
        }
      }
    }
  }

  /** A job that is still placing causes further steps, and so further calls for the unchecked. */
  private void findBlockedJobs() {
    int remainingCount = Math.min(placingNames.size(), MAX_CHANGED_COUNT);
    int placingCount = 0;
    while (remainingCount-- > 0 && placingCount < MAX_PLACING_COUNT) {
      String jobName = placingNames.removeFirst();
      if (queue.isDirty(jobName) || placements.isPlanning(jobName)) {
        placingNames.add(jobName);
        placingCount++;
      } else {
        putEntry(getEntry(jobName).withStatus(Status.BLOCKED));
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void readState() {
    ClusterState state = proposed.getState();
    CountTotals oldHeld = held;
    held = state.getNamespaces().getHeldClusterResources();
    if (held != oldHeld && !entriesByName.isEmpty()) {
      held.counts().forEachChange(oldHeld.counts(), (resource, _, _) -> recordChange(resource));
    }
    if (state.getClusterInfo() == seenInfo) {
      return;
    }
    seenInfo = state.getClusterInfo();
    NamedCounts oldLimits = limits;
    limits = ClusterResources.getLimits(state);
    for (String resource : limits.minus(oldLimits).getNames()) {
      recordChange(resource);
      UnitDemands demands = demandsByResource.get(resource);
      List<Turn> turns = new ArrayList<>();
      if (demands != null) {
        // Only for a job beyond a limit does that limit change what it keeps, and its reason.
        demands.forEachLargerDemand(
            Math.min(limits.getCount(resource), oldLimits.getCount(resource)), turns::add);
      }
      for (Turn turn : turns) {
        putEntry(getEntry(turn.jobName()));
        queue.markDirty(turn.jobName());
      }
    }
  }
}
