package dev.tiller.server.http.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.server.http.limits.RetainedStates.Retention;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetainedStatesTest {
  private static final int BUDGET_BYTES = 100_000;
  private static final int VALUE_BYTES = 80_000;

  private final Random random = new Random(1);
  private final List<Retention> retentions = new ArrayList<>();
  private ClusterState state = ClusterState.EMPTY;
  private long nowNanos;
  private long sequence;
  private final RetainedStates retained = new RetainedStates(() -> state, () -> nowNanos);

  /** N1629. */
  @ParameterizedTest(name = "isSecret={0}")
  @ValueSource(booleans = {false, true})
  void oldestResponseIsClosedOnceTheReplacedRecordsExceedTheBudget(boolean isSecret) {
    replaceValue(isSecret);
    retentions.add(retained.retainState(state));
    replaceValue(isSecret);
    retentions.add(retained.retainState(state));
    assertThat(checkLimits()).containsExactly(true, true);

    replaceValue(isSecret);

    assertThat(checkLimits()).containsExactly(false, true);
  }

  @Test
  void responsesOfOneStateFinishHoweverMuchIsReplaced() {
    replaceValue(true);
    for (int count = 0; count < 3; count++) {
      retentions.add(retained.retainState(state));
    }

    replaceValue(true);
    assertThat(checkLimits()).containsOnly(true);
    for (int count = 0; count < 5; count++) {
      replaceValue(true);
      assertThat(checkLimits()).containsOnly(true);
    }
  }

  /** Returns which responses may continue. The newest is checked first. */
  private List<Boolean> checkLimits() {
    nowNanos += 1_000_000_000;
    List<Boolean> results = new ArrayList<>();
    for (Retention retention : retentions.reversed()) {
      try {
        retention.checkLimit();
        results.addFirst(true);
      } catch (IOException _) {
        results.addFirst(false);
      }
    }
    return results;
  }

  private void replaceValue(boolean isSecret) {
    byte[] value = new byte[isSecret ? VALUE_BYTES : VALUE_BYTES / 2];
    random.nextBytes(value);
    sequence++;
    Transaction.Builder transaction = Transaction.newBuilder().setRepair(true);
    transaction.getClusterInfoBuilder().setStateBudgetBytes(BUDGET_BYTES);
    if (isSecret) {
      transaction.addPutSecretsBuilder().setName("name").setCiphertext(ByteString.copyFrom(value));
    } else {
      if (sequence > 1) {
        transaction.addJobWritesBuilder().setName("name").setDeleteJob(true);
      }
      JobWrite.Builder write = transaction.addJobWritesBuilder().setName("name");
      write.getJobBuilder().setVersion(1);
      write
          .addPutVersionsBuilder()
          .setVersion(1)
          .getSpecBuilder()
          .setName("name")
          .getTaskBuilder()
          .addFilesBuilder()
          .setPath("file")
          .setContent(HexFormat.of().formatHex(value));
    }
    state = TransactionApplier.applyTransaction(state, transaction.build(), sequence);
    state = state.withHead(state.getHead().toBuilder().setSequence(sequence).build());
  }
}
