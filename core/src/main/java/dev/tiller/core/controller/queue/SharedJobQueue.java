package dev.tiller.core.controller.queue;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.FairQueue;
import dev.tiller.core.state.JobState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The leader's one {@link JobQueue}. A dirty job waits in the {@link WorkQueue}. */
public final class SharedJobQueue implements JobQueue {
  private static final int MAX_WAKE_UPS_PER_STEP = 512;

  /** A job that waits for a pass. Its handler calls {@link #markClean} first. */
  public record DirtyJob(String name, Lane lane, int priority) implements WorkQueue.Item {
    @Override
    public int getPriority() {
      return priority;
    }

    @Override
    public Lane getKind() {
      return lane;
    }

    @Override
    public boolean isBulk() {
      return lane != Lane.CHANGES;
    }

    @Override
    public boolean isCausedByFlow() {
      return lane != Lane.WORKERS && lane != Lane.RECOVERY;
    }
  }

  private record Position(Lane lane, FairQueue.Entry<WorkQueue.Queued> entry) {}

  private final ProposedState proposed;
  private final WorkQueue work;
  private final Map<String, Position> positionsByJob = new HashMap<>();
  private final Multiset<Lane> sizesByLane = EnumMultiset.create(Lane.class);
  private final Set<String> largeJobNames = new HashSet<>();
  private final TimerSet<String> timers = new TimerSet<>();
  private final TimerSet<String> restartTimers = new TimerSet<>();
  // Trees, because the hash sets of jobs that have the same watchers would all grow in one step.
  private final Map<String, SequencedSet<String>> watchersByJob = new HashMap<>();
  private final Map<String, List<String>> watchedNamesByWatcher = new HashMap<>();
  // Sets that have left watchersByJob, and whose jobs are not dirty yet.
  private final ArrayDeque<SequencedSet<String>> notifiedWatchers = new ArrayDeque<>();

  public SharedJobQueue(ProposedState proposed, WorkQueue work) {
    this.proposed = proposed;
    this.work = work;
  }

  public int size() {
    return positionsByJob.size();
  }

  public int size(Lane lane) {
    return sizesByLane.count(lane);
  }

  boolean isLarge(String jobName) {
    return largeJobNames.contains(jobName);
  }

  boolean hasTimer(String jobName) {
    return timers.findDueNanos(jobName) != null || restartTimers.findDueNanos(jobName) != null;
  }

  /** Returns whether {@link #markDirtyAfter} would change nothing. */
  boolean isDirtyWithin(String jobName, long delayMillis) {
    return isDueWithin(timers, jobName, delayMillis);
  }

  boolean hasWatchers(String jobName) {
    return watchersByJob.containsKey(jobName);
  }

  boolean isWatcher(String jobName) {
    return watchedNamesByWatcher.containsKey(jobName);
  }

  public boolean isDirty(String jobName) {
    return positionsByJob.containsKey(jobName);
  }

  @Override
  public void markDirty(String jobName, Lane cause) {
    Lane lane = largeJobNames.contains(jobName) ? Lane.LARGE_JOBS : cause;
    Position position = positionsByJob.get(jobName);
    Lane previous = position == null ? null : position.lane();
    if (previous == null || (lane == Lane.CHANGES && previous != lane)) {
      setLane(jobName, lane);
      proposed.addUndoAction(() -> setLane(jobName, previous));
    }
  }

  @Override
  public void setLarge(String jobName, boolean large) {
    if (large ? largeJobNames.add(jobName) : largeJobNames.remove(jobName)) {
      proposed.addUndoAction(
          large ? () -> largeJobNames.remove(jobName) : () -> largeJobNames.add(jobName));
    }
  }

  public void markClean(String jobName) {
    setLane(jobName, null);
  }

  private void setLane(String jobName, @Nullable Lane lane) {
    Position previous =
        lane == null
            ? positionsByJob.remove(jobName)
            : positionsByJob.put(
                jobName, new Position(lane, work.addItem(jobName, createItem(jobName, lane))));
    if (previous != null) {
      work.removeEntry(previous.entry());
      sizesByLane.remove(previous.lane());
    }
    if (lane != null) {
      sizesByLane.add(lane);
    }
  }

  /** The tasks of lost and draining workers are replaced in the order of their jobs' priorities. */
  private DirtyJob createItem(String jobName, Lane lane) {
    JobState job = lane == Lane.WORKERS ? proposed.getState().findVisibleJob(jobName) : null;
    return new DirtyJob(
        jobName, lane, job == null ? WorkQueue.NO_PRIORITY : job.getSpec().getPriority());
  }

  @Override
  public void markDirtyAfter(String jobName, long delayMillis) {
    advanceTimer(timers, jobName, delayMillis);
  }

  @Override
  public void markRestartAfter(String jobName, long delayMillis) {
    advanceTimer(restartTimers, jobName, delayMillis);
  }

  @Override
  public void cancelTimers(String jobName) {
    replaceTimer(timers, jobName, null);
    replaceTimer(restartTimers, jobName, null);
  }

  private void advanceTimer(TimerSet<String> set, String jobName, long delayMillis) {
    if (!isDueWithin(set, jobName, delayMillis)) {
      replaceTimer(set, jobName, TimerSet.getDueNanos(proposed.getNowNanos(), delayMillis));
    }
  }

  private boolean isDueWithin(TimerSet<String> set, String jobName, long delayMillis) {
    Long dueNanos = set.findDueNanos(jobName);
    return dueNanos != null
        && dueNanos - TimerSet.getDueNanos(proposed.getNowNanos(), delayMillis) <= 0;
  }

  private void replaceTimer(TimerSet<String> set, String jobName, @Nullable Long dueNanos) {
    Long previous = set.findDueNanos(jobName);
    if (!Objects.equals(previous, dueNanos)) {
      set.setTimer(jobName, dueNanos);
      proposed.addUndoAction(() -> set.setTimer(jobName, previous));
    }
  }

  @Override
  public void watchJob(String jobName, String watcherName) {
    if (watchersByJob.computeIfAbsent(jobName, _ -> new TreeSet<>()).add(watcherName)) {
      watchedNamesByWatcher.computeIfAbsent(watcherName, _ -> new ArrayList<>()).add(jobName);
      proposed.addUndoAction(() -> removeWatcher(jobName, watcherName));
    }
  }

  @Override
  public void unwatchJobs(String watcherName) {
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

  @Override
  public void notifyWatchers(String jobName) {
    SequencedSet<String> watchers = watchersByJob.remove(jobName);
    if (watchers != null) {
      notifiedWatchers.add(watchers);
      proposed.addUndoAction(() -> watchersByJob.put(jobName, notifiedWatchers.removeLast()));
    }
  }

  /**
   * Marks dirty a bounded number of the jobs whose timer is due or that were notified, and returns
   * whether there was one. It cannot be rolled back.
   */
  public boolean wakeJobs() {
    int count = fireTimers(timers, Lane.TIMERS) + fireTimers(restartTimers, Lane.RESTARTS);
    for (int index = 0; index < MAX_WAKE_UPS_PER_STEP && !notifiedWatchers.isEmpty(); index++) {
      markDirty(notifiedWatchers.element().removeFirst(), Lane.DEPENDENTS);
      if (notifiedWatchers.element().isEmpty()) {
        notifiedWatchers.remove();
      }
      count++;
    }
    proposed.addWork(3L * count);
    return count > 0;
  }

  private int fireTimers(TimerSet<String> set, Lane lane) {
    int count = 0;
    while (count < MAX_WAKE_UPS_PER_STEP && set.isAnyDue(proposed.getNowNanos())) {
      String jobName = set.getFirstKey();
      set.setTimer(jobName, null);
      markDirty(jobName, lane);
      count++;
    }
    return count;
  }
}
