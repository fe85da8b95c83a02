package dev.tiller.core.leases;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.core.model.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;

/** Decides which leases have ended without a promise in their stead, and proves it to apply. */
final class LossEvidence {
  private record Proof(ClearedAttestations cleared, LeaseAttestations attestations) {}

  /** Tasks with equal keys have the same proof. */
  private record ProofKey(long termsSequence, Set<ServerIdentity> listingVoters) {}

  private final ClusterInfo cluster;
  private final List<Attestation> latest;
  private final List<ClearedAttestations> candidates;
  private final SortedSet<Long> neededElapsedMillis;
  private final SetMultimap<Integer, ServerIdentity> listingVotersByWorker = HashMultimap.create();
  private final Map<ProofKey, Proof> proofs = new HashMap<>();

  /**
   * A cluster without terms gives no promises, so there the {@code latest} attestations suffice.
   *
   * @param candidates the newest first
   */
  LossEvidence(
      ClusterInfo cluster,
      List<Attestation> latest,
      List<ClearedAttestations> candidates,
      SortedSet<Long> neededElapsedMillis) {
    this.cluster = cluster;
    this.latest = latest;
    this.candidates = candidates;
    this.neededElapsedMillis = neededElapsedMillis;
    // The oldest round has every clearance.
    ClearedAttestations oldest =
        candidates.isEmpty() ? ClearedAttestations.NONE : candidates.getLast();
    for (Clearance clearance : oldest.round().getClearancesList()) {
      clearance
          .getListedWorkerHashesList()
          .forEach(hash -> listingVotersByWorker.put(hash, clearance.getVoter()));
    }
    if (cluster.hasPromiseTerms()) {
      selectProof(new ProofKey(0, Set.of())).attestations().getProof(Promises.PROMISE_MILLIS);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isFor(ClusterInfo current) {
    return cluster == current;
  }

  /** Returns whether a task with {@code lease} is dead. */
  boolean isLost(TaskLease lease) {
    return getProof(lease).attestations().isExpired(lease.renewalSequence(), lease.leaseMillis());
  }

  /** Adds what apply needs to accept the loss of a task with {@code lease}. */
  void addProof(TaskLease lease, Set<Attestation> attestations, Transaction.Builder transaction) {
    Proof proof = getProof(lease);
    attestations.addAll(proof.attestations().getProof(lease.leaseMillis()));
    if (cluster.hasPromiseTerms()) {
      attestations.addAll(proof.attestations().getProof(Promises.PROMISE_MILLIS));
      // A transaction has one round. An older one has all the clearances of a newer one.
      if (proof.cleared().round().getClearancesCount()
          > transaction.getClearanceRound().getClearancesCount()) {
        transaction.setClearanceRound(proof.cleared().round());
      }
    }
  }

  private Proof getProof(TaskLease lease) {
    Set<ServerIdentity> listingVoters =
        listingVotersByWorker.isEmpty()
            ? Set.of()
            : listingVotersByWorker.get(Promises.hashWorkerName(lease.workerName()));
    return proofs.computeIfAbsent(
        new ProofKey(lease.termsSequence(), listingVoters), this::selectProof);
  }

  private Proof selectProof(ProofKey key) {
    ClusterInfo terms = Promises.removeFormerTerms(cluster, key.termsSequence());
    ClearedAttestations cleared =
        candidates.stream()
            .map(candidate -> candidate.selectFloors(key.listingVoters()))
            .filter(candidate -> candidate.isSufficient(terms))
            .findFirst()
            .orElse(ClearedAttestations.NONE);
    return new Proof(
        cleared,
        new LeaseAttestations(
            cluster,
            cluster.hasPromiseTerms() ? cleared.attestations() : latest,
            neededElapsedMillis));
  }
}
