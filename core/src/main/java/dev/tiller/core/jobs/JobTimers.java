package dev.tiller.core.jobs;

import java.util.EnumMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Since when a job's waits have lasted, on the leader's monotonic clock. A decision returns the
 * next value, so discarding it loses nothing. A new leader starts from {@link #NONE}.
 */
public final class JobTimers {
  /** Each wait ends after the job's {@code progress_deadline}. */
  public enum Timer {
    /** Since the rollout made its {@link Progress}. */
    ROLLOUT,
    /** Since a scale-down has kept available tasks. */
    SCALE_DOWN,
    /** Since extra slots have been kept for a slot that has no worker. */
    EXTRA_SLOTS,
    /** Since a task last left a worker that violates its constraints, while others wait to. */
    MISPLACEMENT,
    /** Since a rebalance with extra slots last moved a task. */
    REBALANCE
  }

  /**
   * The rollout of {@code version} has reached {@code updatedCount} healthy tasks, or the task
   * {@code taskId} has become healthy.
   *
   * @param isExtended the job's deadline has passed since, but not that of a starting task
   */
  public record Progress(long version, int updatedCount, long taskId, boolean isExtended) {
    public static final Progress NONE = new Progress(0, 0, 0, false);
  }

  public static final JobTimers NONE = new JobTimers(new EnumMap<>(Timer.class), Progress.NONE, 0);

  private final EnumMap<Timer, Long> startNanos;
  private final Progress progress;
  private final int finalSearchCount;

  private JobTimers(EnumMap<Timer, Long> startNanos, Progress progress, int finalSearchCount) {
    this.startNanos = startNanos;
    this.progress = progress;
    this.finalSearchCount = finalSearchCount;
  }

  /** Returns null if {@code timer} is not running. */
  @Nullable Long findStartNanos(Timer timer) {
    return startNanos.get(timer);
  }

  /** A null {@code nanos} stops {@code timer}. */
  JobTimers withStart(Timer timer, @Nullable Long nanos) {
    if (Objects.equals(startNanos.get(timer), nanos)) {
      return this;
    }
    EnumMap<Timer, Long> changed = startNanos.clone();
    changed.compute(timer, (_, _) -> nanos);
    return new JobTimers(changed, progress, finalSearchCount);
  }

  public Progress getProgress() {
    return progress;
  }

  public JobTimers withProgress(Progress newProgress) {
    return newProgress.equals(progress)
        ? this
        : new JobTimers(startNanos, newProgress, finalSearchCount);
  }

  /** Returns how often the job's rebalance has searched again after its last move. */
  public int getFinalSearchCount() {
    return finalSearchCount;
  }

  public JobTimers withFinalSearchCount(int count) {
    return new JobTimers(startNanos, progress, count);
  }
}
