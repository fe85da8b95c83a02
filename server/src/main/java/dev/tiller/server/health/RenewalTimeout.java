package dev.tiller.server.health;

import dev.tiller.server.config.AdaptiveTimeouts;
import dev.tiller.server.config.Timeouts;

/**
 * The age at which the leader ignores a renewal. On a slow cluster every renewal takes seconds, so
 * it follows the {@link AdaptiveTimeouts}. It grows no faster than time passes, so a renewal that
 * has become late during an outage stays late.
 */
public final class RenewalTimeout {
  private long timeoutNanos = Timeouts.MAX_COMMAND_DELAY_NANOS;
  private long targetNanos = timeoutNanos;

  public long getNanos() {
    return timeoutNanos;
  }

  /**
   * {@code timeouts} apply from now on, and not to the {@code elapsedNanos} since the last call.
   */
  public void advanceTime(long elapsedNanos, AdaptiveTimeouts timeouts) {
    timeoutNanos = Math.min(targetNanos, timeoutNanos + elapsedNanos);
    targetNanos = timeouts.computeProgressTimeoutNanos(Timeouts.MAX_COMMAND_DELAY_NANOS);
  }
}
