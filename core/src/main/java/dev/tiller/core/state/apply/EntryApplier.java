package dev.tiller.core.state.apply;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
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
  public record Rejected(ClusterState state, String reason) implements Outcome {}

  private EntryApplier() {}

  public static Outcome applyEntry(ClusterState state, byte[] bytes) {
    try {
      return applyEntry(state, Entry.parseFrom(bytes));
    } catch (InvalidProtocolBufferException exception) {
      return new Rejected(state, "undecodable entry: " + exception.getMessage());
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
      return new Rejected(state, describeFailure(exception));
    }
    if (entry.hasReadDigest() && entry.getReadDigest() != hashes.computeReadDigest()) {
      return new Rejected(state, "the records that it was decided on differ from the proposer's");
    }
    next = next.addToDigest(hashes.computeSum());
    if (next.digest != entry.getDigest()) {
      return new Rejected(
          state, "digest=%x differs from predicted=%x".formatted(next.digest, entry.getDigest()));
    }
    return new Applied(next.withHead(getHeadAfter(entry)), entry);
  }

  /** Returns the outcome of an entry that must not be applied to {@code state}, or null. */
  static @Nullable Outcome checkPreconditions(ClusterState state, Entry entry) {
    int featureLevel = FeatureLevels.getLevel(state);
    if (entry.getFeatureLevel() < 1 || entry.getFeatureLevel() > featureLevel) {
      return new Rejected(
          state,
          "featureLevel=%d is not within 1 to %d".formatted(entry.getFeatureLevel(), featureLevel));
    }
    if (!entry.getPredecessor().equals(state.head)) {
      return new Skipped(state, entry.getTerm(), entry.getSequence());
    }
    if (entry.getSequence() <= state.getSequence()) {
      return new Rejected(
          state, "sequence=%d is not above %d".formatted(entry.getSequence(), state.getSequence()));
    }
    if (entry.hasBaseDigest() && entry.getBaseDigest() != state.digest) {
      return new Rejected(
          state,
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
