package dev.tiller.worker.agent;

import dev.tiller.protocol.wire.Assignment;

/**
 * The assignments of one connection. Each delta follows the connection's previous assignment, while
 * the agent may have applied a later version from another connection.
 */
final class AssignmentStream {
  final LaunchUnpacker unpacker = new LaunchUnpacker();

  /** The agent could not apply an assignment, and the gateway has not sent a full one since. */
  boolean needsFullAssignment;

  /** A LaunchRequest is unanswered. */
  boolean awaitsLaunches;

  private long version;
  private long lastTaskId;
  private long baseVersion;
  private long baseLastTaskId;

  void recordAssignment(Assignment assignment) {
    if (assignment.getBaseVersion() == 0) {
      needsFullAssignment = false;
      lastTaskId = 0;
    }
    baseVersion = version;
    baseLastTaskId = lastTaskId;
    version = assignment.getVersion();
    for (int index = 0; index < assignment.getLaunchesCount(); index++) {
      recordTaskId(assignment.getLaunches(index).getTaskId());
    }
    for (int index = 0; index < assignment.getWithheldTaskIdsCount(); index++) {
      recordTaskId(assignment.getWithheldTaskIds(index));
    }
    for (int index = 0; index < assignment.getHealthyTaskIdsCount(); index++) {
      recordTaskId(assignment.getHealthyTaskIds(index));
    }
    for (int index = 0; index < assignment.getUnhealthyTaskIdsCount(); index++) {
      recordTaskId(assignment.getUnhealthyTaskIds(index));
    }
    for (int index = 0; index < assignment.getStoppingTaskIdsCount(); index++) {
      recordTaskId(assignment.getStoppingTaskIds(index));
    }
  }

  long getVersion() {
    return version;
  }

  private void recordTaskId(long taskId) {
    lastTaskId = Math.max(lastTaskId, taskId);
  }

  /** Returns whether {@code delta}, the latest assignment, applies to {@code appliedVersion}. */
  boolean isApplicable(Assignment delta, long appliedVersion) {
    return delta.getBaseVersion() == appliedVersion
        || (delta.getBaseVersion() == baseVersion && baseVersion < appliedVersion);
  }

  /**
   * Returns the highest task id in the base of the latest assignment, or 0 if that is a full one.
   * Ids increase, so the assignment lists every live task with a higher id.
   */
  long getBaseLastTaskId() {
    return baseLastTaskId;
  }
}
