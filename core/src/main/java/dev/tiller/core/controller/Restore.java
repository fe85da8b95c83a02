package dev.tiller.core.controller;

import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.Snapshot;
import dev.tiller.core.state.TransactionApplier;
import dev.tiller.core.state.WorkerState;
import java.util.List;

/** Turns a backup into the first state of a new cluster, without breaking a lease. */
public final class Restore {
  private static final long MIN_EPOCH_STEP = 1L << 32;

  private Restore() {}

  /**
   * Records every task as lost, and holds all placements until {@code longestLeaseMillis} has run
   * out. Sequences and task ids continue from a new epoch, the wall time in microseconds, which is
   * above any that the old cluster used after the backup, and above that of an earlier restore.
   *
   * @param tokens the new cluster's own tokens, which replace all others
   */
  public static Snapshot prepareSnapshot(
      Snapshot backup,
      List<Member> members,
      List<Token> tokens,
      int longestLeaseMillis,
      long wallMillis) {
    ClusterState state = backup.state();
    long epoch =
        Math.max(
            Math.max(state.getSequence(), state.getLastTaskId()) + MIN_EPOCH_STEP,
            wallMillis * 1000);
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setRepair(true)
            .addAllPutTokens(tokens)
            .setClusterInfo(
                state.getClusterInfo().toBuilder()
                    .clearMembers()
                    .addAllMembers(members)
                    .setHoldSequence(epoch)
                    .setHoldMs(longestLeaseMillis));
    // A token that was revoked after the backup must not come back.
    for (Token old : state.getTokens()) {
      if (tokens.stream().noneMatch(token -> token.getHash().equals(old.getHash()))) {
        transaction.addDeletedTokenHashes(old.getHash());
      }
    }
    for (WorkerState worker : state.getWorkers().toList()) {
      transaction.addPutWorkers(
          worker.worker().toBuilder()
              .setStatus(Worker.Status.DOWN)
              .clearIncarnation()
              .clearRetiredIncarnations()
              .clearKeyHash());
    }
    for (JobState job : state.getJobs()) {
      transaction.addJobWrites(TaskEnds.endTasks(job, _ -> true, _ -> StopReason.LOST, wallMillis));
    }
    ClusterState restored = TransactionApplier.applyTransaction(state, transaction.build(), epoch);
    return new Snapshot(
        restored.withHead(ChainHead.newBuilder().setSequence(epoch).build()).withLastTaskId(epoch),
        0);
  }
}
