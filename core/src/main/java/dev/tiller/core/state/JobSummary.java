package dev.tiller.core.state;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.state.collections.IntTrie;
import org.jspecify.annotations.Nullable;

/**
 * Derived: a job's slots, counted by the state of their newest task.
 *
 * @param healthyCount the part of {@code runningCount} that is healthy
 * @param failedCount slots without a live task whose last task failed
 * @param heldCpuMillis what the live tasks hold on workers, like the components after it
 */
public record JobSummary(
    int pendingCount,
    int runningCount,
    int healthyCount,
    int stoppingCount,
    int completedCount,
    int failedCount,
    long heldCpuMillis,
    long heldMemoryMib,
    NamedCounts heldDevices,
    NamedCounts heldClusterResources) {
  public static final JobSummary EMPTY = new JobSummary(0, 0, 0, 0, 0, 0, 0, 0);

  private static final JobSummary PENDING = new JobSummary(1, 0, 0, 0, 0, 0, 0, 0);
  private static final JobSummary RUNNING = new JobSummary(0, 1, 0, 0, 0, 0, 0, 0);
  private static final JobSummary HEALTHY = new JobSummary(0, 1, 1, 0, 0, 0, 0, 0);
  private static final JobSummary STOPPING = new JobSummary(0, 0, 0, 1, 0, 0, 0, 0);
  private static final JobSummary COMPLETED = new JobSummary(0, 0, 0, 0, 1, 0, 0, 0);
  private static final JobSummary FAILED = new JobSummary(0, 0, 0, 0, 0, 1, 0, 0);

  public JobSummary(
      int pendingCount,
      int runningCount,
      int healthyCount,
      int stoppingCount,
      int completedCount,
      int failedCount,
      long heldCpuMillis,
      long heldMemoryMib) {
    this(
        pendingCount,
        runningCount,
        healthyCount,
        stoppingCount,
        completedCount,
        failedCount,
        heldCpuMillis,
        heldMemoryMib,
        NamedCounts.NONE,
        NamedCounts.NONE);
  }

  public static JobSummary countSlots(IntTrie<Slot> slots) {
    JobSummary summary = EMPTY;
    for (Slot slot : slots.toList()) {
      summary = summary.replaceSlot(null, slot);
    }
    return summary;
  }

  /** Returns whether the live tasks count the same against a quota. */
  public boolean hasSameUsage(JobSummary other) {
    return heldCpuMillis == other.heldCpuMillis
        && heldMemoryMib == other.heldMemoryMib
        && heldDevices.equals(other.heldDevices)
        && heldClusterResources.equals(other.heldClusterResources)
        && getLiveSlotCount() == other.getLiveSlotCount();
  }

  public int getLiveSlotCount() {
    return pendingCount + runningCount + stoppingCount;
  }

  public JobSummary replaceSlot(@Nullable Slot oldSlot, @Nullable Slot newSlot) {
    JobSummary removed = classifySlot(oldSlot);
    JobSummary added = classifySlot(newSlot);
    WorkerUsage freed = WorkerUsage.ofSlot(oldSlot);
    WorkerUsage held = WorkerUsage.ofSlot(newSlot);
    return new JobSummary(
        pendingCount - removed.pendingCount + added.pendingCount,
        runningCount - removed.runningCount + added.runningCount,
        healthyCount - removed.healthyCount + added.healthyCount,
        stoppingCount - removed.stoppingCount + added.stoppingCount,
        completedCount - removed.completedCount + added.completedCount,
        failedCount - removed.failedCount + added.failedCount,
        heldCpuMillis - freed.cpuMillis() + held.cpuMillis(),
        heldMemoryMib - freed.memoryMib() + held.memoryMib(),
        heldDevices.minus(freed.devices()).plus(held.devices()),
        heldClusterResources
            .minus(Slots.getClusterResources(oldSlot))
            .plus(Slots.getClusterResources(newSlot)));
  }

  private static JobSummary classifySlot(@Nullable Slot slot) {
    if (slot == null) {
      return EMPTY;
    }
    if (!slot.hasTask()) {
      StopReason reason = slot.getLastEnd().getReason();
      return reason == StopReason.COMPLETED ? COMPLETED : Slots.isFailure(reason) ? FAILED : EMPTY;
    }
    Task task = slot.getTask();
    if (Slots.isStopping(task)) {
      return STOPPING;
    }
    return task.getHealthy() ? HEALTHY : Slots.isStarted(task) ? RUNNING : PENDING;
  }
}
