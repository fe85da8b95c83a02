package dev.tiller.server.jobspec;

import static java.util.Objects.requireNonNullElse;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobType;
import dev.tiller.core.model.Affinity;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and formats a job's {@code affinities}. */
final class AffinityFields {
  private static final int MAX_AFFINITY_COUNT = 8;
  private static final int DEFAULT_WEIGHT = 50;
  private static final int MAX_WEIGHT = 100;

  private AffinityFields() {}

  static List<Affinity> parseAffinities(@Nullable String jobName, JobDefinition job) {
    List<Affinity> affinities =
        Fields.parseList(
            "affinities",
            job.affinities(),
            MAX_AFFINITY_COUNT,
            (field, affinity) -> parseAffinity(field, affinity, jobName));
    if (job.type() == JobType.SYSTEM && !affinities.isEmpty()) {
      throw new InvalidFieldException(
          "affinities", "do not apply to a system job, which runs on every eligible worker");
    }
    return affinities;
  }

  private static Affinity parseAffinity(
      String field, JobDefinition.Affinity affinity, @Nullable String jobName) {
    int weight =
        Fields.parseInteger(
            field + ".weight", affinity.weight(), DEFAULT_WEIGHT, -MAX_WEIGHT, MAX_WEIGHT);
    if (weight == 0) {
      throw new InvalidFieldException(field + ".weight", "must not be 0");
    }
    Affinity.Builder builder = Affinity.newBuilder().setWeight(weight);
    if (affinity.job() == null) {
      if ("distinct_hosts".equals(affinity.operator())) {
        throw new InvalidFieldException(
            field + ".operator",
            "distinct_hosts is a constraint; tasks prefer different workers by default");
      }
      var condition =
          new JobDefinition.Constraint(
              affinity.attribute(), affinity.operator(), affinity.value(), affinity.values());
      return builder.setCondition(PlacementParser.parseConstraint(field, condition)).build();
    } else if (affinity.job().equals(jobName)) {
      throw new InvalidFieldException(field + ".job", "names the job itself; use spread");
    }
    String unused = "does not apply with job";
    Fields.requireAbsent(field + ".operator", affinity.operator(), unused);
    Fields.requireAbsent(field + ".value", affinity.value(), unused);
    Fields.requireAbsent(field + ".values", affinity.values(), unused);
    String attribute =
        PlacementParser.parseAttribute(
            field + ".attribute", requireNonNullElse(affinity.attribute(), "name"));
    return builder
        .setJobName(Fields.parseName(field + ".job", affinity.job()))
        .setCondition(Constraint.newBuilder().setAttribute(attribute))
        .build();
  }

  static @Nullable List<JobDefinition.Affinity> formatAffinities(JobSpec spec) {
    return JobSpecFormatter.omitEmpty(
        spec.getAffinitiesList().stream().map(AffinityFields::formatAffinity).toList());
  }

  private static JobDefinition.Affinity formatAffinity(Affinity affinity) {
    JobDefinition.Constraint condition = JobSpecFormatter.formatConstraint(affinity.getCondition());
    boolean namesJob = !affinity.getJobName().isEmpty();
    return new JobDefinition.Affinity(
        namesJob ? affinity.getJobName() : null,
        condition.attribute(),
        namesJob ? null : condition.operator(),
        condition.value(),
        condition.values(),
        affinity.getWeight());
  }
}
