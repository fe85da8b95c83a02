package dev.tiller.server.admission;

import dev.tiller.protocol.wire.ForwardedCommand;
import dev.tiller.server.config.Timeouts;

/** The latest copy of a command that server {@code originId} has sent to the leader. */
public record QueuedCommand(int originId, ForwardedCommand message, long receivedNanos) {
  boolean isAbandoned(long nowNanos) {
    return nowNanos - receivedNanos >= Timeouts.ABANDONED_COMMAND_NANOS;
  }
}
