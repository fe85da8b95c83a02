package dev.tiller.bench.history;

/**
 * A rendered file that a task had from {@code writtenUs}, and the highest task id that it listed.
 */
public record FileVersion(long writtenUs, long maxTaskId) {}
