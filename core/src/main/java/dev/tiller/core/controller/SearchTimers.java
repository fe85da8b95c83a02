package dev.tiller.core.controller;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** When each waiting job is next given to a planner. A job has at most one timer. */
final class SearchTimers {
  /** {@code isPeriodic} if nothing is known to have changed since the job's last search. */
  record Timer(long dueNanos, boolean isPeriodic, WaitingJob job) {}

  private static final Comparator<Timer> ORDER =
      Comparator.comparingLong(Timer::dueNanos).thenComparing(timer -> timer.job().name);

  private final Tip tip;
  private final TreeSet<Timer> periodicTimers = new TreeSet<>(ORDER);
  private final TreeSet<Timer> otherTimers = new TreeSet<>(ORDER);

  SearchTimers(Tip tip) {
    this.tip = tip;
  }

  void setTimer(WaitingJob job, long delayNanos, boolean isPeriodic) {
    cancelTimer(job);
    job.timer = new Timer(tip.getNowNanos() + delayNanos, isPeriodic, job);
    getTimers(isPeriodic).add(job.timer);
  }

  /** Makes sure that a planner searches for the job again, knowing the present state. */
  void requestSearch(WaitingJob job) {
    if (job.evaluationId != 0) {
      job.needsAnotherSearch = true;
    } else if (job.timer == null
        || job.timer.isPeriodic()
        || job.timer.dueNanos() > tip.getNowNanos()) {
      setTimer(job, 0, false);
    }
  }

  void cancelTimer(WaitingJob job) {
    if (job.timer != null) {
      getTimers(job.timer.isPeriodic()).remove(job.timer);
      job.timer = null;
    }
  }

  @Nullable WaitingJob pollDueJob(boolean isPeriodic) {
    NavigableSet<Timer> timers = getTimers(isPeriodic);
    if (timers.isEmpty() || timers.first().dueNanos() > tip.getNowNanos()) {
      return null;
    }
    WaitingJob job = timers.first().job();
    cancelTimer(job);
    return job;
  }

  private NavigableSet<Timer> getTimers(boolean isPeriodic) {
    return isPeriodic ? periodicTimers : otherTimers;
  }
}
