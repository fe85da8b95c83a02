package dev.tiller.core.controller;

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
    JobState job = command.getKeepCount() ? state.findVisibleJob(spec.getName()) : null;
    return job == null || job.job().getStopped() || job.getSpec().getType() != spec.getType()
        ? spec
        : spec.toBuilder().setCount(job.getSpec().getCount()).build();
  }
}
