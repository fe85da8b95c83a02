package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MICROSECOND;

/**
 * The time for which work occupies a simulated thread, so that a server has a finite capacity.
 *
 * @param stepNanos one step of the controller, such as a command or a reconciliation
 * @param commandNanos the arrival of one forwarded command at the leader, a repeated one too
 * @param entryNanos the application of one entry, on every server
 * @param requestNanos one API request on the I/O thread, a refused one too
 */
record WorkCosts(long stepNanos, long commandNanos, long entryNanos, long requestNanos) {
  static final WorkCosts NONE = new WorkCosts(0, 0, 0, 0);

  /** Of the order that profiles of the wave show: the leader decides about 10,000 changes/s. */
  static final WorkCosts TYPICAL =
      new WorkCosts(40 * MICROSECOND, 5 * MICROSECOND, 50 * MICROSECOND, 50 * MICROSECOND);

  WorkCosts multiplyBy(int factor) {
    return new WorkCosts(
        stepNanos * factor, commandNanos * factor, entryNanos * factor, requestNanos * factor);
  }
}
