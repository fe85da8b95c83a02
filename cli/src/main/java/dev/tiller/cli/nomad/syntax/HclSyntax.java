package dev.tiller.cli.nomad.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.openrewrite.hcl.internal.grammar.HCLLexer;
import org.openrewrite.hcl.internal.grammar.HCLParser;
import org.openrewrite.hcl.internal.grammar.HCLParser.BodyContext;
import org.openrewrite.hcl.internal.grammar.HCLParser.ExpressionContext;

/**
 * Parses HCL with OpenRewrite's grammar. That lacks template directives, so each becomes the
 * interpolation of a call such as {@code __if(CONDITION)}. No rewrite moves a line.
 */
final class HclSyntax {
  static final String DIRECTIVE_PREFIX = "__";

  /** In a literal, these private-use characters stand for what the grammar cannot read. */
  static final char DOLLAR = '\uE000';

  static final char PERCENT = '\uE001';
  static final char STRIP_MARKER = '\uE002';
  static final char BACKSLASH = '\uE005';
  static final String EMPTY = "\uE006";

  private static final Pattern HEREDOC_OPENING =
      Pattern.compile("(?!\\s*(?:#|//)).*<<-?([\\w-]+)\\s*");

  private static final Pattern DIRECTIVE =
      Pattern.compile("%\\{(~?)\\s*(if|else|endif|for|endfor)\\b([^\\n]*?)(~?)}");
  private static final Pattern STRIPPING_INTERPOLATION =
      Pattern.compile("\\$\\{(~?)([^}\\n]*?)(~?)}");

  private static final BaseErrorListener THROWING_LISTENER =
      new BaseErrorListener() {
        @Override
        public void syntaxError(
            Recognizer<?, ?> recognizer,
            @Nullable Object symbol,
            int line,
            int column,
            String message,
            @Nullable RecognitionException cause) {
          throw symbol instanceof Token token
              ? createSyntaxError(token)
              : new SourceException(line, "invalid HCL in column " + (column + 1));
        }
      };

  private HclSyntax() {}

  static BodyContext parseBody(String text) {
    HCLParser parser = createParser(text);
    BodyContext body = parser.body();
    requireEnd(parser);
    return body;
  }

  static ExpressionContext parseExpression(String text) {
    HCLParser parser = createParser(text);
    ExpressionContext expression = parser.expression();
    requireEnd(parser);
    return expression;
  }

  private static void requireEnd(HCLParser parser) {
    if (parser.getCurrentToken().getType() != Token.EOF) {
      throw createSyntaxError(parser.getCurrentToken());
    }
  }

  private static SourceException createSyntaxError(Token token) {
    return new SourceException(
        token.getLine(),
        token.getType() == Token.EOF
            ? "invalid HCL: the file ends inside a block or an expression"
            : "invalid HCL at '%s'".formatted(token.getText().lines().findFirst().orElse("")));
  }

  private static HCLParser createParser(String text) {
    String escaped =
        protectHeredocs(text)
            .replace("$${", DOLLAR + "{")
            .replace("%%{", PERCENT + "{")
            .replaceAll("(?<!\\\\)((?:\\\\\\\\)*+)\\\\(?=[uU])", "$1" + BACKSLASH)
            .replaceAll("\\$(?!\\{)", String.valueOf(DOLLAR))
            .replaceAll("%(?=[\"\\\\\\n$%])", String.valueOf(PERCENT));
    escaped =
        STRIPPING_INTERPOLATION
            .matcher(escaped)
            .replaceAll(match -> formatInterpolation(match, match.group(2)));
    escaped = DIRECTIVE.matcher(escaped).replaceAll(HclSyntax::rewriteDirective);
    var lexer = new HCLLexer(CharStreams.fromString(escaped));
    lexer.removeErrorListeners();
    lexer.addErrorListener(THROWING_LISTENER);
    List<Token> tokens = new ArrayList<>(lexer.getAllTokens());
    tokens.removeIf(token -> token.getChannel() != Token.DEFAULT_CHANNEL);
    var parser = new HCLParser(new CommonTokenStream(new ListTokenSource(acceptHcl1(tokens))));
    parser.removeErrorListeners();
    parser.addErrorListener(THROWING_LISTENER);
    return parser;
  }

  /** The grammar ends a heredoc at any text that ends with its delimiter. Lines end with "\n". */
  private static String protectHeredocs(String text) {
    var result = new StringBuilder();
    String delimiter = null;
    for (String line : text.lines().toList()) {
      Matcher opening = HEREDOC_OPENING.matcher(line);
      if (delimiter == null && opening.matches()) {
        delimiter = opening.group(1);
        result.append(line.stripTrailing());
      } else if (delimiter == null || line.strip().equals(delimiter)) {
        result.append(delimiter == null ? line : delimiter);
        delimiter = null;
      } else {
        result.append(line.replaceAll(delimiter + "(?=$|[$%]\\{)", delimiter + EMPTY));
      }
      result.append('\n');
    }
    return result.toString();
  }

  private static String rewriteDirective(MatchResult match) {
    String argument =
        match.group(2).equals("for") ? "[for %s : 0]".formatted(match.group(3)) : match.group(3);
    return formatInterpolation(match, DIRECTIVE_PREFIX + match.group(2) + "(" + argument + ")");
  }

  /** The first and last group of {@code match} are its strip markers. */
  private static String formatInterpolation(MatchResult match, String expression) {
    return Matcher.quoteReplacement(
        match.group(1).replace('~', STRIP_MARKER)
            + "${"
            + expression
            + "}"
            + match.group(match.groupCount()).replace('~', STRIP_MARKER));
  }

  /** Files for Nomad before 1.0 quote the names of attributes, and separate them with commas. */
  private static List<Token> acceptHcl1(List<Token> tokens) {
    List<Token> result = new ArrayList<>();
    Deque<Integer> openTypes = new ArrayDeque<>(List.of(HCLLexer.LBRACE));
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean isInBraces = Integer.valueOf(HCLLexer.LBRACE).equals(openTypes.peek());
      if (isInBraces && isQuotedName(tokens, index)) {
        var name = new CommonToken(token);
        name.setType(HCLLexer.Identifier);
        name.setText(tokens.get(index + 1).getText());
        result.add(name);
        index += 2;
        continue;
      }
      switch (token.getType()) {
        case HCLLexer.LBRACE,
            HCLLexer.LBRACK,
            HCLLexer.LPAREN,
            HCLLexer.FOR_BRACE,
            HCLLexer.FOR_BRACK,
            HCLLexer.TEMPLATE_INTERPOLATION_START ->
            openTypes.push(token.getType());
        case HCLLexer.RBRACE, HCLLexer.RBRACK, HCLLexer.RPAREN -> openTypes.poll();
        default -> {}
      }
      boolean precedesParenthesis =
          index + 1 < tokens.size() && tokens.get(index + 1).getType() == HCLLexer.LPAREN;
      if (token.getType() != HCLLexer.COMMA || !isInBraces || precedesParenthesis) {
        result.add(token);
      }
    }
    return result;
  }

  private static boolean isQuotedName(List<Token> tokens, int index) {
    return tokens.subList(index, Math.min(index + 4, tokens.size())).stream()
        .map(Token::getType)
        .toList()
        .equals(
            List.of(
                HCLLexer.QUOTE, HCLLexer.TemplateStringLiteral, HCLLexer.QUOTE, HCLLexer.ASSIGN));
  }
}
