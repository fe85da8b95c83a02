package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.collect.ImmutableBiMap;
import com.google.re2j.PatternSyntaxException;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.Constraint.Operator;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.TaskTemplate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the fields of a job that select workers. */
final class PlacementParser {
  static final ImmutableBiMap<String, Operator> OPERATORS =
      ImmutableBiMap.of(
          "=",
          Operator.EQUAL,
          "!=",
          Operator.NOT_EQUAL,
          "in",
          Operator.IN,
          "regexp",
          Operator.REGEXP,
          "distinct_hosts",
          Operator.DISTINCT_HOSTS);

  private static final List<String> DETECTED_ATTRIBUTES =
      List.of("name", "datacenter", "driver", "cgroups", "os", "arch", "version");
  private static final Pattern PREFIXED_ATTRIBUTE =
      Pattern.compile("(meta|device)\\.[A-Za-z0-9._/-]{1,128}");
  private static final int MAX_VALUE_BYTES = 256;
  private static final int MAX_REPETITION_COUNT = 1000;
  private static final int MAX_REGEXP_INSTRUCTIONS = 500;
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d{1,9}),?}");
  private static final Pattern CASE_INSENSITIVE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern NON_ASCII = Pattern.compile("[^\\x00-\\x7f]|\\\\x\\{");

  private PlacementParser() {}

  static Placement parsePlacement(JobDefinition job, TaskTemplate task) {
    return Placement.newBuilder()
        .addAllDatacenters(
            Fields.parseSet(
                "datacenters", job.datacenters(), 1000, PlacementParser::parseDatacenter))
        .addAllConstraints(
            Fields.parseList(
                "constraints", job.constraints(), 32, PlacementParser::parseConstraint))
        .addAllConstraints(Capabilities.listImpliedConstraints(task))
        .setSpread(job.spread() == null ? "" : parseAttribute("spread", job.spread()))
        .build();
  }

  /** A trailing {@code *} stands for any suffix. */
  private static String parseDatacenter(String field, @Nullable String text) {
    String name = Fields.requirePresent(field, text);
    if (!name.equals("*")) {
      Fields.parseName(field, name.endsWith("*") ? name.substring(0, name.length() - 1) : name);
    }
    return name;
  }

  static Constraint parseConstraint(String field, JobDefinition.Constraint constraint) {
    String name = constraint.operator() == null ? "=" : constraint.operator();
    Operator operator = OPERATORS.get(name);
    if (operator == null) {
      throw new InvalidFieldException(
          field + ".operator",
          "expected one of %s, found %s"
              .formatted(String.join(", ", OPERATORS.keySet()), quoteValue(name)));
    }
    Constraint.Builder builder = Constraint.newBuilder().setOperator(operator);
    String unused = "does not apply to operator " + name;
    if (operator == Operator.DISTINCT_HOSTS) {
      Fields.requireAbsent(field + ".attribute", constraint.attribute(), unused);
      Fields.requireAbsent(field + ".value", constraint.value(), unused);
      Fields.requireAbsent(field + ".values", constraint.values(), unused);
      return builder.build();
    }
    builder.setAttribute(parseAttribute(field + ".attribute", constraint.attribute()));
    if (operator == Operator.IN) {
      Fields.requireAbsent(field + ".value", constraint.value(), unused + "; write values: [a, b]");
      builder.addAllValues(
          Fields.parseSet(
              field + ".values", constraint.values(), 1000, PlacementParser::parseValue));
      if (builder.getValuesCount() == 0) {
        throw new InvalidFieldException(field + ".values", "must list at least one value");
      }
      return builder.build();
    }
    Fields.requireAbsent(field + ".values", constraint.values(), unused + "; use value");
    String value = parseValue(field + ".value", constraint.value());
    if (operator == Operator.REGEXP) {
      checkRegexp(field + ".value", value);
    }
    return builder.addValues(value).build();
  }

  private static String parseValue(String field, @Nullable String value) {
    return Fields.parseText(field, Fields.requirePresent(field, value), MAX_VALUE_BYTES);
  }

  /** Also accepts Nomad's spelling, "${meta.rack}". */
  static String parseAttribute(String field, @Nullable String text) {
    String attribute = Fields.requirePresent(field, text);
    if (attribute.startsWith("${") && attribute.endsWith("}")) {
      attribute = attribute.substring(2, attribute.length() - 1);
    }
    if (!DETECTED_ATTRIBUTES.contains(attribute)
        && !PREFIXED_ATTRIBUTE.matcher(attribute).matches()) {
      throw new InvalidFieldException(
          field,
          "expected meta.KEY, device.KIND.KEY or one of %s, found %s"
              .formatted(String.join(", ", DETECTED_ATTRIBUTES), quoteValue(text)));
    }
    return attribute;
  }

  /**
   * RE2J matches in linear time, but its compiler has no limits, so the first two checks precede
   * it.
   */
  private static void checkRegexp(String field, String expression) {
    if (estimateRepetitionCount(expression) > MAX_REPETITION_COUNT) {
      throw new InvalidFieldException(
          field, "nested repetition counts multiply to more than " + MAX_REPETITION_COUNT);
    }
    // Case folding in RE2J 1.8 does not terminate for some letters, such as U+1C80.
    if (CASE_INSENSITIVE_FLAG.matcher(expression).find() && NON_ASCII.matcher(expression).find()) {
      throw new InvalidFieldException(field, "a case-insensitive regexp must be ASCII");
    }
    int instructionCount;
    try {
      instructionCount = com.google.re2j.Pattern.compile(expression).programSize();
    } catch (PatternSyntaxException invalid) {
      throw new InvalidFieldException(
          field,
          "invalid RE2 regexp: %s: %s"
              .formatted(invalid.getDescription(), quoteValue(invalid.getPattern())));
    }
    if (instructionCount > MAX_REGEXP_INSTRUCTIONS) {
      throw new InvalidFieldException(
          field,
          "the regexp compiles to %d instructions; the limit is %d"
              .formatted(instructionCount, MAX_REGEXP_INSTRUCTIONS));
    }
  }

  /** Returns an upper bound: only a repeated group can contain, and so multiply, a repetition. */
  private static double estimateRepetitionCount(String expression) {
    double groupProduct = 1;
    double largestAtomCount = 1;
    for (Matcher matcher = REPETITION.matcher(expression); matcher.find(); ) {
      int count = Math.max(1, Integer.parseInt(matcher.group(1)));
      // An empty \Q\E can stand between a group and its repetition count.
      if (expression.startsWith(")", matcher.start() - 1)
          || expression.startsWith("\\E", matcher.start() - 2)) {
        groupProduct *= count;
      } else {
        largestAtomCount = Math.max(largestAtomCount, count);
      }
    }
    return groupProduct * largestAtomCount;
  }
}
