package dev.tiller.core.controller.commands;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.StateBudget;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Ends the generations of idempotency records. A key is kept for one to two generations, and many
 * writes shorten those. So that one namespace cannot shorten another's retention, each has an
 * allowance of protected records, which are copied into the next generation. See
 * journal/leader-shares.md.
 */
public final class KeyRetention {
  /** The life of a generation that has few keys, and the least life of a protected record. */
  private static final long RETENTION_MILLIS = 300_000;

  private static final int LARGE_GENERATION_SIZE = 200_000;

  /** Twice a client's default timeout. */
  private static final long LARGE_GENERATION_MILLIS = 30_000;

  private static final int MAX_GENERATION_SIZE = 1_000_000;

  /** Of a generation that may end early, the part that protected records add in one period. */
  private static final int PROTECTED_DIVISOR = 8;

  private static final int VISITS_PER_STEP = 2_048;
  private static final int COPIES_PER_STEP = 256;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final ProposedState proposed;
  private final Multiset<String> protectedBytesByNamespace = HashMultiset.create();
  private long periodStartNanos;
  private long generationStartNanos;
  // The rest of the previous generation; null until copying begins.
  private @Nullable Iterator<IdempotencyRecord> unvisited;

  public KeyRetention(ProposedState proposed) {
    this.proposed = proposed;
    this.periodStartNanos = proposed.getNowNanos();
    this.generationStartNanos = proposed.getNowNanos();
  }

  /** Returns for how long the previous generation of {@code state} lasted at least. */
  public static long getMinRetentionMillis(ClusterState state) {
    IdempotencyGeneration previous = state.getPreviousGeneration();
    if (previous.firstSequence() == 0) {
      return Long.MAX_VALUE;
    } else if (previous.firstSequence() == state.getClusterInfo().getOverflowedKeysSequence()) {
      return 0;
    }
    return previous.byteCount() < getLargeGenerationBytes(state)
        ? RETENTION_MILLIS
        : LARGE_GENERATION_MILLIS;
  }

  /** Returns whether {@code state} is of version 0.1.0, and has idempotency records. */
  public static boolean hasLevel1Records(ClusterState state) {
    return FeatureLevels.getLevel(state) == 1
        && state.getCurrentGeneration().records().size()
                + state.getPreviousGeneration().records().size()
            > 0;
  }

  /** Returns whether a record may be of version 0.1.0, whose hash no repeat of its request has. */
  public static boolean mayHaveLegacyRecords(ClusterState state) {
    long upgradeSequence = state.getClusterInfo().getLegacyKeysSequence();
    return upgradeSequence != 0 && upgradeSequence >= state.getPreviousGeneration().firstSequence();
  }

  /**
   * Charges a record of {@code byteCount} to the allowance that its namespace has in this period.
   * Returns the record's {@code keep_until_ms}, which is 0 if no allowance is left.
   */
  public long reserveProtection(String namespace, long byteCount) {
    ClusterState state = proposed.getState();
    if (hasElapsed(periodStartNanos, RETENTION_MILLIS)) {
      periodStartNanos = proposed.getNowNanos();
      protectedBytesByNamespace.clear();
    }
    // The default namespace and the cluster's own changes may have no record.
    long allowanceBytes =
        getLargeGenerationBytes(state)
            / PROTECTED_DIVISOR
            / (state.getNamespaces().getRecordCount() + 2);
    if (protectedBytesByNamespace.count(namespace) >= allowanceBytes) {
      return 0;
    }
    protectedBytesByNamespace.add(namespace, (int) byteCount);
    return proposed.getWallMillis() + Leases.addMaxSlew(RETENTION_MILLIS);
  }

  /** Reverses a successful {@link #reserveProtection} whose record was not written. */
  public void releaseProtection(String namespace, long byteCount) {
    protectedBytesByNamespace.remove(namespace, (int) byteCount);
  }

  /** Call it when decisions were discarded, which may have included copies. */
  public void restartCopying() {
    unvisited = null;
  }

  /** Takes one bounded step, and returns whether there was one. */
  public boolean advanceGeneration() {
    ClusterState state = proposed.getState();
    long keyCount = state.getCurrentGeneration().records().size();
    long byteCount = state.getCurrentGeneration().byteCount();
    Transaction.Builder rotation = Transaction.newBuilder().setRotateIdempotencyRecords(true);
    // A generation that lasted its full time has outlived every record of the one before it.
    if (!hasElapsed(generationStartNanos, RETENTION_MILLIS)) {
      if (byteCount < getLargeGenerationBytes(state) / 2) {
        return false;
      } else if (copyProtectedRecords(state)) {
        return true;
      }
      boolean isLarge =
          keyCount >= LARGE_GENERATION_SIZE
              && hasElapsed(generationStartNanos, LARGE_GENERATION_MILLIS);
      if (!isLarge
          && keyCount < MAX_GENERATION_SIZE
          && byteCount < StateBudget.getMaxGenerationBytes(state)) {
        return false;
      }
      if (!isLarge && FeatureLevels.hasLevel5(state)) {
        rotation.setClusterInfo(
            state.getClusterInfo().toBuilder()
                .setOverflowedKeysSequence(state.getCurrentGeneration().firstSequence()));
      }
    }
    generationStartNanos = proposed.getNowNanos();
    unvisited = null;
    proposed.commitTransaction(rotation.build());
    return true;
  }

  /** Returns false once all of the previous generation has been visited. */
  private boolean copyProtectedRecords(ClusterState state) {
    if (unvisited == null) {
      unvisited = state.getPreviousGeneration().records().iterator();
    }
    Transaction.Builder copies = Transaction.newBuilder();
    int visitCount = 0;
    for (;
        visitCount < VISITS_PER_STEP
            && copies.getIdempotencyRecordsCount() < COPIES_PER_STEP
            && unvisited.hasNext();
        visitCount++) {
      IdempotencyRecord record = unvisited.next();
      if (record.getKeepUntilMs() > proposed.getWallMillis()
          && !state.getCurrentGeneration().containsKey(record.getKey())) {
        copies.addIdempotencyRecords(record);
      }
    }
    proposed.addWork(visitCount + 10L * copies.getIdempotencyRecordsCount());
    if (copies.getIdempotencyRecordsCount() > 0) {
      proposed.commitTransaction(copies.build());
    }
    return visitCount > 0;
  }

  /** Returns the size from which a generation may end early. */
  private static long getLargeGenerationBytes(ClusterState state) {
    return Math.min(
        StateBudget.getMaxGenerationBytes(state),
        (long) LARGE_GENERATION_SIZE * StateBudget.IDEMPOTENCY_RECORD_BYTES);
  }

  /** NTP can make the leader's clock run fast. */
  private boolean hasElapsed(long startNanos, long millis) {
    return proposed.getNowNanos() - startNanos >= Leases.addMaxSlew(millis * NANOS_PER_MILLI);
  }
}
