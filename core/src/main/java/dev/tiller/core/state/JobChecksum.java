package dev.tiller.core.state;

import dev.tiller.core.state.apply.PendingHashes;

/**
 * One job's share of the digest, against which a read verifies the records that it returns. It is
 * derived. A write leaves its values to {@link PendingHashes#computeSum}, which runs before the
 * written state is committed.
 */
public final class JobChecksum {
  /** The sum of the hashes of the job's record and versions. */
  public long definitionSum;

  public long slotSum;

  public JobChecksum(long definitionSum, long slotSum) {
    this.definitionSum = definitionSum;
    this.slotSum = slotSum;
  }

  public long getTotal() {
    return definitionSum + slotSum;
  }
}
