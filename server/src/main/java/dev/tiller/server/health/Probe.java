package dev.tiller.server.health;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.server.config.Timeouts;

/**
 * The time that a request would lose on its way through a peer's network, replica thread and log.
 * It omits the wait behind that peer's own work, because any server would have that under the same
 * load. See journal/one-probe.md.
 *
 * @param threadNanos how much longer than its CPU time the thread takes for {@link #WORK_NANOS}
 */
record Probe(long networkNanos, long threadNanos, long writeNanos) {
  /** The longest round of a leader. */
  private static final long WORK_NANOS = 2 * Timeouts.TICK_NANOS;

  /** A write seems longer by any pause of the peer's consensus thread, which times it. */
  static Probe create(long networkNanos, HealthReport report) {
    return new Probe(
        Math.max(0, networkNanos),
        (long) (Math.max(0, report.getThreadSlowdown() - 1) * WORK_NANOS),
        Math.max(0, report.getWriteNanos() - report.getRecentPauseNanos()));
  }

  long computeTransportNanos() {
    return networkNanos + writeNanos;
  }

  /** The name is for operators. No decision depends on it. */
  String describeLargestPart() {
    if (networkNanos >= Math.max(threadNanos, writeNanos)) {
      return "network_delay";
    }
    return threadNanos >= writeNanos ? "processor" : "disk";
  }
}
