package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A worker with its attributes and live tasks. During a drain, {@code blockingTasks} are those
 * left.
 */
public record WorkerDetail(
    WorkerSummary summary,
    Map<String, String> attributes,
    List<TaskInfo> tasks,
    @Nullable Instant drainDeadline,
    List<BlockingTask> blockingTasks,
    @Nullable WorkerFault fault,
    boolean keyRevoked) {

  /** A task that a drain is waiting for, and why it has not exited yet. */
  public record BlockingTask(long id, String job, int slot, String reason) {}
}
