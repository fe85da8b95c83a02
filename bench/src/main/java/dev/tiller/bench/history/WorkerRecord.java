package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceEvent.AddWorkers;

/** A worker; {@code index} is its position in {@link History#workers}. */
public record WorkerRecord(int index, String name, AddWorkers group, long addedUs) {}
