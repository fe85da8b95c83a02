package dev.tiller.server.leader;

import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.server.config.Timeouts;

/**
 * Finds the commands that are too old to be decided: their client may have given up, and made later
 * changes that they would undo. See journal/delayed-messages.md.
 */
final class LatenessCheck {
  private AgeLimit commandLimit = new AgeLimit(Timeouts.MAX_COMMAND_DELAY_NANOS, 0);
  private AgeLimit batchLimit = commandLimit;

  void setLimits(AgeLimit newCommandLimit, AgeLimit newBatchLimit) {
    commandLimit = newCommandLimit;
    batchLimit = newBatchLimit;
  }

  /**
   * Returns whether the origin accepted the command too long ago. The sequence stands still while
   * the log does, so the timestamp is checked too.
   */
  boolean isLate(ForwardedCommand message, long nowNanos) {
    AgeLimit limit = message.getCommand().hasWorkerBatch() ? batchLimit : commandLimit;
    return message.getAcceptedSequence() < limit.sequence()
        || exceedsAge(message, limit.nanos() - message.getWaitedNanos(), nowNanos);
  }

  /** Returns whether the origin has stopped sending copies, of which this one is the latest. */
  static boolean isAbandoned(ForwardedCommand message, long nowNanos) {
    return exceedsAge(message, Timeouts.MAX_COMMAND_DELAY_NANOS, nowNanos);
  }

  private static boolean exceedsAge(ForwardedCommand message, long maxNanos, long nowNanos) {
    return message.hasLeaderNanos() && nowNanos - message.getLeaderNanos() >= maxNanos;
  }
}
