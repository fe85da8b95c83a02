package dev.tiller.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Results;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.config.Timeouts;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
  private static final int FLOW_LIMIT = WriteAdmission.CAPACITY_UNITS * 2 / 3;
  private static final long FIRST_KEY = 100_000;
  private static final long OTHER_KEY = 200_000;

  private long nowNanos;
  private final WriteAdmission admission =
      new WriteAdmission(new ShareContext(_ -> 1, new ShareMeters(), () -> nowNanos));
  private final SequencedMap<Long, CompletableFuture<CommandResult>> forwardedByKey =
      new LinkedHashMap<>();

  @Test
  void floodOfOneTokenNeitherDelaysNorRefusesAnother() {
    submitFlood(4000, 0);
    assertThat(forwardedByKey).hasSize(FLOW_LIMIT);

    var _ = submitCommand(createCommand("other", "job", FIRST_KEY));

    assertThat(forwardedByKey).containsKey(FIRST_KEY);
  }

  @Test
  void flowPaysForItsBytes() {
    submitFlood(4000, 15 * WriteAdmission.BYTES_PER_UNIT);

    assertThat(forwardedByKey).hasSize(FLOW_LIMIT / 16);
  }

  @Test
  void successorsThatArriveFirstLeaveAPermitForTheirPredecessor() {
    for (long key = FIRST_KEY + 2000; key > FIRST_KEY; key--) {
      var _ = submitCommand(createSuccessor(key));
    }

    var _ = submitCommand(createCommand("flood", "job", FIRST_KEY));

    assertThat(forwardedByKey).containsKey(FIRST_KEY).hasSize(FLOW_LIMIT + 1);
  }

  @Test
  void successorIsForwardedAfterItsWaitingPredecessor() {
    submitFlood(FLOW_LIMIT, 0);
    var _ = submitCommand(createCommand("flood", "another-job", FIRST_KEY));
    var successor = submitCommand(createSuccessor(FIRST_KEY + 1));

    completeOldestCommand();
    assertThat(forwardedByKey.lastEntry().getKey()).isEqualTo(FIRST_KEY);
    completeOldestCommand();
    forwardedByKey.get(FIRST_KEY + 1).complete(Results.APPLIED);

    assertThat(successor).isCompletedWithValue(Results.APPLIED);
  }

  @Test
  void waitingSuccessorsGetTheirPermitsInTheTurnOfTheirPredecessor() {
    submitFlood(FLOW_LIMIT, 0);
    submitOrderedCommands(10);
    var _ = submitCommand(createCommand("flood", "another-job", OTHER_KEY));

    assertThat(countGrantsBefore(OTHER_KEY)).isEqualTo(10);
  }

  @Test
  void turnOfAJobEndsAfter16Commands() {
    submitFlood(FLOW_LIMIT, 0);
    submitOrderedCommands(5000);
    var _ = submitCommand(createCommand("flood", "another-job", OTHER_KEY));

    assertThat(countGrantsBefore(OTHER_KEY)).isEqualTo(16);
  }

  @Test
  void successorOfAForwardedCommandWaitsForANewTurn() {
    submitOrderedCommands(1);
    submitFlood(FLOW_LIMIT - 1, 0);
    var _ = submitCommand(createCommand("flood", "another-job", OTHER_KEY));
    var _ = submitCommand(createSuccessor(FIRST_KEY + 1));

    assertThat(countGrantsBefore(OTHER_KEY)).isZero();
  }

  @Test
  void successorsAreRefusedTogetherWithTheirPredecessor() {
    submitFlood(FLOW_LIMIT, 0);
    var last = submitCommand(createCommand("flood", "job", FIRST_KEY));
    nowNanos += Timeouts.WRITE_PERMIT_NANOS - 1;
    for (long key = FIRST_KEY + 1; key < FIRST_KEY + 5000; key++) {
      last = submitCommand(createSuccessor(key));
    }
    admission.expireWaiters();
    assertThat(last).isNotDone();

    nowNanos++;
    admission.expireWaiters();

    assertThat(last.exceptionNow()).isInstanceOf(RefusedException.class);
    assertThat(forwardedByKey).hasSize(FLOW_LIMIT);
  }

  private void submitFlood(int commandCount, int paddingBytes) {
    for (int key = 0; key < commandCount; key++) {
      var _ = submitCommand(createCommand("flood", key + "x".repeat(paddingBytes), key));
    }
  }

  private void submitOrderedCommands(int commandCount) {
    var _ = submitCommand(createCommand("flood", "job", FIRST_KEY));
    for (long key = FIRST_KEY + 1; key < FIRST_KEY + commandCount; key++) {
      var _ = submitCommand(createSuccessor(key));
    }
  }

  /** Releases one permit at a time, and counts the commands that get one before {@code key}. */
  private int countGrantsBefore(long key) {
    int releaseCount = 0;
    while (!forwardedByKey.containsKey(key)) {
      completeOldestCommand();
      releaseCount++;
    }
    return releaseCount - 1;
  }

  private void completeOldestCommand() {
    forwardedByKey.pollFirstEntry().getValue().complete(Results.APPLIED);
  }

  private CompletableFuture<CommandResult> submitCommand(Command.Builder command) {
    long key = command.getIdempotencyKey().getLow();
    return admission.admitCommand(
        ClusterState.EMPTY,
        command.build(),
        () -> forwardedByKey.computeIfAbsent(key, _ -> new CompletableFuture<>()));
  }

  private static Command.Builder createSuccessor(long key) {
    return createCommand("flood", "job", key)
        .setPredecessorKey(IdempotencyKey.newBuilder().setLow(key - 1));
  }

  private static Command.Builder createCommand(String tokenName, String jobName, long key) {
    return Command.newBuilder()
        .setScaleJob(ScaleJob.newBuilder().setName(jobName))
        .setAudit(AuditRecord.newBuilder().setNamespace("default").setTokenName(tokenName))
        .setIdempotencyKey(IdempotencyKey.newBuilder().setLow(key));
  }
}
