package dev.tiller.core.state.apply;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.InvariantViolationException;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.VolumeIndex;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one job write to the job's partition, and lists the updates of the shared indexes. */
final class JobWriter {
  private final ClusterState state;
  private final Transaction transaction;
  private final JobWrite write;
  private final long sequence;
  private final long lastTaskId;
  private final boolean checked;
  private final PendingHashes hashes;

  private final List<IndexUpdate.WorkerUpdate> workerUpdates = new ArrayList<>(0);
  private ContentChange contentChange = ContentChange.NONE;
  private IndexUpdate.@Nullable LinkChange linkChange;
  private long minNewTaskId = Long.MAX_VALUE;
  private long maxTaskId;

  private JobWriter(
      ClusterState state,
      Transaction transaction,
      JobWrite write,
      long sequence,
      long lastTaskId,
      PendingHashes hashes) {
    this.state = state;
    this.transaction = transaction;
    this.write = write;
    this.sequence = sequence;
    this.lastTaskId = lastTaskId;
    this.checked = !transaction.getRepair();
    this.hashes = hashes;
  }

  /**
   * Changes {@code state}, which must be a private copy, except for its workers and contents.
   *
   * @param lastTaskId the highest task id before {@code transaction}
   */
  static IndexUpdate writeJob(
      ClusterState state,
      Transaction transaction,
      JobWrite write,
      long sequence,
      long lastTaskId,
      PendingHashes hashes) {
    var writer = new JobWriter(state, transaction, write, sequence, lastTaskId, hashes);
    writer.writeRecords();
    state.lastTaskId = Math.max(state.lastTaskId, writer.maxTaskId);
    return new IndexUpdate(
        writer.workerUpdates,
        writer.contentChange,
        writer.linkChange,
        writer.minNewTaskId,
        writer.maxTaskId);
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeRecords() {
    JobState existing = state.findJob(write.getName());
    JobState old = existing == null ? JobState.createEmpty(write.getName()) : existing;
    long nameHash = Digests.hashName(old.name());
    int definitionIndex = hashes.size();
    Job job = old.record();
    if (write.hasJob()) {
      job = write.getJob();
      hashes.addReplacement(nameHash + Digests.JOB_SEED, old.record(), job);
    }
    long digestBeforeVersions = state.digest;
    List<JobVersion> versions = writeVersions(old.versions(), nameHash);
    long versionOffset = state.digest - digestBeforeVersions;
    int slotIndex = hashes.size();
    SlotWriter slots = new SlotWriter(old, nameHash, Invariants.indexEndReasons(write));
    for (int index = 0; index < write.getPutSlotsCount(); index++) {
      Slot slot = write.getPutSlots(index);
      slots.replaceSlot(slot.getIndex(), slot);
    }
    for (int index = 0; index < write.getDeletedSlotIndexesCount(); index++) {
      slots.replaceSlot(write.getDeletedSlotIndexes(index), null);
    }
    if (write.getDeleteJob()) {
      slots.slots.toList().forEach(slot -> slots.replaceSlot(slot.getIndex(), null));
    }
    if (slots.isDestructive) {
      hashes.addRead(old.record());
      hashes.addRead(old.findVersion(old.record().getVersion()));
    }
    write.getPutVersionsList().forEach(version -> addReadsOfVersion(old, version));
    JobState updated =
        new JobState(
            old.name(),
            job,
            versions,
            slots.slots,
            slots.summary,
            slots.volumes,
            hashes.addChecksumUpdate(old.checksum(), versionOffset, definitionIndex, slotIndex));
    if (write.getDeleteJob()) {
      state.digest -= Digests.hashJob(updated);
      if (existing != null) {
        replaceJob(existing, null, /* recordsChanged= */ true, slots.changesUsage);
      }
      return;
    }
    // A job that is already damaged must still take its workers' reports.
    boolean mustBeIntact = write.hasJob() || old.isVisible() || old.slots().size() == 0;
    if (checked
        && mustBeIntact
        && !job.getPurged()
        && job.getQuarantineReason().isEmpty()
        && !updated.isVisible()) {
      throw new InvariantViolationException(
          "job=%s lacks its record or the spec of version=%d", old.name(), job.getVersion());
    }
    replaceJob(
        existing,
        updated,
        existing == null
            || write.hasJob()
            || versions != old.versions()
            || updated.hasVolumes() != old.hasVolumes()
            || JobLinks.isBeingPurged(updated) != JobLinks.isBeingPurged(old)
            || updated.slots().size() != old.slots().size()
            || (write.getDeletedSlotIndexesCount() > 0
                && updated.slots().findLastKey() != old.slots().findLastKey()),
        slots.changesUsage);
  }

  /** Records the versions from which the leader may have copied the spec of {@code version}. */
  private void addReadsOfVersion(JobState old, JobVersion version) {
    hashes.addRead(old.findVersion(old.record().getVersion()));
    hashes.addRead(old.findVersion(version.getRevertedToVersion()));
    String templateName = JobSpecs.findTemplateName(old.name());
    JobState template = templateName == null ? null : state.findJob(templateName);
    if (template != null) {
      hashes.addRead(template.findVersion(template.record().getVersion()));
    }
  }

  private List<JobVersion> writeVersions(List<JobVersion> old, long nameHash) {
    if (write.getPutVersionsCount() + write.getDeletedVersionsCount() == 0
        && !write.getDeleteJob()) {
      return old;
    }
    VersionWriter writer = new VersionWriter(nameHash, old, hashes);
    List<JobVersion> versions = writer.writeVersions(write);
    state.digest += writer.addedDigest;
    StateBudget.chargeVersions(state, write.getName(), writer.addedChargeBytes, old, versions);
    contentChange = ContentChange.compareVersions(old, versions, writer.contents);
    return versions;
  }

  @SuppressWarnings("ReferenceEquality")
  private void replaceJob(
      @Nullable JobState old,
      @Nullable JobState updated,
      boolean recordsChanged,
      boolean slotUsageChanged) {
    JobLinks oldLinks = state.jobLinks;
    state.replaceJob(old, updated, recordsChanged, slotUsageChanged);
    if (state.jobLinks != oldLinks) {
      linkChange = new IndexUpdate.LinkChange(write.getName(), old, updated);
    }
  }

  /** Writes the slots of one job, and lists the updates of their workers. */
  private final class SlotWriter {
    private final String jobName;
    private final long seed;
    private final Long2ObjectMap<StopReason> endReasons;
    private final IntTrie<Slot> originalSlots;
    private IntTrie<Slot> slots;
    private @Nullable JobSummary summary;
    private VolumeIndex volumes;
    private boolean isDestructive;

    /** Changes of two slots may cancel in the job's totals, but not in its quota usage. */
    private boolean changesUsage;

    SlotWriter(JobState job, long nameHash, Long2ObjectMap<StopReason> endReasons) {
      this.jobName = job.name();
      this.seed = nameHash + Digests.SLOT_SEED;
      this.endReasons = endReasons;
      this.originalSlots = job.slots();
      this.slots = job.slots();
      this.summary = job.storedSummary();
      this.volumes = job.volumes();
    }

    void replaceSlot(int index, @Nullable Slot newSlot) {
      Slot oldSlot = slots.get(index);
      if (checked) {
        Invariants.checkSlotWrite(state, transaction, endReasons, lastTaskId, oldSlot, newSlot);
      }
      slots = slots.with(index, newSlot, originalSlots);
      volumes = volumes.replaceSlot(oldSlot, newSlot);
      hashes.addReplacement(seed, oldSlot, newSlot);
      state.countSlot(oldSlot, newSlot);
      addReadsOfStop(oldSlot, newSlot);
      updateSummary(oldSlot, newSlot);
      int newCount = Slots.countLiveTasks(newSlot);
      for (int position = 0; position < newCount; position++) {
        Task task = Slots.getLiveTask(newSlot, position);
        maxTaskId = Math.max(maxTaskId, task.getId());
        if (checked && Slots.findTask(oldSlot, task.getId()) == null) {
          minNewTaskId = Math.min(minNewTaskId, task.getId());
        }
        if (!containsWorker(newSlot, position, task.getWorkerId())) {
          updateWorker(task.getWorkerId(), oldSlot, newSlot);
        }
      }
      for (int position = 0; position < Slots.countLiveTasks(oldSlot); position++) {
        int workerId = Slots.getLiveTask(oldSlot, position).getWorkerId();
        if (!containsWorker(newSlot, newCount, workerId)) {
          updateWorker(workerId, oldSlot, null);
        }
      }
    }

    private void updateSummary(@Nullable Slot oldSlot, @Nullable Slot newSlot) {
      if (summary == null) {
        changesUsage = true;
        return;
      }
      JobSummary updated = summary.replaceSlot(oldSlot, newSlot);
      changesUsage |= !updated.hasSameUsage(summary);
      summary = updated;
    }

    /** Records what a stop was decided on, if the write orders one or deletes the slot. */
    private void addReadsOfStop(@Nullable Slot oldSlot, @Nullable Slot newSlot) {
      if (oldSlot == null || Slots.isStopping(oldSlot.getTask())) {
        return;
      }
      Task task = Slots.findTask(newSlot, oldSlot.getTask().getId());
      if (task != null && Slots.isStopping(task)) {
        if (!FeatureLevels.hasLevel4(state) || mayDependOnWorker(task.getStopReason())) {
          WorkerState worker = state.findWorker(task.getWorkerId());
          hashes.addRead(worker == null ? null : worker.worker());
        }
        isDestructive = true;
      }
      isDestructive |= newSlot == null;
    }

    /** The job's record and version alone require these stops. See journal/parallel-apply.md. */
    private static boolean mayDependOnWorker(StopReason reason) {
      return reason != StopReason.UPDATED && reason != StopReason.JOB_STOPPED;
    }

    /** Returns whether one of the first {@code count} live tasks is on {@code workerId}. */
    private static boolean containsWorker(@Nullable Slot slot, int count, int workerId) {
      for (int position = 0; position < count; position++) {
        if (Slots.getLiveTask(slot, position).getWorkerId() == workerId) {
          return true;
        }
      }
      return false;
    }

    private void updateWorker(int workerId, @Nullable Slot oldSlot, @Nullable Slot newSlot) {
      workerUpdates.add(
          new IndexUpdate.WorkerUpdate(workerId, jobName, oldSlot, newSlot, sequence));
    }
  }
}
