package dev.tiller.client.model;

/**
 * The volumes of one slot, in the directory {@code volumes/JOB.ID} of a worker. They are {@code
 * inUse} while the slot has a live task.
 *
 * @param slot for an unclaimed volume, the slot that it came from, or -1 if that is unknown
 */
public record VolumeInfo(
    long id,
    String namespace,
    String job,
    int slot,
    String worker,
    boolean inUse,
    VolumeStatus status) {}
