package dev.tiller.core.state.apply;

import dev.tiller.core.model.Slot;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one job write changes in the indexes that all partitions share.
 *
 * @param linkChange null unless the job's links changed
 * @param minNewTaskId of the new tasks whose id must exceed all earlier ones, or {@link
 *     Long#MAX_VALUE}
 * @param maxTaskId of the live tasks in the written slots, or 0
 */
record IndexUpdate(
    List<WorkerUpdate> workerUpdates,
    ContentChange contentChange,
    @Nullable LinkChange linkChange,
    long minNewTaskId,
    long maxTaskId) {

  /** Replaces a slot in the task index of a worker. */
  record WorkerUpdate(
      int workerId, String jobName, @Nullable Slot oldSlot, @Nullable Slot newSlot, long sequence) {
    WorkerState applyTo(WorkerState worker) {
      return worker.replaceSlot(jobName, oldSlot, newSlot, sequence);
    }
  }

  /** Null is an absent job. */
  record LinkChange(String jobName, @Nullable JobState oldJob, @Nullable JobState newJob) {}
}
