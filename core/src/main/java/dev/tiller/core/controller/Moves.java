package dev.tiller.core.controller;

import java.util.Collections;
import java.util.List;

/**
 * The tasks of a job that belong on another worker.
 *
 * @param taskIds ascending
 */
record Moves(List<Long> taskIds) {
  static final Moves NONE = new Moves(List.of());

  boolean contains(long taskId) {
    return Collections.binarySearch(taskIds, taskId) >= 0;
  }
}
