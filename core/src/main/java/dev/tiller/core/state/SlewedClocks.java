package dev.tiller.core.state;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Task;

/** Accounts for supervisors before version 0.3.0, which measure leases on a slewed clock. */
public final class SlewedClocks {
  private static final String RAW_CLOCK_ATTRIBUTE =
      Capabilities.ATTRIBUTE_PREFIX + Capabilities.RAW_CLOCK;

  private SlewedClocks() {}

  /** Describes the current incarnation. Only the {@code exec} driver has a supervisor. */
  public static boolean hasSlewedClock(WorkerState worker) {
    return "exec".equals(worker.findAttribute("driver"))
        && worker.findAttribute(RAW_CLOCK_ATTRIBUTE) == null;
  }

  /** Returns the longest real time that the lease of {@code task} can last on {@code worker}. */
  public static int getMaxLeaseMillis(WorkerState worker, Task task) {
    boolean isSlewed =
        hasSlewedClock(worker)
            || worker.worker().getRetiredIncarnationsList().stream()
                .anyMatch(retired ->
                    retired.getIncarnation() == task.getIncarnation() && retired.getSlewedClock());
    return isSlewed ? getSlewedLeaseMillis(task.getLeaseMs()) : task.getLeaseMs();
  }

  /** Returns the longest real time that {@code leaseMillis} can last on a slewed clock. */
  public static int getSlewedLeaseMillis(int leaseMillis) {
    return (int) Math.min(Leases.addMaxSlew(leaseMillis), Integer.MAX_VALUE);
  }
}
