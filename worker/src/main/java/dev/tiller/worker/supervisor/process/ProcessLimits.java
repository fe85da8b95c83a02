package dev.tiller.worker.supervisor.process;

import dev.tiller.worker.wire.ExecSettings;
import java.util.ArrayList;
import java.util.List;

/** Shares the worker's own limits of processes, against which the threads of its tasks count. */
public final class ProcessLimits {
  private static final long WORKER_RLIMIT = Linux.readProcessRlimit();

  private ProcessLimits() {}

  /** Returns the most that all tasks may have, which leaves a quarter for the worker itself. */
  public static long getTotalLimit(long workerLimit) {
    return workerLimit / 4 * 3;
  }

  /** Returns the most that one task may have, which leaves processes for the others. */
  public static long getMaxTaskLimit(ExecSettings settings) {
    return getWorkerLimit(settings) / 2;
  }

  /**
   * Limits the sum of the tasks' processes where no cgroup does, or where the supervisor has their
   * user id. A user namespace records the limit of its creator, and refuses a fork once the
   * enclosing namespace has that many processes.
   */
  public static List<String> limitCommand(ExecSettings settings, List<String> command) {
    List<String> limited = new ArrayList<>(command);
    long workerLimit = getWorkerLimit(settings);
    if ((settings.getRootless() || settings.getCgroups().getPidsPrefix().isEmpty())
        && workerLimit != Long.MAX_VALUE) {
      limited.addAll(0, List.of("prlimit", "--nproc=" + getTotalLimit(workerLimit)));
    }
    return limited;
  }

  private static long getWorkerLimit(ExecSettings settings) {
    long machineLimit = settings.getMachineProcessLimit();
    return Math.min(WORKER_RLIMIT, machineLimit == 0 ? Long.MAX_VALUE : machineLimit);
  }
}
