package dev.tiller.simulator;

import com.google.common.base.Splitter;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Variable;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.GangPeers;
import dev.tiller.core.state.JobState;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.List;

/** Checks that no gang is partial. */
final class GangChecker {
  private GangChecker() {}

  /** A write that adds a task to a gang adds one to every slot, and no earlier task is left. */
  static void checkWrite(JobWrite write, JobState job, ClusterState before) {
    long newCount =
        write.getPutSlotsList().stream()
            .filter(slot -> slot.getTask().getId() > before.getLastTaskId())
            .count();
    if (newCount == 0 || job == null || !job.getSpec().getGang()) {
      return;
    }
    int liveCount = job.slots().toList().stream().mapToInt(Slots::countLiveTasks).sum();
    if (newCount != job.getSpec().getCount() || liveCount != newCount) {
      throw new Violation(
          "the gang job=%s with count=%d gets newCount=%d tasks, and has liveCount=%d",
          job.name(), job.getSpec().getCount(), newCount, liveCount);
    }
  }

  /** A task of a gang finds its own worker among its peers, and never restarts by itself. */
  static void checkStart(TaskChecker.Run run) {
    TaskLaunch launch = run.launch;
    for (Variable variable : launch.getTemplate().getEnvList()) {
      if (variable.getName().equals(GangPeers.VARIABLE_NAME)) {
        List<String> addresses = Splitter.on(',').splitToList(variable.getValue());
        if (addresses.size() != launch.getSlotCount()
            || !addresses.get(launch.getSlotIndex()).equals(run.machine.info.getAddress())
            || launch.getRestartCount() > 0) {
          throw new Violation(
              "%s starts with peers=%s and restartCount=%d",
              run, addresses, launch.getRestartCount());
        }
      }
    }
  }
}
