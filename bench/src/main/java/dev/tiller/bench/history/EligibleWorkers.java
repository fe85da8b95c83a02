package dev.tiller.bench.history;

import dev.tiller.bench.trace.TraceConstraint;
import dev.tiller.bench.trace.TraceJob;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates datacenters and constraints, independently of the scheduler's code. Thread-safe. */
final class EligibleWorkers {
  private record Rules(List<String> datacenters, List<TraceConstraint> constraints) {}

  private final List<WorkerRecord> workers;
  private final Map<Rules, BitSet> indexesByRules = new ConcurrentHashMap<>();

  EligibleWorkers(List<WorkerRecord> workers) {
    this.workers = List.copyOf(workers);
  }

  BitSet findIndexes(TraceJob job) {
    return indexesByRules.computeIfAbsent(
        new Rules(job.datacenters(), job.constraints()), this::evaluateRules);
  }

  private BitSet evaluateRules(Rules rules) {
    Predicate<WorkerRecord> isEligible =
        worker ->
            rules.datacenters().isEmpty()
                || rules.datacenters().contains(worker.group().datacenter());
    for (TraceConstraint constraint : rules.constraints()) {
      isEligible = isEligible.and(compileConstraint(constraint));
    }
    var indexes = new BitSet();
    workers.stream().filter(isEligible).forEach(worker -> indexes.set(worker.index()));
    return indexes;
  }

  private static Predicate<WorkerRecord> compileConstraint(TraceConstraint constraint) {
    Function<WorkerRecord, @Nullable String> getValue =
        compileAttribute(constraint.parseAttribute());
    List<String> values = constraint.parseValues();
    return switch (constraint.parseOperator()) {
      case EQUAL, IN -> testValue(getValue, values::contains);
      case NOT_EQUAL -> testValue(getValue, values::contains).negate();
      case REGEXP -> testValue(getValue, Pattern.compile(values.getFirst()).asPredicate());
      case DISTINCT_HOSTS, UNRECOGNIZED -> _ -> true;
    };
  }

  private static Predicate<WorkerRecord> testValue(
      Function<WorkerRecord, @Nullable String> getValue, Predicate<String> test) {
    return worker -> {
      String value = getValue.apply(worker);
      return value != null && test.test(value);
    };
  }

  private static Function<WorkerRecord, @Nullable String> compileAttribute(String attribute) {
    if (attribute.startsWith("meta.")) {
      String key = attribute.substring("meta.".length());
      return worker -> worker.group().meta().get(key);
    }
    return switch (attribute) {
      case "name" -> WorkerRecord::name;
      case "datacenter" -> worker -> worker.group().datacenter();
      default -> _ -> null;
    };
  }
}
