package dev.tiller.client.model;

import java.util.List;

/**
 * The result of removing a worker.
 *
 * @param volumes those that the worker held
 */
public record WorkerRemoval(ChangeOutcome outcome, List<VolumeInfo> volumes) {}
