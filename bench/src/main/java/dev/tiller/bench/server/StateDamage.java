package dev.tiller.bench.server;

import com.google.common.collect.Streams;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.node.ServerNode;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Damages one server's state and log. A returned check becomes true with the repair. */
final class StateDamage {
  private static final JobSummary STALE_SUMMARY = new JobSummary(0, -7, -7, 0, 0, 0, 0, 0);

  private static final WorkerUsage STALE_USAGE = new WorkerUsage(1_000_000, 1_000_000, 0);
  private static final long WRONG_STABLE_VERSION = 987_654_321;

  private final ServerNode node;
  private final ReplicatedLog log;
  private final FaultHooks hooks;

  StateDamage(ServerNode node, ReplicatedLog log, FaultHooks hooks) {
    this.log = log;
    this.node = node;
    this.hooks = hooks;
  }

  /** Returns the name of the largest job, which the wave never stops. */
  String selectJob() {
    return Streams.stream(node.getLocalState().getJobs())
        .max(Comparator.comparingInt(job -> job.slots().size()))
        .map(JobState::name)
        .orElse("");
  }

  BooleanSupplier corruptSummary(String jobName) {
    transformJob(jobName, job -> job.withSummary(STALE_SUMMARY));
    return createJobCheck(
        jobName, job -> JobSummary.countSlots(job.slots()).equals(job.storedSummary()));
  }

  BooleanSupplier corruptUsage(List<String> workerNames) {
    transformState(state -> {
      for (WorkerState worker : findWorkers(state, workerNames)) {
        state = state.withWorker(worker.withUsage(STALE_USAGE));
      }
      return state;
    });
    return () ->
        findWorkers(node.getLocalState(), workerNames).stream()
            .allMatch(worker -> worker.usage().equals(worker.computeUsage()));
  }

  /** Changes a primary record outside the log. Only a reload from a peer repairs that. */
  BooleanSupplier corruptPrimaryRecord(String jobName) {
    transformJob(
        jobName,
        job ->
            new JobState(
                job.name(),
                job.record().toBuilder().setStableVersion(WRONG_STABLE_VERSION).build(),
                job.versions(),
                job.slots(),
                job.storedSummary(),
                job.volumes(),
                job.checksum()));
    return createJobCheck(jobName, job -> job.record().getStableVersion() != WRONG_STABLE_VERSION);
  }

  /**
   * On the leader, commits an entry that deletes a job with live tasks, an undecodable entry, and
   * the latest entry a second time.
   */
  BooleanSupplier commitBadRecords(String jobName) {
    long term = hooks.getLeaderTerm();
    if (term == 0) {
      return () -> true;
    }
    long rejectedBefore = node.getCounters().rejectedEntries.sum();
    node.commitTransaction(proposed -> {
      JobState job = proposed.findJob(jobName);
      if (job != null && job.slots().toList().stream().anyMatch(slot -> slot.hasTask())) {
        var delete = JobWrite.newBuilder().setName(jobName).setDeleteJob(true);
        proposeUnchecked(proposed, Transaction.newBuilder().addJobWrites(delete).build());
      }
      log.proposeEntry(term, "not an entry".getBytes(StandardCharsets.UTF_8));
      log.proposeEntry(term, hooks.getLastEntry());
      return Transaction.getDefaultInstance();
    });
    return () ->
        node.getCounters().rejectedEntries.sum() > rejectedBefore || hooks.getLeaderTerm() != term;
  }

  /** Reports every worker as disconnected and, on the leader, records every worker as down. */
  void reportWorkersDown() {
    var batch = WorkerBatch.newBuilder();
    for (WorkerState worker : node.getLocalState().getWorkers().toList()) {
      batch.addDisconnections(
          WorkerSession.newBuilder()
              .setWorkerId(worker.id())
              .setIncarnation(worker.worker().getIncarnation()));
    }
    var _ = node.submitCommand(Command.newBuilder().setWorkerBatch(batch).build());
    node.commitTransaction(proposed -> {
      var eviction =
          Transaction.newBuilder().addAttestations(hooks.attestExpiry(proposed.getSequence()));
      proposed
          .getWorkers()
          .forEach(worker ->
              eviction.addPutWorkers(worker.worker().toBuilder().setStatus(Worker.Status.DOWN)));
      proposeUnchecked(proposed, eviction.build());
      return Transaction.getDefaultInstance();
    });
  }

  /**
   * Proposes an entry with a valid predecessor and digest, so that only an invariant rejects it.
   */
  private void proposeUnchecked(ClusterState proposed, Transaction transaction) {
    long term = hooks.getLeaderTerm();
    if (term == 0) {
      // The leadership ended after the fault was requested.
      return;
    }
    long sequence = proposed.getSequence() + 1;
    ClusterState result =
        TransactionApplier.applyTransaction(
            proposed, transaction.toBuilder().setRepair(true).build(), sequence);
    Entry entry =
        Entry.newBuilder()
            .setFeatureLevel(FeatureLevels.SUPPORTED)
            .setPredecessor(proposed.getHead())
            .setTerm(term)
            .setSequence(sequence)
            .addTransactions(transaction)
            .setDigest(result.getDigest())
            .build();
    log.proposeEntry(term, entry.toByteArray());
  }

  private BooleanSupplier createJobCheck(String jobName, Predicate<JobState> isRepaired) {
    return () -> {
      JobState job = node.getLocalState().findJob(jobName);
      return job == null || isRepaired.test(job);
    };
  }

  private void transformJob(String jobName, UnaryOperator<JobState> function) {
    if (node.getLocalState().findJob(jobName) == null) {
      throw new IllegalArgumentException("job \"%s\" does not exist".formatted(jobName));
    }
    transformState(state -> {
      JobState job = state.findJob(jobName);
      return job == null ? state : state.withJob(function.apply(job));
    });
  }

  /** Returns once the damage is visible, so that no check passes before it exists. */
  private void transformState(UnaryOperator<ClusterState> function) {
    var done = new CompletableFuture<Boolean>();
    node.transformState(function);
    node.transformState(state -> {
      done.complete(true);
      return state;
    });
    done.join();
  }

  private static List<WorkerState> findWorkers(ClusterState state, List<String> names) {
    return names.stream().map(state::findWorker).filter(Objects::nonNull).toList();
  }
}
