package dev.tiller.server.ingress;

import dev.tiller.core.ingress.Route;
import dev.tiller.core.ingress.TraefikRule;
import dev.tiller.core.ingress.TraefikTags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Gives each route of a job's routers its own router and priority. The ranks are, in descending
 * order: routes with a host, those of stopped jobs, fallbacks, and those of stopped jobs.
 */
final class TraefikRouters {
  /** Traefik takes a priority of 0 for none. */
  private static final int STOPPED_PRIORITY = -1;

  /** Exceeds every priority of a tag, so a rule without a host ranks below all rules with one. */
  private static final int FALLBACK_PRIORITY_OFFSET = 1_000_000_001;

  /** Traefik chooses at random, at each reload, between two matching routers of equal rank. */
  record Rank(Route route, int priority) {
    int getLowerPriority() {
      return priority == 1 ? STOPPED_PRIORITY : priority - 1;
    }
  }

  /** {@code options} has the rule, but not the priority. */
  record Router(String name, String serviceName, Rank rank, Map<String, Object> options) {}

  private TraefikRouters() {}

  static List<Router> listRouters(TraefikTags tags, boolean isStopped) {
    List<Router> routers = new ArrayList<>();
    tags.getRouters()
        .forEach((name, options) -> {
          TraefikRule rule = tags.getRule(name);
          // Traefik would disable the router, but still apply its TLS options.
          if (rule.findUnsupportedMatcher() != null) {
            return;
          }
          String ruleText = rule.formatWithClaimedHosts();
          int routeNumber = 1;
          for (Route route : rule.getRoutes()) {
            int priority = (Integer) options.getOrDefault("priority", 0);
            priority = priority == 0 ? rule.getDefaultPriority(route) : priority;
            priority = isStopped ? STOPPED_PRIORITY : priority;
            Map<String, Object> routeOptions = new TreeMap<>(options);
            routeOptions.put(
                "rule", restrictRule(rule, ruleText, route) + excludeLongerPaths(rule, route));
            routers.add(
                new Router(
                    routeNumber == 1 ? name : name + ":" + routeNumber,
                    TraefikTags.normalizeName(options.get("service")),
                    new Rank(route, priority - (route.hasAnyHost() ? FALLBACK_PRIORITY_OFFSET : 0)),
                    routeOptions));
            routeNumber++;
          }
        });
    return routers;
  }

  /**
   * Each router has the whole rule. So it must not match the paths of the rule's other routes that
   * lie within its own and rank lower, or it would lend them its priority.
   */
  private static String excludeLongerPaths(TraefikRule rule, Route route) {
    return rule.getRoutes().stream()
        .filter(other -> other.host().equals(route.host()) && other.path().startsWith(route.path()))
        .filter(other -> rule.getDefaultPriority(other) < rule.getDefaultPriority(route))
        .map(other -> " && !PathPrefix(`%s`)".formatted(other.path()))
        .collect(Collectors.joining());
  }

  private static String restrictRule(TraefikRule rule, String ruleText, Route route) {
    if (rule.getRoutes().size() == 1) {
      return ruleText;
    } else if (route.hasAnyHost()) {
      return "(%s) && PathPrefix(`%s`)".formatted(ruleText, route.path());
    }
    String routeRule = TraefikRule.formatRule(List.of(route));
    return ruleText.equals(TraefikRule.formatRule(List.copyOf(rule.getRoutes())))
        ? routeRule
        : "(%s) && %s".formatted(ruleText, routeRule);
  }
}
