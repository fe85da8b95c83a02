package dev.tiller.core.placement;

import java.util.Collections;
import java.util.List;

/**
 * The tasks of a job that belong on another worker.
 *
 * @param taskIds ascending
 */
public record Moves(List<Long> taskIds) {
  public static final Moves NONE = new Moves(List.of());

  public boolean contains(long taskId) {
    return Collections.binarySearch(taskIds, taskId) >= 0;
  }
}
