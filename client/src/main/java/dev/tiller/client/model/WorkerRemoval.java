package dev.tiller.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of removing a worker.
 *
 * @param volumes those that the worker held; null from a server of version 0.2.0
 */
public record WorkerRemoval(ChangeOutcome outcome, @Nullable List<VolumeInfo> volumes) {}
