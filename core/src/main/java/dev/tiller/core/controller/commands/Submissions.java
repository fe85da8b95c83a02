package dev.tiller.core.controller.commands;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;

/** Fills in what a submission leaves to the job's live state. */
public final class Submissions {
  private Submissions() {}

  /** Returns the spec that {@code command} would store. */
  public static JobSpec getEffectiveSpec(ClusterState state, PutJob command) {
    JobSpec spec = command.getSpec();
    JobState job = state.findVisibleJob(spec.getName());
    if (job == null || job.record().getStopped() || job.getSpec().getType() != spec.getType()) {
      return spec;
    }
    int count = command.getKeepCount() ? job.getSpec().getCount() : spec.getCount();
    long restartId = job.getSpec().getRestartId();
    return count == spec.getCount() && restartId == spec.getRestartId()
        ? spec
        : spec.toBuilder().setCount(count).setRestartId(restartId).build();
  }
}
