package dev.tiller.server.gateway;

/**
 * Measures for how long the leader has been confirming batches without applying their renewals.
 * {@link #getUngrantedNanos} and {@link #clear} are thread-safe.
 */
final class IgnoredRenewals {
  /** Workers leave a gateway that grants nothing, so their silence does not clear the leader. */
  private static final long SILENT_MEMORY_NANOS = 10_000_000_000L;

  private static final long GRANTED_MEMORY_NANOS = 500_000_000;

  private volatile boolean ignoring;
  private volatile long firstIgnoredNanos;
  private long lastIgnoredNanos;
  private boolean grantedSinceIgnored;

  long getUngrantedNanos(long nowNanos) {
    return ignoring ? nowNanos - firstIgnoredNanos : 0;
  }

  void clear() {
    ignoring = false;
  }

  void recordGrant() {
    grantedSinceIgnored = true;
  }

  void recordIgnoredRenewal(long nowNanos) {
    lastIgnoredNanos = nowNanos;
    grantedSinceIgnored = false;
    if (!ignoring) {
      firstIgnoredNanos = nowNanos;
      ignoring = true;
    }
  }

  void handleTimers(long nowNanos) {
    long memoryNanos = grantedSinceIgnored ? GRANTED_MEMORY_NANOS : SILENT_MEMORY_NANOS;
    if (ignoring && nowNanos - lastIgnoredNanos > memoryNanos) {
      ignoring = false;
    }
  }
}
