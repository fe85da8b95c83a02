package dev.tiller.worker.supervisor.process;

import dev.tiller.core.model.VariableReferences;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Replaces the references in the texts of one command or environment, within one budget. */
final class VariableExpander {
  /** The kernel's usual limit for the arguments and variables of a program. */
  private static final int MAX_EXPANSION_LENGTH = 2 << 20;

  private final String subject;
  private int remainingLength = MAX_EXPANSION_LENGTH;

  /** {@code subject} names the texts in an error. */
  VariableExpander(String subject) {
    this.subject = subject;
  }

  /** A reference for which {@code findValue} returns null stays. A value is not expanded again. */
  String expandText(String text, Function<String, @Nullable String> findValue) {
    return VariableReferences.REFERENCE
        .matcher(text)
        .replaceAll(reference -> {
          String replacement =
              reference.group(1).isEmpty()
                  ? Objects.requireNonNullElse(
                      findValue.apply(reference.group(2)), reference.group())
                  : reference.group().substring(1);
          remainingLength -= replacement.length();
          if (remainingLength < 0) {
            throw new IllegalArgumentException(
                "the variables in %s expand to more than %d characters"
                    .formatted(subject, MAX_EXPANSION_LENGTH));
          }
          return Matcher.quoteReplacement(replacement);
        });
  }

  /**
   * Moves each of {@code unexpanded} into {@code variables}, after those to which it refers. A
   * reference to a variable that is being expanded gets the value that it had before, if any.
   */
  void expandVariables(Map<String, String> unexpanded, Map<String, String> variables) {
    while (!unexpanded.isEmpty()) {
      var _ = resolveVariable(unexpanded.keySet().iterator().next(), unexpanded, variables);
    }
  }

  private @Nullable String resolveVariable(
      String name, Map<String, String> unexpanded, Map<String, String> variables) {
    String text = unexpanded.remove(name);
    if (text != null) {
      variables.put(name, expandText(text, other -> resolveVariable(other, unexpanded, variables)));
    }
    return variables.get(name);
  }
}
