package dev.tiller.worker.supervisor;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
   * orphan. Meanwhile no process of the command can fork, run a program or open a file.
   */
  void killContainerCommand() {
    Thread.startVirtualThread(() -> killUntilExit(MAX_LEAF_ROUND_COUNT));
  }

  private void killUntilExit(int leafRoundCount) {
    Set<Long> seenPids = new HashSet<>();
    for (int round = 0; process.isAlive(); round++) {
      try {
        for (long pid : ProcessTable.listChildren(process.pid())) {
          if (round < leafRoundCount) {
            seenPids.addAll(killLeaves(pid));
          } else {
            killTree(pid);
          }
        }
      } catch (IOException e) {
        logger.debug("cannot kill the children of pid={} yet", process.pid(), e);
      }
      Uninterruptibles.sleepUninterruptibly(KILL_INTERVAL);
    }
    // The groups that they led, if any, include their orphans.
    seenPids.forEach(pid -> Linux.sendSignal(-pid, "SIGKILL"));
  }

  /** Returns the PIDs of the whole tree. */
  private static List<Long> killLeaves(long rootPid) throws IOException {
    List<Long> pids = new ArrayList<>(List.of(rootPid));
    for (int index = 0; index < pids.size(); index++) {
      List<Long> children = ProcessTable.listChildren(pids.get(index));
      if (children.isEmpty()) {
        Linux.sendSignal(pids.get(index), "SIGKILL");
      }
      children.forEach(Linux::revokeResources);
      pids.addAll(children);
    }
    return pids;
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
