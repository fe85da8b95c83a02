package dev.tiller.server.health;

import dev.tiller.server.config.Timeouts;
import java.util.List;

/**
 * Decides whether the network as a whole loses packets: no minority of the voters is an endpoint of
 * every lossy link. It combines all servers' links, because one server's idle links would take
 * seconds to show a loss. See journal/health-table.md.
 */
final class NetworkLoss {
  /** A link on which {@code senderId} has just retransmitted. */
  record Link(int senderId, int receiverId) {}

  private long endNanos;

  NetworkLoss(long nowNanos) {
    endNanos = nowNanos;
  }

  void recordLinks(List<Link> lossyLinks, int minorityCount, long nowNanos) {
    if (!hasVertexCover(lossyLinks, minorityCount)) {
      endNanos = nowNanos + Timeouts.NETWORK_LOSS_NANOS;
    }
  }

  boolean isLossy(long nowNanos) {
    return nowNanos - endNanos < 0;
  }

  /**
   * Returns whether {@code lossyLinks} look like the start of a loss on all links, although the
   * leader and one follower may explain them: the leader loses packets in both directions, and so
   * does another link.
   */
  static boolean isAmbiguous(List<Link> lossyLinks, int leaderId) {
    long outboundCount = lossyLinks.stream().filter(link -> link.senderId() == leaderId).count();
    long inboundCount = lossyLinks.stream().filter(link -> link.receiverId() == leaderId).count();
    // A faulty follower explains one link in each direction.
    return outboundCount > 1
        && inboundCount > 1
        && outboundCount + inboundCount < lossyLinks.size();
  }

  /** Returns whether some {@code serverCount} servers include an endpoint of each link. */
  private static boolean hasVertexCover(List<Link> links, int serverCount) {
    if (links.isEmpty() || serverCount == 0) {
      return links.isEmpty();
    }
    Link first = links.getFirst();
    return hasVertexCover(removeServer(links, first.senderId()), serverCount - 1)
        || hasVertexCover(removeServer(links, first.receiverId()), serverCount - 1);
  }

  private static List<Link> removeServer(List<Link> links, int serverId) {
    return links.stream()
        .filter(link -> link.senderId() != serverId && link.receiverId() != serverId)
        .toList();
  }
}
