package dev.tiller.core.leases;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.FormerPromiseTerms;
import dev.tiller.core.model.PromiseTerms;
import dev.tiller.core.model.Promises;
import dev.tiller.core.model.ServerIdentity;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.FeatureLevels;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Records whose promises count. A worker learns of a change only with its next grant, so the former
 * terms stay until their limit has passed.
 */
public final class PromiseTermChanges {
  private PromiseTermChanges() {}

  /**
   * Brings the terms up to date with the log's {@code voters} and the leader's max_lease. Any
   * member may be the only survivor of a forced recovery, whose hold must cover the limit. So the
   * limit rises only once {@code isMaxLeaseStoredByAll}.
   */
  public static void recordTerms(
      ProposedState proposed,
      List<ServerIdentity> voters,
      int maxLeaseMillis,
      BooleanSupplier isMaxLeaseStoredByAll) {
    ClusterInfo old = proposed.getState().getClusterInfo();
    int limitMillis = Promises.getLimitMillis(maxLeaseMillis);
    if (limitMillis > old.getPromiseTerms().getLimitMs() && !isMaxLeaseStoredByAll.getAsBoolean()) {
      limitMillis = old.getPromiseTerms().getLimitMs();
    }
    PromiseTerms terms =
        PromiseTerms.newBuilder().addAllVoters(voters).setLimitMs(limitMillis).build();
    if (!FeatureLevels.hasLevel4(proposed.getState())
        || limitMillis == 0
        || terms.equals(old.getPromiseTerms())) {
      return;
    }
    ClusterInfo.Builder info = old.toBuilder().setPromiseTerms(terms);
    if (old.hasPromiseTerms()) {
      addFormerTerms(info, old.getPromiseTerms(), proposed.getSequence());
    } else if (old.getEpochSequence() != 0) {
      // The entries that this epoch has lost may have reached feature level 4.
      addLostTerms(info, maxLeaseMillis);
    }
    proposed.commitTransaction(Transaction.newBuilder().setClusterInfo(info).build());
  }

  /** Adds the unknown terms of the history that ended at the epoch of {@code info}. */
  static void addLostTerms(ClusterInfo.Builder info, int maxLeaseMillis) {
    int limitMillis =
        Math.max(
            Promises.getLimitMillis(Math.max(maxLeaseMillis, info.getHoldMs())),
            Promises.findLongestLimitMillis(info.build()));
    addFormerTerms(
        info, PromiseTerms.newBuilder().setLimitMs(limitMillis).build(), info.getEpochSequence());
  }

  private static void addFormerTerms(ClusterInfo.Builder info, PromiseTerms terms, long sequence) {
    FormerPromiseTerms.Builder added =
        FormerPromiseTerms.newBuilder().setTerms(terms).setSequence(sequence);
    for (int index = info.getFormerPromiseTermsCount() - 1; index >= 0; index--) {
      PromiseTerms earlier = info.getFormerPromiseTerms(index).getTerms();
      if (earlier.getVotersList().equals(terms.getVotersList())) {
        added.getTermsBuilder().setLimitMs(Math.max(earlier.getLimitMs(), terms.getLimitMs()));
        info.removeFormerPromiseTerms(index);
      }
    }
    info.addFormerPromiseTerms(added);
  }

  /** Removes the former terms under which no worker can count a promise any more. */
  static void retireFormerTerms(ProposedState proposed, LeaseAttestations attestations) {
    ClusterInfo old = proposed.getState().getClusterInfo();
    List<FormerPromiseTerms> remaining =
        old.getFormerPromiseTermsList().stream()
            .filter(former -> !hasLimitPassed(old, former, attestations))
            .toList();
    if (remaining.size() < old.getFormerPromiseTermsCount()) {
      ClusterInfo.Builder info = old.toBuilder().clearFormerPromiseTerms();
      info.addAllFormerPromiseTerms(remaining).setTermsRetirementSequence(proposed.getSequence());
      proposed.commitTransaction(Transaction.newBuilder().setClusterInfo(info).build());
    }
  }

  private static boolean hasLimitPassed(
      ClusterInfo cluster, FormerPromiseTerms former, LeaseAttestations attestations) {
    int limitMillis = former.getTerms().getLimitMs();
    // The leader of a new epoch replaces the terms before it records the epoch's voters.
    return former.getSequence() <= cluster.getEpochVotersSequence()
        ? attestations.isExpiredForEpoch(former.getSequence(), limitMillis)
        : attestations.isExpired(former.getSequence(), limitMillis);
  }
}
