package dev.tiller.server.http.writes;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import org.junit.jupiter.api.Test;

class IdempotencyRetentionTest {
  private long nowNanos;

  @Test
  void ageAllowsForASlowClientAndAFastServer() {
    var horizon = new IdempotencyRetention(() -> nowNanos);
    var proposed = new ProposedState(ClusterState.EMPTY, 1, 1);
    for (int generation = 0; generation < 2; generation++) {
      proposed.commitTransaction(
          Transaction.newBuilder().setRotateIdempotencyRecords(true).build());
      proposed.sealEntry();
      horizon.recordState(proposed.getState());
    }
    ClusterState state = proposed.getState();

    assertThat(horizon.mayHaveExpired(state, 260_000)).isFalse();
    assertThat(horizon.mayHaveExpired(state, 280_000)).isTrue();

    nowNanos = SECONDS.toNanos(500);
    assertThat(horizon.mayHaveExpired(state, 400_000)).isFalse();
    assertThat(horizon.mayHaveExpired(state, 420_000)).isTrue();
    assertThat(horizon.mayHaveExpired(state, Long.MAX_VALUE)).isTrue();
  }
}
