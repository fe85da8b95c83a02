package dev.tiller.core.state.apply;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.core.controller.ControllerFixture;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EntryApplierTest {
  private ClusterState state;
  private Slot slot;

  @BeforeEach
  void runJob() {
    ControllerFixture fixture = new ControllerFixture();
    fixture.registerWorker("a", 1000, 1);
    fixture.registerWorker("b", 1000, 1);
    fixture.decideCommand(
        Command.newBuilder()
            .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(1))
            .setPutJob(PutJob.newBuilder().setSpec(createSpec("job", 3, 100))));
    fixture.reportAssignedChanges();
    state = fixture.getState();
    slot = state.findJob("job").slots().get(0);
  }

  private Entry createEntry(Transaction.Builder transaction) {
    ProposedState proposed = new ProposedState(state, 1, 9);
    // The repair flag yields the digest without the checks, which the entry must then pass.
    proposed.commitTransaction(transaction.setRepair(true).build());
    return proposed.sealEntry().toBuilder()
        .setTransactions(0, transaction.setRepair(false))
        .build();
  }

  private static Transaction.Builder writeJob(JobWrite.Builder write) {
    return Transaction.newBuilder().addJobWrites(write.setName("job"));
  }

  private Transaction.Builder loseTask(long attestedSequence, int... serverIds) {
    TaskEnd.Builder end =
        TaskEnd.newBuilder().setTaskId(slot.getTask().getId()).setReason(StopReason.LOST);
    Transaction.Builder transaction =
        writeJob(
            JobWrite.newBuilder()
                .addDeletedSlotIndexes(0)
                .addEndedTasks(EndedTask.newBuilder().setEnd(end)));
    for (int serverId : serverIds) {
      transaction.addAttestations(
          Attestation.newBuilder()
              .setServerId(serverId)
              .setSequence(attestedSequence)
              .setElapsedMs(60_000));
    }
    return transaction;
  }

  private void assertRejected(Entry entry, String expectedReason) {
    assertThat(EntryApplier.applyEntry(state, entry))
        .isInstanceOfSatisfying(
            EntryApplier.Rejected.class,
            rejected -> {
              assertThat(rejected.reason()).contains(expectedReason);
              assertThat(rejected.state()).isSameAs(state);
            });
  }

  /** No server has given these attestations. */
  @Test
  @ExpectedToFail(
      value = "U20: a leader can forge the attestations of other servers",
      withExceptions = AssertionError.class)
  void lossWithForgedAttestationsIsRejected() {
    long renewalSequence = state.getRenewalSequence(slot.getTask());

    assertThat(EntryApplier.applyEntry(state, createEntry(loseTask(renewalSequence, 1, 2, 3))))
        .isInstanceOf(EntryApplier.Rejected.class);
  }

  /**
   * So no check of attestations restrains a malicious leader. See
   * journal/bug-U20-forged-attestations.md.
   */
  @Test
  void taskEndsWithoutAnAttestationIfTheLeaderClaimsAReport() {
    Transaction.Builder transaction = loseTask(0);
    transaction
        .getJobWritesBuilder(0)
        .getEndedTasksBuilder(0)
        .getEndBuilder()
        .setReason(StopReason.FAILED);

    assertThat(EntryApplier.applyEntry(state, createEntry(transaction)))
        .isInstanceOf(EntryApplier.Applied.class);
  }

  @Test
  void lossNeedsAMajorityOfDistinctVotersSinceTheLastRenewal() {
    long renewalSequence = state.getRenewalSequence(slot.getTask());
    assertRejected(createEntry(loseTask(renewalSequence, 1, 1, 7)), "no majority");
    assertRejected(createEntry(loseTask(renewalSequence - 1, 1, 2, 3)), "no majority");
    assertThat(EntryApplier.applyEntry(state, createEntry(loseTask(renewalSequence, 1, 3))))
        .isInstanceOf(EntryApplier.Applied.class);
  }

  @Test
  void secondTaskOfASlotIsRejected() {
    Task.Builder second =
        slot.getTask().toBuilder().setId(99).setWorkerId(1 - slot.getTask().getWorkerId());
    Task.Builder stopping = slot.getTask().toBuilder().setStopReason(StopReason.UPDATED);
    assertRejected(
        createEntry(writeJob(JobWrite.newBuilder().addPutSlots(slot.toBuilder().setTask(second)))),
        "neither reported");
    assertRejected(
        createEntry(
            writeJob(
                JobWrite.newBuilder()
                    .addPutSlots(slot.toBuilder().addPredecessors(stopping).setTask(second)))),
        "could run beside");
    assertRejected(
        createEntry(writeJob(JobWrite.newBuilder().setDeleteJob(true))), "neither reported");
  }

  @Test
  void entryAppliesOnceAndNotAfterItsPredecessorIsRejected() {
    Entry entry =
        createEntry(Transaction.newBuilder().addIncidents(Incident.newBuilder().setDetail("x")));
    assertRejected(entry.toBuilder().setDigest(1).build(), "differs from predicted");

    ClusterState afterEntry = EntryApplier.applyEntry(state, entry).state();
    ClusterState afterGarbage = EntryApplier.applyEntry(state, new byte[] {-1}).state();
    Entry successor = new ProposedState(afterEntry, 1, 9).sealEntry();

    assertThat(afterEntry.getIncidents()).hasSize(1);
    assertThat(EntryApplier.applyEntry(afterEntry, entry)).isInstanceOf(EntryApplier.Skipped.class);
    assertThat(EntryApplier.applyEntry(afterEntry, successor))
        .isInstanceOf(EntryApplier.Applied.class);
    assertThat(EntryApplier.applyEntry(afterGarbage, successor))
        .isInstanceOf(EntryApplier.Skipped.class);
  }

  @Test
  void mutatedEntryNeverThrowsOrYieldsOtherRecords() {
    Entry entry = createEntry(loseTask(state.getSequence(), 1, 2));
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      EntryApplier.Outcome outcome =
          EntryApplier.applyEntry(state, mutateBytes(entry.toByteArray(), random));
      assertThat(outcome.state().getDigest())
          .isEqualTo(
              outcome instanceof EntryApplier.Applied ? entry.getDigest() : state.getDigest());
    }
  }

  @Test
  void snapshotRestoresTheStateAndDetectsDamage() throws IOException {
    byte[] bytes = writeSnapshot(state);
    Snapshot snapshot = Snapshot.readFrom(new ByteArrayInputStream(bytes));
    assertThat(snapshot.appliedIndex()).isEqualTo(42);
    assertThat(snapshot.state().getHead()).isEqualTo(state.getHead());
    assertThat(snapshot.state().findJob("job").slots().toList())
        .isEqualTo(state.findJob("job").slots().toList());

    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Snapshot.readFrom(new ByteArrayInputStream(truncated)))
          .isInstanceOf(IOException.class);
    }
    Random random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      byte[] mutated = mutateBytes(bytes.clone(), random);
      if (!Arrays.equals(mutated, bytes)) {
        assertThatThrownBy(() -> Snapshot.readFrom(new ByteArrayInputStream(mutated)))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void scrubberRebuildsDerivedRecordsAndFindsChangedPrimaryOnes() {
    Scrubber scrubber = new Scrubber();
    JobState job = state.findJob("job");
    WorkerState worker = state.findWorker(slot.getTask().getWorkerId());
    assertThat(scrubber.scrubState(state, false).hasDerivedDamage()).isFalse();

    ClusterState stale =
        state
            .withJob(job.withSummary(null))
            .withWorker(
                worker.replaceSlot("job", slot, null, 1).withUsage(new WorkerUsage(1, 1, 1)));
    Scrubber.Report report = scrubber.scrubState(stale, false);
    assertThat(report.staleJobNames()).containsExactly("job");
    assertThat(report.staleWorkerIds()).containsExactly(worker.id());
    assertThat(report.staleSlotLists()).isTrue();
    assertThat(report.digestMismatch()).isFalse();
    assertThat(scrubber.scrubState(report.rebuildDerivedRecords(stale), false).hasDerivedDamage())
        .isFalse();

    ClusterState corrupt =
        state.withJob(
            new JobState(
                "job",
                job.record().toBuilder().setStopped(true).build(),
                job.versions(),
                job.slots(),
                job.storedSummary()));
    assertThat(scrubber.scrubState(corrupt, false).digestMismatch()).isTrue();
    assertThatThrownBy(() -> writeSnapshot(corrupt)).isInstanceOf(IOException.class);
  }

  @Test
  void scrubberReadsOnlyTheSlotsThatChanged() {
    ControllerFixture fixture = new ControllerFixture();
    fixture.registerWorker("a", 1000, 1);
    fixture.putJob(createSpec("large", 1000, 1));
    Scrubber scrubber = new Scrubber();
    scrubber.scrubState(fixture.getState(), false);
    long visitedCount = scrubber.getVisitedSlotCount();

    fixture.putJob(createSpec("large", 999, 1));
    Scrubber.Report report = scrubber.scrubState(fixture.getState(), false);

    assertThat(report.hasDerivedDamage() || report.digestMismatch()).isFalse();
    assertThat(scrubber.getVisitedSlotCount() - visitedCount).isBetween(1L, 2L);
  }

  private static byte[] writeSnapshot(ClusterState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new Snapshot(state, 42).writeTo(output);
    return output.toByteArray();
  }

  private static byte[] mutateBytes(byte[] bytes, Random random) {
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
    return bytes;
  }
}
