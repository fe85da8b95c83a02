package dev.tiller.worker.supervisor.process;

import dev.tiller.core.model.ResourceLimits;
import dev.tiller.core.model.StopReason;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.TaskCommand.Role;
import dev.tiller.worker.supervisor.process.TaskProcesses.Step;

/** Why a task or one of its commands ended. */
public record TaskExit(StopReason reason, int exitCode, String detail) {
  static final int SIGKILL_EXIT_CODE = 137;
  static final int SIGPIPE_EXIT_CODE = 141;

  private static final int SIGNAL_EXIT_CODE_BASE = 128;

  /** Returns the exit code that a shell reports for {@code waitStatus}. */
  static int convertWaitStatus(int waitStatus) {
    int signal = waitStatus & 0x7f;
    return signal == 0 ? waitStatus >> 8 : SIGNAL_EXIT_CODE_BASE + signal;
  }

  TaskExit appendDetail(String text) {
    return new TaskExit(reason, exitCode, detail.isEmpty() ? text : detail + "; " + text);
  }

  /** Explains the exits of one task's commands. */
  public record Classifier(TaskContext task, TaskCgroup cgroup) {
    /** Waits for the exit. */
    public TaskExit classifyExit(Step step) {
      return classifyExit(step, step.process().whenExited().join());
    }

    TaskExit classifyExit(Step step, int exitCode) {
      boolean started = step.process().whenStarted().join();
      if (started && exitCode == 0) {
        return new TaskExit(StopReason.COMPLETED, 0, "");
      }
      String prefix = step.command().getMessagePrefix();
      if (cgroup.countOutOfMemoryKills() > 0) {
        int limitMib = ResourceLimits.getMemoryMib(task.getTemplate().getResources());
        String detail = "exceeded its memory limit of " + limitMib + " MiB";
        return new TaskExit(StopReason.OUT_OF_MEMORY, exitCode, prefix + detail);
      }
      if (!started || step.command().role() == Role.ARTIFACT) {
        return new TaskExit(
            StopReason.START_FAILED, exitCode, prefix + step.process().waitForStartError());
      }
      int signal = exitCode - SIGNAL_EXIT_CODE_BASE;
      String detail = prefix.isEmpty() ? "" : "exit code " + exitCode;
      if (cgroup.hasRefusedProcess()) {
        detail =
            cgroup.hasStayedBelow(task.getProcessRlimit())
                ? "the worker's tasks together reached their limit of processes"
                : "reached its limit of " + task.getProcessRlimit() + " processes";
      } else if (signal > 0 && signal < 32) {
        // A shell and runc report both in the same way.
        detail = "killed by signal %d, or exit code %d".formatted(signal, exitCode);
      }
      return new TaskExit(StopReason.FAILED, exitCode, prefix + detail);
    }
  }
}
