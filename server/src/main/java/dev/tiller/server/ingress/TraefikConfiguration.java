package dev.tiller.server.ingress;

import com.google.common.base.Splitter;
import dev.tiller.client.json.ApiJson;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds the response to Traefik's HTTP provider. Each job's names get that job's id as a prefix.
 */
public final class TraefikConfiguration {
  /** Exceeds every priority of a tag, so a rule without a host ranks below all rules with one. */
  private static final int FALLBACK_PRIORITY_OFFSET = 1_000_000_000;

  private final ObjectNode root = ApiJson.MAPPER.createObjectNode();

  /**
   * Adds the job's routers, middlewares and services.
   *
   * @param listServers gives the HOST:PORT of each task for a port name, or null for the exported
   *     port
   */
  public void addJob(
      String id, TraefikTags tags, Function<@Nullable String, List<String>> listServers) {
    tags.routers.forEach((name, router) -> addRouter(id, name, router));
    tags.middlewares.forEach((name, options) -> addElement("middlewares", id, name, options));
    tags.services.forEach((name, service) -> {
      Map<String, Object> options = new TreeMap<>(service);
      String portName = (String) options.remove(TraefikTags.PORT_OPTION);
      Object scheme = Objects.requireNonNullElse(options.remove(TraefikTags.SCHEME_OPTION), "http");
      List<String> servers = listServers.apply(portName);
      // Traefik refuses an empty object or list. A service without servers answers 503.
      options.putIfAbsent("loadbalancer.passhostheader", true);
      if (!servers.isEmpty()) {
        options.put(
            "loadbalancer.servers",
            servers.stream().map(server -> Map.of("url", scheme + "://" + server)).toList());
      }
      addElement("services", id, name, options);
    });
  }

  /** Equal jobs in the same order give equal bytes, by which Traefik sees that nothing changed. */
  public byte[] encodeJson() {
    return ApiJson.MAPPER.writeValueAsBytes(root);
  }

  /** A rule that matches both literal hosts and others becomes two routers, one of each rank. */
  private void addRouter(String id, String name, Map<String, Object> router) {
    Map<String, Object> options = new TreeMap<>(router);
    options.put("service", qualifyName(id, TraefikTags.normalizeName(router.get("service"))));
    String rule = TraefikTags.getRule(router);
    Set<Route> routes = TraefikRule.listRoutes(rule);
    List<String> hostRoutes =
        routes.stream().filter(route -> !route.hasAnyHost()).map(Route::toString).toList();
    if (hostRoutes.size() == routes.size()) {
      addElement("routers", id, name, options);
      return;
    }
    int taggedPriority = (Integer) router.getOrDefault("priority", 0);
    int priority = taggedPriority == 0 ? rule.length() : taggedPriority;
    options.put("priority", priority - FALLBACK_PRIORITY_OFFSET);
    addElement("routers", id, name, options);
    if (!hostRoutes.isEmpty()) {
      options.put("priority", priority);
      options.put("rule", "(%s) && (%s)".formatted(rule, TraefikRule.formatRule(hostRoutes)));
      addElement("routers", id, name + ":hosts", options);
    }
  }

  /** {@code options} is sorted, so a section precedes its options. */
  private void addElement(String kind, String id, String name, Map<String, Object> options) {
    options.forEach((option, value) -> {
      ObjectNode parent =
          root.withObjectProperty("http")
              .withObjectProperty(kind)
              .withObjectProperty(qualifyName(id, name));
      List<String> keys = Splitter.on('.').splitToList(option);
      for (String key : keys.subList(0, keys.size() - 1)) {
        parent = getChild(parent, key, hasEarlierOption(options, option));
      }
      parent.set(
          keys.getLast(),
          ApiJson.MAPPER.valueToTree(
              TraefikTags.MIDDLEWARE_OPTIONS.contains(option)
                  ? qualifyMiddlewares(id, (List<?>) value)
                  : value));
    });
  }

  /** A key such as "domains[3]" continues the array's last element, or appends one. */
  private static ObjectNode getChild(ObjectNode parent, String key, boolean continuesElement) {
    int bracketIndex = key.indexOf('[');
    if (bracketIndex < 0) {
      return parent.withObjectProperty(key);
    }
    ArrayNode array = parent.withArrayProperty(key.substring(0, bracketIndex));
    return continuesElement ? (ObjectNode) array.get(array.size() - 1) : array.addObject();
  }

  /** A domain's only options are "main" and, after it, "sans". */
  private static boolean hasEarlierOption(Map<String, Object> options, String option) {
    return option.endsWith("].sans") && options.containsKey(option.replace("].sans", "].main"));
  }

  private static List<String> qualifyMiddlewares(String id, List<?> names) {
    return names.stream()
        .map(name ->
            TraefikTags.isOperatorReference(name)
                ? name.toString()
                : qualifyName(id, TraefikTags.normalizeName(name)))
        .toList();
  }

  private static String qualifyName(String id, String name) {
    return name.equals(TraefikTags.DEFAULT_NAME) ? id : id + ":" + name;
  }
}
