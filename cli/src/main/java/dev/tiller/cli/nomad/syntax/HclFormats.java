package dev.tiller.cli.nomad.syntax;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** Go's format strings and replacement strings, as HCL's functions interpret them. */
final class HclFormats {
  /** The groups are the flags with width and precision, the argument's number, and the verb. */
  private static final Pattern VERB = Pattern.compile("%([-+# 0-9.]*)(?:\\[(\\d+)])?(.?)");

  private static final Pattern GROUP_REFERENCE = Pattern.compile("\\$(?:\\$|\\{(\\w+)}|(\\w+))");

  private HclFormats() {}

  static String formatText(String format, List<Object> arguments) {
    var result = new StringBuilder();
    Matcher verb = VERB.matcher(format);
    int index = 0;
    while (verb.find()) {
      index = verb.group(2) == null ? index : Integer.parseInt(verb.group(2)) - 1;
      String text = verb.group().equals("%%") ? "%" : formatValue(verb, arguments.get(index++));
      verb.appendReplacement(result, Matcher.quoteReplacement(text));
    }
    return verb.appendTail(result).toString();
  }

  private static String formatValue(MatchResult verb, Object value) {
    String prefix = "%" + verb.group(1);
    return switch (verb.group(3)) {
      case "s", "v", "t" -> (prefix + "s").formatted(Values.toText(value));
      case "q" ->
          (prefix + "s").formatted(new JsonMapper().writeValueAsString(Values.toText(value)));
      case "d", "o", "x", "X" -> {
        BigDecimal number = Values.toNumber(value).stripTrailingZeros();
        if (number.scale() > 0) {
          throw new IllegalArgumentException(verb.group() + " needs an integer, found " + number);
        }
        yield String.format(Locale.ROOT, prefix + verb.group(3), number.toBigInteger());
      }
      case "f" -> String.format(Locale.ROOT, prefix + "f", Values.toNumber(value));
      default -> throw new IllegalArgumentException("the importer lacks the verb " + verb.group());
    };
  }

  /** Formats once for each index of the lists among {@code arguments}. */
  static List<String> formatList(String format, List<Object> arguments) {
    List<Integer> sizes =
        arguments.stream()
            .filter(List.class::isInstance)
            .map(list -> Values.toList(list).size())
            .distinct()
            .toList();
    if (sizes.size() > 1) {
      throw new IllegalArgumentException("the lists have different lengths: " + sizes);
    }
    return IntStream.range(0, sizes.isEmpty() ? 1 : sizes.getFirst())
        .mapToObj(index -> formatText(format, selectElements(arguments, index)))
        .toList();
  }

  private static List<Object> selectElements(List<Object> arguments, int index) {
    return arguments.stream()
        .<Object>map(argument -> argument instanceof List<?> list ? list.get(index) : argument)
        .toList();
  }

  static String replaceMatches(String text, String expression, String replacement) {
    var pattern = com.google.re2j.Pattern.compile(expression);
    var match = pattern.matcher(text);
    var result = new StringBuilder();
    int previousEnd = -1;
    while (match.find()) {
      // Go ignores an empty match directly after another match.
      if (match.end() > previousEnd) {
        result.append(text, Math.max(previousEnd, 0), match.start());
        result.append(
            GROUP_REFERENCE
                .matcher(replacement)
                .replaceAll(
                    reference -> Matcher.quoteReplacement(expandReference(reference, match))));
        previousEnd = match.end();
      }
    }
    return result.append(text, Math.max(previousEnd, 0), text.length()).toString();
  }

  /** A group that does not exist, or has not matched, is empty. */
  private static String expandReference(MatchResult reference, com.google.re2j.Matcher match) {
    String name = reference.group(1) != null ? reference.group(1) : reference.group(2);
    if (name == null) {
      return "$";
    }
    Integer index =
        name.matches("\\d{1,9}") ? Integer.valueOf(name) : match.pattern().namedGroups().get(name);
    return index == null || index > match.groupCount()
        ? ""
        : Objects.requireNonNullElse(match.group(index), "");
  }
}
