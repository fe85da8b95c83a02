package dev.tiller.server.apply;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.UnrevokedTokens;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.replica.ServerEnvironment;
import java.io.IOException;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a token revoked across a restart. A restarted server holds only its last snapshot until a
 * quorum tells it which entries are committed, and still answers status and metrics requests.
 */
public final class RevocationGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationGuard.class);
  private static final Stored UNREADABLE = new Stored(Long.MAX_VALUE, Set.of());

  private record Stored(long sequence, Set<String> hashes) {}

  private final ServerEnvironment environment;
  private volatile Stored stored;

  /** The file is missing, unreadable or outdated. */
  private boolean needsWrite;

  private boolean isFailing;
  private long nextRetryNanos;

  public RevocationGuard(ServerEnvironment environment) {
    this.environment = environment;
    this.stored = readStored(environment);
    // A full disk may not allow a new file, but always allows the truncation of an existing one.
    needsWrite = stored.sequence() == 0 || stored.equals(UNREADABLE);
    nextRetryNanos = environment.readNanos();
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
  public boolean isRevokedAfter(ClusterState state, String hash) {
    Stored latest = stored;
    return state.getSequence() < latest.sequence() && !latest.hashes().contains(hash);
  }

  /**
   * Must precede the publication of {@code next}. Writes durably, but only for a revocation. An
   * unreadable file stays, because a replayed state may precede the revocation that it recorded.
   */
  void recordChange(ClusterState previous, ClusterState next) {
    if (Iterables.all(previous.getTokens(), token -> next.findToken(token.getHash()) != null)
        || next.getSequence() <= stored.sequence()) {
      return;
    }
    storeTokens(next);
  }

  /** Repeats a failed write. {@code current} must be the state of a server that has caught up. */
  public void retryWrite(ClusterState current) {
    if (needsWrite && environment.readNanos() - nextRetryNanos >= 0) {
      storeTokens(current);
    }
  }

  private void storeTokens(ClusterState state) {
    UnrevokedTokens tokens =
        UnrevokedTokens.newBuilder()
            .setSequence(state.getSequence())
            .addAllHashes(Streams.stream(state.getTokens()).map(Token::getHash).toList())
            .build();
    stored = new Stored(tokens.getSequence(), Set.copyOf(tokens.getHashesList()));
    try {
      environment.writeUnrevokedTokens(tokens.toByteArray());
      needsWrite = false;
      isFailing = false;
    } catch (IOException exception) {
      if (!isFailing) {
        LOG.warn("cannot write the list of unrevoked tokens; retrying: {}", exception.toString());
      }
      needsWrite = true;
      isFailing = true;
      nextRetryNanos = environment.readNanos() + Timeouts.RETRY_NANOS;
    }
  }
}
