package dev.tiller.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The servers that a call has yet to ask, after a reply that another server may improve on. */
final class ServerSearch {
  /** The call's result if no server has a better one. */
  final HttpReply fallbackReply;

  private final List<ServerRoute> remainingRoutes;

  ServerSearch(List<ServerRoute> routes, HttpReply fallbackReply) {
    this.remainingRoutes = new ArrayList<>(routes);
    this.fallbackReply = fallbackReply;
  }

  boolean isExhausted() {
    return remainingRoutes.isEmpty();
  }

  boolean isRemaining(ServerRoute route) {
    return remainingRoutes.contains(route);
  }

  void removeRoute(ServerRoute route) {
    remainingRoutes.remove(route);
  }

  /** A failed server is asked again, after the others, only if the fallback is an error. */
  void recordFailure(ServerRoute route) {
    if (remainingRoutes.remove(route) && fallbackReply.status() >= 300) {
      remainingRoutes.add(route);
    }
  }

  ServerRoute selectRoute(Predicate<ServerRoute> isUsed) {
    return Collections.min(
        remainingRoutes, Comparator.comparing(ServerRoute::isAvoided).thenComparing(isUsed::test));
  }
}
