package dev.tiller.core.placement.reservation;

import com.google.common.primitives.Ints;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Resources;
import dev.tiller.core.placement.FitTree;
import dev.tiller.core.placement.WaitingJob;
import dev.tiller.core.placement.WorkerClass;
import dev.tiller.core.placement.search.NextSearch;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.planner.HoldQueues;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Wakes a blocked gang once the workers together have room for it. Gangs with equal tasks and
 * workers share one count of that room. A woken gang has a claim until its search has ended, or its
 * room is gone.
 */
public final class WaitingGangs {
  /**
   * Each change of a worker visits every group. Those that rank last have only their periodic
   * search.
   */
  private static final int MAX_GROUP_COUNT = 128;

  private static final int GROUPS_PER_WORK_UNIT = 4;

  /** Bounds the claim of a gang whose plans keep failing their checks. */
  private static final long MAX_WAKE_UP_NANOS = 1_000_000_000;

  /** A group counts only unheld capacity, so a gang with holds is the {@code holder} of its own. */
  private record GroupKey(
      WorkerClass workerClass, Resources resources, @Nullable WaitingJob holder) {}

  private static final class Group {
    final GroupKey key;
    final WaitingJob sample;
    final FitCounts fits = new FitCounts();
    // By the fits that each gang waits for, as the first resource.
    final FitTree<WaitingJob> gangs = new FitTree<>();
    @Nullable WaitingJob wokenGang;
    long wokenAtNanos;
    long wokenAtSequence;

    Group(GroupKey key, WaitingJob sample) {
      this.key = key;
      this.sample = sample;
    }

    long getRank() {
      return Objects.requireNonNull(gangs.findRoot()).getLeastRank();
    }
  }

  private record Position(Group group, FitTree.Node<WaitingJob> node, long minFitCount) {}

  private final ProposedState proposed;
  private final Claims claims;
  private final Consumer<String> requestSearch;
  private final Map<GroupKey, Group> groupsByKey = new LinkedHashMap<>();
  private final Map<WaitingJob, Position> positionsByGang = new HashMap<>();
  private final SequencedSet<Group> changedGroups = new LinkedHashSet<>();

  WaitingGangs(ProposedState proposed, Claims claims, Consumer<String> requestSearch) {
    this.proposed = proposed;
    this.claims = claims;
    this.requestSearch = requestSearch;
  }

  public boolean isWoken(WaitingJob job) {
    Position position = job.isGang ? positionsByGang.get(job) : null;
    return position != null && job.equals(position.group().wokenGang);
  }

  /** Returns whether the gang's count includes the capacity of its own holds. */
  public boolean isHolder(WaitingJob gang) {
    Position position = positionsByGang.get(gang);
    return position != null && position.group().key.holder() != null;
  }

  /** Returns whether the gang will be woken in its turn, without any further change. */
  public boolean hasRoom(WaitingJob gang) {
    Position position = positionsByGang.get(gang);
    return position != null && position.group().fits.getTotalCount() >= position.minFitCount();
  }

  /**
   * Returns when to search again for a woken gang whose plan was older than its wake-up, or had
   * conflicts. Returns null if the plan's shortage stands.
   */
  public @Nullable NextSearch findRetry(WaitingJob gang, long planSequence, boolean hadConflicts) {
    if (!isWoken(gang)) {
      return null;
    }
    Group group = Objects.requireNonNull(positionsByGang.get(gang)).group();
    long elapsedNanos = proposed.getNowNanos() - group.wokenAtNanos;
    return elapsedNanos < MAX_WAKE_UP_NANOS
            && group.fits.getTotalCount() >= gang.getTaskCount()
            && (hadConflicts || planSequence < group.wokenAtSequence)
        ? NextSearch.createRetry(elapsedNanos)
        : null;
  }

  /** Lets the gang wait for room, after a search has found too little. */
  public void addGang(WaitingJob gang, WorkerClass workerClass, boolean hasHolds) {
    var key = new GroupKey(workerClass, gang.getResources(), hasHolds ? gang : null);
    Group group = groupsByKey.get(key);
    // If the count has misled, only more room wakes the gang, or it would be searched for in a
    // loop.
    long minFitCount =
        group != null && gang.equals(group.wokenGang) ? group.fits.getTotalCount() + 1 : 0;
    if (group == null
        && (hasHolds || groupsByKey.size() < MAX_GROUP_COUNT || evictGroupAfter(gang.rank))) {
      group = createGroup(key, gang);
    }
    if (group == null) {
      removeGang(gang);
      return;
    }
    minFitCount = Math.max(minFitCount, gang.getTaskCount());
    FitTree.Node<WaitingJob> node = group.gangs.addValue(gang, toDemand(minFitCount), gang.rank);
    removeGang(gang);
    positionsByGang.put(gang, new Position(group, node, minFitCount));
    changedGroups.add(group);
  }

  /** Returns false if no group's first gang ranks after {@code rank}. */
  private boolean evictGroupAfter(long rank) {
    proposed.addWork(groupsByKey.size() / GROUPS_PER_WORK_UNIT);
    Group last = Collections.max(groupsByKey.values(), Comparator.comparingLong(Group::getRank));
    if (last.getRank() <= rank) {
      return false;
    }
    while (last.gangs.findRoot() != null) {
      var query = new FitTree.Query(toDemand(Long.MAX_VALUE), Long.MAX_VALUE);
      removeGang(Objects.requireNonNull(last.gangs.findFirstFit(query, _ -> true)));
    }
    return true;
  }

  private Group createGroup(GroupKey key, WaitingJob sample) {
    var group = new Group(key, sample);
    groupsByKey.put(key, group);
    WorkerClass workerClass = key.workerClass();
    proposed.addWork(workerClass.countWorkers());
    (workerClass.workerBits == null
            ? workerClass.listedWorkerIds.intStream()
            : workerClass.workerBits.stream())
        .forEach(workerId ->
            group.fits.setExactCount(
                workerId, countFits(group, proposed.getState().findWorker(workerId))));
    return group;
  }

  public void removeGang(WaitingJob gang) {
    Position position = gang.isGang ? positionsByGang.remove(gang) : null;
    if (position == null) {
      return;
    }
    Group group = position.group();
    group.gangs.removeNode(position.node());
    if (gang.equals(group.wokenGang)) {
      group.wokenGang = null;
      claims.setClaim(gang, 0);
      changedGroups.add(group);
    }
    if (group.gangs.findRoot() == null) {
      groupsByKey.remove(group.key);
    }
  }

  /** Call it after each change of a worker or of its classes. */
  public void recordWorker(int workerId, @Nullable WorkerState worker) {
    if (groupsByKey.isEmpty()) {
      return;
    }
    proposed.addWork(groupsByKey.size() / GROUPS_PER_WORK_UNIT);
    for (Group group : groupsByKey.values()) {
      int oldCount = group.fits.getCount(workerId);
      int count = countFits(group, worker);
      if (count != oldCount) {
        group.fits.setExactCount(workerId, count);
      }
      if (count > oldCount || (count < oldCount && group.wokenGang != null)) {
        changedGroups.add(group);
      }
    }
  }

  private static int countFits(Group group, @Nullable WorkerState worker) {
    if (worker == null
        || !group.key.workerClass().containsWorker(worker.id())
        || !Fit.isPlaceable(worker)
        || Fit.isFaulty(worker)) {
      return 0;
    }
    WaitingJob sample = group.sample;
    int fitCount =
        group.key.holder() == null
            ? sample.countFits(HoldQueues.getUnheldResources(worker, "", Long.MAX_VALUE))
            : sample.countFits(worker);
    Resources resources = group.key.resources();
    return fitCount > 0
            && resources.getStaticPortsCount() > 0
            && resources.getStaticPortsList().stream().anyMatch(worker::usesPort)
        ? 0
        : fitCount;
  }

  /** Wakes the first gang that fits in each changed group. The counts must be current. */
  public void wakeGangs() {
    while (!changedGroups.isEmpty()) {
      Group group = changedGroups.removeFirst();
      WaitingJob woken = group.wokenGang;
      if (woken != null && group.fits.getTotalCount() < woken.getTaskCount()) {
        group.wokenGang = null;
        claims.setClaim(woken, 0);
      }
      var query = new FitTree.Query(toDemand(group.fits.getTotalCount()), Long.MAX_VALUE);
      WaitingJob gang = group.wokenGang == null ? group.gangs.findFirstFit(query, _ -> true) : null;
      proposed.addWork(query.visitCount);
      if (gang != null) {
        group.wokenGang = gang;
        group.wokenAtNanos = proposed.getNowNanos();
        // A planner never sees an entry that stays empty.
        group.wokenAtSequence =
            proposed.hasTransactions() ? proposed.getSequence() : proposed.getState().getSequence();
        claims.setClaim(gang, gang.getTaskCount());
        requestSearch.accept(gang.name);
      }
    }
  }

  private static WorkerUsage toDemand(long fitCount) {
    return new WorkerUsage(Ints.saturatedCast(fitCount), 0, 0);
  }
}
