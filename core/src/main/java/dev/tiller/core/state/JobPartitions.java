package dev.tiller.core.state;

import dev.tiller.core.state.collections.HashTrie;

/**
 * Divides the jobs by name. A partition is one child of the root of the jobs' trie, so partitions
 * that were written separately are joined in constant time. No stored format depends on them.
 */
public final class JobPartitions {
  public static final int COUNT = HashTrie.PARTITION_COUNT;

  private JobPartitions() {}

  public static int getIndex(String jobName) {
    return ClusterState.EMPTY.jobs.getPartitionIndex(jobName);
  }
}
