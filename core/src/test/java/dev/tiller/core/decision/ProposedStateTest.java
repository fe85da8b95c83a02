package dev.tiller.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import org.junit.jupiter.api.Test;

class ProposedStateTest {
  private static Transaction createSlotWrite(String jobName, int failureCount) {
    return Transaction.newBuilder()
        .setRepair(true)
        .addJobWrites(
            JobWrite.newBuilder()
                .setName(jobName)
                .setJob(Job.newBuilder().setVersion(failureCount))
                .addPutVersions(JobVersion.newBuilder().setVersion(1).setRevision(failureCount))
                .addPutSlots(Slot.newBuilder().setFailureCount(failureCount)))
        .build();
  }

  private static ClusterState applyEntry(
      ClusterState state, SealedEntry sealed, ClusterState predicted) {
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, sealed.completeEntry());
    assertThat(outcome).isInstanceOf(EntryApplier.Applied.class);
    assertThat(sealed.completeState(predicted).getDigest()).isEqualTo(outcome.state().getDigest());
    return outcome.state();
  }

  @Test
  void deferredHashesLeaveOutFailedAndDroppedDecisions() {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.deferHashes();
    proposed.commitTransaction(createSlotWrite("a", 1));
    ProposedState.Savepoint savepoint = proposed.createSavepoint();
    proposed.commitTransaction(createSlotWrite("a", 2));
    proposed.rollBack(savepoint);
    SealedEntry first = proposed.sealDraft();
    ClusterState afterFirst = proposed.getState();
    Transaction.Builder failing = createSlotWrite("a", 3).toBuilder();
    failing.getJobWritesBuilder(0).addPutSlots(Slot.newBuilder().setIndex(-1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> proposed.commitTransaction(failing.build()));
    proposed.commitTransaction(createSlotWrite("a", 4));
    SealedEntry second = proposed.sealDraft();
    ClusterState afterSecond = proposed.getState();
    proposed.commitTransaction(createSlotWrite("b", 5));
    SealedEntry dropped = proposed.sealDraft();

    ClusterState applied =
        applyEntry(applyEntry(ClusterState.EMPTY, first, afterFirst), second, afterSecond);
    proposed.restartAt(applied);
    proposed.commitTransaction(createSlotWrite("a", 6));
    SealedEntry third = proposed.sealDraft();
    dropped.completeEntry();

    assertThat(applyEntry(applied, third, proposed.getState()).getJobCount()).isEqualTo(1);
  }

  @Test
  void entryIsNotOlderThanItsDecisionsAfterTheWallClockStepsBack() {
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    proposed.setTime(0, 100_000);
    proposed.commitTransaction(Transaction.newBuilder().setRotateIdempotencyRecords(true).build());
    proposed.setTime(1, 30_000);

    assertThat(proposed.sealEntry().getProposedAtMs()).isEqualTo(100_000);
    assertThat(proposed.sealEntry().getProposedAtMs()).isEqualTo(30_000);
  }
}
