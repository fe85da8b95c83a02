package dev.tiller.core.controller.commands;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Slot;
import dev.tiller.core.planner.Occupancies;
import dev.tiller.core.planner.Ranks;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import org.jspecify.annotations.Nullable;

/** Predicts the evaluation that a small job change causes. A wrong one only wastes a search. */
public final class ExpectedEvaluations {
  private static final int MAX_SLOT_COUNT = 128;

  private ExpectedEvaluations() {}

  /** Returns null if {@code command} is not likely to need new workers at once. */
  public static Evaluation.@Nullable Builder predictEvaluation(
      ClusterState state, Command command) {
    JobState job = state.findJob(Commands.getJobName(command));
    JobSpec spec = findNewSpec(state, job, command);
    if (spec == null
        || spec.getType() == JobType.SYSTEM
        || JobSpecs.isTemplate(spec)
        || spec.getDependsOnCount() > 0
        || spec.getParallelism() > 0
        || spec.getGang()
        || Math.max(spec.getCount(), job == null ? 0 : job.slots().size()) > MAX_SLOT_COUNT) {
      return null;
    }
    int taskCount = job == null ? spec.getCount() : countNewTasks(job, spec);
    if (taskCount == 0) {
      return null;
    }
    return Evaluation.newBuilder()
        .setJobName(spec.getName())
        .setRank(Ranks.createRank(spec.getPriority(), false, Ranks.NOT_WAITING))
        .setResources(spec.getTask().getResources())
        .setPlacement(JobSpecs.getEffectivePlacement(spec))
        .addAllAffinities(spec.getAffinitiesList())
        .setTaskCount(taskCount)
        .setSlotCount(spec.getCount())
        .setOccupancy(
            job == null
                ? Occupancy.getDefaultInstance()
                : Occupancies.listTasks(job, spec.getCount()));
  }

  private static @Nullable JobSpec findNewSpec(
      ClusterState state, @Nullable JobState job, Command command) {
    if (command.hasPutJob()) {
      return Submissions.getEffectiveSpec(state, command.getPutJob());
    }
    return command.hasScaleJob() && job != null && job.isVisible()
        ? job.getSpec().toBuilder().setCount(command.getScaleJob().getCount()).build()
        : null;
  }

  /** Counts the slots without a task, and the extra slots of a rollout. */
  private static int countNewTasks(JobState job, JobSpec spec) {
    int vacancyCount = 0;
    for (int index = 0; index < spec.getCount(); index++) {
      Slot slot = job.slots().get(index);
      vacancyCount += slot == null || !slot.hasTask() ? 1 : 0;
    }
    boolean surges =
        spec.getUpdate().getMaxSurge() > 0
            && vacancyCount < spec.getCount()
            && job.isVisible()
            && !job.getSpec().getTask().equals(spec.getTask());
    return vacancyCount + (surges ? Math.min(spec.getUpdate().getMaxSurge(), spec.getCount()) : 0);
  }
}
