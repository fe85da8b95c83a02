package dev.tiller.server.replica;

import com.google.common.collect.EvictingQueue;
import dev.tiller.core.state.apply.EntrySummary;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;

/** The jobs of the latest writes. A new leader finds its predecessor's unfinished work in them. */
final class RecentJobs {
  /** About 250 ms of a deploy wave, and a millisecond or two for a new leader. */
  private static final int MAX_WRITE_COUNT = 2_048;

  private final Queue<String> jobNames = EvictingQueue.create(MAX_WRITE_COUNT);

  void recordEntry(EntrySummary entry) {
    jobNames.addAll(entry.jobNames());
  }

  /** Returns the oldest first. */
  SequencedSet<String> listJobNames() {
    return new LinkedHashSet<>(jobNames);
  }
}
