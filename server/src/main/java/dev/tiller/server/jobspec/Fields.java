package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.protobuf.ByteString;
import dev.tiller.client.json.InvalidFieldException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks single fields of a request. Each method throws {@link InvalidFieldException}. */
public final class Fields {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  private Fields() {}

  public static <T> T requirePresent(String field, @Nullable T value) {
    if (value == null) {
      throw new InvalidFieldException(field, "is required");
    }
    return value;
  }

  public static boolean isName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Checks the name of a job, a token or a datacenter. */
  public static String parseName(String field, @Nullable String name) {
    return requireMatch(
        field,
        name,
        NAME,
        "1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit");
  }

  public static String requireMatch(
      String field, @Nullable String value, Pattern pattern, String expectation) {
    String text = requirePresent(field, value);
    if (!pattern.matcher(text).matches()) {
      throw new InvalidFieldException(
          field, "expected %s, found %s".formatted(expectation, quoteValue(text)));
    }
    return text;
  }

  public static int requireRange(String field, int value, int min, int max) {
    if (value < min || value > max) {
      throw new InvalidFieldException(
          field, "must be from %d to %d, found %d".formatted(min, max, value));
    }
    return value;
  }

  static int parseInteger(
      String field, @Nullable Integer value, int defaultValue, int min, int max) {
    return value == null ? defaultValue : requireRange(field, value, min, max);
  }

  /** Checks that {@code value} can be stored as UTF-8 and passed to a process unchanged. */
  public static String parseText(String field, @Nullable String value, int maxBytes) {
    var _ = encodeText(field, value, maxBytes);
    return requirePresent(field, value);
  }

  /**
   * Like {@link #parseText}, and returns the UTF-8 bytes. A message measures and encodes a string
   * character by character each time that it is serialized, but only copies bytes.
   */
  static ByteString encodeText(String field, @Nullable String value, int maxBytes) {
    if (value == null) {
      throw new InvalidFieldException(field, "has no value; write \"\" for an empty string");
    }
    ByteString bytes = ByteString.copyFromUtf8(value);
    if (!bytes.toStringUtf8().equals(value)) {
      throw new InvalidFieldException(field, "contains an unpaired surrogate");
    }
    if (bytes.size() > maxBytes) {
      throw new InvalidFieldException(
          field, "has %d bytes; the limit is %d".formatted(bytes.size(), maxBytes));
    }
    if (value.indexOf('\0') >= 0) {
      throw new InvalidFieldException(field, "contains a NUL character");
    }
    return bytes;
  }

  public static void requireSize(String field, int size, int maxSize) {
    if (size > maxSize) {
      throw new InvalidFieldException(
          field, "has %d elements; the limit is %d".formatted(size, maxSize));
    }
  }

  /** Passes each element and its path to {@code parser}. A null list is empty. */
  public static <T, R> List<R> parseList(
      String field, @Nullable List<T> elements, int maxSize, BiFunction<String, T, R> parser) {
    if (elements == null) {
      return List.of();
    }
    requireSize(field, elements.size(), maxSize);
    List<R> parsed = new ArrayList<>(elements.size());
    for (T element : elements) {
      String path = appendIndex(field, parsed.size());
      if (element == null) {
        throw new InvalidFieldException(path, "has no value");
      }
      parsed.add(parser.apply(path, element));
    }
    return parsed;
  }

  /** Like {@link #parseList}, but sorted and without duplicates, so that equal sets are equal. */
  public static List<String> parseSet(
      String field,
      @Nullable List<String> elements,
      int maxSize,
      BiFunction<String, String, String> parser) {
    List<String> parsed = parseList(field, elements, maxSize, parser);
    return parsed.size() < 2 ? parsed : parsed.stream().distinct().sorted().toList();
  }

  static void requireAbsent(String field, @Nullable Object value, String reason) {
    if (value != null) {
      throw new InvalidFieldException(field, reason);
    }
  }
}
