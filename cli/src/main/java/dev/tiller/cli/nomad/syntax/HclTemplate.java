package dev.tiller.cli.nomad.syntax;

import static dev.tiller.cli.nomad.syntax.HclSyntax.DIRECTIVE_PREFIX;
import static dev.tiller.cli.nomad.syntax.HclSyntax.STRIP_MARKER;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.openrewrite.hcl.internal.grammar.HCLParser.ExpressionContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ForTupleExprContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.FunctionCallContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.HeredocContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.QuotedTemplatePartContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.TemplateInterpolationContext;

/** A quoted string or heredoc of HCL, with its interpolations and directives. */
final class HclTemplate {
  private static final int MAX_LENGTH = 8 << 20;
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([nrt\"\\\\])|u(\\p{XDigit}{4})|U(\\p{XDigit}{8}))");
  private static final Pattern STRIPPED_SPACE =
      Pattern.compile("[ \\t]*%1$s$|^%1$s[ \\t]*\\n?".formatted(STRIP_MARKER));

  /** A literal, which has no {@code expression}, or an interpolation. */
  private record Part(String text, @Nullable ExpressionContext expression) {
    /** Returns the keyword of a directive, or "". */
    String getKeyword() {
      String first = expression == null ? "" : expression.getStart().getText();
      return first.startsWith(DIRECTIVE_PREFIX) ? first.substring(DIRECTIVE_PREFIX.length()) : "";
    }
  }

  private final List<Part> parts = new ArrayList<>();

  private HclTemplate() {}

  static HclTemplate ofQuoted(List<QuotedTemplatePartContext> quotedParts) {
    var template = new HclTemplate();
    for (QuotedTemplatePartContext part : quotedParts) {
      template.addPart(part.getChild(0), unescape(part.getText()));
    }
    return template;
  }

  static HclTemplate ofHeredoc(HeredocContext heredoc) {
    // The body follows "<<", the delimiter and a newline, and precedes the closing delimiter.
    List<ParseTree> body = heredoc.children.subList(3, heredoc.getChildCount() - 1);
    int indent = heredoc.HEREDOC_START().getText().endsWith("-") ? measureIndent(body) : 0;
    var template = new HclTemplate();
    for (int index = 0; index < body.size(); index++) {
      ParseTree node = body.get(index);
      String text = node.getText();
      template.addPart(
          node instanceof TerminalNode ? node : node.getChild(0),
          isIndentedLine(body, index) ? text.substring(indent) : text);
    }
    return template;
  }

  private static int measureIndent(List<ParseTree> body) {
    int indent = Integer.MAX_VALUE;
    for (int index = 0; index < body.size(); index++) {
      if (isIndentedLine(body, index)) {
        String text = body.get(index).getText();
        indent = Math.min(indent, text.length() - text.stripLeading().length());
      }
    }
    return indent;
  }

  /** Returns whether the node begins a line that is not blank. */
  private static boolean isIndentedLine(List<ParseTree> body, int index) {
    return (index == 0 || body.get(index - 1) instanceof TerminalNode)
        && !(body.get(index) instanceof TerminalNode)
        && !(body.get(index).getText().isBlank()
            && (index + 1 == body.size() || body.get(index + 1) instanceof TerminalNode));
  }

  private void addPart(ParseTree node, String text) {
    if (node instanceof TemplateInterpolationContext interpolation) {
      parts.add(new Part("", interpolation.expression()));
    } else if (!parts.isEmpty() && parts.getLast().expression == null) {
      parts.add(new Part(parts.removeLast().text + text, null));
    } else {
      parts.add(new Part(text, null));
    }
  }

  static String unescape(String text) {
    return ESCAPE
        .matcher(text.replace(HclSyntax.BACKSLASH, '\\'))
        .replaceAll(match ->
            Matcher.quoteReplacement(
                match.group(1) != null
                    ? match.group().translateEscapes()
                    : Character.toString(Integer.parseInt(match.group().substring(2), 16))));
  }

  /** Undoes the substitutions of {@link HclSyntax}. */
  static String restoreLiteral(String text) {
    return STRIPPED_SPACE
        .matcher(text)
        .replaceAll("")
        .replace(HclSyntax.EMPTY, "")
        .replace(HclSyntax.DOLLAR, '$')
        .replace(HclSyntax.BACKSLASH, '\\')
        .replace(HclSyntax.PERCENT, '%');
  }

  /** A template that is only one interpolation has that value, of any type. */
  Object evaluate(HclEvaluator evaluator) {
    ExpressionContext only = parts.size() == 1 ? parts.getFirst().expression : null;
    if (only != null) {
      return evaluator.evaluate(only);
    }
    var output = new StringBuilder();
    render(0, parts.size(), evaluator, output);
    return output.toString();
  }

  private void render(int startIndex, int endIndex, HclEvaluator evaluator, StringBuilder output) {
    for (int index = startIndex; index < endIndex; index++) {
      Part part = parts.get(index);
      if (part.expression == null) {
        output.append(restoreLiteral(part.text));
      } else if (part.getKeyword().isEmpty()) {
        output.append(Values.toText(evaluator.evaluate(part.expression)));
      } else {
        index = renderDirective(index, part.expression, evaluator, output);
      }
      if (output.length() > MAX_LENGTH) {
        throw new IllegalArgumentException("a string exceeds %d characters".formatted(MAX_LENGTH));
      }
    }
  }

  /** Returns the index of the directive's end. */
  private int renderDirective(
      int index, ExpressionContext directive, HclEvaluator evaluator, StringBuilder output) {
    String keyword = parts.get(index).getKeyword();
    int endIndex = findKeyword(index + 1, "end" + keyword);
    if (endIndex < 0) {
      throw new IllegalArgumentException("the directive %s is unbalanced".formatted(keyword));
    }
    ExpressionContext argument =
        findFirst(directive, FunctionCallContext.class).arguments().expression(0);
    int elseIndex = findKeyword(index + 1, "else");
    if (keyword.equals("for")) {
      evaluator
          .listIterations(findFirst(argument, ForTupleExprContext.class).forIntro())
          .forEach(iteration -> render(index + 1, endIndex, iteration, output));
    } else if (Values.toBoolean(evaluator.evaluate(argument))) {
      render(index + 1, elseIndex < 0 ? endIndex : elseIndex, evaluator, output);
    } else if (elseIndex >= 0) {
      render(elseIndex + 1, endIndex, evaluator, output);
    }
    return endIndex;
  }

  /** Returns the index of {@code keyword} within the current directive, or -1. */
  private int findKeyword(int fromIndex, String keyword) {
    for (int index = fromIndex, depth = 0; index < parts.size() && depth >= 0; index++) {
      String found = parts.get(index).getKeyword();
      if (depth == 0 && found.equals(keyword)) {
        return index;
      }
      depth += found.equals("if") || found.equals("for") ? 1 : found.startsWith("end") ? -1 : 0;
    }
    return -1;
  }

  private static <T> T findFirst(ParseTree node, Class<T> type) {
    return type.isInstance(node) ? type.cast(node) : findFirst(node.getChild(0), type);
  }
}
