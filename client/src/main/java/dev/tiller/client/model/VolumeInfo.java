package dev.tiller.client.model;

/**
 * The volumes of one slot, in the directory {@code volumes/ID} of a worker. They are {@code inUse}
 * while the slot has a live task.
 */
public record VolumeInfo(
    long id, String namespace, String job, int slot, String worker, boolean inUse) {}
