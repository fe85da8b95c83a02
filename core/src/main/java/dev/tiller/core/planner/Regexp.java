package dev.tiller.core.planner;

import com.google.common.base.CharMatcher;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An RE2 expression with a prefilter. RE2/J simulates an NFA, which is far slower than a substring
 * search, and most values lack a literal that every match must contain. Thread-safe.
 */
final class Regexp {
  private static final LoadingCache<String, Regexp> CACHE =
      CacheBuilder.newBuilder().maximumSize(4096).build(CacheLoader.from(Regexp::new));

  private static final CharMatcher METACHARACTER = CharMatcher.anyOf("\\.+*?()|[]{}^$");
  private static final CharMatcher ESCAPABLE = METACHARACTER.or(CharMatcher.anyOf("-/"));
  private static final CharMatcher TWO_CHARACTER_ESCAPE = CharMatcher.anyOf("dDwWsSbBAz");
  private static final CharMatcher QUANTIFIER = CharMatcher.anyOf("*?{");

  /** Null for a malformed expression, which only a damaged record can hold. */
  private final @Nullable Pattern pattern;

  /**
   * A match contains all the literals of at least one top-level alternative. The longest is first.
   */
  private final List<List<String>> literalsByAlternative;

  private Regexp(String expression) {
    pattern = compilePattern(expression);
    literalsByAlternative = pattern == null ? List.of() : findRequiredLiterals(expression);
  }

  static Regexp compileExpression(String expression) {
    return CACHE.getUnchecked(expression);
  }

  /**
   * Returns strings of which every match contains one, or null if the expression has no such
   * literals.
   */
  @Nullable List<String> findKeyLiterals() {
    return literalsByAlternative.stream().anyMatch(List::isEmpty)
        ? null
        : literalsByAlternative.stream().map(List::getFirst).toList();
  }

  /** If this returns false, so does {@link #matchesValue}. */
  boolean passesPrefilter(String value) {
    for (List<String> literals : literalsByAlternative) {
      int index = 0;
      while (index < literals.size() && value.contains(literals.get(index))) {
        index++;
      }
      if (index == literals.size()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the expression matches anywhere in {@code value}. */
  boolean matchesValue(String value) {
    return pattern != null && passesPrefilter(value) && pattern.matcher(value).find();
  }

  private static @Nullable Pattern compilePattern(String expression) {
    try {
      return Pattern.compile(expression);
    } catch (PatternSyntaxException _) {
      return null;
    }
  }

  /** Collects the literals outside groups. Syntax that it does not know disables the prefilter. */
  private static List<List<String>> findRequiredLiterals(String expression) {
    List<List<String>> unfiltered = List.of(List.of());
    if (expression.replace("(?:", "(").contains("(?")
        || expression.contains("[:")
        || !CharMatcher.ascii().matchesAllOf(expression)) {
      return unfiltered;
    }
    List<List<String>> alternatives = new ArrayList<>(List.of(new ArrayList<>()));
    StringBuilder literal = new StringBuilder();
    int depth = 0;
    for (int index = 0; index < expression.length(); index++) {
      char character = expression.charAt(index);
      boolean isLiteral = !METACHARACTER.matches(character);
      if (character == '\\') {
        character = expression.charAt(++index);
        isLiteral = ESCAPABLE.matches(character);
        if (!isLiteral && !TWO_CHARACTER_ESCAPE.matches(character)) {
          return unfiltered;
        }
      }
      boolean isOptional =
          index + 1 < expression.length() && QUANTIFIER.matches(expression.charAt(index + 1));
      if (isLiteral && !isOptional && depth == 0) {
        literal.append(character);
        continue;
      }
      endLiteral(literal, alternatives.getLast());
      if (isLiteral) {
        continue;
      }
      switch (character) {
        case '(' -> depth++;
        case ')' -> depth--;
        case '[' -> index = findClassEnd(expression, index);
        case '{' -> {
          while (index + 1 < expression.length()
              && "0123456789,".indexOf(expression.charAt(index + 1)) >= 0) {
            index++;
          }
        }
        case '|' -> {
          if (depth == 0) {
            alternatives.add(new ArrayList<>());
          }
        }
        default -> {}
      }
    }
    endLiteral(literal, alternatives.getLast());
    alternatives.forEach(
        literals -> literals.sort(Comparator.comparingInt(text -> -text.length())));
    return alternatives;
  }

  private static void endLiteral(StringBuilder literal, List<String> literals) {
    if (!literal.isEmpty()) {
      literals.add(literal.toString());
      literal.setLength(0);
    }
  }

  /** A {@code ]} that is the class's first character does not end it. */
  private static int findClassEnd(String expression, int startIndex) {
    int index = startIndex + (expression.charAt(startIndex + 1) == '^' ? 2 : 1);
    do {
      index += expression.charAt(index) == '\\' ? 2 : 1;
    } while (expression.charAt(index) != ']');
    return index;
  }
}
