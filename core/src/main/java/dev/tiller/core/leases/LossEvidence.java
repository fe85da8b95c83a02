package dev.tiller.core.leases;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.Transaction;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/** Decides which leases have ended without a promise in their stead, and proves it to apply. */
final class LossEvidence {
  /**
   * A task's lease from the renewal at {@code sequence}.
   *
   * @param skipsGrace whether it ends also just after a disturbance of the servers
   */
  record Lease(long sequence, int millis, boolean skipsGrace) {}

  private final ClusterInfo cluster;
  private final ClearedAttestations cleared;
  private final LeaseAttestations allAttestations;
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
    this.allAttestations =
        new LeaseAttestations(
            cluster,
            cluster.hasPromiseTerms() ? cleared.attestations() : latest,
            neededElapsedMillis);
    this.attestations = allAttestations.excludeGrace();
    if (cluster.hasPromiseTerms()) {
      // A loss must not wait for the servers to learn that these times are needed.
      attestations.getProof(Promises.PROMISE_MILLIS);
      attestations.getProof(Leases.START_LEASE_MILLIS);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(ClusterInfo current) {
    return cluster == current;
  }

  /** Returns whether the task of {@code lease} is dead. */
  boolean isLost(Lease lease) {
    return getAttestations(lease).isExpired(lease.sequence(), lease.millis());
  }

  private LeaseAttestations getAttestations(Lease lease) {
    return lease.skipsGrace() ? allAttestations : attestations;
  }

  /** Adds what apply needs to accept the loss of the task of {@code lease}. */
  void addProof(Lease lease, Set<Attestation> proof, Transaction.Builder transaction) {
    proof.addAll(getAttestations(lease).getProof(lease.millis()));
    if (cluster.hasPromiseTerms()) {
      proof.addAll(allAttestations.getProof(Promises.PROMISE_MILLIS));
      transaction.setClearanceRound(cleared.round());
    }
  }
}
