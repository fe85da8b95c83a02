package dev.tiller.server.ingress;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;

import com.google.common.base.CharMatcher;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The routers, services and middlewares that one job's tags define, each as a map from a lower-case
 * option, such as "tls.certresolver", to its typed value. The constructor validates them.
 */
public final class TraefikTags {
  /** The name of the router or service that a job has if its tags define none. */
  static final String DEFAULT_NAME = "";

  static final String PORT_OPTION = "loadbalancer.server.port";
  static final String SCHEME_OPTION = "loadbalancer.server.scheme";
  static final List<String> MIDDLEWARE_OPTIONS = List.of("middlewares", "chain.middlewares");

  private static final String PREFIX = "traefik.";
  private static final Pattern ENABLE = Pattern.compile("(?i)traefik\\.enable *= *(true|false) *");
  private static final Pattern KEY =
      Pattern.compile("traefik\\.http\\.(routers|services|middlewares)\\.([a-z0-9_-]+)\\.(.+)");
  private static final Pattern OPERATOR_REFERENCE = Pattern.compile("[A-Za-z0-9_-]+@file");

  private record Tag(String kind, String name, String option, Object value) {}

  final Map<String, Map<String, Object>> routers = new TreeMap<>();
  final Map<String, Map<String, Object>> services = new TreeMap<>();
  final Map<String, Map<String, Object>> middlewares = new TreeMap<>();

  /**
   * @param routes give the rule of a router that has none; if empty, the host is {@code jobName}
   * @throws IllegalArgumentException with the cause, if Traefik must not get these tags
   */
  public TraefikTags(String jobName, List<String> tags, List<String> routes) {
    for (String text : tags) {
      try {
        addTag(parseTag(text));
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(quoteValue(text) + ": " + invalid.getMessage(), invalid);
      }
    }
    if (routers.isEmpty()) {
      routers.put(DEFAULT_NAME, new TreeMap<>());
    }
    String defaultService = services.size() == 1 ? services.keySet().iterator().next() : null;
    boolean isAmbiguous = services.size() > 1;
    routers.forEach((name, router) -> {
      router.putIfAbsent(
          "rule",
          routes.isEmpty() ? "Host(`%s`)".formatted(jobName) : TraefikRule.formatRule(routes));
      if (isAmbiguous && !router.containsKey("service")) {
        throw new IllegalArgumentException(
            "router=%s must name one of the services %s".formatted(name, services.keySet()));
      }
      router.putIfAbsent("service", defaultService == null ? DEFAULT_NAME : defaultService);
      services.putIfAbsent(normalizeName(router.get("service")), new TreeMap<>());
    });
    routers.values().forEach(this::checkReferences);
    middlewares.values().forEach(this::checkReferences);
  }

  public static boolean isEnabled(List<String> tags) {
    return tags.stream()
        .map(ENABLE::matcher)
        .anyMatch(matcher -> matcher.matches() && Boolean.parseBoolean(matcher.group(1)));
  }

  /** Returns why {@code tag} is unsupported whatever the job's other tags are, or null. */
  public static @Nullable String findError(String tag) {
    try {
      var _ = parseTag(tag);
      return null;
    } catch (IllegalArgumentException invalid) {
      return invalid.getMessage();
    }
  }

  /** Returns routes that contain every request that a router can match. */
  public Set<Route> listRoutes() {
    Set<Route> routes = new LinkedHashSet<>();
    routers.values().forEach(router -> routes.addAll(TraefikRule.listRoutes(getRule(router))));
    return routes;
  }

  public Set<String> listPortNames() {
    Set<String> names = new HashSet<>();
    for (Map<String, Object> service : services.values()) {
      if (service.get(PORT_OPTION) instanceof String name) {
        names.add(name);
      }
    }
    return names;
  }

  static String getRule(Map<String, Object> router) {
    return (String) Objects.requireNonNull(router.get("rule"));
  }

  static String normalizeName(@Nullable Object name) {
    return String.valueOf(name).toLowerCase(Locale.ROOT);
  }

  static boolean isOperatorReference(Object name) {
    return OPERATOR_REFERENCE.matcher(name.toString()).matches();
  }

  private void addTag(@Nullable Tag tag) {
    if (tag == null) {
      return;
    }
    Map<String, Map<String, Object>> elements =
        switch (tag.kind()) {
          case "routers" -> routers;
          case "services" -> services;
          default -> middlewares;
        };
    Object previous =
        elements.computeIfAbsent(tag.name(), _ -> new TreeMap<>()).put(tag.option(), tag.value());
    if (previous != null && !previous.equals(tag.value())) {
      throw new IllegalArgumentException("another tag sets the same option");
    }
  }

  private void checkReferences(Map<String, Object> element) {
    for (String option : MIDDLEWARE_OPTIONS) {
      for (Object name : (List<?>) element.getOrDefault(option, List.of())) {
        if (!isOperatorReference(name) && !middlewares.containsKey(normalizeName(name))) {
          throw new IllegalArgumentException(
              "middleware=%s is neither defined in this job's tags nor of the form NAME@file"
                  .formatted(name));
        }
      }
    }
  }

  /** Returns null for a tag that sets no option. */
  private static @Nullable Tag parseTag(String text) {
    if (!text.regionMatches(true, 0, PREFIX, 0, PREFIX.length())
        || ENABLE.matcher(text).matches()) {
      return null;
    }
    int equalsIndex = text.indexOf('=');
    if (equalsIndex < 0 || !CharMatcher.inRange(' ', '~').matchesAllOf(text)) {
      throw new IllegalArgumentException("expected OPTION=VALUE in printable ASCII");
    }
    Matcher key = KEY.matcher(normalizeName(text.substring(0, equalsIndex).strip()));
    TraefikOptions.Type type =
        key.matches() ? TraefikOptions.findType(key.group(1), key.group(3)) : null;
    if (type == null) {
      throw new IllegalArgumentException(
          "is not a supported option of traefik.http.routers, services or middlewares;"
              + " see docs/ingress.md");
    }
    String valueText = text.substring(equalsIndex + 1).strip();
    Object value = type.parseValue(valueText);
    checkValue(key.group(3), valueText);
    return type == TraefikOptions.Type.SECTION && value.equals(false)
        ? null
        : new Tag(
            key.group(1),
            key.group(2),
            key.group(3),
            type == TraefikOptions.Type.SECTION ? Map.of() : value);
  }

  private static void checkValue(String option, String value) {
    switch (option) {
      case "rule" -> TraefikRule.listRoutes(value);
      case "service" -> requireMatch(value, "[A-Za-z0-9_-]+", "a service of this job, without @");
      case SCHEME_OPTION -> requireMatch(value, "http|https|h2c", "http, https or h2c");
      case "tls.options", "loadbalancer.serverstransport" ->
          requireMatch(value, "default|" + OPERATOR_REFERENCE, "NAME@file");
      default -> {}
    }
  }

  private static void requireMatch(String value, String pattern, String expectation) {
    if (!value.matches(pattern)) {
      throw new IllegalArgumentException("expected " + expectation);
    }
  }
}
