package dev.tiller.bench.report;

import dev.tiller.bench.history.History;

/** When a read first showed why a job is blocked; {@code seenUs} may be {@link History#NEVER}. */
public record ReasonSample(String jobId, long scheduledUs, long seenUs) {}
