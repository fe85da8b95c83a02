package dev.tiller.server.jobspec;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.UpdatePolicy;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.state.GangPeers;

/** Validates {@code gang} against the fields that treat a job's tasks separately. */
final class GangFields {
  private GangFields() {}

  /** {@code builder} must have the job's other fields. */
  static void parseGang(JobDefinition job, JobSpec.Builder builder) {
    if (!Boolean.TRUE.equals(job.gang())) {
      return;
    }
    int count = builder.getCount();
    refuseIf(builder.getType() == JobType.SYSTEM, "gang", "requires type: service or batch");
    refuseIf(
        count > JobSpecs.MAX_GANG_SIZE,
        "count",
        "is %d, but a gang has at most %d tasks".formatted(count, JobSpecs.MAX_GANG_SIZE));
    refuseIf(
        builder.getParallelism() > 0 && builder.getParallelism() < count,
        "parallelism",
        "is below count=%d, but all tasks of a gang run together".formatted(count));
    String reason = "does not apply to a gang, whose tasks are all replaced together";
    UpdatePolicy update = builder.getUpdate();
    boolean setsMaxParallel = job.update() != null && job.update().maxParallel() != null;
    refuseIf(update.getCanary() > 0, "update.canary", reason);
    refuseIf(update.getMaxSurge() > 0, "update.max_surge", reason);
    refuseIf(
        setsMaxParallel && update.getMaxParallel() > 0 && update.getMaxParallel() < count,
        "update.max_parallel",
        reason);
    refuseIf(builder.getSurgeAfterMs() > 0, "surge_after", reason);
    refuseIf(builder.getMaxUnavailable() != 1, "max_unavailable", reason);
    refuseIf(
        Volumes.hasSlotVolume(builder.build()),
        "volumes",
        "a gang is placed anew at each restart, so it can have only volumes with host_volume");
    for (Variable variable : builder.getTask().getEnvList()) {
      refuseIf(
          variable.getName().startsWith(GangPeers.VARIABLE_NAME),
          "env." + variable.getName(),
          "is set by Tiller in a gang");
    }
    builder.setGang(true).clearParallelism().getUpdateBuilder().setMaxParallel(0);
  }

  private static void refuseIf(boolean condition, String field, String problem) {
    if (condition) {
      throw new InvalidFieldException(field, problem);
    }
  }
}
