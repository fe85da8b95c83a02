package dev.tiller.server.leader;

/**
 * The age at which a command is too old to be decided.
 *
 * @param sequence the one that had applied {@code nanos} ago, or 0 if that is unknown
 */
public record AgeLimit(long nanos, long sequence) {}
