package dev.tiller.worker.agent;

/** The durations that follow from the leases of a worker's tasks. */
interface LeaseTiming {
  long getRenewalIntervalNanos();

  long getShortestLeaseNanos();

  /** Shortens a wait as a running task's lease nears its end, down to {@code floorNanos}. */
  long limitWaitNanos(long waitNanos, long floorNanos);
}
