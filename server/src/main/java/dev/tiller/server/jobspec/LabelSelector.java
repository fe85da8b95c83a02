package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Label;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Comma-separated requirements on a job's labels or a worker's meta attributes, such as {@code
 * team=maps,tier notin (db)}.
 */
public final class LabelSelector {
  public static final String PARAMETER_NAME = "selector";

  private static final int MAX_SELECTOR_BYTES = 2048;

  /** Matches each comma that is not within parentheses. */
  private static final Splitter REQUIREMENTS =
      Splitter.on(Pattern.compile(",(?![^()]*+\\))")).trimResults();

  private static final Pattern EXISTENCE = Pattern.compile("(!?)\\s*(" + Labels.KEY + ")");
  private static final Pattern EQUALITY =
      Pattern.compile("(" + Labels.KEY + ")\\s*(!=|==?)\\s*(" + Labels.VALUE + ")");
  private static final Pattern MEMBERSHIP =
      Pattern.compile("(" + Labels.KEY + ")\\s+(notin|in)\\s*\\(([^()]*)\\)");
  private static final Pattern VALUE = Pattern.compile(Labels.VALUE);

  /** Empty {@code values} stand for any value. */
  private record Requirement(String key, Set<String> values, boolean isNegated) {
    boolean acceptsValue(@Nullable String value) {
      return (value != null && (values.isEmpty() || values.contains(value))) != isNegated;
    }
  }

  private final List<Requirement> requirements;

  private LabelSelector(List<Requirement> requirements) {
    this.requirements = requirements;
  }

  /**
   * Refuses an empty selector or value, so that an unset variable in a script selects no job.
   *
   * @throws InvalidFieldException for the first invalid requirement
   */
  public static LabelSelector parse(String text) {
    return parse(PARAMETER_NAME, text);
  }

  /** Like {@link #parse(String)}, for a parameter named {@code field}. */
  public static LabelSelector parse(String field, String text) {
    return new LabelSelector(
        Fields.parseList(
            field,
            REQUIREMENTS.splitToList(Fields.parseText(field, text, MAX_SELECTOR_BYTES)),
            Labels.MAX_LABEL_COUNT,
            (_, requirement) -> parseRequirement(field, requirement)));
  }

  private static Requirement parseRequirement(String field, String text) {
    Matcher existence = EXISTENCE.matcher(text);
    if (existence.matches()) {
      return new Requirement(existence.group(2), Set.of(), !existence.group(1).isEmpty());
    }
    Matcher equality = EQUALITY.matcher(text);
    if (equality.matches()) {
      return new Requirement(
          equality.group(1), Set.of(equality.group(3)), equality.group(2).equals("!="));
    }
    Matcher membership = MEMBERSHIP.matcher(text);
    if (membership.matches()) {
      Set<String> values =
          ImmutableSet.copyOf(Splitter.on(',').trimResults().split(membership.group(3)));
      if (values.stream().allMatch(VALUE.asMatchPredicate())) {
        return new Requirement(membership.group(1), values, membership.group(2).equals("notin"));
      }
    }
    throw new InvalidFieldException(
        field,
        "expected KEY=VALUE, KEY!=VALUE, KEY, !KEY, KEY in (VALUE,...) or KEY notin (VALUE,...), found "
            + quoteValue(text));
  }

  public boolean matchesJob(JobSpec spec) {
    return matchesValues(key -> findLabel(spec, key));
  }

  /** {@code findValue} gives the value of a key, or null. */
  public boolean matchesValues(Function<String, @Nullable String> findValue) {
    for (Requirement requirement : requirements) {
      if (!requirement.acceptsValue(findValue.apply(requirement.key()))) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable String findLabel(JobSpec spec, String key) {
    for (Label label : spec.getLabelsList()) {
      if (label.getKey().equals(key)) {
        return label.getValue();
      }
    }
    return null;
  }
}
