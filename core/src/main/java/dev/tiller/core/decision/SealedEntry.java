package dev.tiller.core.decision;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.PendingHashes;

/** An entry whose digests lack the hashes that its {@link ProposedState} has deferred. */
public final class SealedEntry {
  /**
   * The sum of the deferred hashes of all completed entries since the proposed state's last
   * restart.
   */
  static final class DigestOffset {
    private long value;
  }

  private final Entry draft;
  private final PendingHashes hashes;
  private final DigestOffset sharedOffset;
  private long offset;

  SealedEntry(Entry draft, PendingHashes hashes, DigestOffset sharedOffset) {
    this.draft = draft;
    this.hashes = hashes;
    this.sharedOffset = sharedOffset;
  }

  /** Returns a replacement of this entry that has {@code Entry.confirmed_sequence}. */
  public SealedEntry withConfirmedSequence(long sequence) {
    return new SealedEntry(
        draft.toBuilder().setConfirmedSequence(sequence).build(), hashes, sharedOffset);
  }

  /** Returns the entry with provisional digests. */
  public Entry getDraft() {
    return draft;
  }

  /**
   * Returns the entry to propose. Call it once, on any thread, after the call for each earlier
   * entry of the proposed state has returned.
   */
  public Entry completeEntry() {
    long baseOffset = sharedOffset.value;
    offset = baseOffset + hashes.computeSum();
    sharedOffset.value = offset;
    Entry.Builder entry = draft.toBuilder();
    long readDigest = draft.getFeatureLevel() >= 3 ? hashes.computeReadDigest() : 0;
    if (readDigest != 0) {
      entry.setReadDigest(readDigest);
    }
    return entry
        .setBaseDigest(draft.getBaseDigest() + baseOffset)
        .setDigest(draft.getDigest() + offset)
        .build();
  }

  /**
   * Gives the proposed state's state after this entry its true digest. Requires {@link
   * #completeEntry}.
   */
  public ClusterState completeState(ClusterState stateAfter) {
    return stateAfter.addToDigest(offset).withoutDigestOffset();
  }
}
