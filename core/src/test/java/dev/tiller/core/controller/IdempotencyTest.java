package dev.tiller.core.controller;

import static dev.tiller.core.controller.ControllerFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.controller.commands.KeyRetention;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdempotencyTest {
  private final ControllerFixture fixture = new ControllerFixture();

  @Test
  void repeatIsRecognizedByItsRequestAlthoughItsCommandDiffers() {
    CommandResult first = fixture.decideCommand(createPut(1).setRequestHash(7));

    assertThat(fixture.decideCommand(createPut(2).setRequestHash(7))).isEqualTo(first);
    assertThat(fixture.decideCommand(createPut(1).setRequestHash(8)).getCode())
        .isEqualTo(Code.INVALID);
  }

  @Test
  void keyOutlastsAClientsTimeoutAt20000ChangesASecond() {
    IdempotencyKey key = createPut(1).getIdempotencyKey();
    long nowMillis = fixture.proposed.getWallMillis();
    int retainedSeconds = 0;
    for (int second = 1; second <= 32; second++) {
      Transaction.Builder transaction = Transaction.newBuilder();
      for (int index = 0; index < 20_000; index++) {
        transaction.addIdempotencyRecords(
            IdempotencyRecord.newBuilder()
                .setKey(IdempotencyKey.newBuilder().setLow(second * 20_000L + index)));
      }
      fixture.proposed.commitTransaction(transaction.build());
      if (second == 10) {
        // The last key of a generation of 200,000 has the shortest life.
        fixture.controller.decideCommand(createPut(1).build(), 1, fixture.proposed.getSequence());
      }
      nowMillis += 1000;
      fixture.proposed.setTime(nowMillis * 1_000_000, nowMillis);
      fixture.controller.handleTimers(List::of);
      fixture.proposed.sealEntry();
      retainedSeconds += fixture.proposed.getState().findIdempotencyRecord(key) == null ? 0 : 1;
    }

    assertThat(retainedSeconds).isGreaterThan(20);
  }

  @Test
  void floodOfAnotherNamespaceLeavesAKeyItsFiveMinutesAcrossALeaderChange() {
    fixture.controller.recordStateBudget(4 << 20);
    fixture.decideCommand(
        Command.newBuilder().setPutNamespace(Namespace.newBuilder().setName("flood")));
    long floodKey = 0;
    IdempotencyKey key = createPut(1).getIdempotencyKey();

    for (int second = -10; second < 350; second++) {
      for (int index = 0; index < 300; index++) {
        Command.Builder stop =
            Command.newBuilder()
                .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(++floodKey))
                .setStopJob(StopJob.newBuilder().setName("flood/absent"));
        fixture.controller.decideCommand(stop.build(), 1, fixture.proposed.getSequence());
      }
      if (second == 0) {
        fixture.controller.decideCommand(createPut(1).build(), 1, fixture.proposed.getSequence());
      } else if (second == 100) {
        fixture.applyOpenEntry();
        fixture.startTerm();
      }
      fixture.advanceClock(500);
      fixture.advanceClock(500);
      fixture.applyOpenEntry();
      if (second >= 0 && second < 299) {
        assertThat(fixture.getState().findIdempotencyRecord(key)).as("at %d s", second).isNotNull();
      }
      assertThat(fixture.getState().getCurrentGeneration().byteCount()).isLessThan(500_000);
    }

    assertThat(fixture.getState().findIdempotencyRecord(key)).isNull();
  }

  @Test
  void keyLastsFiveMinutesAlthoughTheLeadersClockIsATenthFast() {
    IdempotencyKey key = createPut(1).getIdempotencyKey();
    // The last key of a generation lasts only as long as the next generation.
    while (fixture.getState().getPreviousGeneration().firstSequence() == 0) {
      fixture.advanceClock(1_000);
      fixture.applyOpenEntry();
    }
    long sequence = fixture.getState().getCurrentGeneration().firstSequence();
    int generationSeconds = 0;
    fixture.decideCommand(createPut(1));
    while (fixture.getState().getCurrentGeneration().firstSequence() == sequence) {
      fixture.advanceClock(1_100);
      fixture.applyOpenEntry();
      generationSeconds++;
    }

    assertThat(fixture.getState().findIdempotencyRecord(key)).isNotNull();
    assertThat(generationSeconds).isBetween(300, 310);
  }

  /** N1603: a retry's age was compared with 30 s, although the generation had ended sooner. */
  @Test
  void noKeyIsDroppedWithinTheMinimumRetentionThatTheStateGives() {
    fixture.proposed.commitTransaction(
        Transaction.newBuilder()
            .setClusterInfo(
                fixture.getState().getClusterInfo().toBuilder().setStateBudgetBytes(1 << 20))
            .build());
    List<IdempotencyKey> keys = new ArrayList<>();
    int droppedIndex = 0;
    for (int millis = 0; millis < 5000; millis++) {
      keys.add(IdempotencyKey.newBuilder().setHigh(1).setLow(millis).build());
      fixture.decideCommand(createPut(1).setIdempotencyKey(keys.getLast()));
      fixture.advanceClock(1);
      fixture.applyOpenEntry();

      if (fixture.getState().findIdempotencyRecord(keys.get(keys.size() / 2)) == null) {
        droppedIndex = keys.size() / 2;
        assertThat(KeyRetention.getMinRetentionMillis(fixture.getState()))
            .isLessThanOrEqualTo(millis - droppedIndex);
      }
    }

    assertThat(droppedIndex).isPositive();
  }

  private static Command.Builder createPut(int cpuMillis) {
    return Command.newBuilder()
        .setIdempotencyKey(IdempotencyKey.newBuilder().setHigh(1))
        .setPutJob(PutJob.newBuilder().setSpec(createSpec("job", 0, cpuMillis)));
  }
}
