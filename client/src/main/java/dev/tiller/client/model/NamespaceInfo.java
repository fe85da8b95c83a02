package dev.tiller.client.model;

import dev.tiller.client.model.NamespaceDefinition.Amounts;
import org.jspecify.annotations.Nullable;

/** A namespace, its limits, and what its jobs count against its quota. */
public record NamespaceInfo(
    String name,
    @Nullable Amounts quota,
    @Nullable Integer maxPriority,
    int jobCount,
    Amounts usage,
    int weight) {}
