package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.Map;

/**
 * Verifies the job of a launch against its checksum, once for each state. The worker verifies the
 * chunks of content. Confined to one shard's thread.
 */
final class LaunchVerifier {
  private Map<String, Boolean> resultsByJobName = new HashMap<>();
  private long sequence;

  boolean isIntact(ClusterState state, JobState job) {
    if (state.getSequence() != sequence) {
      sequence = state.getSequence();
      resultsByJobName = new HashMap<>();
    }
    return resultsByJobName.computeIfAbsent(job.name(), _ -> job.hasIntactDefinition());
  }
}
