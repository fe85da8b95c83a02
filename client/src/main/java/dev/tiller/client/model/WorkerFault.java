package dev.tiller.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Tasks failed on a worker and then succeeded on others. The worker is avoided until {@code
 * retryAt}, which is absent once it is being tried again.
 */
public record WorkerFault(String reason, @Nullable Instant retryAt, int avoidanceCount) {}
