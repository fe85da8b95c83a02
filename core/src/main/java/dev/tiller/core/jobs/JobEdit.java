package dev.tiller.core.jobs;

import dev.tiller.core.decision.ClusterResources;
import dev.tiller.core.decision.DeferredLeases;
import dev.tiller.core.decision.ExpeditedStops;
import dev.tiller.core.decision.FailedAttempts;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.counted.SlotReservations;
import dev.tiller.core.jobs.perworker.SystemVolumes;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.model.SlotVolume;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.placement.NewTask;
import dev.tiller.core.placement.PlacementRequests;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.PendingDeletions;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one bounded write to a job's slots, and checks each placement in it against the proposed
 * state.
 */
public final class JobEdit {
  /** Large jobs change this many slots at a time, so that small changes pass between them. */
  public static final int MAX_SLOT_COUNT = 128;

  private static final int MAX_CHECK_WORK = Work.MILLISECOND / 3;
  private static final int MAX_LIVE_TASKS_PER_SLOT = 8;

  /** Most workers get one placement in an edit, so it is applied only for a second. */
  private record SlotChange(WorkerState worker, @Nullable Slot oldSlot, Slot newSlot) {}

  private final ProposedState proposed;
  private final JobGoal goal;
  private final JobState job;
  private final PlacementRequests placements;
  private final SlotReservations reservations;

  private final long startWork;
  private final JobWrite.Builder write;
  private final IntSet editedIndexes = new IntArraySet();
  // By worker, this edit's latest placement that needed capacity or a port.
  private final Int2ObjectMap<SlotChange> changesByWorker = new Int2ObjectArrayMap<>();
  private long lastTaskId;
  private int startAllowance;
  private NamedCounts usableClusterResources;

  JobEdit(ProposedState proposed, JobGoal goal, TrackedJob tracked, PlacementRequests placements) {
    this.proposed = proposed;
    this.goal = goal;
    this.job = goal.job();
    this.placements = placements;
    this.reservations = new SlotReservations(proposed, goal, tracked);

    this.startWork = proposed.getWork();
    this.write = JobWrite.newBuilder().setName(job.name());
    this.lastTaskId = proposed.getLastTaskId();
    this.startAllowance = goal.countAllowedStarts(tracked.table);
    this.usableClusterResources = goal.usableClusterResources();
  }

  /** Returns whether the job's {@code parallelism} lets one more slot start. */
  boolean allowsStart() {
    return startAllowance > 0;
  }

  boolean isFull() {
    return editedIndexes.size() >= MAX_SLOT_COUNT
        || proposed.getWork() - startWork >= MAX_CHECK_WORK;
  }

  boolean hasEdits() {
    return !editedIndexes.isEmpty();
  }

  List<Slot> getWrittenSlots() {
    return write.getPutSlotsList();
  }

  /** A slot is edited at most once in a write. */
  boolean hasEdited(int index) {
    return editedIndexes.contains(index);
  }

  /** A slot with a volume keeps only that. */
  void deleteSlot(Slot slot) {
    if (slot.hasVolume()) {
      putSlot(Slot.newBuilder().setIndex(slot.getIndex()).setVolume(slot.getVolume()).build());
    } else {
      editedIndexes.add(slot.getIndex());
      write.addDeletedSlotIndexes(slot.getIndex());
    }
  }

  void stopTask(Slot slot, StopReason reason) {
    putSlot(expediteIfForced(TaskEnds.orderStop(job, slot, reason, proposed.getWallMillis())));
  }

  /** Stops the slot's task, whose successor is to have the target revision. */
  void vacateSlot(Slot slot) {
    stopTask(
        slot.toBuilder().setDesiredRevision(goal.target().getRevision()).build(),
        StopReason.UPDATED);
  }

  private Slot expediteIfForced(Slot slot) {
    return job.record().getStopForced() ? ExpeditedStops.expediteStops(job, slot) : slot;
  }

  /** Lets the worker learn of each stop whose {@code shutdown_delay} is over. */
  void endShutdownDelays(Slot slot) {
    List<Task> tasks = new ArrayList<>(Slots.getLiveTasks(expediteIfForced(slot)));
    TaskEnds.endShutdownDelays(tasks, proposed.getWallMillis());
    putSlot(Slots.replaceLiveTasks(slot, tasks).build());
    write.addUnreportedSlotIndexes(slot.getIndex());
  }

  void markExtraTask(Slot slot) {
    putSlot(
        slot.toBuilder()
            .setTask(slot.getTask().toBuilder().setExtra(goal.isExtra(slot.getIndex())))
            .build());
    write.addUnreportedSlotIndexes(slot.getIndex());
  }

  void setDownload(Slot slot, SlotDownload.@Nullable Builder download) {
    Slot.Builder edited = slot.toBuilder();
    putSlot((download == null ? edited.clearDownload() : edited.setDownload(download)).build());
    write.addUnreportedSlotIndexes(slot.getIndex());
  }

  private void putSlot(Slot slot) {
    editedIndexes.add(slot.getIndex());
    write.addPutSlots(slot);
  }

  /**
   * Stops the slot's task and adds its successor on the same worker, which saves a commit: the
   * worker starts the successor once the task has exited. Returns false if it does not fit there.
   */
  boolean replaceTask(Slot slot, JobVersion version) {
    Task current = slot.getTask();
    WorkerState worker = findWorker(current.getWorkerId(), false);
    if (worker == null
        || startAllowance < 0
        || mustLeave(slot, worker.id())
        || (goal.strategy().hasSlotPerWorker() && worker.id() != slot.getIndex())
        || Slots.countLiveTasks(slot) >= MAX_LIVE_TASKS_PER_SLOT
        || (slot.getPredecessorsCount() > 0
            && StateBudget.getSlotGrowthAllowance(proposed.getState()) <= 0)
        || !isOnCurrentIncarnation(slot, worker)) {
      return false;
    }
    Slot stopped =
        Slots.isStopping(current)
            ? slot
            : TaskEnds.orderStop(job, slot, StopReason.UPDATED, proposed.getWallMillis());
    return placeTask(
        slot, stopped.toBuilder().addPredecessors(stopped.getTask()), version, worker.id());
  }

  /** Returns whether a slot on the worker must ask for another. The placer may still choose it. */
  boolean mustLeave(@Nullable Slot slot, int workerId) {
    WorkerState worker = proposed.getState().findWorker(workerId);
    return worker != null
        && (Fit.isFaulty(worker) || (worker.isUnresponsive() && slot != null && !slot.hasTask()))
        && !goal.strategy().hasSlotPerWorker()
        && !goal.isPinned(slot);
  }

  /** Adds a task to a slot that has no live task. Returns false if it does not fit the worker. */
  boolean startTask(int index, JobVersion version, int workerId) {
    Slot slot = job.slots().get(index);
    Slot.Builder builder = slot == null ? Slot.newBuilder().setIndex(index) : slot.toBuilder();
    boolean isPlaced = allowsStart() && placeTask(null, builder, version, workerId);
    startAllowance -= isPlaced ? 1 : 0;
    return isPlaced;
  }

  /** Like {@link #startTask}. All slots of a gang get its {@code failureCount}. */
  boolean startGangTask(int index, int failureCount, int workerId) {
    Slot slot = job.slots().get(index);
    Slot.Builder builder = slot == null ? Slot.newBuilder().setIndex(index) : slot.toBuilder();
    builder.setFailureCount(failureCount).setAttemptGeneration(job.record().getAttemptGeneration());
    return allowsStart() && placeTask(null, builder, goal.target(), workerId);
  }

  /** The edit must not be continued. */
  void discardWrite() {
    editedIndexes.clear();
  }

  /** Adds the write to the proposed state, and returns whether it changes anything. */
  boolean commitWrite() {
    if (hasEdits()) {
      proposed.commitTransaction(write);
    }
    return hasEdits();
  }

  private boolean placeTask(
      @Nullable Slot replaced, Slot.Builder slot, JobVersion version, int workerId) {
    JobSpec spec = version.getSpec();
    Resources resources = spec.getTask().getResources();
    NamedCounts addedClusterResources =
        resources.getClusterResourcesCount() == 0
            ? NamedCounts.NONE
            : ClusterResources.getDemand(spec)
                .minus(Slots.getClusterResources(replaced))
                .max(NamedCounts.NONE);
    if (!usableClusterResources.coversDemand(addedClusterResources)) {
      return false;
    }
    WorkerUsage held = WorkerUsage.ofSlot(replaced);
    // A successor that needs only further ports does not wait behind other jobs.
    boolean competes =
        replaced == null
            || resources.getCpuMillis() > held.cpuMillis()
            || resources.getMemoryMib() > held.memoryMib()
            || !held.devices().coversDemand(NamedCounts.of(resources.getDevicesList()));
    boolean needsCapacity = competes || resources.getPortNamesCount() > held.portCount();
    if (needsCapacity) {
      placements.requireWorker(workerId);
    }
    WorkerState worker = findWorker(workerId, needsCapacity);
    proposed.addWork(Work.estimatePlacement(spec, worker));
    if (worker == null
        || !(takesTask(worker, slot, spec) || mayUpdateDuringDrain(replaced, slot, worker, spec))
        || (goal.isPinned(slot, spec) && !Volumes.isOnWorker(slot, worker.info()))
        || goal.isVolumeMissing(proposed.getState(), slot, spec)
        || !Fit.matchesPlacement(worker, JobSpecs.getEffectivePlacement(spec))
        || (needsCapacity && !Fit.hasCapacity(worker, resources, replaced))
        || (replaced == null
            && !goal.isPinned(slot, spec)
            && !reservations.admitsTask(
                worker, spec, index -> index == slot.getIndex() || hasEdited(index)))
        || (replaced == null
            && goal.isExtra(slot.getIndex())
            && !reservations.admitsExtraTask(worker, (int) (lastTaskId - proposed.getLastTaskId())))
        || (Fit.requiresDistinctHosts(spec.getPlacement())
            && Fit.hasOtherSlot(worker, job.name(), slot.getIndex()))) {
      return false;
    }
    boolean createsVolume = Volumes.hasSlotVolume(spec) && !Volumes.isOnWorker(slot, worker.info());
    if (createsVolume
        && goal.strategy().hasSlotPerWorker()
        && !SystemVolumes.mayCreateVolume(job, slot, worker)) {
      return false;
    }
    Task.Builder task =
        Task.newBuilder()
            .setId(lastTaskId + 1)
            .setWorkerId(workerId)
            .setIncarnation(worker.incarnation())
            .setRevision(version.getRevision())
            .setJobVersion(version.getVersion())
            .setCpuMillis(resources.getCpuMillis())
            .setMemoryMib(resources.getMemoryMib())
            .setLeaseMs(spec.getTask().getLeaseMs())
            .setLeaseAfterSequence(
                DeferredLeases.chooseSequence(proposed, worker, spec, slot, replaced))
            .setGangSize(spec.getGang() ? spec.getCount() : 0)
            .setExtra(goal.isExtra(slot.getIndex()))
            .setRequestedAtMs(getRequestTimeMillis(slot, version));
    if (spec.getUpdate().getMinHealthyMs() > 0 && FeatureLevels.hasLevel4(proposed.getState())) {
      task.setMinHealthyMs(spec.getUpdate().getMinHealthyMs())
          .setProgressDeadlineMs(spec.getUpdate().getProgressDeadlineMs());
    }
    if (!Ports.assignPorts(task, job, worker, replaced, slot, resources)
        || !Devices.assignDevices(task, worker, replaced, resources)) {
      return false;
    }
    if (competes) {
      WorkerUsage added = Fit.getDemand(resources).max(held).minus(held);
      var newTask = new NewTask(job.name(), worker, resources, added);
      if (!placements.admitTask(job, newTask, startWork + MAX_CHECK_WORK)) {
        return false;
      }
    }
    if (resources.getClusterResourcesCount() > 0) {
      task.addAllClusterResources(resources.getClusterResourcesList());
      usableClusterResources = usableClusterResources.minus(addedClusterResources);
    }
    lastTaskId++;
    if (createsVolume) {
      // Another cluster may have left a volume with this id on the worker.
      while (PendingDeletions.isDeletedOrUnclaimed(proposed.getState(), worker.worker(), lastTaskId)
          || proposed.getState().getClusterInfo().getReservedVolumeIdsList().contains(lastTaskId)) {
        task.setId(++lastTaskId);
      }
      slot.setVolume(
          SlotVolume.newBuilder()
              .setId(lastTaskId)
              .setWorkerName(worker.info().getName())
              .setCreationPending(true));
    }
    FailedAttempts.retainLastFailure(proposed.getState(), job, slot);
    if (FailedAttempts.countFailures(job, slot) == 0
        || slot.getLastEnd().getRevision() != version.getRevision()) {
      slot.clearLastEnd().clearFailureCount().clearWorkerFailureCount();
    }

    Slot placed = slot.setTask(task).clearDesiredRevision().clearDownload().build();
    putSlot(placed);
    if (needsCapacity
        || task.getDevicesCount() > 0
        || !task.getPortsList().stream().allMatch(worker::usesPort)) {
      placements.requireWorker(workerId);
      changesByWorker.put(workerId, new SlotChange(worker, replaced, placed));
    }
    return true;
  }

  private boolean takesTask(WorkerState worker, Slot.Builder slot, JobSpec spec) {
    return Fit.isPlaceable(worker)
        || (Fit.takesBoundTasks(worker)
            && (goal.strategy().hasSlotPerWorker() || goal.isPinned(slot, spec)));
  }

  /** A task that cannot move runs until its drain's deadline, and so does its successor. */
  private boolean mayUpdateDuringDrain(
      @Nullable Slot replaced, Slot.Builder slot, WorkerState worker, JobSpec spec) {
    if (!Fit.canStartTasks(worker)
        || worker.worker().getDrainDeadlineAtMs() <= proposed.getWallMillis()) {
      return false;
    }
    boolean isPinned = goal.strategy().movesTasks() && goal.isPinned(slot, spec);
    if (replaced != null) {
      // The task of a purged job with the same name has no successor.
      return !Slots.isStopping(replaced.getTask())
          && job.findRevision(replaced.getTask().getRevision()) != null
          && (isPinned || goal.strategy().hasSlotPerWorker());
    }
    // A new version needs its further attempts, and its revert a start.
    return isPinned
        && job.record().getRollout().getStatus() == Rollout.Status.RUNNING
        && slot.getLastEnd().getJobVersion() > job.record().getStableVersion()
        && TaskEnds.isFailure(slot.getLastEnd().getReason(), spec.getType());
  }

  /** Leaves out the waits that the job itself asks for. */
  private long getRequestTimeMillis(Slot.Builder slot, JobVersion version) {
    JobSpec spec = version.getSpec();
    boolean waitedByPolicy =
        goal.strategy().hasSlotPerWorker()
            || goal.isExtra(slot.getIndex())
            || spec.getDependsOnCount() > 0
            || slot.getFailureCount() > 0
            || (slot.hasTask() && spec.getUpdate().getMaxParallel() > 0);
    if (slot.getTask().getShutdownDelayMs() > 0) {
      return slot.getTask().getWithdrawnAtMs() + slot.getTask().getShutdownDelayMs();
    }
    return waitedByPolicy
        ? proposed.getWallMillis()
        : Math.max(version.getCreatedAtMs(), slot.getLastEnd().getEndedAtMs());
  }

  /** A decision on capacity never trusts the stored usage, which is derived. */
  private @Nullable WorkerState findWorker(int workerId, boolean recomputeUsage) {
    SlotChange change = changesByWorker.get(workerId);
    if (change != null) {
      return change.worker().replaceSlot(job.name(), change.oldSlot(), change.newSlot(), 0);
    }
    WorkerState worker = proposed.findWorkerWithTasks(workerId);
    return worker != null && recomputeUsage ? worker.withUsage(worker.sumUsage()) : worker;
  }

  private static boolean isOnCurrentIncarnation(Slot slot, WorkerState worker) {
    for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
      Task task = Slots.getLiveTask(slot, position);
      if (task.getWorkerId() != worker.id() || task.getIncarnation() != worker.incarnation()) {
        return false;
      }
    }
    return true;
  }
}
