package dev.tiller.core.state;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.BudgetShares;
import dev.tiller.core.model.DeviceLimits;
import dev.tiller.core.model.Export;
import dev.tiller.core.model.IdempotencyRecordOrBuilder;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.TagChange;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Worker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the records take. A job is charged for all its slots from its admission, so
 * placing and replacing its tasks never needs more, and likewise for whatever else cannot be
 * refused: stops, scale-downs and automatic reverts. See journal/state-budget.md.
 */
public final class StateBudget {
  /** For connections, requests and events, which have their own bounds. */
  private static final long RESERVED_HEAP_BYTES = 256 << 20;

  /**
   * A reload holds two states, and a leader one state and its indexes of waiting jobs. The
   * collector needs the remainder.
   */
  private static final int BUDGET_PERCENT = 40;

  private static final long MIN_BUDGET_BYTES = 16 << 20;

  /** A slot with a task, its successor and the end of an earlier one, and a worker's entry. */
  private static final int SLOT_BYTES = 448;

  /** So much of a task's failure text or activity is always stored. */
  public static final int MIN_TEXT_LENGTH = 64;

  private static final long TASK_BYTES = 192;
  private static final long TASK_END_BYTES = 320;
  private static final long PORT_BYTES = 16;
  private static final long DEVICE_BYTES = 320;
  private static final int JOB_BYTES = 768;

  /** The newest version of a revision, without the parts of its spec. */
  private static final int REVISION_BYTES = 384;

  /**
   * The other versions that a history can hold, without the parts of their specs. A job is charged
   * for them from its admission, so a stop or a scale-down adds nothing.
   */
  private static final int HISTORY_BYTES = 6 * 224;

  private static final int CHUNK_BYTES = 80;
  private static final int TOKEN_BYTES = 512;

  /** Includes its sessions in a gateway. */
  private static final int WORKER_BYTES = 2048;

  private static final long UNCLAIMED_VOLUME_BYTES = 384;
  private static final long LOST_TASK_BYTES = 192;
  public static final int IDEMPOTENCY_RECORD_BYTES = 160;

  /** Each of the two generations of idempotency records may take this much beside the budget. */
  private static final int GENERATION_PERCENT = 10;

  private StateBudget() {}

  /** Returns the charge that a server with a heap of {@code heapBytes} can hold and reload. */
  public static long computeBudgetBytes(long heapBytes) {
    return Math.max(MIN_BUDGET_BYTES, (heapBytes - RESERVED_HEAP_BYTES) / 100 * BUDGET_PERCENT);
  }

  public static long getChargeBytes(ClusterState state) {
    return state.recordChargeBytes
        + state.slotGrowthBytes
        + state.contents.getByteCount()
        + state.contents.getChunkCount() * CHUNK_BYTES
        + state.secrets.getChargeBytes()
        + state.releases.getChargeBytes()
        + state.chargeBitsPerWorker * state.workers.size() / Byte.SIZE;
  }

  public static boolean isExhausted(ClusterState state) {
    long budgetBytes = state.clusterInfo.getStateBudgetBytes();
    return budgetBytes != 0 && getChargeBytes(state) >= budgetBytes;
  }

  /**
   * Returns why the change from {@code before} to {@code after} must be refused, or null. A change
   * that does not raise the charge passes also beyond the budget.
   */
  public static @Nullable String findRefusal(ClusterState before, ClusterState after) {
    long budgetBytes = after.clusterInfo.getStateBudgetBytes();
    long chargeBytes = getChargeBytes(after);
    long addedBytes = chargeBytes - getChargeBytes(before);
    if (budgetBytes == 0 || chargeBytes <= budgetBytes || addedBytes <= 0) {
      return null;
    }
    return ("the state budget is exhausted: this change needs %d bytes, and %d of %d bytes are in"
            + " use; purge or scale down jobs, or give every server a larger heap")
        .formatted(addedBytes, chargeBytes - addedBytes, budgetBytes);
  }

  /**
   * The same for a change of the job or secret {@code qualifiedName}. While several namespaces
   * exist, it is also refused beyond the share of its namespace.
   */
  public static @Nullable String findRefusal(
      ClusterState before, ClusterState after, String qualifiedName) {
    String refusal = findRefusal(before, after);
    long budgetBytes = after.clusterInfo.getStateBudgetBytes();
    long chargeBytes = getChargeBytes(after);
    long addedBytes = chargeBytes - getChargeBytes(before);
    if (refusal != null
        || budgetBytes == 0
        || addedBytes <= 0
        || !after.namespaces.hasSeveralNamespaces()) {
      return refusal;
    }
    String name = Namespaces.getNamespace(qualifiedName);
    NamespaceCharge charge = after.namespaceCharges.getOrDefault(name, NamespaceCharge.NONE);
    long namespaceBytes =
        Math.min(
            chargeBytes,
            charge.bytes() + charge.bitsPerWorker() * after.workers.size() / Byte.SIZE);
    return BudgetShares.isWithinShare(namespaceBytes, addedBytes, budgetBytes - chargeBytes)
        ? null
        : ("namespace=%s has exhausted its share of the state budget: this change needs %d bytes, and"
                + " it would hold %d of %d bytes; purge or scale down its jobs, or give every server a larger heap")
            .formatted(name, addedBytes, namespaceBytes, budgetBytes);
  }

  /**
   * Returns whether no limit of the budget can refuse or shorten anything if {@code factor} forks
   * of {@code base} each grow as much as {@code fork} has.
   */
  public static boolean hasRoom(ClusterState base, ClusterState fork, int factor) {
    long budgetBytes = base.clusterInfo.getStateBudgetBytes();
    long baseBytes = getChargeBytes(base);
    long addedBytes = factor * (getChargeBytes(fork) - baseBytes);
    if (budgetBytes == 0 || addedBytes <= 0) {
      return true;
    }
    // The strictest case: one namespace holds everything, and the growth is that of slots.
    long chargeBytes = baseBytes + addedBytes;
    return addedBytes <= getSlotGrowthAllowance(base)
        && (!base.namespaces.hasSeveralNamespaces()
            || BudgetShares.isWithinShare(chargeBytes, addedBytes, budgetBytes - chargeBytes));
  }

  /** Returns a state for {@link #findRefusal} only. The keys are qualified names. */
  public static ClusterState addCharges(ClusterState state, Map<String, Long> addedBytesByName) {
    ClusterState charged = new ClusterState(state);
    addedBytesByName.forEach((name, addedBytes) -> {
      charged.recordChargeBytes += addedBytes;
      chargeNamespace(charged, name, addedBytes, 0);
    });
    return charged;
  }

  /** Returns the size at which a generation of idempotency records must end, whatever its age. */
  public static long getMaxGenerationBytes(ClusterState state) {
    long budgetBytes = state.clusterInfo.getStateBudgetBytes();
    return budgetBytes > 0 ? budgetBytes / 100 * GENERATION_PERCENT : Long.MAX_VALUE;
  }

  public static long chargeIdempotencyRecord(IdempotencyRecordOrBuilder record) {
    int textLength =
        record.getResult().getMessage().length() + record.getResult().getJobName().length();
    return IDEMPOTENCY_RECORD_BYTES
        + record.getResult().getReply().size()
        + (textLength == 0 ? 0 : SpecPart.ELEMENT_BYTES + 2L * textLength);
  }

  /**
   * Returns how many bytes slots may still gain in long texts and further predecessors. Those get
   * at most half of what is free, so that they never exhaust the budget.
   */
  public static long getSlotGrowthAllowance(ClusterState state) {
    long budgetBytes = state.clusterInfo.getStateBudgetBytes();
    return budgetBytes == 0
        ? Long.MAX_VALUE
        : (budgetBytes - getChargeBytes(state) - state.slotGrowthBytes) / 2;
  }

  /** Only views read a worker's records of lost tasks, so they share the slots' allowance. */
  public static long getLostTaskAllowance(ClusterState state) {
    return Math.max(0, getSlotGrowthAllowance(state)) / LOST_TASK_BYTES;
  }

  public static long chargeText(int length) {
    return 2L * Math.max(0, length - MIN_TEXT_LENGTH);
  }

  /** Replaces the charge for what a slot holds beyond that of its job's admission. */
  static void chargeSlot(ClusterState state, @Nullable Slot old, @Nullable Slot updated) {
    state.slotGrowthBytes += computeSlotGrowth(updated) - computeSlotGrowth(old);
  }

  private static long computeSlotGrowth(@Nullable Slot slot) {
    long byteCount =
        slot == null
            ? 0
            : chargeText(TaskTextLengths.getDetailLength(slot.getLastEnd()))
                + chargeText(TaskTextLengths.getDetailLength(slot.getDownload()));
    for (int index = 0; slot != null && index < slot.getEarlierFailuresCount(); index++) {
      byteCount +=
          TASK_END_BYTES
              + chargeText(TaskTextLengths.getDetailLength(slot.getEarlierFailures(index)));
    }
    for (int position = 0; position < Slots.countLiveTasks(slot); position++) {
      byteCount += chargeText(TaskTextLengths.getActivityLength(Slots.getLiveTask(slot, position)));
      byteCount += position < 2 ? 0 : TASK_BYTES;
    }
    return byteCount;
  }

  /** Replaces the charge for the record and slots of the job {@code name}. */
  public static void chargeJob(
      ClusterState state, String name, @Nullable JobState old, @Nullable JobState updated) {
    NamespaceCharge removed = computeJobCharge(old);
    NamespaceCharge added = computeJobCharge(updated);
    long addedBytes = added.bytes() - removed.bytes();
    long addedBitsPerWorker = added.bitsPerWorker() - removed.bitsPerWorker();
    state.recordChargeBytes += addedBytes;
    state.chargeBitsPerWorker += addedBitsPerWorker;
    chargeNamespace(state, name, addedBytes, addedBitsPerWorker);
  }

  /** {@code addedSpecBytes} is the change of {@link #chargeVersion} over the job's versions. */
  public static void chargeVersions(
      ClusterState state,
      String name,
      long addedSpecBytes,
      List<JobVersion> old,
      List<JobVersion> updated) {
    state.recordChargeBytes += addedSpecBytes;
    chargeNamespace(
        state, name, addedSpecBytes + sumContentBytes(updated) - sumContentBytes(old), 0);
  }

  /** Counts consecutive versions with the same content once. */
  private static long sumContentBytes(List<JobVersion> versions) {
    long byteCount = 0;
    ByteString previousIds = ByteString.EMPTY;
    for (int index = 0; index < versions.size(); index++) {
      TaskTemplate task = versions.get(index).getSpec().getTask();
      byteCount += task.getContentIds().equals(previousIds) ? 0 : task.getContentBytes();
      previousIds = task.getContentIds();
    }
    return byteCount;
  }

  /** {@code qualifiedName} is that of a job or a secret. */
  public static void chargeNamespace(
      ClusterState state, String qualifiedName, long addedBytes, long addedBitsPerWorker) {
    if (addedBytes == 0 && addedBitsPerWorker == 0) {
      return;
    }
    addCharge(state, Namespaces.getNamespace(qualifiedName), addedBytes, addedBitsPerWorker);
  }

  /** Adds to {@code state} what the charges gained from {@code before} to {@code after}. */
  static void addChargeChanges(ClusterState state, ClusterState before, ClusterState after) {
    state.recordChargeBytes += after.recordChargeBytes - before.recordChargeBytes;
    state.slotGrowthBytes += after.slotGrowthBytes - before.slotGrowthBytes;
    state.chargeBitsPerWorker += after.chargeBitsPerWorker - before.chargeBitsPerWorker;
    after.namespaceCharges.forEachChange(
        before.namespaceCharges,
        (name, old, updated) -> {
          NamespaceCharge removed = Objects.requireNonNullElse(old, NamespaceCharge.NONE);
          NamespaceCharge added = Objects.requireNonNullElse(updated, NamespaceCharge.NONE);
          addCharge(
              state,
              name,
              added.bytes() - removed.bytes(),
              added.bitsPerWorker() - removed.bitsPerWorker());
        });
  }

  private static void addCharge(
      ClusterState state, String namespace, long addedBytes, long addedBitsPerWorker) {
    NamespaceCharge old = state.namespaceCharges.getOrDefault(namespace, NamespaceCharge.NONE);
    var charge =
        new NamespaceCharge(old.bytes() + addedBytes, old.bitsPerWorker() + addedBitsPerWorker);
    state.namespaceCharges =
        state.namespaceCharges.with(namespace, charge.equals(NamespaceCharge.NONE) ? null : charge);
  }

  /**
   * Returns whether a record for the slot {@code index} adds nothing to the charge of {@code job}.
   */
  static boolean isSlotCharged(JobState job, int index) {
    if (job.slots().get(index) != null) {
      return true;
    } else if (!job.isVisible()
        || job.record().getStopped()
        || JobSpecs.isTemplate(job.getSpec())) {
      return false;
    }
    return job.getSpec().getType() == JobType.SYSTEM
        || index < countSlots(job.record(), job.getSpec());
  }

  private static NamespaceCharge computeJobCharge(@Nullable JobState job) {
    if (job == null) {
      return NamespaceCharge.NONE;
    }
    Job record = job.record();
    JobVersion current = job.findVersion(record.getVersion());
    JobSpec spec = current == null ? JobSpec.getDefaultInstance() : current.getSpec();
    // A finished job keeps its charge: a scale-down, which must add nothing, can resume it.
    boolean active = !record.getStopped() && !record.getPurged() && !JobSpecs.isTemplate(spec);
    // A system job can have more slots than there are workers, and its stop must add nothing.
    boolean isSystemJob = spec.getType() == JobType.SYSTEM && (active || job.slots().size() > 0);
    // A scale-up fills the gaps below the slots that are still stopping.
    long slotCount =
        active
            ? Math.max(job.slots().findLastKey() + 1L, countSlots(record, spec))
            : job.slots().size();
    // Any slot may still run an earlier version, or be given one.
    long slotBytes = SLOT_BYTES;
    boolean limitsWorkers = false;
    for (JobVersion version : job.versions()) {
      slotBytes = Math.max(slotBytes, chargeAdmittedSlot(version.getSpec()));
      Placement placement = version.getSpec().getPlacement();
      limitsWorkers |= placement.getConstraintsCount() + placement.getDatacentersCount() > 0;
    }
    long bytes = isSystemJob ? 0 : slotCount * slotBytes;
    long bytesPerWorker = isSystemJob ? slotBytes : 0;
    JobVersion stable = active ? findRevertVersion(job, spec) : null;
    if (stable != null) {
      if (stable.getSpec().getType() == JobType.SYSTEM) {
        bytesPerWorker = slotBytes;
      } else {
        bytes = Math.max(bytes, countRevertSlots(job, stable) * slotBytes);
      }
      bytes += chargeRevertVersion(job, stable);
    }
    bytes += chargeEarlierRoutes(job, spec);
    for (TagChange change : record.getTagChangesList()) {
      bytes += 2L * (SpecPart.ELEMENT_BYTES + change.getTag().length());
    }
    bytes += 2L * (job.name().length() + Long.BYTES * record.getWaitingLaunchesAtMsCount());
    // While a job is blocked, the leader has a bit for each worker, unless its class is shared.
    long classBits = active && limitsWorkers ? 1 : 0;
    return new NamespaceCharge(
        JOB_BYTES + HISTORY_BYTES + bytes, bytesPerWorker * Byte.SIZE + classBits);
  }

  /**
   * The routes since the stable version are claimed in the importers of {@code current}, which may
   * be more than those for which their own versions are charged.
   */
  private static long chargeEarlierRoutes(JobState job, JobSpec current) {
    int importerCount = current.getExport().getNamespacesCount();
    if (importerCount < 2) {
      return 0;
    }
    return job.versions().stream()
        .filter(version -> version.getVersion() >= job.record().getStableVersion())
        .map(version -> version.getSpec().getExport())
        .filter(export ->
            export.getClaimedRoutesCount() > 0 && export.getNamespacesCount() < importerCount)
        .distinct()
        .mapToLong(export -> chargeForImporters(export, current) - SpecPart.chargeExport(export))
        .sum();
  }

  /** Returns the charge of {@code export} if it had the namespaces of {@code current}. */
  private static long chargeForImporters(Export export, JobSpec current) {
    return SpecPart.chargeExport(
        export.toBuilder()
            .clearNamespaces()
            .addAllNamespaces(current.getExport().getNamespacesList())
            .build());
  }

  /** An automatic revert cannot be refused, so the job is charged for it while it may happen. */
  private static @Nullable JobVersion findRevertVersion(JobState job, JobSpec spec) {
    Rollout.Status status = job.record().getRollout().getStatus();
    if (!spec.getUpdate().getAutoRevert()
        || status == Rollout.Status.SUCCEEDED
        || status == Rollout.Status.FAILED) {
      return null;
    }
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return stable == null || stable.getRevision() == job.getCurrentVersion().getRevision()
        ? null
        : stable;
  }

  /**
   * Bounds {@link #chargeVersion} of a revert. Its only new part is an export, with the namespaces
   * of the current version, and the routes of {@code stable} or a later one.
   */
  private static long chargeRevertVersion(JobState job, JobVersion stable) {
    JobSpec current = job.getSpec();
    long exportBytes = 0;
    for (JobVersion version : job.versions()) {
      if (current.hasExport() && version.getVersion() >= stable.getVersion()) {
        exportBytes =
            Math.max(exportBytes, chargeForImporters(version.getSpec().getExport(), current));
      }
    }
    // A revert that continues a restart has a new revision, and can be reverted once more.
    int revertCount = job.record().getRollout().getFailedVersion() == 0 ? 2 : 1;
    return revertCount * (REVISION_BYTES + exportBytes);
  }

  /** A revert takes each setting from {@code stable} or from a later version. */
  private static long countRevertSlots(JobState job, JobVersion stable) {
    int count = 0;
    int maxSurge = 0;
    boolean surgesAfterSilence = false;
    for (JobVersion version : job.versions()) {
      if (version.getVersion() >= stable.getVersion()) {
        count = Math.max(count, version.getSpec().getCount());
        maxSurge = Math.max(maxSurge, version.getSpec().getUpdate().getMaxSurge());
        surgesAfterSilence |= version.getSpec().getSurgeAfterMs() > 0;
      }
    }
    return countSlots(count, maxSurge, surgesAfterSilence);
  }

  /** Includes the slots that a revert restores once the quota allows it. */
  private static long countSlots(Job record, JobSpec spec) {
    return countSlots(
        Math.max(spec.getCount(), record.getDeferredCount()),
        Math.max(spec.getUpdate().getMaxSurge(), record.getDeferredMaxSurge()),
        spec.getSurgeAfterMs() > 0);
  }

  private static long countSlots(int count, int maxSurge, boolean surgesAfterSilence) {
    return (surgesAfterSilence ? 2L : 1L) * count + maxSurge;
  }

  private static long chargeAdmittedSlot(JobSpec spec) {
    Resources resources = spec.getTask().getResources();

    return SLOT_BYTES
        + PORT_BYTES * resources.getPortNamesCount()
        + DEVICE_BYTES
            * (DeviceLimits.countDevices(resources) + resources.getClusterResourcesCount());
  }

  /**
   * Returns what {@code version} adds to the charge of a job whose other versions are {@code
   * others}. The sum over a job's versions does not depend on their order.
   */
  public static long chargeVersion(JobVersion version, List<JobVersion> others) {
    long byteCount = REVISION_BYTES;
    for (int index = others.size() - 1; index >= 0 && byteCount > 0; index--) {
      byteCount = others.get(index).getRevision() == version.getRevision() ? 0 : byteCount;
    }
    for (SpecPart<?> part : SpecPart.ALL) {
      if (part.findEqualValue(version.getSpec(), others) < 0) {
        byteCount += part.chargeValue(version.getSpec());
      }
    }
    return byteCount;
  }

  public static long chargeToken(@Nullable Token token) {
    return token == null
        ? 0
        : TOKEN_BYTES
            + 2L * token.getSerializedSize()
            + (long) SpecPart.ELEMENT_BYTES * token.getNamespacesCount();
  }

  /** A gateway holds a second copy of the attributes. */
  public static long chargeWorker(@Nullable Worker worker) {
    return worker == null
        ? 0
        : WORKER_BYTES
            + 2L * worker.getInfo().getSerializedSize()
            + 6L
                * SpecPart.ELEMENT_BYTES
                * (worker.getInfo().getAttributesCount() + worker.getInfo().getDevicesCount())
            + UNCLAIMED_VOLUME_BYTES * worker.getUnclaimedVolumesCount()
            + LOST_TASK_BYTES * worker.getLostTasksCount();
  }
}
