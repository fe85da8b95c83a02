package dev.tiller.core.leases;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.Transaction;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/** Decides which leases have ended without a promise in their stead, and proves it to apply. */
final class LossEvidence {
  private final ClusterInfo cluster;
  private final ClearedAttestations cleared;
  private final LeaseAttestations attestations;

  /**
   * A cluster without terms gives no promises, so there the {@code latest} attestations suffice.
   */
  LossEvidence(
      ClusterInfo cluster,
      List<Attestation> latest,
      ClearedAttestations candidate,
      SortedSet<Long> neededElapsedMillis) {
    this.cluster = cluster;
    this.cleared = candidate.isSufficient(cluster) ? candidate : ClearedAttestations.NONE;
    this.attestations =
        new LeaseAttestations(
            cluster,
            cluster.hasPromiseTerms() ? cleared.attestations() : latest,
            neededElapsedMillis);
    if (cluster.hasPromiseTerms()) {
      attestations.getProof(Promises.PROMISE_MILLIS);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(ClusterInfo current) {
    return cluster == current;
  }

  /**
   * Returns whether a task with {@code leaseMillis} from the renewal at {@code sequence} is dead.
   */
  boolean isLost(long sequence, int leaseMillis) {
    return attestations.isExpired(sequence, leaseMillis);
  }

  /** Adds what apply needs to accept the loss of a task with {@code leaseMillis}. */
  void addProof(int leaseMillis, Set<Attestation> proof, Transaction.Builder transaction) {
    proof.addAll(attestations.getProof(leaseMillis));
    if (cluster.hasPromiseTerms()) {
      proof.addAll(attestations.getProof(Promises.PROMISE_MILLIS));
      transaction.setClearanceRound(cleared.round());
    }
  }
}
