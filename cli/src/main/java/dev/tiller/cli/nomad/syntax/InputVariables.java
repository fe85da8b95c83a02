package dev.tiller.cli.nomad.syntax;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.openrewrite.hcl.internal.grammar.HCLParser.BodyContentContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The values that the user gives to the {@code variable} blocks of job files. The last one wins.
 */
public final class InputVariables {
  /** A value from the command line, which is an expression if its variable is a collection. */
  private record Argument(String text) {}

  private final Map<String, Object> valuesByName = new HashMap<>();

  public void addArgument(String name, String text) {
    valuesByName.put(name, new Argument(text));
  }

  /** Adds the assignments in {@code text}, which is the HCL or JSON in {@code file}. */
  public void addFile(Path file, String text) {
    if (text.stripLeading().startsWith("{")) {
      try {
        valuesByName.putAll(Values.toMap(Values.fromJson(new JsonMapper().readTree(text))));
      } catch (JacksonException invalid) {
        throw NomadJsonReader.createSyntaxError(invalid);
      }
      return;
    }
    var evaluator = new HclEvaluator(Map.of(), new HclFunctions(file.resolveSibling("")));
    for (BodyContentContext content : HclSyntax.parseBody(text).bodyContent()) {
      if (content.attribute() == null) {
        throw new SourceException(content.getStart().getLine(), "expected NAME = VALUE");
      }
      valuesByName.put(
          content.getStart().getText(), evaluator.evaluate(content.attribute().expression()));
    }
  }

  /** {@code type} is the source of the variable's type, or "". */
  @Nullable Object findValue(String name, String type, HclEvaluator evaluator) {
    Object value = valuesByName.get(name);
    if (!(value instanceof Argument argument)) {
      return value;
    }
    try {
      return type.contains("(")
          ? evaluator.evaluate(HclSyntax.parseExpression(argument.text))
          : argument.text;
    } catch (SourceException invalid) {
      throw new IllegalArgumentException(
          "the value of the variable %s is no %s: %s".formatted(name, type, invalid.getMessage()),
          invalid);
    }
  }
}
