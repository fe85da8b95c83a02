package dev.tiller.core.placement;

import dev.tiller.core.model.JobSpec;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A job's slots that need a worker for one revision.
 *
 * @param spec the spec that those slots are to run, with the job's current priority
 * @param taskCount all such slots, however many
 * @param avoidedWorkerIds used only if a task fits nowhere else
 * @param failedWorkerIds where slots have failed that have one attempt left
 * @param hasVacatedWorker a rollout has ended the task of one of the slots
 * @param isPinned the slots have volumes, and {@code spec} is constrained to their workers
 * @param mayUseWorker for a system job, accepts only the workers of those slots; for another,
 *     rejects those that the job's other slots need
 * @param hasBoundSlot accepts the workers to which a volume or the system job binds one of the
 *     slots; null if none is bound
 * @param reasonSuffix is appended to the job's blocked reason
 */
public record WorkerRequest(
    String jobName,
    long revision,
    JobSpec spec,
    int taskCount,
    List<Integer> avoidedWorkerIds,
    List<Integer> failedWorkerIds,
    boolean hasVacatedWorker,
    boolean isPinned,
    IntPredicate mayUseWorker,
    @Nullable IntPredicate hasBoundSlot,
    String reasonSuffix) {}
