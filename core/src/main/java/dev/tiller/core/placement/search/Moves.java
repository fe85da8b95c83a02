package dev.tiller.core.placement.search;

import java.util.Collections;
import java.util.List;

/**
 * The tasks of a job that belong on another worker.
 *
 * @param taskIds ascending
 * @param workerIds a worker with capacity for each task, in any order
 */
public record Moves(List<Long> taskIds, List<Integer> workerIds) {
  public static final Moves NONE = new Moves(List.of(), List.of());

  public boolean contains(long taskId) {
    return Collections.binarySearch(taskIds, taskId) >= 0;
  }
}
