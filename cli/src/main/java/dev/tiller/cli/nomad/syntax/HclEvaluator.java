package dev.tiller.cli.nomad.syntax;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.openrewrite.hcl.internal.grammar.HCLParser.AttributeAccessExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.BinaryOpContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ConditionalExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ForCondContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ForIntroContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ForObjectExprContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ForTupleExprContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.FunctionCallContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.GetAttrContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.HeredocContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.IndexAccessExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.IndexContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.LegacyIndexAttributeExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.LiteralValueContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ObjectContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ObjectelemContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ParentheticalExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.QuotedTemplateContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.SplatExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.TupleContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.UnaryOpContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.VariableExprContext;

/**
 * Evaluates HCL expressions in one scope. As in Nomad, a reference to an unknown name evaluates to
 * its own interpolation, such as "${attr.cpu.arch}", which has a value only at run time.
 */
final class HclEvaluator {
  /** An object whose members are evaluated on demand, such as {@code var}. */
  record LazyObject(Function<String, Object> getMember) {}

  private static final int MAX_STEP_COUNT = 5_000_000;
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z_][\\w.\\[\\]\"/-]*");
  private static final Map<String, Object> KEYWORDS =
      Map.of("true", true, "false", false, "null", Values.NULL);

  private final Map<String, Object> scope;
  private final HclFunctions functions;
  // Shared by the evaluators of one file.
  private final int[] stepCount;

  HclEvaluator(Map<String, Object> variables, HclFunctions functions) {
    this(new HashMap<>(variables), functions, new int[1]);
    scope.putAll(KEYWORDS);
  }

  private HclEvaluator(Map<String, Object> scope, HclFunctions functions, int[] stepCount) {
    this.scope = scope;
    this.functions = functions;
    this.stepCount = stepCount;
  }

  HclEvaluator withVariable(String name, Object value) {
    var inner = new HclEvaluator(new HashMap<>(scope), functions, stepCount);
    inner.scope.put(name, value);
    return inner;
  }

  Object evaluate(ParserRuleContext node) {
    try {
      if (++stepCount[0] > MAX_STEP_COUNT) {
        throw new IllegalArgumentException("evaluation exceeds %d steps".formatted(MAX_STEP_COUNT));
      }
      return evaluateNode(node);
    } catch (IllegalArgumentException | ArithmeticException invalid) {
      throw new SourceException(node.getStart().getLine(), String.valueOf(invalid.getMessage()));
    }
  }

  private Object evaluateNode(ParserRuleContext node) {
    return switch (node) {
      case VariableExprContext _,
          AttributeAccessExpressionContext _,
          IndexAccessExpressionContext _,
          LegacyIndexAttributeExpressionContext _
          when !scope.containsKey(node.getStart().getText())
              && REFERENCE.matcher(node.getText()).matches() ->
          "${" + node.getText() + "}";
      case VariableExprContext _, LiteralValueContext _ when scope.containsKey(node.getText()) ->
          getMember(scope, node.getText());
      case LiteralValueContext _ -> Values.toNumber(node.getText());
      case AttributeAccessExpressionContext access ->
          applyAccess(evaluate(access.exprTerm()), access.getAttr());
      case IndexAccessExpressionContext access ->
          applyAccess(evaluate(access.exprTerm()), access.index());
      case LegacyIndexAttributeExpressionContext access ->
          getMember(evaluate(access.exprTerm()), access.legacyIndexAttr().getStop().getText());
      case SplatExpressionContext splat -> evaluateSplat(splat);
      case QuotedTemplateContext quoted ->
          HclTemplate.ofQuoted(quoted.quotedTemplatePart()).evaluate(this);
      case HeredocContext heredoc -> HclTemplate.ofHeredoc(heredoc).evaluate(this);
      case TupleContext tuple -> tuple.expression().stream().map(this::evaluate).toList();
      case ObjectContext object -> evaluateObject(object);
      case ForTupleExprContext loop ->
          listIterations(loop.forIntro()).stream()
              .filter(iteration -> loop.forCond() == null || iteration.satisfies(loop.forCond()))
              .map(iteration -> iteration.evaluate(loop.expression()))
              .toList();
      case ForObjectExprContext loop -> evaluateObjectLoop(loop);
      case FunctionCallContext call -> evaluateCall(call);
      case ConditionalExpressionContext choice -> evaluateConditional(choice);
      case UnaryOpContext unary ->
          unary.NOT() != null
              ? (Object) !Values.toBoolean(evaluate(unary.exprTerm()))
              : Values.toNumber(evaluate(unary.exprTerm())).negate();
      case BinaryOpContext binary -> evaluateOperations(binary);
      case ParentheticalExpressionContext inner -> evaluate(inner.expression());
      default -> evaluate(node.getRuleContext(ParserRuleContext.class, 0));
    };
  }

  /** The grammar nests a chain of conditionals to the left, but HCL nests it to the right. */
  private Object evaluateConditional(ConditionalExpressionContext choice) {
    List<ExpressionContext> chain = new ArrayList<>();
    ExpressionContext first = choice;
    while (first instanceof ConditionalExpressionContext outer) {
      chain.addAll(0, outer.expression().subList(1, 3));
      first = outer.expression(0);
    }
    chain.addFirst(first);
    for (int index = 0; index + 1 < chain.size(); index += 2) {
      if (Values.toBoolean(evaluate(chain.get(index)))) {
        return evaluate(chain.get(index + 1));
      }
    }
    return evaluate(chain.getLast());
  }

  /** The grammar nests operations to the right, without precedence. */
  private Object evaluateOperations(BinaryOpContext first) {
    List<Object> operands = new ArrayList<>();
    List<String> operators = new ArrayList<>();
    ParseTree rest = first;
    while (rest instanceof BinaryOpContext binary) {
      operands.add(evaluate((ParserRuleContext) binary.getChild(0)));
      operators.add(binary.binaryOperator().getText());
      rest = binary.operation() == null ? binary.getChild(2) : binary.operation().getChild(0);
    }
    operands.add(evaluate((ParserRuleContext) rest));
    return HclOperators.reduce(operands, operators);
  }

  private Object evaluateCall(FunctionCallContext call) {
    String name = call.functionName().getText();
    List<ExpressionContext> expressions =
        call.arguments() == null ? List.of() : call.arguments().expression();
    if (name.equals("try") || name.equals("can")) {
      for (ExpressionContext expression : expressions) {
        try {
          Object value = evaluate(expression);
          return name.equals("can") ? true : value;
        } catch (SourceException failure) {
          if (name.equals("try") && expression.equals(expressions.getLast())) {
            throw failure;
          }
        }
      }
      return false;
    }
    List<Object> arguments = new ArrayList<>(expressions.stream().map(this::evaluate).toList());
    if (!arguments.isEmpty() && call.arguments().ELLIPSIS() != null) {
      arguments.addAll(Values.toList(arguments.removeLast()));
    }
    return functions.call(name, arguments);
  }

  private Map<String, Object> evaluateObject(ObjectContext object) {
    Map<String, Object> members = new LinkedHashMap<>();
    for (ObjectelemContext element : object.objectelem()) {
      Object key;
      if (element.LPAREN() != null) {
        key = evaluate(HclSyntax.parseExpression(element.qualifiedIdentifier().getText()));
      } else if (!element.QUOTE().isEmpty()) {
        key = HclTemplate.ofQuoted(element.quotedTemplatePart()).evaluate(this);
      } else if (element.expression().size() == 2) {
        key = evaluate(element.expression(0));
      } else {
        key = HclTemplate.restoreLiteral(element.getChild(0).getText());
      }
      members.put(Values.toText(key), evaluate(element.expression().getLast()));
    }
    return members;
  }

  private Map<String, Object> evaluateObjectLoop(ForObjectExprContext loop) {
    Map<String, Object> members = new LinkedHashMap<>();
    for (HclEvaluator iteration : listIterations(loop.forIntro())) {
      if (loop.forCond() == null || iteration.satisfies(loop.forCond())) {
        String key = Values.toText(iteration.evaluate(loop.expression(0)));
        Object value = iteration.evaluate(loop.expression(1));
        if (loop.ELLIPSIS() != null) {
          List<Object> group = Values.toList(members.getOrDefault(key, List.of()));
          group.add(value);
          value = group;
        }
        members.put(key, value);
      }
    }
    return members;
  }

  private boolean satisfies(ForCondContext condition) {
    return Values.toBoolean(evaluate(condition.expression()));
  }

  /** Returns a scope for each element of the loop's collection. */
  List<HclEvaluator> listIterations(ForIntroContext intro) {
    List<HclEvaluator> iterations = new ArrayList<>();
    forEachElement(
        evaluate(intro.expression()),
        (key, value) ->
            iterations.add(
                withVariable(intro.Identifier(0).getText(), key)
                    .withVariable(intro.Identifier().getLast().getText(), value)));
    return iterations;
  }

  /** Visits an object in the order of its keys, and a list with its indexes as keys. */
  static void forEachElement(Object collection, BiConsumer<Object, Object> action) {
    if (collection instanceof Map) {
      new TreeMap<>(Values.toMap(collection)).forEach(action);
      return;
    }
    List<Object> elements = Values.toList(collection);
    for (int index = 0; index < elements.size(); index++) {
      Object element = elements.get(index);
      action.accept(
          collection instanceof HclTypes.SetValue ? element : BigDecimal.valueOf(index), element);
    }
  }

  private List<Object> evaluateSplat(SplatExpressionContext splat) {
    List<Object> elements = Values.toList(evaluate(splat.exprTerm()));
    for (ParserRuleContext access :
        splat
            .splat()
            .getRuleContext(ParserRuleContext.class, 0)
            .getRuleContexts(ParserRuleContext.class)) {
      elements.replaceAll(element -> applyAccess(element, access));
    }
    return elements;
  }

  private Object applyAccess(Object container, ParserRuleContext access) {
    return getMember(
        container,
        access instanceof GetAttrContext attribute
            ? attribute.Identifier().getText()
            : Values.toText(evaluate(((IndexContext) access).expression())));
  }

  private static Object getMember(Object container, String key) {
    Object member =
        switch (container) {
          case LazyObject lazy -> lazy.getMember().apply(key);
          case List<?> list -> {
            int index = Values.toInteger(key);
            yield index >= 0 && index < list.size() ? list.get(index) : null;
          }
          default -> Values.toMap(container).get(key);
        };
    if (member == null) {
      throw new IllegalArgumentException("the collection has no element " + key);
    }
    return member;
  }
}
