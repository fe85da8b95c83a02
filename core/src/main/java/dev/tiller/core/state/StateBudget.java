package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Worker;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the records take. A job is charged for all its slots from its admission, so
 * placing and replacing its tasks never needs more. See journal/state-budget.md.
 */
public final class StateBudget {
  /** For connections, requests and events, which have their own bounds. */
  private static final long RESERVED_HEAP_BYTES = 256 << 20;

  /** A reload holds two states, and the collector needs the remainder. */
  private static final int BUDGET_PERCENT = 40;

  private static final long MIN_BUDGET_BYTES = 16 << 20;

  /** A slot with a task, its successor and the end of an earlier one, and a worker's entry. */
  private static final int SLOT_BYTES = 448;

  private static final long PORT_BYTES = 16;
  private static final int JOB_BYTES = 768;
  private static final int VERSION_BYTES = 384;
  private static final int CHUNK_BYTES = 80;
  private static final int TOKEN_BYTES = 512;

  /** Includes its sessions in a gateway. */
  private static final int WORKER_BYTES = 2048;

  private static final int IDEMPOTENCY_RECORD_BYTES = 152;

  /** Each of the two generations of idempotency records may take this much beside the budget. */
  private static final int GENERATION_PERCENT = 10;

  /** The objects of one string in a list. */
  private static final int ELEMENT_BYTES = 56;

  private StateBudget() {}

  /** Returns the charge that a server with a heap of {@code heapBytes} can hold and reload. */
  public static long computeBudgetBytes(long heapBytes) {
    return Math.max(MIN_BUDGET_BYTES, (heapBytes - RESERVED_HEAP_BYTES) / 100 * BUDGET_PERCENT);
  }

  public static long getChargeBytes(ClusterState state) {
    return state.recordChargeBytes
        + state.contents.getByteCount()
        + state.contents.getChunkCount() * CHUNK_BYTES
        + state.tokens.size() * TOKEN_BYTES
        + state.secrets.getChargeBytes()
        + state.systemSlotChargeBytes * state.workers.size();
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

  /** Returns whether the current generation of idempotency records must end, whatever its age. */
  public static boolean isGenerationFull(ClusterState state) {
    long budgetBytes = state.clusterInfo.getStateBudgetBytes();
    return budgetBytes > 0
        && state.currentGeneration.byteCount() >= budgetBytes / 100 * GENERATION_PERCENT;
  }

  static long chargeIdempotencyRecord(IdempotencyRecord record) {
    int textLength =
        record.getResult().getMessage().length() + record.getResult().getJobName().length();
    return IDEMPOTENCY_RECORD_BYTES + (textLength == 0 ? 0 : ELEMENT_BYTES + 2L * textLength);
  }

  /** Adds the charge for the record and slots of {@code job}, times {@code sign}. */
  static void chargeJob(ClusterState state, @Nullable JobState job, int sign) {
    if (job == null) {
      return;
    }
    Job record = job.job();
    JobSpec spec = job.isVisible() ? job.getSpec() : JobSpec.getDefaultInstance();
    long slotBytes = SLOT_BYTES + PORT_BYTES * spec.getTask().getResources().getPortNamesCount();
    boolean active =
        !record.getStopped() && record.getFinishedAtMs() == 0 && !JobSpecs.isTemplate(spec);
    int extraCount =
        spec.getUpdate().getMaxSurge() + (spec.getSurgeAfterMs() > 0 ? spec.getCount() : 0);
    int slotCount = Math.max(job.slots().size(), active ? spec.getCount() + extraCount : 0);
    if (active && spec.getType() == JobType.SYSTEM) {
      state.systemSlotChargeBytes += sign * slotBytes;
      slotCount = 0;
    }
    state.recordChargeBytes += sign * (JOB_BYTES + slotCount * slotBytes);
  }

  /** A string takes up to two bytes of heap for each serialized one. */
  static long chargeSpec(JobSpec spec) {
    TaskTemplate task = spec.getTask();
    long elementCount =
        task.getCommandCount()
            + 3L * (task.getEnvCount() + task.getFilesCount() + task.getSecretsCount())
            + spec.getTagsCount()
            + task.getResources().getPortNamesCount()
            + 3L * task.getResources().getPortMappingsCount()
            + 4L * (task.getArtifactsCount() + task.getVolumesCount())
            + task.getHealthCheck().getCommandCount()
            + spec.getPlacement().getDatacentersCount()
            + spec.getParameters().getRequiredCount()
            + spec.getParameters().getOptionalCount()
            // Also in the index of dependents, and the children that the job awaits.
            + 6L * spec.getDependsOnCount();
    for (Constraint constraint : spec.getPlacement().getConstraintsList()) {
      elementCount += 3 + constraint.getValuesCount();
    }
    for (AuxiliaryCommand command :
        Iterables.concat(task.getInitCommandsList(), task.getSidecarsList())) {
      elementCount += 4 + command.getCommandCount() + 3L * command.getEnvCount();
    }
    return VERSION_BYTES
        + 2L * spec.getSerializedSize()
        - task.getContentIds().size()
        + elementCount * ELEMENT_BYTES;
  }

  /** A gateway holds a second copy of the attributes. */
  static long chargeWorker(@Nullable Worker worker) {
    return worker == null
        ? 0
        : WORKER_BYTES
            + 2L * worker.getInfo().getSerializedSize()
            + 6L * ELEMENT_BYTES * worker.getInfo().getAttributesCount();
  }
}
