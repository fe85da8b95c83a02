package dev.tiller.worker.supervisor;

import dev.tiller.worker.wire.ExecSettings;
import java.util.ArrayList;
import java.util.List;

/** Shares the worker's own limits of processes, against which the threads of its tasks count. */
final class ProcessLimits {
  private static final long WORKER_RLIMIT = Linux.readProcessRlimit();

  private ProcessLimits() {}

  /** Returns the most that one task may have, which leaves processes for the others. */
  static long getMaxTaskLimit(ExecSettings settings) {
    long machineLimit = settings.getMachineProcessLimit();
    return Math.min(WORKER_RLIMIT, machineLimit == 0 ? Long.MAX_VALUE : machineLimit) / 2;
  }

  /**
   * Keeps a quarter of RLIMIT_NPROC for a supervisor that has the user id of its tasks. A user
   * namespace records the limit of its creator, and refuses a fork once the enclosing namespace has
   * that many processes.
   */
  static List<String> limitCommand(ExecSettings settings, List<String> command) {
    List<String> limited = new ArrayList<>(command);
    if (settings.getRootless() && WORKER_RLIMIT != Long.MAX_VALUE) {
      limited.addAll(0, List.of("prlimit", "--nproc=" + WORKER_RLIMIT / 4 * 3));
    }
    return limited;
  }
}
