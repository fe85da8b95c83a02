package dev.tiller.server.context;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.wire.PeerStatus;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One server's recent view of the cluster.
 *
 * @param leaderId 0 if no leader is known
 * @param hasCaughtUp false until a quorum has confirmed this server's state once since its start
 * @param unavailableReason empty if this server serves clients and workers
 * @param servers every member, this server included
 */
public record NodeStatus(
    int serverId,
    int leaderId,
    long term,
    boolean hasQuorum,
    boolean hasCaughtUp,
    String unavailableReason,
    List<Server> servers) {

  /**
   * What is known of one member.
   *
   * @param status its latest status, or null if it has sent none
   * @param silentMillis the time since its latest message
   */
  public record Server(
      Member member, @Nullable PeerStatus status, boolean responsive, long silentMillis) {
    /** Returns "" if the member has no site, or has sent no status. */
    public String getSite() {
      return status == null ? "" : status.getSite();
    }
  }

  /** Returns how many other servers are responsive, and report that they serve. */
  public int countServingPeers() {
    int count = 0;
    for (Server server : servers) {
      if (server.member().getId() != serverId
          && server.responsive()
          && server.status() != null
          && server.status().getUnavailableReason().isEmpty()) {
        count++;
      }
    }
    return count;
  }

  public boolean isServing() {
    return unavailableReason.isEmpty();
  }

  /**
   * Returns the time until the first worker reaches the limit of its promises, unless no gateway
   * passes promises on.
   */
  public OptionalLong findPromiseRemainingMillis() {
    return servers.stream()
        .filter(Server::responsive)
        .map(Server::status)
        .filter(status -> status != null && status.hasPromiseRemainingMs())
        .mapToLong(PeerStatus::getPromiseRemainingMs)
        .min();
  }

  public boolean isMember(int memberId) {
    return servers.stream().anyMatch(server -> server.member().getId() == memberId);
  }

  /** Returns the sorted sites without which the responsive voters would be no majority. */
  public List<String> listCriticalSites() {
    List<Server> voters = servers.stream().filter(server -> server.member().getVoter()).toList();
    List<String> sites = voters.stream().filter(Server::responsive).map(Server::getSite).toList();
    return sites.stream()
        .filter(site -> !site.isEmpty())
        .distinct()
        .filter(site -> 2 * (sites.size() - Collections.frequency(sites, site)) <= voters.size())
        .sorted()
        .toList();
  }

  /** Returns this status unchanged without a quorum, or if {@code newTerm} is outdated. */
  public NodeStatus withLeader(int newLeaderId, long newTerm) {
    return hasQuorum && newTerm >= term
        ? new NodeStatus(
            serverId, newLeaderId, newTerm, hasQuorum, hasCaughtUp, unavailableReason, servers)
        : this;
  }
}
