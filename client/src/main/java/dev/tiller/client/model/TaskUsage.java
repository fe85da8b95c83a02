package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** A task with either its {@code usage}, or the {@code error} that says why that is unknown. */
public record TaskUsage(
    long id,
    String namespace,
    String job,
    int slot,
    String worker,
    @Nullable ResourceUsage usage,
    @Nullable String error) {}
