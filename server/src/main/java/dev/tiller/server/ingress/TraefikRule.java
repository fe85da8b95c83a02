package dev.tiller.server.ingress;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds routes that contain every request that a rule of Traefik can match. Traefik parses a rule
 * as a Go expression; this parser refuses comments and escapes, so that both read the same
 * matchers.
 */
final class TraefikRule {
  private static final int MAX_ROUTE_COUNT = 32;
  private static final int MAX_DEPTH = 32;
  private static final Pattern MATCHER_NAME = Pattern.compile("[A-Za-z]+");
  private static final Pattern STRING = Pattern.compile("`[^`]*`|\"[^\"\\\\]*\"");

  private final String text;
  private int position;

  private TraefikRule(String text) {
    this.text = text;
  }

  /** Throws an {@link IllegalArgumentException} if {@code rule} is malformed. */
  static Set<Route> listRoutes(String rule) {
    var parser = new TraefikRule(rule);
    Set<Route> routes = parser.parseUnion(0);
    parser.skipSpaces();
    if (parser.position < rule.length()) {
      throw parser.createError("&& or ||");
    }
    return routes;
  }

  static String formatRule(List<String> routes) {
    return routes.stream()
        .map(Route::parse)
        .map(route -> "Host(`%s`) && PathPrefix(`%s`)".formatted(route.host(), route.path()))
        .collect(Collectors.joining(" || "));
  }

  private Set<Route> parseUnion(int depth) {
    Set<Route> routes = new LinkedHashSet<>();
    do {
      routes.addAll(parseIntersection(depth));
    } while (skipToken("||"));
    return checkSize(routes);
  }

  private Set<Route> parseIntersection(int depth) {
    Set<Route> routes = Set.of(Route.ANY);
    do {
      Set<Route> operand = parseOperand(depth);
      routes =
          checkSize(
              routes.stream()
                  .flatMap(route -> operand.stream().map(route::findIntersection))
                  .filter(Objects::nonNull)
                  .collect(Collectors.toCollection(LinkedHashSet::new)));
    } while (skipToken("&&"));
    return routes;
  }

  private Set<Route> parseOperand(int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("at most %d levels of nesting".formatted(MAX_DEPTH));
    } else if (skipToken("!")) {
      var _ = parseOperand(depth + 1);
      return Set.of(Route.ANY);
    }
    Set<Route> routes = skipToken("(") ? parseUnion(depth + 1) : parseMatcher();
    requireToken(")");
    return routes;
  }

  /** Stops before the closing parenthesis. */
  private Set<Route> parseMatcher() {
    Function<String, Route> toRoute =
        switch (readToken(MATCHER_NAME, "a matcher such as Host").toLowerCase(Locale.ROOT)) {
          case "host" -> Route::createForHost;
          case "path", "pathprefix" -> Route::createForPath;
          default -> _ -> Route.ANY;
        };
    requireToken("(");
    Set<Route> routes = new LinkedHashSet<>();
    do {
      String quoted = readToken(STRING, "a string in backticks");
      routes.add(toRoute.apply(quoted.substring(1, quoted.length() - 1)));
    } while (skipToken(","));
    return checkSize(routes);
  }

  private static Set<Route> checkSize(Set<Route> routes) {
    if (routes.size() > MAX_ROUTE_COUNT) {
      throw new IllegalArgumentException(
          "the rule has more than %d combinations of host and path".formatted(MAX_ROUTE_COUNT));
    }
    return routes;
  }

  private String readToken(Pattern pattern, String expectation) {
    skipSpaces();
    Matcher matcher = pattern.matcher(text).region(position, text.length());
    if (!matcher.lookingAt()) {
      throw createError(expectation);
    }
    position = matcher.end();
    return matcher.group();
  }

  private void requireToken(String token) {
    if (!skipToken(token)) {
      throw createError(token);
    }
  }

  private boolean skipToken(String token) {
    skipSpaces();
    boolean isPresent = text.startsWith(token, position);
    position += isPresent ? token.length() : 0;
    return isPresent;
  }

  private void skipSpaces() {
    while (text.startsWith(" ", position)) {
      position++;
    }
  }

  private IllegalArgumentException createError(String expectation) {
    return new IllegalArgumentException(
        "expected %s at character %d of the rule".formatted(expectation, position + 1));
  }
}
