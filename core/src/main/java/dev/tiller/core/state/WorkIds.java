package dev.tiller.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * Identifies a batch task's work across histories, which can give one task id to different work.
 */
public final class WorkIds {
  private WorkIds() {}

  /** Returns the value of {@code TaskLaunch.work_id}. */
  public static long computeId(JobState job, int slotIndex, long revision) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(job.record().getRunId())
        .putInt(slotIndex)
        .putLong(revision)
        .putString(job.name(), UTF_8)
        .hash()
        .asLong();
  }
}
