package dev.tiller.client;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Selects the server for each attempt, among those that are not avoided. */
final class ServerPool {
  /** A larger difference between two servers' unanswered attempts is a queue on one of them. */
  private static final int MAX_IMBALANCE_COUNT = 64;

  final List<ServerRoute> routes;
  private int healthyCount;
  private int nextIndex;

  ServerPool(List<ServerRoute> routes, int firstIndex) {
    this.routes = routes;
    this.healthyCount = routes.size();
    this.nextIndex = firstIndex;
  }

  boolean hasHealthyRoute() {
    return healthyCount > 0;
  }

  /** Returns true if most servers are avoided, so that any that is ready is needed at once. */
  boolean isDegraded() {
    return 2 * healthyCount < routes.size();
  }

  /** Avoids a server that is unreachable, or says that it is unavailable. */
  void markFailed(ServerRoute route, long nowNanos) {
    if (!route.isAvoided()) {
      route.markAvoided(nowNanos);
      healthyCount--;
    }
  }

  /** Avoids a server that is slower than another, unless it is the last healthy one. */
  void markSlow(ServerRoute route, long nowNanos) {
    if (healthyCount > 1) {
      markFailed(route, nowNanos);
    }
  }

  void restoreRoute(ServerRoute route, long nowNanos) {
    if (route.isAvoided()) {
      route.markRestored(nowNanos);
      healthyCount++;
    }
  }

  /**
   * Returns the next server in turn, unless a healthy one has far fewer unanswered attempts. Equal
   * turns alone would keep a backlog on the server that has it.
   */
  ServerRoute selectRoute(Predicate<ServerRoute> isUsed, long nowNanos) {
    ServerRoute next = selectNextRoute(isUsed, nowNanos);
    ServerRoute idlest = next;
    for (ServerRoute route : routes) {
      if (route.attemptCount < idlest.attemptCount
          && !route.isAvoided()
          && !route.prefersOthers()
          && !isUsed.test(route)) {
        idlest = route;
      }
    }
    return next.attemptCount - idlest.attemptCount > MAX_IMBALANCE_COUNT ? idlest : next;
  }

  /** Prefers a healthy server, and then one that is not used. */
  private ServerRoute selectNextRoute(Predicate<ServerRoute> isUsed, long nowNanos) {
    ServerRoute best = routes.get(nextIndex);
    int bestRank = -1;
    int bestIndex = nextIndex;
    for (int offset = 0; offset < routes.size() && bestRank < 4; offset++) {
      int index = (nextIndex + offset) % routes.size();
      ServerRoute route = routes.get(index);
      int rank = (route.isAvoided() ? 0 : 2) + (isUsed.test(route) ? 0 : 1);
      if (rank == 3 && route.tryTakeTurn(nowNanos)) {
        rank++;
      }
      if (rank > bestRank) {
        best = route;
        bestRank = rank;
        bestIndex = index;
      }
    }
    nextIndex = (bestIndex + 1) % routes.size();
    return best;
  }

  /**
   * Returns the unused server that has answered most recently, as two may have failed together. It
   * is an avoided one only if no healthy one is unused.
   */
  @Nullable ServerRoute selectHedgeRoute(
      Predicate<ServerRoute> isUsed, ToLongFunction<ServerRoute> getAnsweredNanos) {
    ServerRoute best = null;
    long bestNanos = Long.MIN_VALUE;
    for (int offset = 0; offset < routes.size(); offset++) {
      ServerRoute route = routes.get((nextIndex + offset) % routes.size());
      long answeredNanos =
          route.isAvoided() ? Long.MIN_VALUE + 1 : getAnsweredNanos.applyAsLong(route);
      if (answeredNanos > bestNanos && !isUsed.test(route)) {
        best = route;
        bestNanos = answeredNanos;
      }
    }
    return best;
  }
}
