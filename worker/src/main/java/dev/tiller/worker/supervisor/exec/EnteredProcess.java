package dev.tiller.worker.supervisor.exec;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.worker.supervisor.process.ChildReaper;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.ProcessTable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kills what a {@link ExecLauncher} has started. {@code process} is the shell outside the task's
 * PID namespace, which reaps the command and then exits.
 */
record EnteredProcess(Process process) {
  private static final Logger logger = LoggerFactory.getLogger(EnteredProcess.class);
  private static final Duration KILL_INTERVAL = Duration.ofMillis(50);
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(5);

  /** Returns at once, and repeats the kill until the command has exited. */
  void killCommand() {
    Thread.startVirtualThread(this::killUntilExit);
  }

  /**
   * The same, but first stops the command's processes, and makes each reap its children, since a
   * container's PID 1 may reap no orphan.
   */
  void killContainerCommand() {
    try {
      Thread.ofPlatform().daemon().name("exec-kill").start(this::reapAndKill);
    } catch (OutOfMemoryError e) {
      logger.debug("no thread is available to trace the children of pid={}", process.pid(), e);
      killCommand();
    }
  }

  private void reapAndKill() {
    long deadlineNanos = System.nanoTime() + REAP_TIMEOUT.toNanos();
    List<Long> pids = new ArrayList<>();
    try {
      // runc need not reap, because task-init.sh inherits its children.
      for (long runtimePid : listCommands()) {
        pids.addAll(ProcessTable.listChildren(runtimePid));
      }
      for (int index = 0; index < pids.size(); index++) {
        stopProcess(pids.get(index), deadlineNanos);
        pids.addAll(ProcessTable.listChildren(pids.get(index)));
      }
      for (long pid : pids.reversed()) {
        new ChildReaper(pid, deadlineNanos).reapChildrenAndKill();
      }
    } catch (IOException e) {
      logger.debug("the command of pid={} may leave zombies", process.pid(), e);
    } finally {
      pids.forEach(pid -> signalWithGroup(pid, "SIGKILL"));
      killCommand();
    }
  }

  /** Afterwards the process forks no more children. */
  private static void stopProcess(long pid, long deadlineNanos) {
    signalWithGroup(pid, "SIGSTOP");
    while (ProcessTable.isRunnable(pid) && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(STOP_POLL_INTERVAL);
    }
  }

  private void killUntilExit() {
    while (process.isAlive()) {
      try {
        for (long commandPid : listCommands()) {
          // Parents die first, so that no script continues with its next command.
          ProcessTable.listTree(commandPid).forEach(pid -> signalWithGroup(pid, "SIGKILL"));
        }
      } catch (IOException e) {
        logger.debug("cannot kill the children of pid={} yet", process.pid(), e);
      }
      Uninterruptibles.sleepUninterruptibly(KILL_INTERVAL);
    }
  }

  private List<Long> listCommands() throws IOException {
    return process.isAlive() ? ProcessTable.listChildren(process.pid()) : List.of();
  }

  /** The group that the process leads, if any, includes its orphans. */
  private static void signalWithGroup(long pid, String signalName) {
    Linux.sendSignal(-pid, signalName);
    Linux.sendSignal(pid, signalName);
  }
}
