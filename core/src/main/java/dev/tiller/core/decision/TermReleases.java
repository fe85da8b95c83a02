package dev.tiller.core.decision;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.FormerPromiseTerms;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;

/** Records which workers no longer count promises under former terms. */
public final class TermReleases {
  private TermReleases() {}

  /**
   * Records which former terms the senders of {@code renewals} have left. Those renewals must be
   * part of the same entry, because they void the clearances that were collected before it.
   */
  public static void releaseWorkers(ProposedState proposed, List<WorkerSession> renewals) {
    updateReleasedIds(
        proposed,
        (former, workerIds) ->
            renewals.stream()
                .filter(renewal -> renewal.getTermsSequence() >= former.getSequence())
                .forEach(renewal -> workerIds.set(renewal.getWorkerId())));
  }

  /** Call it when {@code workerId} gets another incarnation, which may have any terms. */
  public static void revokeRelease(ProposedState proposed, int workerId) {
    updateReleasedIds(proposed, (_, workerIds) -> workerIds.clear(workerId));
  }

  private static void updateReleasedIds(
      ProposedState proposed, BiConsumer<FormerPromiseTerms, BitSet> update) {
    ClusterInfo old = proposed.getState().getClusterInfo();
    if (old.getFormerPromiseTermsCount() == 0 || !FeatureLevels.hasLevel5(proposed.getState())) {
      return;
    }
    List<FormerPromiseTerms> updated = new ArrayList<>();
    for (FormerPromiseTerms former : old.getFormerPromiseTermsList()) {
      BitSet workerIds = BitSet.valueOf(former.getReleasedWorkerIds().toByteArray());
      update.accept(former, workerIds);
      updated.add(
          former.toBuilder()
              .setReleasedWorkerIds(ByteString.copyFrom(workerIds.toByteArray()))
              .build());
    }
    if (!updated.equals(old.getFormerPromiseTermsList())) {
      proposed.commitTransaction(
          Transaction.newBuilder()
              .setClusterInfo(
                  old.toBuilder().clearFormerPromiseTerms().addAllFormerPromiseTerms(updated))
              .build());
    }
  }
}
