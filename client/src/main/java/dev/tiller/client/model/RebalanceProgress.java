package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * A rebalance that has tasks left to move.
 *
 * @param waitReason why it moves no further task for now
 */
public record RebalanceProgress(@Nullable String waitReason) {}
