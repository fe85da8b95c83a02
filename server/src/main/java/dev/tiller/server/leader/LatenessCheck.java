package dev.tiller.server.leader;

import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.server.config.Timeouts;

/**
 * Finds the commands that are too old to be decided: their client may have given up, and made later
 * changes that they would undo. See journal/delayed-messages.md.
 */
final class LatenessCheck {
  private long oldestAcceptedSequence;

  /** {@code sequence} had applied {@link Timeouts#MAX_COMMAND_DELAY_NANOS} ago. */
  void setOldestAcceptedSequence(long sequence) {
    oldestAcceptedSequence = sequence;
  }

  /**
   * Returns whether the origin accepted the command too long ago. The sequence stands still while
   * the log does, so the timestamp is checked too.
   */
  boolean isLate(ForwardedCommand message, long nowNanos) {
    return message.getAcceptedSequence() < oldestAcceptedSequence
        || exceedsMaxDelay(message, message.getWaitedNanos(), nowNanos);
  }

  /** Returns whether the origin has stopped sending copies, of which this one is the latest. */
  static boolean isAbandoned(ForwardedCommand message, long nowNanos) {
    return exceedsMaxDelay(message, 0, nowNanos);
  }

  private static boolean exceedsMaxDelay(
      ForwardedCommand message, long waitedNanos, long nowNanos) {
    return message.hasLeaderNanos()
        && nowNanos - message.getLeaderNanos() + waitedNanos >= Timeouts.MAX_COMMAND_DELAY_NANOS;
  }
}
