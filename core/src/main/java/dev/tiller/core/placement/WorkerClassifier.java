package dev.tiller.core.placement;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Placement;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.core.planner.ClassMatcher;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a planner thread find the classes of the workers that join or change their attributes, when
 * that is too much work for the leader.
 */
public final class WorkerClassifier {
  private static final int BATCH_SIZE = 256;

  /** A worker is kept from new jobs for at most this long while its classes are unknown. */
  private static final long TIMEOUT_NANOS = 100_000_000;

  record Match(int workerId, LongList classIds) {}

  private final ProposedState proposed;
  private final PlannerPool pool;

  /** Used only in the pool's tasks. */
  private final ClassMatcher matcher = new ClassMatcher();

  private final IntLinkedOpenHashSet unsentWorkerIds = new IntLinkedOpenHashSet();
  private final IntSet sentWorkerIds = new IntOpenHashSet();
  private final ArrayDeque<Match> matches = new ArrayDeque<>();
  private Map<Long, Placement> addedClasses = new LinkedHashMap<>();
  private LongList removedClassIds = new LongArrayList();
  private boolean isMatching;
  private boolean hasTimedOut;
  private long sentNanos;

  WorkerClassifier(ProposedState proposed, PlannerPool pool) {
    this.proposed = proposed;
    this.pool = pool;
  }

  void addClass(long classId, Placement placement) {
    addedClasses.put(classId, placement);
  }

  void removeClass(long classId) {
    if (addedClasses.remove(classId) == null) {
      removedClassIds.add(classId);
    }
  }

  /** The worker's match will cover every class that has been added by now. */
  void requestMatch(int workerId) {
    unsentWorkerIds.add(workerId);
  }

  public boolean isAwaitingMatch(int workerId) {
    return !hasTimedOut && (unsentWorkerIds.contains(workerId) || sentWorkerIds.contains(workerId));
  }

  /** Includes the workers whose match has timed out. */
  boolean hasUnmatchedWorkers() {
    return !unsentWorkerIds.isEmpty() || !sentWorkerIds.isEmpty();
  }

  /** Returns, once for a batch that is overdue, the workers that no longer await their match. */
  BitSet pollTimedOutWorkers() {
    var workerIds = new BitSet(0);
    if (isMatching && !hasTimedOut && proposed.getNowNanos() - sentNanos > TIMEOUT_NANOS) {
      hasTimedOut = true;
      sentWorkerIds.forEach(workerIds::set);
      unsentWorkerIds.forEach(workerIds::set);
    }
    return workerIds;
  }

  @Nullable Match pollMatch() {
    Match match = matches.poll();
    if (match != null) {
      sentWorkerIds.remove(match.workerId());
    }
    return match;
  }

  /** Starts the next batch, once the previous one has been polled. Returns whether any waits. */
  boolean flush() {
    if (isMatching
        || !matches.isEmpty()
        || (unsentWorkerIds.isEmpty()
            && addedClasses.size() + removedClassIds.size() < BATCH_SIZE)) {
      return !matches.isEmpty();
    }
    List<WorkerState> workers = new ArrayList<>();
    while (workers.size() < BATCH_SIZE && !unsentWorkerIds.isEmpty()) {
      WorkerState worker = proposed.getState().findWorker(unsentWorkerIds.removeFirstInt());
      if (worker != null) {
        workers.add(worker);
        sentWorkerIds.add(worker.id());
      }
    }
    Map<Long, Placement> added = addedClasses;
    LongList removedIds = removedClassIds;
    addedClasses = new LinkedHashMap<>();
    removedClassIds = new LongArrayList();
    isMatching = true;
    sentNanos = proposed.getNowNanos();
    pool.runLocally(
        () -> {
          removedIds.forEach(matcher::removeClass);
          added.forEach(matcher::addClass);
          return workers.stream()
              .map(worker -> new Match(worker.id(), matcher.matchWorker(worker.info())))
              .toList();
        },
        result -> {
          matches.addAll(result);
          isMatching = false;
          hasTimedOut = false;
        });
    return !matches.isEmpty();
  }
}
