package dev.tiller.cli.support;

import com.google.common.base.CharMatcher;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.server.jobspec.Units;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Converts between values and the text that users read and type. */
public final class Formats {
  private static final CharMatcher CONTROL_CHARACTERS = CharMatcher.javaIsoControl();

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

  /** Keeps text from jobs and workers from breaking a line or controlling the terminal. */
  public static String escapeControlCharacters(String text) {
    if (CONTROL_CHARACTERS.matchesNoneOf(text)) {
      return text;
    }
    var escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n') {
        escaped.append("\\n");
      } else if (CONTROL_CHARACTERS.matches(character)) {
        escaped.append("\\x%02x".formatted((int) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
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
