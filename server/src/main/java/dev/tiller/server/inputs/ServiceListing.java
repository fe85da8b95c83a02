package dev.tiller.server.inputs;

import dev.tiller.client.model.TaskAddress;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.http.views.Discovery;
import dev.tiller.server.http.views.TaskEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one run of a job, as templates see them. It retains the last address of a slot
 * whose task is being replaced, so that a replacement at the same address changes no file.
 */
final class ServiceListing {
  /** How long a slot's address outlasts a failure or a move, if other slots are healthy. */
  static final long RETENTION_NANOS = 60_000_000_000L;

  /**
   * @param servingTaskId the task that was healthy at the address, or 0 if that is unknown
   * @param restartAddress may have an earlier task's id, if the job is in a restart cycle
   */
  private record Entry(
      TaskAddress address, TaskAddress restartAddress, long servingTaskId, long listedNanos) {}

  private JobState job;
  private @Nullable Int2ObjectMap<Entry> entriesBySlot;
  // The slots for which a server that has listed the job for longer may retain another address.
  private final IntSet unobservedSlotIndexes = new IntOpenHashSet();
  private long firstListedNanos;
  private List<TaskAddress> addresses = List.of();
  private List<TaskAddress> restartAddresses = List.of();
  // Computed at most once for each version. A cycle that restarts the job creates a version.
  private @Nullable Boolean inRestartCycle;

  ServiceListing(JobState job) {
    this.job = job;
  }

  JobState getJob() {
    return job;
  }

  /** Returns the list for a file that is replaced while its task runs. */
  List<TaskAddress> getAddresses() {
    return addresses;
  }

  /** Returns the list for a file whose change restarts its job. */
  List<TaskAddress> getRestartAddresses() {
    return restartAddresses;
  }

  boolean lacksAddress() {
    return !unobservedSlotIndexes.isEmpty();
  }

  /** Returns whether either list, or {@link #lacksAddress}, has changed. */
  boolean updateAddresses(Discovery discovery, JobState updatedJob, long nowNanos) {
    if (updatedJob.record().getVersion() != job.record().getVersion()) {
      inRestartCycle = null;
    }
    job = updatedJob;
    Int2ObjectMap<TaskAddress> healthyBySlot = new Int2ObjectOpenHashMap<>();
    List<TaskAddress> healthy = new ArrayList<>();
    for (TaskEntry.Live task : discovery.listHealthyTasks(job)) {
      healthy.add(getAddress(discovery, task));
      healthyBySlot.put(task.slot().getIndex(), healthy.getLast());
    }
    boolean lackedAddress = lacksAddress();
    updateUnobservedSlots(healthyBySlot.keySet(), nowNanos);
    Int2ObjectMap<Entry> entries = new Int2ObjectLinkedOpenHashMap<>();
    Int2ObjectMap<TaskAddress> fallbackBySlot = new Int2ObjectAVLTreeMap<>();
    if (healthy.isEmpty()) {
      for (TaskEntry.Live task : discovery.listFailingTasks(job)) {
        fallbackBySlot.put(task.slot().getIndex(), getAddress(discovery, task));
      }
    }
    for (Slot slot : job.slots().toList()) {
      TaskAddress address = healthyBySlot.get(slot.getIndex());
      Entry entry = entriesBySlot == null ? null : entriesBySlot.get(slot.getIndex());
      if (address != null) {
        entries.put(slot.getIndex(), createHealthyEntry(discovery, address, entry, nowNanos));
        continue;
      }
      if (entriesBySlot == null) {
        entry = inferEntry(discovery, slot, healthy.isEmpty(), nowNanos);
        if (entry != null && (!slot.hasTask() || hasServedAtAddress(slot))) {
          unobservedSlotIndexes.remove(slot.getIndex());
        }
      }
      if (entry == null || !isRegularSlot(slot.getIndex())) {
        continue;
      }
      boolean isRecent = nowNanos - entry.listedNanos() < RETENTION_NANOS;
      boolean isReplaced =
          (isRecent || slot.hasTask()) && isReplacedInPlace(discovery, slot, entry);
      if (isReplaced) {
        fallbackBySlot.putIfAbsent(slot.getIndex(), entry.address());
      }
      if (isReplaced || isRecent || healthy.isEmpty()) {
        entries.put(slot.getIndex(), entry);
      }
    }
    entriesBySlot = entries;
    List<TaskAddress> previous = addresses;
    List<TaskAddress> previousRestart = restartAddresses;
    addresses = healthy.isEmpty() ? List.copyOf(fallbackBySlot.values()) : healthy;
    restartAddresses =
        omitExtraSlots(discovery, entries.values().stream().map(Entry::restartAddress).toList());
    return !addresses.equals(previous)
        || !restartAddresses.equals(previousRestart)
        || lackedAddress != lacksAddress();
  }

  private void updateUnobservedSlots(IntSet healthySlotIndexes, long nowNanos) {
    if (entriesBySlot == null) {
      firstListedNanos = nowNanos;
      for (Slot slot : job.slots().toList()) {
        if (job.record().getStableVersion() != 0
            || slot.hasLastEnd()
            || Slots.isStopping(slot.getTask())) {
          unobservedSlotIndexes.add(slot.getIndex());
        }
      }
    }
    boolean hasRetentionEnded =
        !healthySlotIndexes.isEmpty() && nowNanos - firstListedNanos >= RETENTION_NANOS;
    unobservedSlotIndexes.removeIf((int index) ->
        hasRetentionEnded
            || healthySlotIndexes.contains(index)
            || !isRegularSlot(index)
            || job.slots().get(index) == null);
  }

  /** Reuses the previous object, since few of a large job's tasks change at a time. */
  private TaskAddress getAddress(Discovery discovery, TaskEntry.Live task) {
    Entry entry = entriesBySlot == null ? null : entriesBySlot.get(task.slot().getIndex());
    WorkerState worker = discovery.getState().findWorker(task.getWorkerId());
    return entry != null
            && worker != null
            && entry.address().taskId() == task.getId()
            && entry.address().address().equals(worker.info().getAddress())
            && entry.address().datacenter().equals(worker.info().getDatacenter())
        ? entry.address()
        : discovery.renderAddress(task);
  }

  private Entry createHealthyEntry(
      Discovery discovery, TaskAddress address, @Nullable Entry previous, long nowNanos) {
    boolean keepsTaskId =
        previous != null
            && previous.restartAddress().taskId() != address.taskId()
            && isSameAddress(previous.address(), address)
            && isInRestartCycle(discovery);
    TaskAddress restartAddress =
        previous != null && keepsTaskId ? previous.restartAddress() : address;
    return new Entry(address, restartAddress, address.taskId(), nowNanos);
  }

  /**
   * A server that first lists a job during a restart has seen no earlier address. It takes that of
   * the slot's newest task, which a successor on the same worker inherits.
   */
  private @Nullable Entry inferEntry(
      Discovery discovery, Slot slot, boolean noneHealthy, long nowNanos) {
    boolean isRolling =
        job.record().getRollout().getStatus() == Rollout.Status.RUNNING
            && slot.getFailureCount() == 0;
    TaskAddress address =
        slot.hasTask() ? findAddress(discovery, slot) : findStaticAddress(discovery, slot);
    if (address == null
        || job.record().getStableVersion() == 0
        || !(noneHealthy || isRolling || isReplacement(slot.getTask().getStopReason()))) {
      return null;
    }
    boolean isSuccessor = isRolling && !Slots.isStopping(slot.getTask());
    return new Entry(address, address, isSuccessor ? 0 : address.taskId(), nowNanos);
  }

  /**
   * Returns whether a live task of {@code slot} is healthy on the ports of its newest. The state
   * does not say whether an ended task had the same ports and worker, even during a rollout.
   */
  private static boolean hasServedAtAddress(Slot slot) {
    return Slots.getLiveTasks(slot).stream()
        .anyMatch(
            task -> task.getHealthy() && task.getPortsList().equals(slot.getTask().getPortsList()));
  }

  /** Returns whether the slot's task was ordered to stop, and no failure or move has followed. */
  private boolean isReplacedInPlace(Discovery discovery, Slot slot, Entry entry) {
    TaskEnd end = slot.getLastEnd();
    if (slot.hasLastEnd()
        && end.getTaskId() >= entry.servingTaskId()
        && !isReplacement(end.getReason())) {
      return false;
    }
    if (!slot.hasTask()) {
      return slot.hasLastEnd();
    }
    TaskAddress address = findAddress(discovery, slot);
    if (address == null || !isSameAddress(address, entry.address())) {
      return false;
    }
    return address.taskId() == entry.servingTaskId()
        ? isReplacement(slot.getTask().getStopReason())
        : job.record().getRollout().getStatus() != Rollout.Status.FAILED;
  }

  /** With {@code max_surge}, each restart of a cycle would otherwise cause the next. */
  private List<TaskAddress> omitExtraSlots(Discovery discovery, List<TaskAddress> all) {
    int count = job.getSpec().getCount();
    boolean hasAllRegularSlots =
        count > 0 && all.size() > count && all.get(count - 1).slot() < count;
    return job.getSpec().getType() == JobType.SERVICE
            && hasAllRegularSlots
            && isInRestartCycle(discovery)
        ? all.subList(0, count)
        : all;
  }

  boolean isInRestartCycle(Discovery discovery) {
    if (inRestartCycle == null) {
      inRestartCycle = RestartCycles.isInCycle(discovery.getState(), job);
    }
    return inRestartCycle;
  }

  private boolean isRegularSlot(int slotIndex) {
    JobType type = job.getSpec().getType();
    return !job.record().getStopped()
        && (type == JobType.SYSTEM
            || (type == JobType.SERVICE && slotIndex < job.getSpec().getCount()));
  }

  private @Nullable TaskAddress findAddress(Discovery discovery, Slot slot) {
    Task task = slot.getTask();
    WorkerState worker = discovery.getState().findWorker(task.getWorkerId());
    return !slot.hasTask() || worker == null || worker.status() == Worker.Status.DOWN
        ? null
        : discovery.renderAddress(new TaskEntry.Live(job.name(), slot, task));
  }

  /** Returns the address of the slot's ended task, unless one of its ports was dynamic. */
  private @Nullable TaskAddress findStaticAddress(Discovery discovery, Slot slot) {
    TaskEnd end = slot.getLastEnd();
    JobVersion version = slot.hasLastEnd() ? job.findRevision(end.getRevision()) : null;
    if (version == null) {
      return null;
    }
    Resources resources = version.getSpec().getTask().getResources();
    if (resources.getStaticPortsCount() < resources.getPortNamesCount()
        || resources.getStaticPortsList().contains(0)) {
      return null;
    }
    Task.Builder ended =
        Task.newBuilder()
            .setId(end.getTaskId())
            .setWorkerId(end.getWorkerId())
            .setRevision(end.getRevision())
            .addAllPorts(resources.getStaticPortsList());
    WorkerState worker = discovery.getState().findWorker(end.getWorkerId());
    // A removed worker's id may belong to another by now.
    return worker == null || end.getTaskId() <= worker.worker().getPrecedingTaskId()
        ? null
        : findAddress(discovery, slot.toBuilder().setTask(ended).build());
  }

  private static boolean isReplacement(StopReason reason) {
    return reason == StopReason.UPDATED || reason == StopReason.STOPPED_BY_USER;
  }

  private static boolean isSameAddress(TaskAddress first, TaskAddress second) {
    return first.worker().equals(second.worker())
        && first.datacenter().equals(second.datacenter())
        && first.address().equals(second.address())
        && first.ports().equals(second.ports());
  }
}
