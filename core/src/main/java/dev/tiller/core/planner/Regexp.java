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
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An RE2 expression with a prefilter. RE2/J simulates an NFA, which is far slower than a substring
 * search, and most values lack a literal that every match must contain. Thread-safe.
 */
final class Regexp {
  // Upper bounds of heap use. An instruction's share includes the matching machine that RE2/J
  // keeps.
  private static final int ENTRY_BYTES = 256;
  private static final int PREFILTER_BYTES_PER_CHARACTER = 64;
  private static final int INSTRUCTION_BYTES = 160;
  private static final int UNICODE_CLASS_BYTES = 8192;

  // Units of WorkLimit. The callers' own estimates cover a match of up to MAX_CHEAP_WORK.
  private static final int MAX_CHEAP_WORK = 200;
  private static final int UNICODE_CLASS_WORK = 1100;
  private static final int NFA_STEPS_PER_UNIT = 6;

  private record Match(String expression, String value) {
    int estimateBytes() {
      return ENTRY_BYTES + 2 * (expression.length() + value.length());
    }
  }

  private static final LoadingCache<String, Regexp> CACHE =
      CacheBuilder.newBuilder()
          .maximumWeight(16 << 20)
          .<String, Regexp>weigher((_, regexp) -> regexp.estimateBytes())
          .build(CacheLoader.from(Regexp::new));

  /**
   * The only references to compiled patterns, which take up to 700 kB each. A pattern is empty for
   * a malformed expression, which only a damaged record can hold.
   */
  private static final LoadingCache<String, Optional<Pattern>> PATTERNS =
      CacheBuilder.newBuilder()
          .maximumWeight(32 << 20)
          .weigher(Regexp::estimatePatternBytes)
          .build(CacheLoader.from(Regexp::compilePattern));

  /** The results of costly matches, which every slot of a job on one worker would repeat. */
  private static final LoadingCache<Match, Boolean> RESULTS =
      CacheBuilder.newBuilder()
          .maximumWeight(8 << 20)
          .<Match, Boolean>weigher((match, _) -> match.estimateBytes())
          .build(CacheLoader.from(Regexp::computeMatch));

  private static final CharMatcher METACHARACTER = CharMatcher.anyOf("\\.+*?()|[]{}^$");
  private static final CharMatcher ESCAPABLE = METACHARACTER.or(CharMatcher.anyOf("-/"));
  private static final CharMatcher TWO_CHARACTER_ESCAPE = CharMatcher.anyOf("dDwWsSbBAz");
  private static final CharMatcher QUANTIFIER = CharMatcher.anyOf("*?{");

  private final String expression;
  private final int unicodeClassCount;

  /**
   * A match contains all the literals of at least one top-level alternative. The longest is first.
   */
  private final List<List<String>> literalsByAlternative;

  private Regexp(String expression) {
    this.expression = expression;
    unicodeClassCount = countUnicodeClasses(expression);
    List<List<String>> literals;
    try {
      literals = findRequiredLiterals(expression);
    } catch (IndexOutOfBoundsException _) {
      // The expression is malformed, and matches nothing.
      literals = List.of();
    }
    literalsByAlternative = literals;
  }

  /** Returns the heap that a reference to this object retains. */
  int estimateBytes() {
    return ENTRY_BYTES + PREFILTER_BYTES_PER_CHARACTER * expression.length();
  }

  private static int estimatePatternBytes(String expression, Optional<Pattern> pattern) {
    // Each of a machine's threads has two offsets for every group.
    int programBytes =
        pattern
            .map(compiled ->
                compiled.programSize() * (INSTRUCTION_BYTES + 16 * compiled.groupCount()))
            .orElse(0);
    return ENTRY_BYTES
        + 8 * expression.length()
        + programBytes
        + UNICODE_CLASS_BYTES * countUnicodeClasses(expression);
  }

  /** Each such class compiles to a table of its own, with up to 700 ranges. */
  private static int countUnicodeClasses(String expression) {
    int count = 0;
    for (int index = 0; index < expression.length(); index++) {
      count += expression.regionMatches(/* ignoreCase= */ true, index, "\\p", 0, 2) ? 1 : 0;
    }
    return count;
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
    return passesPrefilter(value) && matchPattern(value, _ -> {});
  }

  /**
   * Like {@link #matchesValue}, without the prefilter. Before any costly work, {@code onCost} gets
   * the number of cheap matches that it equals.
   */
  boolean matchPattern(String value, LongConsumer onCost) {
    if (unicodeClassCount > 0) {
      chargeWork(expression, (long) UNICODE_CLASS_WORK * unicodeClassCount, onCost);
    }
    Pattern pattern = PATTERNS.getUnchecked(expression).orElse(null);
    if (pattern == null) {
      return false;
    }
    long work = (long) pattern.programSize() * (value.length() + 1) / NFA_STEPS_PER_UNIT;
    if (work <= MAX_CHEAP_WORK) {
      return pattern.matcher(value).find();
    }
    var match = new Match(expression, value);
    chargeWork(match, work, onCost);
    return RESULTS.getUnchecked(match);
  }

  private void chargeWork(Object cacheKey, long work, LongConsumer onCost) {
    onCost.accept(work / MAX_CHEAP_WORK);
    WorkLimit.chargeOnce(cacheKey, work, "regexp", expression);
  }

  private static boolean computeMatch(Match match) {
    return PATTERNS.getUnchecked(match.expression()).orElseThrow().matcher(match.value()).find();
  }

  private static Optional<Pattern> compilePattern(String expression) {
    try {
      return Optional.of(Pattern.compile(expression));
    } catch (PatternSyntaxException _) {
      return Optional.empty();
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
