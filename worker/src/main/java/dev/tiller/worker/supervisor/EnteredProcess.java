package dev.tiller.worker.supervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kills what a {@link TaskEntrance} has started. {@code process} is the shell outside the task's
 * PID namespace, which reaps the command and then exits.
 */
record EnteredProcess(Process process) {
  private static final Logger logger = LoggerFactory.getLogger(EnteredProcess.class);
  private static final Duration KILL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_LEAF_ROUND_COUNT = 40;

  /** Returns at once, and repeats the kill until the command has exited. */
  void killCommand() {
    Thread.startVirtualThread(() -> killUntilExit(0));
  }

  /**
   * The same, but lets each process reap its children first, since a container's PID 1 may reap no
   * orphan. Meanwhile no process of the command can fork.
   */
  void killContainerCommand() {
    Thread.startVirtualThread(() -> killUntilExit(MAX_LEAF_ROUND_COUNT));
  }

  private void killUntilExit(int leafRoundCount) {
    for (int round = 0; process.isAlive(); round++) {
      try {
        for (long pid : ProcessTable.listChildren(process.pid())) {
          if (round < leafRoundCount) {
            killLeaves(pid);
          } else {
            killTree(pid);
          }
        }
      } catch (IOException e) {
        logger.debug("cannot kill the children of pid={} yet", process.pid(), e);
      }
      Uninterruptibles.sleepUninterruptibly(KILL_INTERVAL);
    }
  }

  private static void killLeaves(long rootPid) throws IOException {
    List<Long> pids = new ArrayList<>(List.of(rootPid));
    for (int index = 0; index < pids.size(); index++) {
      List<Long> children = ProcessTable.listChildren(pids.get(index));
      if (children.isEmpty()) {
        Linux.sendSignal(pids.get(index), "SIGKILL");
      }
      children.forEach(Linux::forbidForks);
      pids.addAll(children);
    }
  }

  /** Parents die first, so that no script continues with its next command. */
  private static void killTree(long rootPid) throws IOException {
    for (long pid : ProcessTable.listTree(rootPid)) {
      // The group that it leads, if any, includes its orphans.
      Linux.sendSignal(-pid, "SIGKILL");
      Linux.sendSignal(pid, "SIGKILL");
    }
  }
}
