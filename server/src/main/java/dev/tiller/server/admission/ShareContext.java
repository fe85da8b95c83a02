package dev.tiller.server.admission;

import dev.tiller.core.fairness.ShareMeters;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;

/**
 * What each shared resource of a server needs. Thread-safe.
 *
 * @param weights returns the present weight of a namespace
 * @param clock returns monotonic nanoseconds
 */
public record ShareContext(ToIntFunction<String> weights, ShareMeters meters, LongSupplier clock) {}
