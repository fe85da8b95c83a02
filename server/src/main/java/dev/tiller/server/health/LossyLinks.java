package dev.tiller.server.health;

import java.util.List;

/**
 * The links between voters on which TCP has just retransmitted. It combines all servers' links,
 * because one server's idle links would take seconds to show a loss.
 */
record LossyLinks(List<Link> links) {
  record Link(int senderId, int receiverId) {
    boolean hasEndpoint(int serverId) {
      return senderId == serverId || receiverId == serverId;
    }
  }

  /** Returns whether some {@code serverCount} servers include an endpoint of each link. */
  boolean isExplainedBy(int serverCount) {
    if (links.isEmpty() || serverCount == 0) {
      return links.isEmpty();
    }
    return removeServer(links.getFirst().senderId()).isExplainedBy(serverCount - 1)
        || removeServer(links.getFirst().receiverId()).isExplainedBy(serverCount - 1);
  }

  LossyLinks removeServer(int serverId) {
    return new LossyLinks(links.stream().filter(link -> !link.hasEndpoint(serverId)).toList());
  }

  /** Returns with how many servers {@code serverId} has a lossy link, in either direction. */
  long countPeers(int serverId) {
    return links.stream()
        .filter(link -> link.hasEndpoint(serverId))
        .map(link -> link.senderId() == serverId ? link.receiverId() : link.senderId())
        .distinct()
        .count();
  }
}
