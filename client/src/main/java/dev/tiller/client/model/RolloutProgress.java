package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * The move of a job's slots to one version.
 *
 * @param updatedCount slots whose task has the rollout's revision
 * @param healthyCount those of them whose task is healthy
 * @param failedVersion set on an automatic revert: the version whose rollout failed
 * @param detail why this rollout, or that of {@code failedVersion}, failed
 * @param waitReason why the rollout stops no further healthy task for now
 */
public record RolloutProgress(
    RolloutStatus status,
    long version,
    int desiredCount,
    int updatedCount,
    int healthyCount,
    @Nullable Long failedVersion,
    @Nullable String detail,
    @Nullable String waitReason) {}
