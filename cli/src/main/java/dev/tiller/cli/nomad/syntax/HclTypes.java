package dev.tiller.cli.nomad.syntax;

import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Converts the value of a variable to its declared type. */
final class HclTypes {
  /** The distinct elements of a set, in order. In an iteration, each is its own key. */
  static final class SetValue extends AbstractList<Object> {
    private final List<Object> elements;

    private SetValue(List<Object> values) {
      Comparator<Object> order =
          values.stream().allMatch(BigDecimal.class::isInstance)
              ? Comparator.comparing(Values::toNumber)
              : Comparator.comparing(Values::toText);
      var sorted = new TreeSet<Object>(order);
      sorted.addAll(values);
      this.elements = List.copyOf(sorted);
    }

    @Override
    public Object get(int index) {
      return elements.get(index);
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  private HclTypes() {}

  /** {@code type} is the source of a type without whitespace, such as "map(string)", or "". */
  static Object convertValue(Object value, String type) {
    String elementType = type.replaceAll("^\\w*\\(|\\)$", "");
    return switch (Values.isNull(value) ? "" : type.replaceFirst("(?s)\\(.*", "(")) {
      case "string" -> Values.toText(value);
      case "number" -> Values.toNumber(value);
      case "bool" -> Values.toBoolean(value);
      case "list(" -> convertElements(value, elementType);
      case "set(" -> createSet(convertElements(value, elementType));
      case "map(" -> {
        Map<String, Object> members = new LinkedHashMap<>(Values.toMap(value));
        members.replaceAll((_, member) -> convertValue(member, elementType));
        yield members;
      }
      case String other when other.endsWith("(") && type.contains("set(") ->
          throw new IllegalArgumentException("the importer lacks sets in objects and tuples");
      default -> value;
    };
  }

  private static SetValue createSet(List<Object> elements) {
    if (elements.stream().anyMatch(element -> element instanceof Map || element instanceof List)) {
      throw new IllegalArgumentException(
          "the importer lacks sets of objects and lists; declare the variable as a list");
    }
    return new SetValue(elements);
  }

  private static List<Object> convertElements(Object list, String elementType) {
    return Values.toList(list).stream().map(element -> convertValue(element, elementType)).toList();
  }
}
