package dev.tiller.core.ingress;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The routers, services and middlewares that one job's tags define, each as a map from a lower-case
 * option, such as "tls.certresolver", to its typed value. The constructor validates them.
 */
public final class TraefikTags {
  /** The name of the router or service that a job has if its tags define none. */
  public static final String DEFAULT_NAME = "";

  public static final String PORT_OPTION = "loadbalancer.server.port";
  public static final String SCHEME_OPTION = "loadbalancer.server.scheme";
  public static final List<String> MIDDLEWARE_OPTIONS = List.of("middlewares", "chain.middlewares");

  private static final String DEFAULT_TLS_OPTIONS = "default";
  private static final String PREFIX = "traefik.";
  private static final Pattern ENABLE = Pattern.compile("(?i)traefik\\.enable *= *(true|false) *");
  private static final Pattern KEY =
      Pattern.compile("traefik\\.http\\.(routers|services|middlewares)\\.([a-z0-9_-]+)\\.(.+)");
  private static final Pattern OPERATOR_REFERENCE = Pattern.compile("[A-Za-z0-9_-]+@file");

  /** Traefik reads the response as YAML, whose keys have at most 1,024 characters. */
  private static final int MAX_NAME_LENGTH = 512;

  /** Traefik builds a middleware anew for each reference, so nested chains multiply. */
  private static final int MAX_MIDDLEWARE_COUNT = 100;

  private record Tag(String kind, String name, String option, Object value) {}

  private final Map<String, Map<String, Object>> routers = new TreeMap<>();
  private final Map<String, Map<String, Object>> services = new TreeMap<>();
  private final Map<String, Map<String, Object>> middlewares = new TreeMap<>();
  private final Map<String, TraefikRule> rulesByRouter = new TreeMap<>();

  /**
   * @param routes give the rule of a router that has none; if empty, the host is {@code jobName}
   * @throws IllegalArgumentException with the cause, if Traefik must not get these tags
   */
  public TraefikTags(String jobName, List<String> tags, List<String> routes) {
    for (String text : tags) {
      try {
        addTag(parseTag(text));
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(
            "\"%s\": %s".formatted(Ascii.truncate(text, 100, "..."), invalid.getMessage()),
            invalid);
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
          routes.isEmpty()
              ? "Host(`%s`)".formatted(jobName)
              : TraefikRule.formatRule(Lists.transform(routes, Route::parse)));
      rulesByRouter.put(name, new TraefikRule(String.valueOf(router.get("rule"))));
      if (isAmbiguous && !router.containsKey("service")) {
        throw new IllegalArgumentException(
            "router=%s must name one of the services %s".formatted(name, services.keySet()));
      }
      router.putIfAbsent("service", defaultService == null ? DEFAULT_NAME : defaultService);
      services.putIfAbsent(normalizeName(router.get("service")), new TreeMap<>());
    });
    routers.values().forEach(this::checkReferences);
    middlewares.values().forEach(this::checkReferences);
    routers.forEach((name, router) -> countMiddlewares(name, router, 0));
    middlewares.forEach(TraefikTags::checkBasicAuth);
  }

  /**
   * Returns null if {@code spec} is not exported to Traefik, or has tags that Traefik must not get.
   */
  public static @Nullable TraefikTags findUsableTags(JobSpec spec) {
    if (!spec.hasExport() || !isEnabled(spec.getTagsList())) {
      return null;
    }
    try {
      return new TraefikTags(
          Namespaces.getLocalName(spec.getName()),
          spec.getTagsList(),
          spec.getExport().getRoutesList());
    } catch (IllegalArgumentException _) {
      // Version 0.4.0 has stored such tags.
      return null;
    }
  }

  public static boolean isEnabled(List<String> tags) {
    return tags.stream()
        .map(ENABLE::matcher)
        .anyMatch(matcher -> matcher.matches() && Boolean.parseBoolean(matcher.group(1)));
  }

  /** Returns why {@code tag} is unsupported whatever the job's other tags are, or null. */
  public static @Nullable String findError(String tag) {
    try {
      Tag parsed = parseTag(tag);
      String matcher =
          parsed != null && parsed.option().equals("rule")
              ? new TraefikRule(parsed.value().toString()).findUnsupportedMatcher()
              : null;
      return matcher == null
          ? null
          : "Traefik 3 has no matcher with the name and number of arguments of %s; join several values with ||"
              .formatted(matcher);
    } catch (IllegalArgumentException invalid) {
      return invalid.getMessage();
    }
  }

  /** Returns routes that contain every request that a router can match. */
  public Set<Route> listRoutes() {
    Set<Route> routes = new LinkedHashSet<>();
    rulesByRouter.values().forEach(rule -> routes.addAll(rule.getRoutes()));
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

  /**
   * Returns the sorted TLS options that the routers give each host. A router without "tls" has the
   * default ones on every entry point that enables TLS, so beside other options it is listed with
   * its entry points.
   */
  public Map<String, Set<String>> listTlsOptionsByHost() {
    Map<String, Set<String>> optionsByHost = new HashMap<>();
    routers.forEach((name, router) -> {
      String options =
          router.keySet().stream().anyMatch(option -> option.startsWith("tls"))
              ? router.getOrDefault("tls.options", DEFAULT_TLS_OPTIONS).toString()
              : "entrypoints=" + router.getOrDefault("entrypoints", List.of());
      for (String host : getRule(name).listTlsHosts()) {
        optionsByHost.computeIfAbsent(host, _ -> new TreeSet<>()).add(options);
      }
    });
    optionsByHost.replaceAll((_, options) ->
        options.stream().anyMatch(TraefikTags::isOperatorReference)
            ? options
            : Set.of(DEFAULT_TLS_OPTIONS));
    return optionsByHost;
  }

  public Map<String, Map<String, Object>> getRouters() {
    return routers;
  }

  public Map<String, Map<String, Object>> getServices() {
    return services;
  }

  public Map<String, Map<String, Object>> getMiddlewares() {
    return middlewares;
  }

  public TraefikRule getRule(String routerName) {
    return Objects.requireNonNull(rulesByRouter.get(routerName));
  }

  public static String normalizeName(@Nullable Object name) {
    return String.valueOf(name).toLowerCase(Locale.ROOT);
  }

  public static boolean isOperatorReference(Object name) {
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

  /** Returns {@code priorCount} plus the middlewares that Traefik builds for {@code element}. */
  @CanIgnoreReturnValue
  private int countMiddlewares(String routerName, Map<String, Object> element, int priorCount) {
    int count = priorCount;
    for (String option : MIDDLEWARE_OPTIONS) {
      for (Object name : (List<?>) element.getOrDefault(option, List.of())) {
        if (count == MAX_MIDDLEWARE_COUNT) {
          throw new IllegalArgumentException(
              "router=%s has more than %d middlewares with those of its chains, or a chain that contains itself"
                  .formatted(routerName, MAX_MIDDLEWARE_COUNT));
        }
        count =
            countMiddlewares(
                routerName, middlewares.getOrDefault(normalizeName(name), Map.of()), count + 1);
      }
    }
    return count;
  }

  /** Traefik 3.7 panics on such a middleware, and applies no later configuration. */
  private static void checkBasicAuth(String name, Map<String, Object> middleware) {
    if (!middleware.containsKey("basicauth.users")
        && middleware.keySet().stream().anyMatch(option -> option.startsWith("basicauth."))) {
      throw new IllegalArgumentException("middleware=%s lacks basicauth.users".formatted(name));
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
    if (key.group(2).length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "expected a name of at most %d characters".formatted(MAX_NAME_LENGTH));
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
      case "rule" -> {
        var _ = new TraefikRule(value);
      }
      case "service" ->
          requireMatch(
              value,
              "[A-Za-z0-9_-]{1,%d}".formatted(MAX_NAME_LENGTH),
              "a service of this job, without @");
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
