package dev.tiller.server.replica;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.UnrevokedTokens;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.context.ServerEnvironment.Component;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a token revoked, or valid, across a restart. A restarted server holds only its last
 * snapshot until a quorum tells it which entries are committed, and still answers status and
 * metrics requests. The file is written on its own thread, so a slow disk delays no entry.
 */
public final class RevocationGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationGuard.class);
  private static final Stored UNREADABLE = new Stored(Long.MAX_VALUE, Set.of(), Map.of());

  /** {@code tokensByHash} is empty if version 0.2.0 wrote the file. */
  private record Stored(long sequence, Set<String> hashes, Map<String, Token> tokensByHash) {
    Stored(UnrevokedTokens tokens) {
      this(
          tokens.getSequence(),
          Set.copyOf(tokens.getHashesList()),
          Maps.uniqueIndex(tokens.getTokensList(), Token::getHash));
    }
  }

  private final ServerEnvironment environment;
  private final CoalescedTask writeTask;
  private volatile Stored stored;

  /** What the next run of {@code writeTask} stores. */
  private volatile byte[] latestBytes = {};

  /** The file is missing, unreadable or outdated. */
  private volatile boolean needsWrite;

  private long nextRetryNanos;

  // Confined to the file executor.
  private boolean isFailing;

  public RevocationGuard(ServerEnvironment environment) {
    this.environment = environment;
    this.writeTask = new CoalescedTask(environment.getFileExecutor(), this::writeFile);
    this.stored = readStored(environment);
    // A full disk may not allow a new file, but always allows the truncation of an existing one.
    needsWrite = stored.tokensByHash().isEmpty();
    nextRetryNanos = environment.readNanos();
  }

  private static Stored readStored(ServerEnvironment environment) {
    try {
      UnrevokedTokens tokens = UnrevokedTokens.parseFrom(environment.readUnrevokedTokens());
      if ((tokens.hasChecksum() || tokens.getTokensCount() > 0)
          && !tokens.equals(withChecksum(tokens))) {
        throw new IOException("the list of unrevoked tokens fails its checksum");
      }
      return new Stored(tokens);
    } catch (IOException exception) {
      LOG.warn("accepting no token until this server has caught up: {}", exception.toString());
      return UNREADABLE;
    }
  }

  private static UnrevokedTokens withChecksum(UnrevokedTokens tokens) {
    UnrevokedTokens.Builder builder = tokens.toBuilder().clearChecksum();
    return builder
        .setChecksum(Hashing.crc32c().hashBytes(builder.build().toByteArray()).asInt())
        .build();
  }

  /** Returns whether this server has seen a later state than {@code state} without the token. */
  private boolean isRevokedAfter(ClusterState state, String hash) {
    Stored latest = stored;
    return state.getSequence() < latest.sequence() && !latest.hashes().contains(hash);
  }

  /**
   * Must precede the publication of {@code next}. Starts a write, but only for a revocation. An
   * unreadable file stays, because a replayed state may precede the revocation that it recorded.
   */
  void recordChange(ClusterState previous, ClusterState next) {
    if (Iterables.all(previous.getTokens(), token -> next.findToken(token.getHash()) != null)
        || next.getSequence() <= stored.sequence()) {
      return;
    }
    storeTokens(next);
  }

  /** Returns the token as the later of {@code state} and the file has it. */
  public @Nullable Token findToken(ClusterState state, String hash) {
    Stored latest = stored;
    if (state.getSequence() < latest.sequence() && latest.tokensByHash().containsKey(hash)) {
      return latest.tokensByHash().get(hash);
    }
    return isRevokedAfter(state, hash) ? null : state.findToken(hash);
  }

  /** Runs {@code action} on the replica's executor, once every write started so far has ended. */
  public void runAfterWrites(Runnable action) {
    environment
        .getFileExecutor()
        .execute(() -> environment.getExecutor(Component.REPLICA).execute(action));
  }

  /** Makes {@link #retryWrite} store the new tokens, at most once a second. */
  void scheduleWrite() {
    needsWrite = true;
  }

  /**
   * Repeats a failed write, or makes a scheduled one. {@code current} must be the state of a server
   * that has caught up.
   */
  public void retryWrite(ClusterState current) {
    if (needsWrite && environment.readNanos() - nextRetryNanos >= 0) {
      storeTokens(current);
      nextRetryNanos = environment.readNanos() + Timeouts.RETRY_NANOS;
    }
  }

  private void storeTokens(ClusterState state) {
    UnrevokedTokens tokens =
        UnrevokedTokens.newBuilder()
            .setSequence(state.getSequence())
            .addAllHashes(Streams.stream(state.getTokens()).map(Token::getHash).toList())
            .addAllTokens(state.getTokens())
            .build();
    stored = new Stored(tokens);
    latestBytes = withChecksum(tokens).toByteArray();
    needsWrite = false;
    writeTask.scheduleRun();
  }

  private void writeFile() {
    try {
      environment.writeUnrevokedTokens(latestBytes);
      isFailing = false;
    } catch (IOException exception) {
      if (!isFailing) {
        LOG.warn("cannot write the list of unrevoked tokens; retrying: {}", exception.toString());
      }
      needsWrite = true;
      isFailing = true;
    }
  }
}
