package dev.tiller.core.leases;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.Leases;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;

/** The servers' attestations at one time, and the elapsed times that were asked of them. */
final class LeaseAttestations {
  /** A lease is rounded up by less than 1%, which bounds the number of requested times. */
  private static final int SIGNIFICANT_BIT_COUNT = 8;

  private final ClusterInfo cluster;
  private final List<Attestation> attestations;
  private final Int2ObjectMap<List<Attestation>> proofsByLease = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap expiredSequencesByLease = new Int2LongOpenHashMap();
  private final Long2LongMap silentSequencesByTime = new Long2LongOpenHashMap();
  private final SortedSet<Long> neededElapsedMillis;

  /** Each query adds the elapsed time that it needs attested to {@code neededElapsedMillis}. */
  LeaseAttestations(
      ClusterInfo cluster, List<Attestation> attestations, SortedSet<Long> neededElapsedMillis) {
    this.neededElapsedMillis = neededElapsedMillis;
    this.cluster = cluster;
    this.attestations =
        attestations.stream()
            .sorted(Comparator.comparingLong(Attestation::getSequence).reversed())
            .toList();
    getProof(Leases.MIN_LEASE_MILLIS);
    getProof(Leases.DEFAULT_LEASE_MILLIS);
  }

  /** Returns the newest sequence for which any server attests any time, or -1. */
  long getNewestSequence() {
    return attestations.isEmpty() ? -1 : attestations.getFirst().getSequence();
  }

  /**
   * Returns whether a majority attests that {@code leaseMillis} has run out since {@code sequence}.
   * Renewals may be missing from an earlier epoch, so no lease counts from before this one.
   */
  boolean isExpired(long sequence, int leaseMillis) {
    return Math.max(sequence, cluster.getEpochSequence())
        <= expiredSequencesByLease.computeIfAbsent(
            leaseMillis,
            _ -> findAttestedSequence(getProof(leaseMillis), Leases.getExpiryMillis(leaseMillis)));
  }

  /**
   * Like {@link #isExpired}, for a wait that the epoch has caused. A majority of the epoch's first
   * voters suffices too, so that adding a server does not start the wait anew.
   */
  boolean isExpiredForEpoch(long sequence, int leaseMillis) {
    return isExpired(sequence, leaseMillis)
        || Leases.isExpiryAttested(
            ClusterInfo.newBuilder().addAllMembers(cluster.getEpochVotersList()).build(),
            attestations,
            Math.max(sequence, cluster.getEpochSequence()),
            leaseMillis);
  }

  /** Like {@link #isExpired}, without the margin: nothing depends on the tasks being dead. */
  boolean isSilent(long sequence, long elapsedMillis) {
    return Math.max(sequence, cluster.getEpochSequence())
        <= silentSequencesByTime.computeIfAbsent(
            elapsedMillis,
            _ -> {
              neededElapsedMillis.add(roundUpMillis(elapsedMillis));
              return findAttestedSequence(attestations, elapsedMillis);
            });
  }

  /** Returns the newest sequence for which a majority attests {@code elapsedMillis}, or -1. */
  private long findAttestedSequence(List<Attestation> newestFirst, long elapsedMillis) {
    for (Attestation attestation : newestFirst) {
      if (Leases.isElapsedAttested(
          cluster, newestFirst, attestation.getSequence(), elapsedMillis)) {
        return attestation.getSequence();
      }
    }
    return -1;
  }

  /** Returns each server's newest attestation that covers {@code leaseMillis}. */
  List<Attestation> getProof(int leaseMillis) {
    return proofsByLease.computeIfAbsent(leaseMillis, _ -> selectProof(leaseMillis));
  }

  private static long roundUpMillis(long millis) {
    long seconds = Math.ceilDiv(millis, 1000);
    long stepSeconds = Math.max(1, Long.highestOneBit(seconds) >> (SIGNIFICANT_BIT_COUNT - 1));
    return Math.ceilDiv(seconds, stepSeconds) * stepSeconds * 1000;
  }

  private List<Attestation> selectProof(int leaseMillis) {
    neededElapsedMillis.add(Leases.getExpiryMillis((int) roundUpMillis(leaseMillis)));
    List<Attestation> proof = new ArrayList<>();
    for (Attestation attestation : attestations) {
      if (attestation.getElapsedMs() >= Leases.getExpiryMillis(leaseMillis)
          && proof.stream().noneMatch(other -> other.getServerId() == attestation.getServerId())) {
        proof.add(attestation);
      }
    }
    return proof;
  }
}
