package dev.tiller.server.replica;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.UnrevokedTokens;
import dev.tiller.core.state.ClusterState;
import java.io.IOException;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a token revoked across a restart. A restarted server holds only its last snapshot until a
 * quorum tells it which entries are committed, and still answers status and metrics requests.
 */
final class RevocationGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationGuard.class);
  private static final Stored UNREADABLE = new Stored(Long.MAX_VALUE, Set.of());

  private record Stored(long sequence, Set<String> hashes) {}

  private final ServerEnvironment environment;
  private volatile Stored stored;

  RevocationGuard(ServerEnvironment environment) {
    this.environment = environment;
    this.stored = readStored(environment);
  }

  private static Stored readStored(ServerEnvironment environment) {
    try {
      UnrevokedTokens tokens = UnrevokedTokens.parseFrom(environment.readUnrevokedTokens());
      return new Stored(tokens.getSequence(), Set.copyOf(tokens.getHashesList()));
    } catch (IOException exception) {
      LOG.warn("accepting no token until this server has caught up: {}", exception.toString());
      return UNREADABLE;
    }
  }

  /** Returns whether this server has seen a later state than {@code state} without the token. */
  boolean isRevokedAfter(ClusterState state, String hash) {
    Stored latest = stored;
    return state.getSequence() < latest.sequence() && !latest.hashes().contains(hash);
  }

  /** Must precede the publication of {@code next}. Writes durably, but only for a revocation. */
  void recordChange(ClusterState previous, ClusterState next) {
    if (Iterables.all(previous.getTokens(), token -> next.findToken(token.getHash()) != null)
        || (next.getSequence() <= stored.sequence() && !stored.equals(UNREADABLE))) {
      return;
    }
    UnrevokedTokens tokens =
        UnrevokedTokens.newBuilder()
            .setSequence(next.getSequence())
            .addAllHashes(Streams.stream(next.getTokens()).map(Token::getHash).toList())
            .build();
    stored = new Stored(tokens.getSequence(), Set.copyOf(tokens.getHashesList()));
    try {
      environment.writeUnrevokedTokens(tokens.toByteArray());
    } catch (IOException exception) {
      environment.failServer("cannot record the revocation of a token: " + exception);
    }
  }
}
