package dev.tiller.cli.job;

import dev.tiller.client.json.InvalidFieldException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A {@code NAME=VALUE} argument. Picocli's own map options interpret the quotes in a value. */
record Assignment(String name, String value) {
  /** The last value of a name takes precedence. */
  static Map<String, String> toMap(List<Assignment> assignments) {
    Map<String, String> values = new LinkedHashMap<>();
    assignments.forEach(assignment -> values.put(assignment.name, assignment.value));
    return values;
  }

  static final class Converter implements ITypeConverter<Assignment> {
    @Override
    public Assignment convert(String text) {
      int index = text.indexOf('=');
      if (index < 0) {
        throw new TypeConversionException(
            "expected NAME=VALUE, found " + InvalidFieldException.quoteValue(text));
      }
      return new Assignment(text.substring(0, index), text.substring(index + 1));
    }
  }
}
