package dev.tiller.core.model;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code NAME=VALUE} lines of a file with {@code env: true}, as Nomad writes them. */
public final class EnvFile {
  private static final Pattern IGNORED_LINE = Pattern.compile("[ \\t\\r]*+(#[^\\n]*+)?(\\n|\\z)");

  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "[ \\t]*+(?:export[ \\t]++)?(%s)[ \\t]*+=".formatted(VariableReferences.NAME));

  private static final Pattern QUOTED_VALUE =
      Pattern.compile("(?s)[ \\t]*+(?:'([^']*+)'|\"((?:[^\"\\\\]++|\\\\.)*+)\")");

  private static final Pattern OPENING_QUOTE = Pattern.compile("[ \\t]*+['\"]");
  private static final Pattern PLAIN_VALUE = Pattern.compile("[^\\n]*+\\n?");
  private static final Pattern COMMENT = Pattern.compile("(?s)[ \\t]#.*");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|[\"\\\\/bfnrt])");

  /** Precedes a variable's name in the key of a placeholder. No secret's name contains it. */
  public static final String VARIABLE_KEY_PREFIX = ":";

  /** Rendered text may also have task ids between single NUL characters. */
  private static final Pattern PLACEHOLDER = Pattern.compile("\0\0\\$([^\0]++)\0");

  private final String text;
  private final Matcher matcher;
  private int position;

  private EnvFile(String text) {
    this.text = text;
    this.matcher = IGNORED_LINE.matcher(text);
    this.position = text.startsWith("\uFEFF") ? 1 : 0;
  }

  /**
   * A later assignment replaces an earlier one.
   *
   * @throws IllegalArgumentException with a line number but no content, which may be secret
   */
  public static Map<String, String> parseVariables(String text) {
    return new EnvFile(text).parseLines();
  }

  /** Returns the text that stands for the value of {@code key} in {@link #replacePlaceholders}. */
  public static String createPlaceholder(String key) {
    return "\0\0$" + key + "\0";
  }

  /**
   * Inserts the values of the placeholders. A variable that contains one is quoted, so that it gets
   * the value unchanged. A comment gets nothing, and any other line gets the value as its text.
   *
   * @throws IllegalArgumentException if the quotes of a variable are malformed
   */
  public static String replacePlaceholders(String text, UnaryOperator<String> getValue) {
    return new EnvFile(text).rewriteLines(getValue);
  }

  private String rewriteLines(UnaryOperator<String> getValue) {
    var output = new StringBuilder(text.substring(0, position));
    while (position < text.length()) {
      if (consumeMatch(IGNORED_LINE)) {
        output.append(insertValues(matcher.group(), _ -> ""));
      } else if (consumeMatch(ASSIGNMENT)) {
        output.append(matcher.group());
        int start = position;
        String value = parseValue();
        output.append(
            PLACEHOLDER.matcher(value).find()
                ? quoteValue(insertValues(value, getValue)) + "\n"
                : insertValues(text.substring(start, position), _ -> ""));
      } else {
        var _ = consumeMatch(PLAIN_VALUE);
        output.append(insertValues(matcher.group(), getValue));
      }
    }
    return output.toString();
  }

  /** Inserts the values of the placeholders into any text, without quoting. */
  public static String insertValues(String text, UnaryOperator<String> getValue) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(placeholder -> Matcher.quoteReplacement(getValue.apply(placeholder.group(1))));
  }

  /** Prefers single quotes, which a shell reads in the same way. */
  private static String quoteValue(String value) {
    return value.indexOf('\'') < 0
        ? "'" + value + "'"
        : '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private Map<String, String> parseLines() {
    Map<String, String> variables = new LinkedHashMap<>();
    while (position < text.length()) {
      if (consumeMatch(IGNORED_LINE)) {
        continue;
      } else if (!consumeMatch(ASSIGNMENT)) {
        throw createError("is not NAME=VALUE");
      }
      String name = matcher.group(1);
      String value = parseValue();
      if (value.indexOf('\0') >= 0) {
        position--;
        throw createError("has a NUL character");
      }
      variables.put(name, value);
    }
    return variables;
  }

  private String parseValue() {
    if (consumeMatch(QUOTED_VALUE)) {
      String value =
          matcher.group(1) != null
              ? matcher.group(1)
              : ESCAPE.matcher(matcher.group(2)).replaceAll(EnvFile::decodeEscape);
      if (!consumeMatch(IGNORED_LINE)) {
        throw createError("has text after its closing quote");
      }
      return value;
    } else if (consumeMatch(OPENING_QUOTE)) {
      throw createError("has no closing quote");
    }
    var _ = consumeMatch(PLAIN_VALUE);
    return COMMENT.matcher(matcher.group()).replaceFirst("").strip();
  }

  private boolean consumeMatch(Pattern pattern) {
    boolean matches = matcher.usePattern(pattern).region(position, text.length()).lookingAt();
    if (matches) {
      position = matcher.end();
    }
    return matches;
  }

  private IllegalArgumentException createError(String problem) {
    long lineNumber = 1 + text.chars().limit(position).filter(next -> next == '\n').count();
    return new IllegalArgumentException("line %d %s".formatted(lineNumber, problem));
  }

  private static String decodeEscape(MatchResult escape) {
    String code = escape.group(1);
    return Matcher.quoteReplacement(
        switch (code.charAt(0)) {
          case 'u' -> String.valueOf((char) Integer.parseInt(code.substring(1), 16));
          case '/' -> code;
          default -> escape.group().translateEscapes();
        });
  }
}
