package dev.tiller.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rules by which voters extend leases while no entry commits, and by which they later confirm
 * that those extensions have ended. See journal/lease-promises.md.
 */
public final class Promises {
  /** How long a promise lasts. It is a constant of feature level 4. */
  public static final int PROMISE_MILLIS = 10_000;

  /** A change of the voters can postpone losses for as long as the limit. */
  public static final int MAX_LIMIT_MILLIS = 3_600_000;

  /** A promise to more workers at once postpones the losses of all. */
  public static final int MAX_LISTED_WORKER_COUNT = 2048;

  private Promises() {}

  public static int hashWorkerName(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt();
  }

  /** Returns for how long after a grant promises may extend it. */
  public static int getLimitMillis(int maxLeaseMillis) {
    return Math.min(maxLeaseMillis, MAX_LIMIT_MILLIS);
  }

  /** Returns the longest limit under which a worker may count promises, or 0. */
  public static int findLongestLimitMillis(ClusterInfo cluster) {
    return cluster.getFormerPromiseTermsList().stream()
        .mapToInt(former -> former.getTerms().getLimitMs())
        .reduce(cluster.getPromiseTerms().getLimitMs(), Math::max);
  }

  /** Returns the recorded {@code terms_sequence} of the current incarnation of {@code workerId}. */
  public static long getTermsSequence(ClusterInfo cluster, int workerId) {
    long sequence = 0;
    for (FormerPromiseTerms former : cluster.getFormerPromiseTermsList()) {
      ByteString bits = former.getReleasedWorkerIds();
      if (workerId / Byte.SIZE < bits.size()
          && (bits.byteAt(workerId / Byte.SIZE) >> (workerId % Byte.SIZE) & 1) != 0) {
        sequence = Math.max(sequence, former.getSequence());
      }
    }
    return sequence;
  }

  /** Returns the recorded {@code terms_sequence} of the incarnation that runs {@code task}. */
  public static long getTermsSequence(ClusterInfo cluster, Worker worker, Task task) {
    return task.getIncarnation() == worker.getIncarnation()
        ? getTermsSequence(cluster, worker.getId())
        : worker.getRetiredIncarnationsList().stream()
            .filter(retired -> retired.getIncarnation() == task.getIncarnation())
            .mapToLong(RetiredIncarnation::getTermsSequence)
            .findAny()
            .orElse(0);
  }

  /**
   * Returns {@code cluster} without the former terms that were replaced by {@code termsSequence}.
   */
  public static ClusterInfo removeFormerTerms(ClusterInfo cluster, long termsSequence) {
    return termsSequence == 0 || cluster.getFormerPromiseTermsCount() == 0
        ? cluster
        : cluster.toBuilder()
            .clearFormerPromiseTerms()
            .addAllFormerPromiseTerms(
                cluster.getFormerPromiseTermsList().stream()
                    .filter(former -> former.getSequence() > termsSequence)
                    .toList())
            .build();
  }

  /** Returns whether {@code includesVoter} holds for more than half of the voters. */
  public static boolean isMajority(PromiseTerms terms, Predicate<ServerIdentity> includesVoter) {
    int includedCount = 0;
    for (int index = 0; index < terms.getVotersCount(); index++) {
      includedCount += includesVoter.test(terms.getVoters(index)) ? 1 : 0;
    }
    return includedCount * 2 > terms.getVotersCount();
  }

  /**
   * Returns whether no worker ran a task on promises when the leader fixed {@code attestations},
   * which it did before it asked for the clearances of {@code round}.
   */
  public static boolean isCleared(
      ClusterInfo cluster, List<Attestation> attestations, ClearanceRound round) {
    if (!cluster.hasPromiseTerms()) {
      return true;
    }
    List<ServerIdentity> clearingVoters =
        round.getClearancesList().stream()
            .filter(clearance -> hasPromiseEnded(cluster, attestations, clearance))
            .map(Clearance::getVoter)
            .toList();
    boolean isAfterRetirement = round.getSequence() >= cluster.getTermsRetirementSequence();
    boolean isClearedByFormerVoters =
        cluster.getFormerPromiseTermsList().stream()
            .allMatch(former -> isMajority(former.getTerms(), clearingVoters::contains));
    return isAfterRetirement
        && isClearedByFormerVoters
        && isMajority(cluster.getPromiseTerms(), clearingVoters::contains);
  }

  private static boolean hasPromiseEnded(
      ClusterInfo cluster, List<Attestation> attestations, Clearance clearance) {
    long floorSequence = clearance.getFloorSequence();
    return Leases.isExpiryAttested(cluster, attestations, floorSequence, PROMISE_MILLIS);
  }
}
