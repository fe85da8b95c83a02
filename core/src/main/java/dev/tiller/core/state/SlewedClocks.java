package dev.tiller.core.state;

import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;

/**
 * Reads the records of workers before version 0.3.0, which measure leases on a slewed clock.
 * Gateways refuse them, but one of 0.3.0 may have granted them a lease that still runs.
 */
public final class SlewedClocks {
  private static final Variable EXEC_DRIVER =
      Variable.newBuilder().setName("driver").setValue("exec").build();
  private static final Variable RAW_CLOCK = Capabilities.createAttribute(Capabilities.RAW_CLOCK);

  private SlewedClocks() {}

  /** Only the {@code exec} driver has a supervisor, and it needs an agent with a raw clock too. */
  public static boolean hasSlewedClock(WorkerInfo info) {
    return info.getAttributesList().contains(EXEC_DRIVER)
        && !info.getAttributesList().contains(RAW_CLOCK);
  }

  /** Returns the longest real time that the lease of {@code task} can last on {@code worker}. */
  public static int getMaxLeaseMillis(WorkerState worker, Task task) {
    boolean isSlewed =
        hasSlewedClock(worker.info())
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
