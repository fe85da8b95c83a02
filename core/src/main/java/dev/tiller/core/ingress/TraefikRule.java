package dev.tiller.core.ingress;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds routes that contain every request that a rule of Traefik can match. Traefik parses a rule
 * as a Go expression; this parser refuses comments and escapes, so that both read the same
 * matchers.
 */
public final class TraefikRule {
  private static final int MAX_ROUTE_COUNT = 32;
  private static final int MAX_DEPTH = 32;
  private static final String CONJUNCTION = " && ";
  private static final Pattern MATCHER_NAME = Pattern.compile("[A-Za-z]+");
  private static final Pattern STRING = Pattern.compile("`[^`]*`|\"[^\"\\\\]*\"");
  private static final Pattern ONE_ARGUMENT_MATCHER =
      Pattern.compile("clientip|method|host(regexp)?|path(regexp|prefix)?|query(regexp)?");
  private static final Pattern TWO_ARGUMENT_MATCHER = Pattern.compile("(header|query)(regexp)?");

  private record HostMatcher(String host, int startIndex, int endIndex) {}

  private final String text;
  private final List<HostMatcher> hostMatchers = new ArrayList<>();
  private final Map<Route, Integer> lengthsByRoute;
  private @Nullable String unsupportedMatcher;
  private int position;

  /** Throws an {@link IllegalArgumentException} if {@code text} is malformed. */
  TraefikRule(String text) {
    this.text = text;
    lengthsByRoute = parseUnion(0);
    skipSpaces();
    if (position < text.length()) {
      throw createError("&& or ||");
    }
  }

  public static String formatRule(List<Route> routes) {
    return routes.stream()
        .map(route ->
            "Host(`%s`)".formatted(route.host())
                + (route.path().equals("/") ? "" : " && PathPrefix(`%s`)".formatted(route.path())))
        .collect(Collectors.joining(" || "));
  }

  public Set<Route> getRoutes() {
    return lengthsByRoute.keySet();
  }

  /**
   * Returns the length of the rule's longest alternative for {@code route}, which grows with the
   * path. Traefik's own default, the length of the whole rule, would also grow with other routes.
   */
  public int getDefaultPriority(Route route) {
    return Math.max(1, lengthsByRoute.getOrDefault(route, 0) - CONJUNCTION.length());
  }

  /** Returns the text of a matcher for which Traefik 3 disables the router, or null. */
  public @Nullable String findUnsupportedMatcher() {
    return unsupportedMatcher;
  }

  /** Returns the hosts to which the router's TLS options apply. "*" stands for every wildcard. */
  List<String> listTlsHosts() {
    return hostMatchers.stream()
        .map(HostMatcher::host)
        .filter(this::isClaimedHost)
        .map(host -> Route.createForHost(host).host())
        .toList();
  }

  /**
   * Returns an equivalent rule that names only claimed hosts in {@code Host}. Traefik applies a
   * router's TLS options to each of those, even to one that the rule negates or cannot match.
   */
  public String formatWithClaimedHosts() {
    var result = new StringBuilder(text);
    for (HostMatcher matcher : hostMatchers.reversed()) {
      if (!isClaimedHost(matcher.host())) {
        String pattern =
            matcher
                .host()
                .replaceFirst("\\.$", "")
                .replaceAll("[^a-z0-9*-]", "\\\\$0")
                .replace("*", "[^.]+")
                .replace("\\`", "\\x60");
        result.replace(
            matcher.startIndex(), matcher.endIndex(), "HostRegexp(`^%s\\.?$`".formatted(pattern));
      }
    }
    return result.toString();
  }

  private boolean isClaimedHost(String host) {
    // A trailing dot would rank a wildcard above the shortest hosts that it matches.
    String routeHost = host.startsWith("*") && !host.endsWith(".") ? Route.ANY_HOST : host;
    return getRoutes().stream().anyMatch(route -> route.host().equals(routeHost));
  }

  private Map<Route, Integer> parseUnion(int depth) {
    Map<Route, Integer> routes = new LinkedHashMap<>();
    do {
      parseIntersection(depth).forEach((route, length) -> routes.merge(route, length, Math::max));
    } while (skipToken("||"));
    return checkSize(routes);
  }

  private Map<Route, Integer> parseIntersection(int depth) {
    Map<Route, Integer> routes = Map.of(Route.ANY, 0);
    do {
      Map<Route, Integer> operand = parseOperand(depth);
      Map<Route, Integer> product = new LinkedHashMap<>();
      routes.forEach((route, length) ->
          operand.forEach((other, otherLength) -> {
            Route intersection = route.findIntersection(other);
            if (intersection != null) {
              product.merge(intersection, length + otherLength, Math::max);
            }
          }));
      routes = checkSize(product);
    } while (skipToken("&&"));
    return routes;
  }

  private Map<Route, Integer> parseOperand(int depth) {
    int startIndex = position;
    if (depth > MAX_DEPTH) {
      throw createError("at most %d levels of nesting".formatted(MAX_DEPTH));
    } else if (skipToken("!")) {
      var _ = parseOperand(depth + 1);
      return Map.of(Route.ANY, CONJUNCTION.length() + readSince(startIndex).length());
    }
    Map<Route, Integer> routes = skipToken("(") ? parseUnion(depth + 1) : parseMatcher();
    requireToken(")");
    return routes;
  }

  /** Stops before the closing parenthesis. */
  private Map<Route, Integer> parseMatcher() {
    skipSpaces();
    int startIndex = position;
    String name = readToken(MATCHER_NAME, "a matcher such as Host").toLowerCase(Locale.ROOT);
    requireToken("(");
    List<String> arguments = new ArrayList<>();
    do {
      String quoted = readToken(STRING, "a string in backticks");
      arguments.add(quoted.substring(1, quoted.length() - 1));
    } while (skipToken(","));
    String matcherText = readSince(startIndex) + ")";
    Pattern supportedNames = arguments.size() == 1 ? ONE_ARGUMENT_MATCHER : TWO_ARGUMENT_MATCHER;
    if (arguments.size() > 2 || !supportedNames.matcher(name).matches()) {
      unsupportedMatcher = matcherText;
    }
    if (name.equals("host")) {
      addHostMatchers(arguments, startIndex);
    }
    int length = CONJUNCTION.length() + matcherText.length();
    Map<Route, Integer> routes = new LinkedHashMap<>();
    for (String argument : arguments) {
      switch (name) {
        case "host" -> routes.put(Route.createForHost(argument), length);
        case "pathprefix" ->
            routes.put(Route.createForPath(argument), argument.equals("/") ? 0 : length);
        // An exact path ranks just above the same prefix.
        case "path" -> routes.put(Route.createForPath(argument), length + "Prefix".length() + 1);
        default -> routes.put(Route.ANY, length);
      }
    }
    return checkSize(routes);
  }

  private void addHostMatchers(List<String> hosts, int startIndex) {
    hosts.forEach(host ->
        hostMatchers.add(new HostMatcher(host.toLowerCase(Locale.ROOT), startIndex, position)));
  }

  private String readSince(int startIndex) {
    return text.substring(startIndex, position).strip();
  }

  private static Map<Route, Integer> checkSize(Map<Route, Integer> routes) {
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
