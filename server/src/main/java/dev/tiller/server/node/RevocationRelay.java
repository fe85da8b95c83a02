package dev.tiller.server.node;

import com.google.common.collect.Streams;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.UnrevokedTokens;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.protocol.wire.PeerStatus;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeStatus;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells the servers that cannot apply the log which tokens are still valid. Such a server answers
 * monitoring requests for as long as it stays behind, for example with a stalled disk.
 */
final class RevocationRelay {
  private static final long INTERVAL_NANOS = 5 * Timeouts.RESPONSIVE_NANOS;

  private record PeerTokens(long sequence, Set<String> hashes) {}

  private static final PeerTokens NONE = new PeerTokens(0, Set.of());

  private final NodeContext context;
  private Set<Integer> laggingIds = Set.of();
  private long roundNanos;
  private volatile PeerTokens latest = NONE;

  RevocationRelay(NodeContext context) {
    this.context = context;
    this.roundNanos = context.readNanos();
  }

  /** Sends the tokens of {@code state} to each peer that was behind in the previous round too. */
  void handleTimers(NodeStatus status, ClusterState state) {
    if (status.isServing()) {
      // After a forced recovery, a peer's list can be of a lost history.
      latest = NONE;
    }
    if (context.readNanos() - roundNanos < INTERVAL_NANOS) {
      return;
    }
    roundNanos = context.readNanos();
    Set<Integer> currentIds = new HashSet<>();
    for (NodeStatus.Server server : status.servers()) {
      int serverId = server.member().getId();
      if (serverId != context.serverId() && status.hasCaughtUp() && isLagging(server, state)) {
        currentIds.add(serverId);
        if (laggingIds.contains(serverId)) {
          sendTokens(serverId, state);
        }
      }
    }
    laggingIds = currentIds;
  }

  private static boolean isLagging(NodeStatus.Server server, ClusterState state) {
    PeerStatus status = server.status();
    return status != null
        && server.responsive()
        && !status.getUnavailableReason().isEmpty()
        && status.getHead().getSequence() < state.getSequence();
  }

  private void sendTokens(int serverId, ClusterState state) {
    context.sendMessage(
        serverId,
        PeerMessage.newBuilder()
            .setUnrevokedTokens(
                UnrevokedTokens.newBuilder()
                    .setSequence(state.getSequence())
                    .addAllHashes(Streams.stream(state.getTokens()).map(Token::getHash).toList())));
  }

  void recordPeerTokens(UnrevokedTokens tokens) {
    if (tokens.getSequence() > latest.sequence()) {
      latest = new PeerTokens(tokens.getSequence(), Set.copyOf(tokens.getHashesList()));
    }
  }

  /** Returns whether a peer has a later state than {@code state} without the token. Thread-safe. */
  boolean isRevokedAfter(ClusterState state, String hash) {
    PeerTokens tokens = latest;
    return state.getSequence() < tokens.sequence() && !tokens.hashes().contains(hash);
  }
}
