package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Starts to roll an upload.
 *
 * @param changeCount the jobs and prunes of all parts, so that an incomplete upload is refused
 * @param expectedGeneration the release's, from before its jobs were listed; 0 for a new release
 * @param maxParallelJobs by default from 5% to 20% of the release's jobs
 * @param contentHash any text that identifies what was uploaded. With it, a repeat with the same
 *     idempotency key may have another upload and generation
 */
public record ApplyRequest(
    @Nullable String uploadId,
    @Nullable Integer changeCount,
    @Nullable Long expectedGeneration,
    @Nullable Integer maxParallelJobs,
    @Nullable String contentHash) {
  public ApplyRequest(
      @Nullable String uploadId,
      @Nullable Integer changeCount,
      @Nullable Long expectedGeneration,
      @Nullable Integer maxParallelJobs) {
    this(uploadId, changeCount, expectedGeneration, maxParallelJobs, null);
  }
}
