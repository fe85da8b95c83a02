package dev.tiller.core.jobs;

import dev.tiller.core.jobs.JobTimers.Timer;
import dev.tiller.core.jobs.counted.CountedDecider;
import dev.tiller.core.jobs.counted.GangDecider;
import dev.tiller.core.jobs.perworker.PerWorkerDecider;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * What one job needs now. Any prefix of {@code actions} keeps the availability budget.
 *
 * @param delayMillis until the job needs another decision although no fact changes, or {@link
 *     #NEVER}
 */
public record JobDecision(List<JobAction> actions, JobTimers timers, long delayMillis) {
  public static final long NEVER = Long.MAX_VALUE;

  /** A pure function. Its cost follows the number of actions, not that of the job's slots. */
  public static JobDecision decide(JobFacts facts, JobTimers timers) {
    var builder = new Builder(facts, timers);
    if (facts.goal().strategy().hasSlotPerWorker()) {
      new PerWorkerDecider(facts, builder).decideJob();
    } else if (facts.goal().getSpec().getGang()) {
      new GangDecider(facts, builder).decideJob();
    } else {
      new CountedDecider(facts, builder).decideJob();
    }
    return new JobDecision(
        builder.actions, builder.timers, builder.isFull() ? 0 : builder.delayMillis);
  }

  /** Collects one decision, with at most one action for each of a bounded number of slots. */
  public static final class Builder {
    private final JobFacts facts;
    private final List<JobAction> actions = new ArrayList<>();
    private final IntSet decidedIndexes = new IntArraySet();
    private JobTimers timers;
    private long delayMillis = NEVER;

    private Builder(JobFacts facts, JobTimers timers) {
      this.facts = facts;
      this.timers = timers;
    }

    public void addAction(JobAction action) {
      actions.add(action);
    }

    public void addSlotAction(int index, JobAction action) {
      decidedIndexes.add(index);
      actions.add(action);
    }

    public boolean hasSlotAction(int index) {
      return decidedIndexes.contains(index);
    }

    public int getSlotActionCount() {
      return decidedIndexes.size();
    }

    public boolean isFull() {
      return decidedIndexes.size() >= JobEdit.MAX_SLOT_COUNT;
    }

    public void wakeAfter(long millis) {
      delayMillis = Math.min(delayMillis, millis);
    }

    public JobTimers getTimers() {
      return timers;
    }

    public void setTimers(JobTimers newTimers) {
      timers = newTimers;
    }

    public void startTimer(Timer timer, long elapsedMillis) {
      timers = timers.withStart(timer, facts.nowNanos() - elapsedMillis * 1_000_000);
    }

    public void stopTimer(Timer timer) {
      timers = timers.withStart(timer, null);
    }

    /** Starts {@code timer} unless it is running, and returns its elapsed milliseconds. */
    public long runTimer(Timer timer) {
      Long startNanos = timers.findStartNanos(timer);
      if (startNanos == null) {
        startTimer(timer, 0);
        return 0;
      }
      return (facts.nowNanos() - startNanos) / 1_000_000;
    }

    /** Returns whether {@code condition} has held for the job's progress deadline. */
    public boolean isOverdue(Timer timer, boolean condition) {
      if (!condition) {
        stopTimer(timer);
        return false;
      }
      long remainingMillis =
          facts.goal().getSpec().getUpdate().getProgressDeadlineMs() - runTimer(timer);
      if (remainingMillis > 0) {
        wakeAfter(remainingMillis);
      }
      return remainingMillis <= 0;
    }
  }
}
