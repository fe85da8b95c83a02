package dev.tiller.core.leases;

import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.ClusterInfo;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.snapshot.Snapshot;
import java.util.List;

/** Turns a backup into the first state of a new cluster, without breaking a lease. */
public final class Restore {
  private Restore() {}

  /**
   * Records every task as lost, and begins a new epoch, whose hold lasts at least {@code
   * longestLeaseMillis}.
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
    ClusterInfo.Builder info = Epochs.createEpochInfo(state, wallMillis, longestLeaseMillis);
    long sequence = info.getEpochSequence();
    Transaction.Builder transaction =
        Transaction.newBuilder()
            .setRepair(true)
            .addAllPutTokens(tokens)
            .setClusterInfo(
                info.clearMembers()
                    .addAllMembers(members)
                    .clearEpoch()
                    .clearNamespaceRemovals()
                    .clearIdentityProviders()
                    .clearIdentityIssuer()
                    .clearSigningKeys()
                    .clearSecretsKeyId());
    // A token that was revoked after the backup must not come back, and neither must a rule or a
    // key.
    for (Token old : state.getStoredTokens()) {
      if (tokens.stream().noneMatch(token -> token.getHash().equals(old.getHash()))) {
        transaction.addDeletedTokenHashes(old.getHash());
      }
    }
    for (WorkerState worker : state.getWorkers().toList()) {
      Worker.Builder record =
          worker.worker().toBuilder()
              .setStatus(Worker.Status.DOWN)
              .clearIncarnation()
              .clearRetiredIncarnations()
              .clearKeyReplacement()
              .clearDeletedVolumeIds();
      transaction.addPutWorkers(worker.isRevoked() ? record : record.clearKeyHash());
    }
    for (JobState job : state.getJobs()) {
      transaction.addJobWrites(TaskEnds.endTasks(job, _ -> true, _ -> StopReason.LOST, wallMillis));
    }
    ClusterState restored =
        TransactionApplier.applyTransaction(state, transaction.build(), sequence);
    return new Snapshot(restored.withHead(ChainHead.newBuilder().setSequence(sequence).build()), 0);
  }

  /** Returns the longest lease that the cluster of {@code state} is known to have allowed. */
  public static int findLongestLeaseMillis(ClusterState state) {
    int leaseMillis = state.getClusterInfo().getMaxLeaseMs();
    for (JobState job : state.getJobs()) {
      for (JobVersion version : job.versions()) {
        leaseMillis = Math.max(leaseMillis, version.getSpec().getTask().getLeaseMs());
      }
    }
    return leaseMillis;
  }

  public static Snapshot dropSecrets(Snapshot backup) {
    Transaction.Builder transaction = Transaction.newBuilder();
    backup
        .state()
        .getSecrets()
        .forEach(secret -> transaction.addDeletedSecretNames(secret.getName()));
    return applyTransaction(backup, transaction);
  }

  public static Snapshot replaceSecrets(Snapshot backup, List<Secret> secrets) {
    return applyTransaction(backup, Transaction.newBuilder().addAllPutSecrets(secrets));
  }

  private static Snapshot applyTransaction(Snapshot backup, Transaction.Builder transaction) {
    return new Snapshot(
        TransactionApplier.applyTransaction(
            backup.state(), transaction.build(), backup.state().getSequence()),
        backup.appliedIndex());
  }
}
