package dev.tiller.core.state;

import dev.tiller.core.model.JobVersion;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that an old state retains beside a later one, in time of their difference. */
public final class ReplacedRecords {
  /** A job, version, slot or worker, with its path in a trie, but without a spec. */
  private static final int RECORD_BYTES = 512;

  private ReplacedRecords() {}

  public static long estimateBytes(ClusterState old, ClusterState later) {
    var byteCount = new AtomicLong(old.secrets.chargeReplacedSecrets(later.secrets));
    later.jobs.forEachChange(
        old.jobs,
        (oldJob, job) -> byteCount.addAndGet(oldJob == null ? 0 : estimateJobBytes(oldJob, job)));
    later.contents.chunks.forEachChange(
        old.contents.chunks,
        (oldChunk, chunk) -> {
          if (oldChunk != null && (chunk == null || !chunk.data().equals(oldChunk.data()))) {
            byteCount.addAndGet(oldChunk.data().getLength());
          }
        });
    later.workers.forEachChangedKey(old.workers, _ -> byteCount.addAndGet(RECORD_BYTES));
    // The other records are added and deleted, and seldom replaced.
    return Math.max(byteCount.get(), getTotalBytes(old) - getTotalBytes(later));
  }

  /** Returns the most that {@code state} can retain. */
  public static long getTotalBytes(ClusterState state) {
    return StateBudget.getChargeBytes(state)
        + state.previousGeneration.byteCount()
        + state.currentGeneration.byteCount();
  }

  @SuppressWarnings("ReferenceEquality")
  private static long estimateJobBytes(JobState old, @Nullable JobState later) {
    var byteCount = new AtomicLong(RECORD_BYTES);
    List<JobVersion> keptVersions = later == null ? List.of() : later.versions();
    for (JobVersion version : old.versions()) {
      if (later == null || later.findVersion(version.getVersion()) != version) {
        byteCount.addAndGet(RECORD_BYTES + StateBudget.chargeVersion(version, keptVersions));
      }
    }
    if (later == null) {
      return byteCount.get() + (long) RECORD_BYTES * old.slots().size();
    }
    later.slots().forEachChangedKey(old.slots(), _ -> byteCount.addAndGet(RECORD_BYTES));
    return byteCount.get();
  }
}
