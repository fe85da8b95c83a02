package dev.tiller.client.json;

import static java.util.stream.Collectors.joining;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** A field of a user's input is invalid. The message is "FIELD: REASON". */
public final class InvalidFieldException extends RuntimeException {
  private static final int MAX_QUOTED_LENGTH = 80;

  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]");

  private final String field;

  /** {@code field} is a path such as "constraints[1].value", or empty for the whole input. */
  public InvalidFieldException(String field, String reason) {
    super(
        escapeInvisible(
            field.isEmpty() ? reason : StringUtils.abbreviate(field, 200) + ": " + reason));
    this.field = field;
  }

  /** Restates a failure to parse or bind without the names of Java classes. */
  public static InvalidFieldException from(JacksonException failure) {
    String path = "";
    for (JacksonException.Reference reference : failure.getPath()) {
      String name = reference.getPropertyName();
      if (name != null) {
        path = appendField(path, name);
      } else if (reference.getIndex() >= 0) {
        path = appendIndex(path, reference.getIndex());
      }
    }
    return new InvalidFieldException(path, describeFailure(failure));
  }

  public static String appendField(String path, String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  public static String appendIndex(String path, int index) {
    return path + "[" + index + "]";
  }

  /** Quotes a user's value for a message, abbreviated if it is long. */
  public static String quoteValue(@Nullable Object value) {
    return '"' + StringUtils.abbreviate(String.valueOf(value), MAX_QUOTED_LENGTH) + '"';
  }

  /** Escapes control characters and unusual spaces, so that a message shows them on one line. */
  public static String escapeInvisible(String text) {
    return INVISIBLE
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(StringEscapeUtils.escapeJava(match.group())));
  }

  /** Returns the element of {@code validNames} with the least edit distance from {@code name}. */
  public static String findNearestName(String name, Collection<?> validNames) {
    String normalized = StringUtils.left(name, MAX_QUOTED_LENGTH).toLowerCase(Locale.ROOT);
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return validNames.stream()
        .map(String::valueOf)
        .sorted()
        .min(Comparator.comparingInt(candidate -> distance.apply(normalized, candidate)))
        .orElse("");
  }

  public String getField() {
    return field;
  }

  private static String describeFailure(JacksonException failure) {
    return switch (failure) {
      case UnrecognizedPropertyException unknown
          when unknown.getKnownPropertyIds().contains("devices")
              && unknown.getPropertyName().matches("(?i)gpus?") ->
          "unknown field; a GPU is a device, so use resources.devices, as in \"devices: {gpu: 1}\"";
      case UnrecognizedPropertyException unknown ->
          "unknown field; the nearest valid name is "
              + quoteValue(
                  findNearestName(unknown.getPropertyName(), unknown.getKnownPropertyIds()));
      case InvalidFormatException invalid ->
          "expected %s, found %s"
              .formatted(describeType(invalid.getTargetType()), quoteValue(invalid.getValue()));
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "expected " + describeType(mismatch.getTargetType());
      case StreamConstraintsException limit
          when limit.getOriginalMessage().startsWith("Token count") ->
          "the body has more than %d JSON tokens".formatted(ApiJson.MAX_INPUT_TOKEN_COUNT);
      default -> StringUtils.abbreviate(failure.getOriginalMessage(), 300);
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return ApiEnums.listKnownConstants(type).stream()
          .map(constant -> ApiJson.formatEnum((Enum<?>) constant))
          .collect(joining(", ", "one of ", ""));
    } else if (type == String.class) {
      return "a string";
    } else if (type == Boolean.class || type == boolean.class) {
      return "true or false";
    } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
      return "an integer";
    } else if (type == Instant.class) {
      return "a time such as 2030-01-31T12:00:00Z";
    } else if (Collection.class.isAssignableFrom(type)) {
      return "a list such as [a, b]";
    }
    return "one mapping such as {name: value}";
  }
}
