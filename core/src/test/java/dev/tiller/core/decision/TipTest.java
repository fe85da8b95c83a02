package dev.tiller.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.EntryApplier;
import org.junit.jupiter.api.Test;

class TipTest {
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
    var tip = new Tip(ClusterState.EMPTY, 1, 1);
    tip.deferHashes();
    tip.commitTransaction(createSlotWrite("a", 1));
    Tip.Savepoint savepoint = tip.createSavepoint();
    tip.commitTransaction(createSlotWrite("a", 2));
    tip.rollBack(savepoint);
    SealedEntry first = tip.sealDraft();
    ClusterState afterFirst = tip.getState();
    Transaction.Builder failing = createSlotWrite("a", 3).toBuilder();
    failing.getJobWritesBuilder(0).addPutSlots(Slot.newBuilder().setIndex(-1));
    assertThatIllegalArgumentException().isThrownBy(() -> tip.commitTransaction(failing.build()));
    tip.commitTransaction(createSlotWrite("a", 4));
    SealedEntry second = tip.sealDraft();
    ClusterState afterSecond = tip.getState();
    tip.commitTransaction(createSlotWrite("b", 5));
    SealedEntry dropped = tip.sealDraft();

    ClusterState applied =
        applyEntry(applyEntry(ClusterState.EMPTY, first, afterFirst), second, afterSecond);
    tip.restartAt(applied);
    tip.commitTransaction(createSlotWrite("a", 6));
    SealedEntry third = tip.sealDraft();
    dropped.completeEntry();

    assertThat(applyEntry(applied, third, tip.getState()).getJobCount()).isEqualTo(1);
  }

  @Test
  void entryIsNotOlderThanItsDecisionsAfterTheWallClockStepsBack() {
    var tip = new Tip(ClusterState.EMPTY, 1, 1);
    tip.setTime(0, 100_000);
    tip.commitTransaction(Transaction.newBuilder().setRotateIdempotencyRecords(true).build());
    tip.setTime(1, 30_000);

    assertThat(tip.sealEntry().getProposedAtMs()).isEqualTo(100_000);
    assertThat(tip.sealEntry().getProposedAtMs()).isEqualTo(30_000);
  }
}
