package dev.tiller.server.admission;

import dev.tiller.server.config.Timeouts;
import java.util.function.BooleanSupplier;

/**
 * When this server accepted a command, from which the leader counts its age.
 *
 * @param sequence the sequence that this server had applied
 * @param nanos this server's monotonic clock
 * @param deadlineNanos from when the leader must refuse the command, on the same clock
 * @param isClientWaiting called on the replica's executor
 */
public record Acceptance(
    long sequence, long nanos, long deadlineNanos, BooleanSupplier isClientWaiting) {
  /** For a command of this server itself. */
  public Acceptance(long sequence, long nanos) {
    this(sequence, nanos, nanos + Timeouts.MAX_COMMAND_DELAY_NANOS, () -> true);
  }
}
