package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Starts to roll an upload.
 *
 * @param changeCount the jobs and prunes of all parts, so that an incomplete upload is refused
 * @param expectedGeneration the release's, from before its jobs were listed; 0 for a new release
 * @param maxParallelJobs by default from 5% to 20% of the release's jobs
 */
public record ApplyRequest(
    @Nullable String uploadId,
    @Nullable Integer changeCount,
    @Nullable Long expectedGeneration,
    @Nullable Integer maxParallelJobs) {}
