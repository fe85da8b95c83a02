package dev.tiller.server.gateway;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.RestartPolicy;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.RestartPolicyUpdate;
import java.util.List;

/**
 * A change of a job's restart policy replaces no task and changes no assignment, but its workers
 * need it for restarts in place. Every grant repeats it, so no connection has state for it.
 */
final class RestartPolicyUpdates {
  private RestartPolicyUpdates() {}

  static List<RestartPolicyUpdate> listUpdates(ClusterState state, WorkerState worker) {
    ListMultimap<RestartPolicy, Long> idsByPolicy =
        MultimapBuilder.linkedHashKeys(0).arrayListValues().build();
    worker.forEachChangedTask(
        null,
        (taskId, jobName, _, slot) -> {
          Task task = Slots.findTask(slot, taskId);
          JobState job = state.findJob(jobName);
          if (task != null && job != null && job.isVisible() && mayHaveOtherPolicy(job, task)) {
            idsByPolicy.put(job.getSpec().getRestart(), taskId);
          }
        });
    return idsByPolicy.asMap().entrySet().stream()
        .map(entry ->
            RestartPolicyUpdate.newBuilder()
                .setPolicy(entry.getKey())
                .addAllTaskIds(entry.getValue())
                .build())
        .toList();
  }

  /** The worker may have the policy of any version since the task's, also of a deleted one. */
  private static boolean mayHaveOtherPolicy(JobState job, Task task) {
    JobVersion current = job.getCurrentVersion();
    if (current.getSpec().getType() == JobType.BATCH) {
      return false;
    }
    for (long number = current.getVersion() - 1; number >= task.getJobVersion(); number--) {
      JobVersion version = job.findVersion(number);
      if (version == null
          || !version.getSpec().getRestart().equals(current.getSpec().getRestart())) {
        return true;
      }
    }
    return false;
  }
}
