package dev.tiller.server.log.driver;

/** The data of one entry of a {@link ReplicatedLog}. */
@SuppressWarnings("ArrayRecordComponent")
public record CommittedEntry(long index, byte[] bytes) {}
