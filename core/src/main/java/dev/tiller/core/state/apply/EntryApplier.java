package dev.tiller.core.state.apply;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.DigestOffset;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.InvariantViolationException;
import org.jspecify.annotations.Nullable;

/**
 * The total function from a state and a committed entry to the next state. An {@link Error}, such
 * as running out of memory, is a local failure and is never turned into a rejection.
 */
public final class EntryApplier {
  /** What became of an entry. */
  public sealed interface Outcome {
    ClusterState state();
  }

  /** Every transaction applied, with the predicted digest. */
  public record Applied(ClusterState state, Entry entry) implements Outcome {}

  /** The entry was decided on another state, or was committed before. Nothing changed. */
  public record Skipped(ClusterState state, long term, long sequence) implements Outcome {}

  /**
   * Nothing changed, not even the head: otherwise a replica that missed this entry would apply the
   * next one, which all others skip. An entry that names this one as its predecessor is skipped.
   */
  public record Rejected(ClusterState state, Cause cause, String reason) implements Outcome {}

  /** The first check that an entry has failed. */
  public enum Cause {
    /** It is undecodable, or contradicts the entry that it names as its predecessor. */
    PRECONDITION,
    /** It breaks an invariant, throws, or was decided on other records. */
    EFFECTS,
    /** Its effects give another digest. */
    DIGEST
  }

  private EntryApplier() {}

  public static Outcome applyEntry(ClusterState state, byte[] bytes) {
    try {
      return applyEntry(state, Entry.parseFrom(bytes));
    } catch (InvalidProtocolBufferException exception) {
      return new Rejected(
          state, Cause.PRECONDITION, "undecodable entry: " + exception.getMessage());
    }
  }

  public static Outcome applyEntry(ClusterState state, Entry entry) {
    Outcome refusal = checkPreconditions(state, entry);
    if (refusal != null) {
      return refusal;
    }
    ClusterState next = state;
    var hashes = new PendingHashes();
    try {
      for (Transaction transaction : entry.getTransactionsList()) {
        next = TransactionApplier.applyTransaction(next, transaction, entry.getSequence(), hashes);
      }
    } catch (RuntimeException exception) {
      return new Rejected(state, Cause.EFFECTS, describeFailure(exception));
    }
    if (entry.hasReadDigest() && entry.getReadDigest() != hashes.computeReadDigest()) {
      return new Rejected(
          state, Cause.EFFECTS, "the records that it was decided on differ from the proposer's");
    }
    next = next.addToDigest(hashes.computeSum());
    DigestOffset offset = getBaseOffset(state, entry);
    long omittedSum = next.digest + offset.getTotal() - entry.getDigest();
    if (omittedSum != 0) {
      if (!LegacyAuditDigests.explainsDifference(state.auditLog, entry, omittedSum)) {
        return new Rejected(
            state,
            Cause.DIGEST,
            "digest=%x differs from predicted=%x".formatted(next.digest, entry.getDigest()));
      }
      offset = new DigestOffset(offset.audit() - omittedSum, offset.unexplained());
    }
    next.digestOffset = offset;
    return new Applied(next.withHead(getHeadAfter(entry)), entry);
  }

  /**
   * Returns {@code state} after the effects of {@code entry}, which follows it, without checking
   * invariants or digests. Returns null if the effects cannot be applied.
   */
  static @Nullable ClusterState forceEntry(ClusterState state, Entry entry) {
    if (entry.getFeatureLevel() > FeatureLevels.getLevel(state)
        || entry.getSequence() <= state.getSequence()) {
      return null;
    }
    ClusterState next = state;
    try {
      for (Transaction transaction : entry.getTransactionsList()) {
        next =
            TransactionApplier.applyTransaction(
                next, transaction.toBuilder().setRepair(true).build(), entry.getSequence());
      }
    } catch (RuntimeException _) {
      return null;
    }
    next = next.withHead(getHeadAfter(entry));
    long auditOffset = getBaseOffset(state, entry).audit();
    next.digestOffset =
        new DigestOffset(auditOffset, entry.getDigest() - next.digest - auditOffset);
    return next;
  }

  /** An entry that was decided on the sum of the records ends the state's offset. */
  static DigestOffset getBaseOffset(ClusterState state, Entry entry) {
    return entry.hasBaseDigest() && entry.getBaseDigest() == state.digest
        ? DigestOffset.NONE
        : state.digestOffset;
  }

  /** Returns the outcome of an entry that must not be applied to {@code state}, or null. */
  static @Nullable Outcome checkPreconditions(ClusterState state, Entry entry) {
    int featureLevel = FeatureLevels.getLevel(state);
    if (entry.getFeatureLevel() < 1 || entry.getFeatureLevel() > featureLevel) {
      return new Rejected(
          state,
          Cause.PRECONDITION,
          "featureLevel=%d is not within 1 to %d".formatted(entry.getFeatureLevel(), featureLevel));
    }
    if (!entry.getPredecessor().equals(state.head)) {
      return new Skipped(state, entry.getTerm(), entry.getSequence());
    }
    if (entry.getSequence() <= state.getSequence()) {
      return new Rejected(
          state,
          Cause.PRECONDITION,
          "sequence=%d is not above %d".formatted(entry.getSequence(), state.getSequence()));
    }
    if (entry.hasBaseDigest()
        && entry.getBaseDigest() != state.digest + getBaseOffset(state, entry).getTotal()) {
      return new Rejected(
          state,
          Cause.PRECONDITION,
          "digest=%x differs from the proposer's baseDigest=%x"
              .formatted(state.digest, entry.getBaseDigest()));
    }
    return null;
  }

  public static ChainHead getHeadAfter(Entry entry) {
    return ChainHead.newBuilder().setTerm(entry.getTerm()).setSequence(entry.getSequence()).build();
  }

  /** Returns the text that users see for a transaction or decision that threw. */
  public static String describeFailure(RuntimeException exception) {
    return exception instanceof InvariantViolationException
        ? String.valueOf(exception.getMessage())
        : exception.toString();
  }
}
