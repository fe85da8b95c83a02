package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import java.util.Arrays;
import java.util.List;

/** A query parameter, of type String, Long, Boolean or an enum. */
public record Parameter<T>(String name, Class<T> type, String description) {

  T parseValue(String text) {
    if (type == String.class) {
      return type.cast(text);
    }
    if (type == Long.class) {
      return type.cast(parseLong(name, text));
    }
    List<?> values =
        type == Boolean.class ? List.of(true, false) : Arrays.asList(type.getEnumConstants());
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

  static long parseLong(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw new InvalidFieldException(name, "expected an integer, found " + quoteValue(text));
    }
  }
}
