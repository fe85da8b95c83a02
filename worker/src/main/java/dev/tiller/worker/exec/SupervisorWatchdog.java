package dev.tiller.worker.exec;

import java.time.Duration;

/** Detects a supervisor that hangs, by the lease extensions that it leaves unanswered. */
final class SupervisorWatchdog {
  /** Past both, the agent must stop renewing, or it would attract tasks that cannot start. */
  private static final int MAX_UNANSWERED_EXTENSIONS = 5;

  private static final Duration MAX_SILENCE = Duration.ofSeconds(5);

  private int unansweredCount;
  private long silenceStartNanos;

  /** Returns whether the supervisor hangs. */
  synchronized boolean recordExtension(long nowNanos) {
    if (unansweredCount == 0) {
      // The supervisor owed no answer until now, as during an outage of the servers.
      silenceStartNanos = nowNanos;
    }
    return unansweredCount++ >= MAX_UNANSWERED_EXTENSIONS
        && nowNanos - silenceStartNanos > MAX_SILENCE.toNanos();
  }

  synchronized void recordEvent(boolean answersExtension, long nowNanos) {
    silenceStartNanos = nowNanos;
    unansweredCount -= answersExtension ? 1 : 0;
  }

  synchronized int getUnansweredCount() {
    return unansweredCount;
  }
}
