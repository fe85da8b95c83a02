package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** Returns the jobs of a release to what they were. See {@link ApplyRequest#maxParallelJobs}. */
public record RevertReleaseRequest(@Nullable Integer maxParallelJobs) {}
