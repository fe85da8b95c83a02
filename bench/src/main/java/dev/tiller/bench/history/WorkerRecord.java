package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceEvent.AddWorkers;
import dev.tiller.bench.trace.TraceJob;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A worker; {@code index} is its position in {@link History#workers}. */
public record WorkerRecord(int index, String name, AddWorkers group, long addedUs) {
  /** Evaluates datacenters and constraints, independently of the scheduler's code. */
  public boolean isEligibleFor(TraceJob job) {
    return (job.datacenters().isEmpty() || job.datacenters().contains(group.datacenter()))
        && job.constraints().stream().allMatch(this::satisfiesConstraint);
  }

  private boolean satisfiesConstraint(TraceConstraint constraint) {
    String actual = findAttribute(constraint.parseAttribute());
    List<String> values = constraint.parseValues();
    return switch (constraint.parseOperator()) {
      case EQUAL, IN -> actual != null && values.contains(actual);
      case NOT_EQUAL -> actual == null || !values.contains(actual);
      case REGEXP -> actual != null && Pattern.compile(values.getFirst()).matcher(actual).find();
      case DISTINCT_HOSTS, UNRECOGNIZED -> true;
    };
  }

  private @Nullable String findAttribute(String attribute) {
    return switch (attribute) {
      case "name" -> name;
      case "datacenter" -> group.datacenter();
      default -> attribute.startsWith("meta.") ? group.meta().get(attribute.substring(5)) : null;
    };
  }
}
