package dev.tiller.cli.nomad.syntax;

import dev.tiller.client.json.InvalidFieldException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * HCL's conversions between values: {@link String}, {@link BigDecimal}, {@link Boolean}, {@link
 * List}, {@link Map} and {@link #NULL}. Each throws {@link IllegalArgumentException}.
 */
final class Values {
  private enum Null {
    INSTANCE
  }

  static final Object NULL = Null.INSTANCE;

  private static final int MAX_EXPONENT = 100;

  private Values() {}

  static boolean isNull(Object value) {
    return value instanceof Null;
  }

  static String toText(Object value) {
    return switch (value) {
      case String text -> text;
      case BigDecimal number -> number.stripTrailingZeros().toPlainString();
      case Boolean truth -> truth.toString();
      default -> throw createMismatch("a string", value);
    };
  }

  static BigDecimal toNumber(Object value) {
    try {
      BigDecimal number = value instanceof BigDecimal given ? given : new BigDecimal(toText(value));
      if (Math.abs(number.scale()) > MAX_EXPONENT) {
        throw createMismatch("a number within 1e-100 and 1e100", value.toString());
      }
      return number;
    } catch (NumberFormatException _) {
      throw createMismatch("a number", value);
    }
  }

  static int toInteger(Object value) {
    try {
      return toNumber(value).intValueExact();
    } catch (ArithmeticException _) {
      throw createMismatch("an integer", value);
    }
  }

  static boolean toBoolean(Object value) {
    return switch (toText(value)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createMismatch("true or false", value);
    };
  }

  static List<Object> toList(Object value) {
    if (value instanceof List<?> list) {
      return new ArrayList<>(list);
    }
    throw createMismatch("a list", value);
  }

  @SuppressWarnings("unchecked")
  static Map<String, Object> toMap(Object value) {
    if (value instanceof Map<?, ?> map) {
      return (Map<String, Object>) map;
    }
    throw createMismatch("an object", value);
  }

  static Object fromJson(JsonNode node) {
    if (node.isObject()) {
      Map<String, Object> members = new LinkedHashMap<>();
      node.forEachEntry((name, member) -> members.put(name, fromJson(member)));
      return members;
    } else if (node.isArray()) {
      return node.valueStream().map(Values::fromJson).toList();
    } else if (node.isNumber()) {
      return node.decimalValue();
    }
    return node.isBoolean() ? node.booleanValue() : node.isNull() ? NULL : node.asString();
  }

  static boolean areEqual(Object left, Object right) {
    return (left instanceof BigDecimal first && right instanceof BigDecimal second)
        ? first.compareTo(second) == 0
        : left.equals(right);
  }

  static boolean isUnset(Object value) {
    return value.equals("") || (value instanceof List<?> list && list.isEmpty());
  }

  static boolean isZero(Object value) {
    return switch (value) {
      case BigDecimal number -> number.signum() == 0;
      case Boolean truth -> !truth;
      case Map<?, ?> map -> map.isEmpty();
      default -> false;
    };
  }

  private static IllegalArgumentException createMismatch(String expected, Object value) {
    String found =
        switch (value) {
          case List<?> _ -> "a list";
          case Map<?, ?> _ -> "an object";
          case Null _ -> "null";
          default -> InvalidFieldException.quoteValue(value);
        };
    return new IllegalArgumentException("expected %s, found %s".formatted(expected, found));
  }
}
