package dev.tiller.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A job's state and its current definition, with every default filled in.
 *
 * @param runId changes when the job is submitted after a stop or a purge; a server of version 0.4.0
 *     omits it
 */
public record JobDetail(
    JobSummary summary,
    JobDefinition definition,
    @Nullable Long stableVersion,
    @Nullable Instant nextLaunchAt,
    @Nullable String lastChild,
    @Nullable Instant finishedAt,
    @Nullable Long runId) {}
