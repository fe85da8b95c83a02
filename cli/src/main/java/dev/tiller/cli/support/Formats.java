package dev.tiller.cli.support;

import dev.tiller.client.json.ApiEnums;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.server.jobspec.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Converts between values and the text that users read and type. */
public final class Formats {
  /** The C0 and C1 controls, and the bidirectional embeddings, overrides and isolates. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{202a}-\\x{202e}\\x{2066}-\\x{2069}]");

  private Formats() {}

  /** Formats a table cell. An absent or empty value becomes "-". */
  public static String formatValue(@Nullable Object value) {
    String text =
        switch (value) {
          case null -> "";
          case Enum<?> constant -> ApiJson.formatEnum(constant);
          case Instant time -> time.truncatedTo(ChronoUnit.SECONDS).toString();
          case Boolean flag -> flag ? "yes" : "no";
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .map(entry -> entry.getKey() + "=" + entry.getValue())
                  .sorted()
                  .collect(Collectors.joining(","));
          default -> value.toString();
        };
    return text.isEmpty() ? "-" : escapeControlCharacters(text);
  }

  /** Parses an option's value as a known constant of one of the API's enums, in any case. */
  public static <T extends Enum<T>> T parseEnum(Class<T> type, String text) {
    List<T> constants = ApiEnums.listKnownConstants(type);
    for (T constant : constants) {
      if (constant.name().equalsIgnoreCase(text)) {
        return constant;
      }
    }
    String names = constants.stream().map(ApiJson::formatEnum).collect(Collectors.joining(", "));
    throw new TypeConversionException("expected one of %s, found '%s'".formatted(names, text));
  }

  /** Keeps text from jobs and workers from breaking a line or controlling the terminal. */
  public static String escapeControlCharacters(String text) {
    return replaceControlCharacters(
        text,
        code -> code == '\n' ? "\\n" : (code < 0x100 ? "\\x%02x" : "\\u%04x").formatted(code));
  }

  /** Returns equivalent JSON that cannot control the terminal. {@code json} is one line. */
  static String escapeJson(String json) {
    return replaceControlCharacters(json, "\\u%04x"::formatted);
  }

  private static String replaceControlCharacters(String text, IntFunction<String> escape) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(escape.apply(match.group().charAt(0))));
  }

  /** Parses a duration in the syntax of job files. */
  public static Duration parseDuration(String text) {
    try {
      return Duration.ofMillis(Units.parseDuration("", text, 0, 1, 3650 * Units.DAY));
    } catch (InvalidFieldException failure) {
      throw new TypeConversionException(failure.getMessage());
    }
  }
}
