package dev.tiller.core.controller;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The jobs to reconcile: now, at a later time, or when another job changes. Each {@link Lane} is
 * first in, first out, and a job is in at most one. A rollback undoes what its decision did here.
 */
final class JobQueue {
  private static final int MAX_WAKE_UPS_PER_STEP = 512;

  private final Tip tip;
  private final Map<String, Lane> lanesByJob = new HashMap<>();
  private final Map<Lane, SequencedSet<String>> namesByLane = new EnumMap<>(Lane.class);
  private final Set<String> largeJobNames = new HashSet<>();
  private final TimerSet<String> timers = new TimerSet<>();
  private final TimerSet<String> restartTimers = new TimerSet<>();
  // Trees, because the hash sets of jobs that have the same watchers would all grow in one step.
  private final Map<String, SequencedSet<String>> watchersByJob = new HashMap<>();
  private final Map<String, List<String>> watchedNamesByWatcher = new HashMap<>();
  // Sets that have left watchersByJob, and whose jobs are not dirty yet.
  private final ArrayDeque<SequencedSet<String>> notifiedWatchers = new ArrayDeque<>();

  JobQueue(Tip tip) {
    this.tip = tip;
  }

  int size() {
    return lanesByJob.size();
  }

  int size(Lane lane) {
    return getNames(lane).size();
  }

  void markDirty(String jobName) {
    markDirty(jobName, Lane.CHANGES);
  }

  /** A job that is already dirty keeps its position, unless it moves up to {@code CHANGES}. */
  void markDirty(String jobName, Lane cause) {
    Lane lane = largeJobNames.contains(jobName) ? Lane.LARGE_JOBS : cause;
    Lane previous = lanesByJob.get(jobName);
    if (previous == null || (lane == Lane.CHANGES && previous != lane)) {
      setLane(jobName, lane);
      tip.addUndoAction(() -> setLane(jobName, previous));
    }
  }

  /** While a job is large, it waits in {@link Lane#LARGE_JOBS}. */
  void setLarge(String jobName, boolean large) {
    if (large ? largeJobNames.add(jobName) : largeJobNames.remove(jobName)) {
      tip.addUndoAction(
          large ? () -> largeJobNames.remove(jobName) : () -> largeJobNames.add(jobName));
    }
  }

  @Nullable String pollJob(Lane lane) {
    SequencedSet<String> names = getNames(lane);
    if (names.isEmpty()) {
      return null;
    }
    String jobName = names.removeFirst();
    lanesByJob.remove(jobName);
    return jobName;
  }

  private SequencedSet<String> getNames(Lane lane) {
    return namesByLane.computeIfAbsent(lane, _ -> new LinkedHashSet<>());
  }

  private void setLane(String jobName, @Nullable Lane lane) {
    Lane previous = lane == null ? lanesByJob.remove(jobName) : lanesByJob.put(jobName, lane);
    if (previous != null) {
      getNames(previous).remove(jobName);
    }
    if (lane != null) {
      getNames(lane).add(jobName);
    }
  }

  /** Marks the job dirty after at most {@code delayMillis}. */
  void markDirtyAfter(String jobName, long delayMillis) {
    advanceTimer(timers, jobName, delayMillis);
  }

  /** The same, in {@link Lane#RESTARTS}. */
  void markRestartAfter(String jobName, long delayMillis) {
    advanceTimer(restartTimers, jobName, delayMillis);
  }

  void cancelTimers(String jobName) {
    replaceTimer(timers, jobName, null);
    replaceTimer(restartTimers, jobName, null);
  }

  private void advanceTimer(TimerSet<String> set, String jobName, long delayMillis) {
    long dueNanos = TimerSet.getDueNanos(tip.getNowNanos(), delayMillis);
    Long existing = set.findDueNanos(jobName);
    if (existing == null || existing - dueNanos > 0) {
      replaceTimer(set, jobName, dueNanos);
    }
  }

  private void replaceTimer(TimerSet<String> set, String jobName, @Nullable Long dueNanos) {
    Long previous = set.findDueNanos(jobName);
    if (!Objects.equals(previous, dueNanos)) {
      set.setTimer(jobName, dueNanos);
      tip.addUndoAction(() -> set.setTimer(jobName, previous));
    }
  }

  /** Marks {@code watcherName} dirty at the next {@link #notifyWatchers} for {@code jobName}. */
  void watchJob(String jobName, String watcherName) {
    if (watchersByJob.computeIfAbsent(jobName, _ -> new TreeSet<>()).add(watcherName)) {
      watchedNamesByWatcher.computeIfAbsent(watcherName, _ -> new ArrayList<>()).add(jobName);
      tip.addUndoAction(() -> removeWatcher(jobName, watcherName));
    }
  }

  /** Ends every watch by {@code watcherName}. Call it outside a decision. */
  void unwatchJobs(String watcherName) {
    List<String> watchedNames = watchedNamesByWatcher.remove(watcherName);
    if (watchedNames != null) {
      watchedNames.forEach(jobName -> removeWatcher(jobName, watcherName));
    }
  }

  private void removeWatcher(String jobName, String watcherName) {
    watchersByJob.computeIfPresent(
        jobName,
        (_, watchers) -> watchers.remove(watcherName) && watchers.isEmpty() ? null : watchers);
  }

  void notifyWatchers(String jobName) {
    SequencedSet<String> watchers = watchersByJob.remove(jobName);
    if (watchers != null) {
      notifiedWatchers.add(watchers);
      tip.addUndoAction(() -> watchersByJob.put(jobName, notifiedWatchers.removeLast()));
    }
  }

  /**
   * Marks dirty a bounded number of the jobs whose timer is due or that were notified, and returns
   * whether there was one. It cannot be rolled back.
   */
  boolean wakeJobs() {
    int count = fireTimers(timers, Lane.TIMERS) + fireTimers(restartTimers, Lane.RESTARTS);
    for (int index = 0; index < MAX_WAKE_UPS_PER_STEP && !notifiedWatchers.isEmpty(); index++) {
      markDirty(notifiedWatchers.element().removeFirst(), Lane.DEPENDENTS);
      if (notifiedWatchers.element().isEmpty()) {
        notifiedWatchers.remove();
      }
      count++;
    }
    tip.addWork(3L * count);
    return count > 0;
  }

  private int fireTimers(TimerSet<String> set, Lane lane) {
    int count = 0;
    while (count < MAX_WAKE_UPS_PER_STEP && set.isAnyDue(tip.getNowNanos())) {
      String jobName = set.getFirstKey();
      set.setTimer(jobName, null);
      markDirty(jobName, lane);
      count++;
    }
    return count;
  }
}
