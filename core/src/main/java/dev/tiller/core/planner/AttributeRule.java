package dev.tiller.core.planner;

import com.google.common.base.Ascii;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.HostVolumes;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A test of one attribute of a worker: a job's constraint, or its list of datacenters. */
record AttributeRule(String attribute, Kind kind, List<String> values) {
  enum Kind {
    EQUAL,
    NOT_EQUAL,
    IN,
    /** A value that ends in {@code *} accepts every value that starts with the rest of it. */
    IN_PREFIXES,
    REGEXP,
    /** The attribute lists the namespaces of a host volume, and the only value is the job's. */
    OFFERED_TO
  }

  private static final String NAME_ATTRIBUTE = "name";
  private static final String DATACENTER_ATTRIBUTE = "datacenter";
  private static final int MAX_VALUES_LENGTH = 80;

  static List<AttributeRule> listRules(Placement placement) {
    List<AttributeRule> rules = new ArrayList<>(placement.getConstraintsCount() + 1);
    List<String> datacenters = placement.getDatacentersList();
    if (!datacenters.isEmpty()) {
      Kind kind = Kind.IN;
      for (int index = 0; index < datacenters.size() && kind == Kind.IN; index++) {
        kind = datacenters.get(index).endsWith("*") ? Kind.IN_PREFIXES : Kind.IN;
      }
      rules.add(new AttributeRule(DATACENTER_ATTRIBUTE, kind, datacenters));
    }
    for (Constraint constraint : placement.getConstraintsList()) {
      String attribute = constraint.getAttribute();
      List<String> values = constraint.getValuesList();
      // A malformed constraint, which only a damaged record can hold, matches nothing.
      AttributeRule malformed = new AttributeRule(attribute, Kind.IN, List.of());
      switch (constraint.getOperator()) {
        case EQUAL -> rules.add(new AttributeRule(attribute, Kind.EQUAL, values));
        case NOT_EQUAL -> rules.add(new AttributeRule(attribute, Kind.NOT_EQUAL, values));
        case IN -> rules.add(new AttributeRule(attribute, Kind.IN, values));
        case REGEXP ->
            rules.add(
                values.size() == 1 ? new AttributeRule(attribute, Kind.REGEXP, values) : malformed);
        case UNRECOGNIZED -> rules.add(malformed);
        case DISTINCT_HOSTS -> {}
      }
      String namespace = placement.getHostVolumeNamespace();
      String volumeName = namespace.isEmpty() ? null : HostVolumes.findVolumeName(constraint);
      if (volumeName != null) {
        rules.add(
            new AttributeRule(
                HostVolumes.getAttributeName(volumeName), Kind.OFFERED_TO, List.of(namespace)));
      }
    }
    return rules;
  }

  static @Nullable String getAttribute(WorkerInfo worker, String attribute) {
    if (attribute.equals(NAME_ATTRIBUTE)) {
      return worker.getName();
    }
    if (attribute.equals(DATACENTER_ATTRIBUTE)) {
      return worker.getDatacenter();
    }
    for (Variable variable : worker.getAttributesList()) {
      if (variable.getName().equals(attribute)) {
        return variable.getValue();
      }
    }
    return null;
  }

  static @Nullable String getAttribute(WorkerState worker, String attribute) {
    return switch (attribute) {
      case NAME_ATTRIBUTE -> worker.info().getName();
      case DATACENTER_ATTRIBUTE -> worker.datacenter();
      default -> worker.findAttribute(attribute);
    };
  }

  static List<String> listAttributeNames(WorkerInfo worker) {
    List<String> names = new ArrayList<>(List.of(NAME_ATTRIBUTE, DATACENTER_ATTRIBUTE));
    worker.getAttributesList().forEach(variable -> names.add(variable.getName()));
    return names;
  }

  /** Returns whether the rule accepts exactly its {@link #values}. */
  boolean isEnumerated() {
    return kind == Kind.EQUAL || kind == Kind.IN;
  }

  /** Returns null unless the rule is a regexp. */
  @Nullable Regexp findRegexp() {
    return kind == Kind.REGEXP ? Regexp.compileExpression(values.getFirst()) : null;
  }

  boolean acceptsWorker(WorkerInfo worker) {
    return acceptsValue(getAttribute(worker, attribute));
  }

  /** A null {@code value} is an attribute that the worker lacks. */
  boolean acceptsValue(@Nullable String value) {
    if (value == null) {
      return kind == Kind.NOT_EQUAL;
    }
    return switch (kind) {
      case EQUAL, IN -> values.contains(value);
      case NOT_EQUAL -> !values.contains(value);
      case IN_PREFIXES -> values.stream().anyMatch(pattern -> matchesPrefix(pattern, value));
      case REGEXP -> Regexp.compileExpression(values.getFirst()).matchesValue(value);
      case OFFERED_TO ->
          HostVolumes.isOffered(HostVolumes.parseAttributeValue(value), values.getFirst());
    };
  }

  private static boolean matchesPrefix(String pattern, String value) {
    return pattern.endsWith("*")
        ? value.regionMatches(0, pattern, 0, pattern.length() - 1)
        : value.equals(pattern);
  }

  String formatRule() {
    String text = Ascii.truncate(String.join(", ", values), MAX_VALUES_LENGTH, "...");
    return attribute
        + switch (kind) {
          case EQUAL -> " = " + text;
          case NOT_EQUAL -> " != " + text;
          case REGEXP -> " regexp " + text;
          case OFFERED_TO -> " includes " + text;
          case IN, IN_PREFIXES -> " in [" + text + "]";
        };
  }
}
