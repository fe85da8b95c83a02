package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.protocol.wire.TaskLaunch;
import java.util.HashMap;
import java.util.Map;

/**
 * Verifies the job of a launch against its checksum, once for each state. The worker verifies the
 * chunks of content. Confined to one shard's thread.
 */
final class LaunchVerifier {
  private Map<String, Boolean> resultsByJobName = new HashMap<>();
  private long sequence;

  boolean isIntact(ClusterState state, TaskLaunch launch) {
    if (state.getSequence() != sequence) {
      sequence = state.getSequence();
      resultsByJobName = new HashMap<>();
    }
    return resultsByJobName.computeIfAbsent(
        launch.getJobName(),
        jobName -> {
          JobState job = state.findJob(jobName);
          return job != null && job.hasIntactDefinition();
        });
  }
}
