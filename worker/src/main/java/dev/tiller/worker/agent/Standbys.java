package dev.tiller.worker.agent;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker's standby connections, and which of them should succeed the primary. */
final class Standbys implements Iterable<GatewayLink> {
  private final List<GatewayLink> links = new ArrayList<>();

  /** The first of these to answer that it is serving becomes primary. */
  private final List<GatewayLink> probedLinks = new ArrayList<>();

  /** From the best successor of the primary to the worst. */
  private final Comparator<GatewayLink> preference;

  /** The last is the first one to be replaced. A change of leader replaces no connection. */
  private final Comparator<GatewayLink> retentionOrder;

  Standbys(GatewayDirectory directory) {
    Comparator<GatewayLink> byHealth =
        Comparator.comparing((GatewayLink link) -> !link.isServing())
            .thenComparing(link -> !link.isTrusted());
    Comparator<GatewayLink> byRank =
        Comparator.comparingInt(link -> directory.getRank(link.getServerId()));
    preference =
        byHealth
            .thenComparing(this::hasNearerLink)
            .thenComparing(GatewayLink::prefersStandby)
            .thenComparing(byRank);
    retentionOrder = byHealth.thenComparing(byRank);
  }

  @Override
  public Iterator<GatewayLink> iterator() {
    return links.iterator();
  }

  int size() {
    return links.size();
  }

  boolean isEmpty() {
    return links.isEmpty();
  }

  boolean contains(GatewayLink link) {
    return links.contains(link);
  }

  void add(GatewayLink link) {
    links.add(link);
  }

  void remove(GatewayLink link) {
    links.remove(link);
    probedLinks.remove(link);
  }

  int countLinks(Predicate<GatewayLink> condition) {
    int count = 0;
    for (int index = 0; index < links.size(); index++) {
      count += condition.test(links.get(index)) ? 1 : 0;
    }
    return count;
  }

  GatewayLink findBest() {
    return Collections.min(links, preference);
  }

  /** Returns whether a standby that could take over is much nearer than {@code link}. */
  boolean hasNearerLink(GatewayLink link) {
    return countLinks(other -> other.canTakeOver() && link.isMuchFartherThan(other)) > 0;
  }

  /** Returns the best link if the worker may move to it without a fault of {@code primary}. */
  @Nullable GatewayLink findWillingSuccessor(GatewayLink primary) {
    GatewayLink best = links.isEmpty() ? null : findBest();
    if (best == null || !best.canTakeOver() || best.isAwaitingStatus()) {
      return null;
    }
    return primary.isMuchFartherThan(best)
            || (!best.prefersStandby() && !best.isMuchFartherThan(primary))
        ? best
        : null;
  }

  GatewayLink findWorst() {
    return Collections.max(links, retentionOrder);
  }

  /** Returns a link that has not answered its latest request for a status. */
  @Nullable GatewayLink findSilent() {
    return links.stream().filter(GatewayLink::isAwaitingStatus).findFirst().orElse(null);
  }

  /** Returns the best first. */
  List<Integer> listServerIds() {
    return links.stream().sorted(preference).map(GatewayLink::getServerId).toList();
  }

  /**
   * Counts each link to {@code failedServerIds} as not serving until it answers, so a false report
   * costs one round trip. Returns whether one of them counted as serving before.
   */
  boolean suspectLinks(List<Integer> failedServerIds) {
    boolean suspected = false;
    for (GatewayLink link : links) {
      if (link.isServing() && failedServerIds.contains(link.getServerId())) {
        link.assumeNotServing();
        link.requestStatus();
        suspected = true;
      }
    }
    return suspected;
  }

  /** Counts a link as not serving if it has not answered since the previous call. */
  void detectSilentLinks() {
    for (GatewayLink link : links) {
      if (link.isAwaitingStatus()) {
        link.assumeNotServing();
      } else {
        link.requestStatus();
      }
    }
  }

  /** Asks every link for its status. With {@code prefersTrusted}, others count only if none is. */
  void startProbe(boolean prefersTrusted) {
    boolean needsTrust = prefersTrusted && countLinks(GatewayLink::canTakeOver) > 0;
    probedLinks.clear();
    for (GatewayLink link : links) {
      // If its machine has rebooted, only traffic reveals that the connection is gone.
      link.requestStatus();
      if (link.isTrusted() || !needsTrust) {
        probedLinks.add(link);
      }
    }
  }

  /** Returns whether {@code link}, which has sent its status, has won the probe. */
  boolean recordStatus(GatewayLink link) {
    return probedLinks.remove(link) && link.isServing();
  }

  void cancelProbe() {
    probedLinks.clear();
  }
}
