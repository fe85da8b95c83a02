package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * One job's change in a release.
 *
 * @param version the job's version after the change was submitted
 * @param detail why it has failed, or is blocked
 */
public record ReleaseChangeInfo(
    String name,
    String namespace,
    ReleaseAction action,
    ReleaseChangeStatus status,
    @Nullable Long version,
    @Nullable String detail) {}
