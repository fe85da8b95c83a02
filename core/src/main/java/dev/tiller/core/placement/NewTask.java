package dev.tiller.core.placement;

import dev.tiller.core.model.Resources;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;

/**
 * A task that has passed every other check for {@code worker}.
 *
 * @param addedUsage what it needs beyond the task that it replaces
 */
public record NewTask(
    String jobName, WorkerState worker, Resources resources, WorkerUsage addedUsage) {}
