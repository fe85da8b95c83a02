package dev.tiller.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Functions on slots and their tasks. */
public final class Slots {
  /** The longest stop timeout of an expedited task. */
  public static final int EXPEDITED_STOP_TIMEOUT_MILLIS = 30_000;

  private Slots() {}

  /** A slot runs one task at a time, so it holds the largest request among its live tasks. */
  public static NamedCounts getClusterResources(@Nullable Slot slot) {
    NamedCounts held = NamedCounts.NONE;
    for (int position = 0; position < countLiveTasks(slot); position++) {
      held = held.max(NamedCounts.of(getLiveTask(slot, position).getClusterResourcesList()));
    }
    return held;
  }

  /** Returns the live tasks of {@code slot}, oldest first. */
  public static List<Task> getLiveTasks(@Nullable Slot slot) {
    if (slot == null) {
      return List.of();
    }
    if (!slot.hasTask()) {
      return slot.getPredecessorsList();
    }
    if (slot.getPredecessorsCount() == 0) {
      return List.of(slot.getTask());
    }
    List<Task> tasks = new ArrayList<>(slot.getPredecessorsList());
    tasks.add(slot.getTask());
    return tasks;
  }

  public static int countLiveTasks(@Nullable Slot slot) {
    return slot == null ? 0 : slot.getPredecessorsCount() + (slot.hasTask() ? 1 : 0);
  }

  /** Returns an element of {@link #getLiveTasks}, without allocating the list. */
  public static Task getLiveTask(@Nullable Slot slot, int position) {
    Objects.requireNonNull(slot);
    return position < slot.getPredecessorsCount() ? slot.getPredecessors(position) : slot.getTask();
  }

  /** Returns a builder of {@code slot} whose live tasks are {@code tasks}, oldest first. */
  public static Slot.Builder replaceLiveTasks(Slot slot, List<Task> tasks) {
    Slot.Builder builder = slot.toBuilder().clearTask().clearPredecessors();
    if (tasks.size() > 1) {
      builder.addAllPredecessors(tasks.subList(0, tasks.size() - 1));
    }
    return tasks.isEmpty() ? builder : builder.setTask(tasks.getLast());
  }

  public static @Nullable Task findTask(@Nullable Slot slot, long taskId) {
    if (slot == null) {
      return null;
    }
    if (slot.hasTask() && slot.getTask().getId() == taskId) {
      return slot.getTask();
    }
    for (int index = 0; index < slot.getPredecessorsCount(); index++) {
      if (slot.getPredecessors(index).getId() == taskId) {
        return slot.getPredecessors(index);
      }
    }
    return null;
  }

  public static boolean isStopping(Task task) {
    return task.getStopReasonValue() != StopReason.NONE_VALUE;
  }

  /** Returns whether the worker's report of the start is recorded. */
  public static boolean isStarted(Task task) {
    return task.getStartedAtMs() != 0;
  }

  /** Returns whether a report of the start, or of what the task waits for, is recorded. */
  public static boolean isReported(Task task) {
    return isStarted(task) || task.getReportNumber() > 0;
  }

  /** The exit code is also 0 if no process exited, as after a failed start. */
  public static boolean hasExitCode(TaskEnd end) {
    return end.getExitCode() != 0 || end.getReason() == StopReason.COMPLETED;
  }

  /** Returns a suffix for the reason of {@code end}, which is empty if it has no exit code. */
  public static String formatExitCode(TaskEnd end) {
    return hasExitCode(end) ? " with exit code " + end.getExitCode() : "";
  }

  /** Returns whether {@code reason} counts against the restart policy. */
  public static boolean isFailure(StopReason reason) {
    return switch (reason) {
      case FAILED, START_FAILED, TIMED_OUT, UNHEALTHY, OUT_OF_MEMORY -> true;
      default -> false;
    };
  }

  /**
   * Returns whether the task dates from an earlier epoch that has no record of its start. Lost
   * entries may have started and replaced it, or given its id to another task, so it can only be
   * stopped.
   */
  public static boolean isInDoubt(Task task, ClusterInfo cluster) {
    return !isStarted(task) && task.getId() < cluster.getEpochSequence();
  }
}
