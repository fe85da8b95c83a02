package dev.tiller.cli.nomad.syntax;

import static dev.tiller.cli.nomad.syntax.Values.toBoolean;
import static dev.tiller.cli.nomad.syntax.Values.toNumber;

import java.math.MathContext;
import java.util.List;

/** HCL's binary operators. */
final class HclOperators {
  private static final List<List<String>> OPERATORS_BY_PRECEDENCE =
      List.of(
          List.of("*", "/", "%"),
          List.of("+", "-"),
          List.of("<", "<=", ">", ">="),
          List.of("==", "!="),
          List.of("&&"),
          List.of("||"));

  private HclOperators() {}

  /** Evaluates {@code operands} with {@code operators} between them. It empties both lists. */
  static Object reduce(List<Object> operands, List<String> operators) {
    for (List<String> level : OPERATORS_BY_PRECEDENCE) {
      for (int index = 0; index < operators.size(); ) {
        if (level.contains(operators.get(index))) {
          Object right = operands.remove(index + 1);
          operands.set(index, apply(operators.remove(index), operands.get(index), right));
        } else {
          index++;
        }
      }
    }
    return operands.removeFirst();
  }

  private static Object apply(String operator, Object left, Object right) {
    return switch (operator) {
      case "*" -> toNumber(left).multiply(toNumber(right), MathContext.DECIMAL128);
      case "/" -> toNumber(left).divide(toNumber(right), MathContext.DECIMAL128);
      case "%" -> toNumber(left).remainder(toNumber(right));
      case "+" -> toNumber(left).add(toNumber(right));
      case "-" -> toNumber(left).subtract(toNumber(right));
      case "<" -> toNumber(left).compareTo(toNumber(right)) < 0;
      case "<=" -> toNumber(left).compareTo(toNumber(right)) <= 0;
      case ">" -> toNumber(left).compareTo(toNumber(right)) > 0;
      case ">=" -> toNumber(left).compareTo(toNumber(right)) >= 0;
      case "==" -> Values.areEqual(left, right);
      case "!=" -> !Values.areEqual(left, right);
      case "&&" -> toBoolean(left) && toBoolean(right);
      default -> toBoolean(left) || toBoolean(right);
    };
  }
}
