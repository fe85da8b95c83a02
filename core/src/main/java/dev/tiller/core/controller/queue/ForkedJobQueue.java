package dev.tiller.core.controller.queue;

import dev.tiller.core.decision.ProposedFork;
import java.util.HashSet;
import java.util.Set;

/**
 * One partition's {@link JobQueue}. It reads the shared queue, which no thread writes during a
 * round, and defers each call that would change it.
 */
public final class ForkedJobQueue implements JobQueue {
  private final ProposedFork fork;
  private final SharedJobQueue shared;
  private final PassQueue passes;
  // The jobs for which the shared queue lacks a deferred call of this round, by its subject.
  private final Set<String> resizedNames = new HashSet<>();
  private final Set<String> retimedNames = new HashSet<>();

  /** The passes that the partition takes in the current round. */
  public interface PassQueue {
    /** Returns whether the job has a pass that has not begun. */
    boolean hasPass(String jobName);

    /** Adds a pass over the job, unless it returns false. */
    boolean offerPass(String jobName);
  }

  public ForkedJobQueue(ProposedFork fork, SharedJobQueue shared, PassQueue passes) {
    this.fork = fork;
    this.shared = shared;
    this.passes = passes;
  }

  public void endRound() {
    resizedNames.clear();
    retimedNames.clear();
  }

  /** A small change's pass follows in the same round, unless the job already waits for its turn. */
  @Override
  public void markDirty(String jobName, Lane cause) {
    boolean mayFollow = cause == Lane.CHANGES && !shared.isDirty(jobName) && !mayBeLarge(jobName);
    if (!passes.hasPass(jobName) && !(mayFollow && passes.offerPass(jobName))) {
      fork.runShared(() -> shared.markDirty(jobName, cause));
    }
  }

  @Override
  public void setLarge(String jobName, boolean large) {
    if (large || mayBeLarge(jobName)) {
      resizedNames.add(jobName);
      fork.runShared(() -> shared.setLarge(jobName, large));
    }
  }

  /** Most passes of a rollout only repeat the timer of its deadline. */
  @Override
  public void markDirtyAfter(String jobName, long delayMillis) {
    if (retimedNames.contains(jobName) || !shared.isDirtyWithin(jobName, delayMillis)) {
      deferTimerCall(jobName, () -> shared.markDirtyAfter(jobName, delayMillis));
    }
  }

  @Override
  public void markRestartAfter(String jobName, long delayMillis) {
    deferTimerCall(jobName, () -> shared.markRestartAfter(jobName, delayMillis));
  }

  @Override
  public void cancelTimers(String jobName) {
    if (shared.hasTimer(jobName) || retimedNames.contains(jobName)) {
      deferTimerCall(jobName, () -> shared.cancelTimers(jobName));
    }
  }

  /** A deferred watch would miss a change of {@code jobName} later in the round. */
  @Override
  public void watchJob(String jobName, String watcherName) {
    fork.requireSerial();
  }

  @Override
  public void unwatchJobs(String watcherName) {
    if (shared.isWatcher(watcherName)) {
      fork.requireSerial();
    }
  }

  @Override
  public void notifyWatchers(String jobName) {
    if (shared.hasWatchers(jobName)) {
      fork.runShared(() -> shared.notifyWatchers(jobName));
    }
  }

  private boolean mayBeLarge(String jobName) {
    return shared.isLarge(jobName) || resizedNames.contains(jobName);
  }

  private void deferTimerCall(String jobName, Runnable call) {
    retimedNames.add(jobName);
    fork.runShared(call);
  }
}
