package dev.tiller.server.http.messages;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.ApiEnums;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;

/** A query parameter, of type String, Long, Instant, Boolean or an enum. */
public record Parameter<T>(String name, Class<T> type, String description) {

  public T parseValue(String text) {
    if (type == String.class) {
      return type.cast(text);
    }
    if (type == Long.class) {
      return type.cast(parseLong(name, text));
    }
    if (type == Instant.class) {
      return type.cast(parseTime(text));
    }
    List<?> values =
        type == Boolean.class ? List.of(true, false) : ApiEnums.listKnownConstants(type);
    for (Object value : values) {
      if (value.toString().equalsIgnoreCase(text)) {
        return type.cast(value);
      }
    }
    throw new InvalidFieldException(
        name,
        "expected one of %s, found %s"
            .formatted(ApiJson.MAPPER.writeValueAsString(values), quoteValue(text)));
  }

  private Instant parseTime(String text) {
    try {
      return Instant.ofEpochMilli(Instant.parse(text).toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new InvalidFieldException(
          name, "expected a time such as 2030-01-31T12:00:00Z, found " + quoteValue(text));
    }
  }

  public static long parseLong(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new InvalidFieldException(name, "expected an integer, found " + quoteValue(text));
    }
  }
}
