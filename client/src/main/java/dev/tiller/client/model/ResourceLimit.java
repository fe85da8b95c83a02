package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/** How many units of a counted resource of the cluster live tasks may hold. It is required. */
public record ResourceLimit(@Nullable Integer limit) {}
