package dev.tiller.core.leases;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.ClearanceRound;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import java.util.Collection;
import java.util.List;

/**
 * Attestations that the leader had fixed before the voters gave the clearances of {@code round}.
 */
public record ClearedAttestations(List<Attestation> attestations, ClearanceRound round) {
  public static final ClearedAttestations NONE =
      new ClearedAttestations(List.of(), ClearanceRound.getDefaultInstance());

  /** Returns whether the clearances suffice for the terms of {@code cluster}. */
  public boolean isSufficient(ClusterInfo cluster) {
    return Promises.isCleared(cluster, attestations, round);
  }

  /** Returns the clearances for a worker that only {@code listingVoters} have listed. */
  ClearedAttestations selectFloors(Collection<ServerIdentity> listingVoters) {
    ClearanceRound.Builder selected = round.toBuilder().clearClearances();
    for (Clearance clearance : round.getClearancesList()) {
      boolean isUnlisted =
          clearance.hasUnlistedFloorSequence() && !listingVoters.contains(clearance.getVoter());
      selected
          .addClearancesBuilder()
          .setVoter(clearance.getVoter())
          .setFloorSequence(
              isUnlisted ? clearance.getUnlistedFloorSequence() : clearance.getFloorSequence());
    }
    return new ClearedAttestations(attestations, selected.build());
  }
}
