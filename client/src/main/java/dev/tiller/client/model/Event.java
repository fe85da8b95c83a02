package dev.tiller.client.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A change of the cluster's state.
 *
 * @param cursor resumes the stream after this event, on any server
 * @param type such as "job.updated", "task.started" or "worker.down"
 */
public record Event(
    String cursor,
    Instant time,
    String type,
    @Nullable String job,
    @Nullable Long taskId,
    @Nullable String worker,
    String message,
    @Nullable String namespace,
    @Nullable String release) {}
