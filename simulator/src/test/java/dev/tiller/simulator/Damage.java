package dev.tiller.simulator;

import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.TransactionApplier;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Damages records in one server's memory, or on every server through the log. */
final class Damage {
  private static final byte[] UNDECODABLE_BYTES = {(byte) 0xff, (byte) 0xff, (byte) 0xff};

  private final Cluster cluster;

  Damage(Cluster cluster) {
    this.cluster = cluster;
    cluster.logChecker.expectDamage();
  }

  /** Returns whether {@code write} is from {@link #removeJobRecord} or {@link #removeJobSpec}. */
  static boolean removesJobRecords(Transaction transaction, JobWrite write) {
    return transaction.getRepair()
        && (write.getDeletedVersionsCount() > 0
            || (write.hasJob() && write.getJob().getSerializedSize() == 0));
  }

  void falsifyTaskCounts(Server server, String jobName) {
    changeJob(server, jobName, job -> job.withSummary(new JobSummary(0, 99, 99, 0, 99, 0, 0, 0)));
  }

  void removeTaskCounts(Server server, String jobName) {
    changeJob(server, jobName, job -> job.withSummary(null));
  }

  /** Makes the worker look full, or empty. */
  void falsifyUsage(Server server, String workerName, boolean full) {
    WorkerUsage usage = full ? new WorkerUsage(1_000_000, 1_000_000, 1_000) : WorkerUsage.NONE;
    server
        .getNode()
        .transformState(state -> {
          WorkerState worker = state.findWorker(workerName);
          return worker == null ? state : state.withWorker(worker.withUsage(usage));
        });
  }

  /** Changes a primary record and not the digest, as a memory error does. */
  void corruptRecord(Server server, String jobName) {
    changeJob(
        server,
        jobName,
        job ->
            new JobState(
                job.name(),
                job.record().toBuilder().setLastChild("corrupt").build(),
                job.versions(),
                job.slots(),
                job.storedSummary(),
                job.volumes(),
                job.checksum()));
  }

  /** Deletes a job and updates the digest, as a nondeterministic apply does. */
  void divergeState(Server server, String jobName) {
    server.getNode().transformState(state -> deleteJob(state, jobName));
  }

  /** Leaves the job's own records, and so the digest, as they are. */
  void removeFromSlotLists(Server server, String jobName) {
    server
        .getNode()
        .transformState(state -> {
          ClusterState damaged = state;
          for (WorkerState worker : deleteJob(state, jobName).getWorkers().toList()) {
            damaged = damaged.withWorker(worker);
          }
          return damaged;
        });
  }

  static ClusterState deleteJob(ClusterState state, String jobName) {
    Transaction transaction =
        createUncheckedTransaction(JobWrite.newBuilder().setName(jobName).setDeleteJob(true));
    return TransactionApplier.applyTransaction(state, transaction, state.getSequence());
  }

  private static void changeJob(Server server, String jobName, UnaryOperator<JobState> change) {
    server
        .getNode()
        .transformState(state -> {
          JobState job = state.findJob(jobName);
          return job == null ? state : state.withJob(change.apply(job));
        });
  }

  /** Leaves the job's tasks without a job on every server. */
  void removeJobRecord(Server leader, String jobName) {
    commitWrite(leader, jobName, (_, _) -> JobWrite.newBuilder().setJob(Job.getDefaultInstance()));
  }

  void removeJobSpec(Server leader, String jobName) {
    commitWrite(
        leader,
        jobName,
        (_, job) -> JobWrite.newBuilder().addDeletedVersions(job.record().getVersion()));
  }

  /**
   * Gives a slot a second task on another worker that has capacity, as two unchecked plans would.
   */
  void duplicateTask(Server leader, String jobName) {
    commitWrite(
        leader,
        jobName,
        (state, job) -> {
          JobWrite.Builder write = JobWrite.newBuilder();
          for (Slot slot : job.slots().toList()) {
            for (WorkerState worker : state.getWorkers().toList()) {
              if (slot.hasTask() && fitsCopy(slot, worker)) {
                return write.addPutSlots(
                    slot.toBuilder()
                        .addPredecessors(slot.getTask())
                        .setTask(copyTask(state, slot.getTask(), worker)));
              }
            }
          }
          return write;
        });
  }

  private static boolean fitsCopy(Slot slot, WorkerState worker) {
    WorkerUsage usage = worker.computeUsage().plus(WorkerUsage.ofSlot(slot));
    return worker.id() != slot.getTask().getWorkerId()
        && slot.getTask().getPortsCount() == 0
        && usage.cpuMillis() <= worker.info().getCpuMillis()
        && usage.memoryMib() <= worker.info().getMemoryMib();
  }

  private static Task.Builder copyTask(ClusterState state, Task task, WorkerState worker) {
    return task.toBuilder()
        .setId(state.getLastTaskId() + 1)
        .setWorkerId(worker.id())
        .setIncarnation(worker.worker().getIncarnation())
        .clearStartedAtMs()
        .clearHealthy()
        .clearReportNumber();
  }

  private static void commitWrite(
      Server leader, String jobName, BiFunction<ClusterState, JobState, JobWrite.Builder> writer) {
    leader
        .getNode()
        .commitTransaction(state -> {
          JobState job = state.findVisibleJob(jobName);
          return job == null
              ? Transaction.getDefaultInstance()
              : createUncheckedTransaction(writer.apply(state, job).setName(jobName));
        });
  }

  private static Transaction createUncheckedTransaction(JobWrite.Builder write) {
    return Transaction.newBuilder().setRepair(true).addJobWrites(write).build();
  }

  /** From their next start, the servers find another resulting digest in the latest entry. */
  void falsifyReplayedDigest() {
    ClusterState state = cluster.getState();
    // Fewer voters drop such an entry if it is the last.
    if (state.getClusterInfo().getMembersList().stream().filter(Member::getVoter).count() < 3) {
      return;
    }
    Consumer<Entry.Builder> change =
        entry -> {
          if (entry.getDigest() == state.getDigest()
              && EntryApplier.getHeadAfter(entry.build()).equals(state.getHead())) {
            entry.setDigest(entry.getDigest() + 1);
          }
        };
    cluster.servers.forEach(server -> server.entryChange = change);
  }

  void commitUndecodableEntry(Server leader) {
    proposeBytes(leader, UNDECODABLE_BYTES);
  }

  /** Unlike {@link #commitUndecodableEntry}, this damages an entry on which later ones depend. */
  void corruptNextProposal(Server leader) {
    leader.getLog().replaceNextProposal(UNDECODABLE_BYTES);
  }

  /** Commits a valid write and then one whose handler throws, in one entry. */
  void commitThrowingEntry(Server leader) {
    Transaction.Builder transaction =
        Transaction.newBuilder().addPutTokens(Token.newBuilder().setHash("partial"));
    proposeEntry(
        leader,
        List.of(
            transaction.build(),
            createUncheckedTransaction(
                JobWrite.newBuilder()
                    .setName("throwing")
                    .addPutSlots(Slot.newBuilder().setIndex(-1)))),
        0);
  }

  void commitEntryAgain(Server leader, int index) {
    byte[] bytes = cluster.committedLog.findRecord(index);
    if (bytes != null) {
      proposeBytes(leader, bytes);
    }
  }

  /** Commits the deletion of {@code jobNames}, which are absent or have no live task. */
  void commitDeletions(Server leader, List<String> jobNames) {
    Transaction.Builder transaction = Transaction.newBuilder();
    jobNames.forEach(
        name -> transaction.addJobWrites(JobWrite.newBuilder().setName(name).setDeleteJob(true)));
    leader.getNode().commitTransaction(_ -> transaction.build());
  }

  /** The leader records every task as lost, on the word of {@code attestations}. */
  void commitFalseLosses(Server leader, List<Attestation> attestations) {
    ClusterState state = cluster.getState();
    Transaction.Builder transaction = Transaction.newBuilder().addAllAttestations(attestations);
    for (JobState job : state.getJobs()) {
      JobWrite.Builder write = transaction.addJobWritesBuilder().setName(job.name());
      for (Slot slot : job.slots().toList()) {
        for (Task task : Slots.getLiveTasks(slot)) {
          TaskEnd.Builder end =
              TaskEnd.newBuilder().setTaskId(task.getId()).setReason(StopReason.LOST);
          write.addEndedTasks(EndedTask.newBuilder().setSlotIndex(slot.getIndex()).setEnd(end));
          write.addDeletedSlotIndexes(slot.getIndex());
        }
      }
    }
    // The predicted digest is right, so that only the lease rules can reject the entry.
    long digest =
        TransactionApplier.applyTransaction(
                state, transaction.clone().setRepair(true).build(), state.getSequence() + 1)
            .getDigest();
    if (digest != state.getDigest()) {
      proposeEntry(leader, List.of(transaction.build()), digest);
    }
  }

  private void proposeEntry(Server leader, List<Transaction> transactions, long digest) {
    ClusterState state = cluster.getState();
    proposeBytes(
        leader,
        Entry.newBuilder()
            .setFeatureLevel(1)
            .setPredecessor(state.getHead())
            .setTerm(leader.getLog().getStatus().term())
            .setSequence(state.getSequence() + 1)
            .setProposerId(leader.id)
            .addAllTransactions(transactions)
            .setDigest(digest)
            .build()
            .toByteArray());
  }

  private static void proposeBytes(Server leader, byte[] bytes) {
    leader.getLog().proposeEntry(leader.getLog().getStatus().term(), bytes);
  }
}
