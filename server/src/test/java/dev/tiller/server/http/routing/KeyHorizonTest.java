package dev.tiller.server.http.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import org.junit.jupiter.api.Test;

class KeyHorizonTest {
  private long nowNanos;

  @Test
  void ageAllowsForASlowClientAndAFastServer() {
    var horizon = new KeyHorizon(() -> nowNanos);
    var tip = new Tip(ClusterState.EMPTY, 1, 1);
    for (int generation = 0; generation < 2; generation++) {
      tip.commitTransaction(Transaction.newBuilder().setRotateIdempotencyRecords(true).build());
      tip.sealEntry();
      horizon.recordState(tip.getState());
    }
    ClusterState state = tip.getState();

    assertThat(horizon.mayHaveExpired(state, 260_000)).isFalse();
    assertThat(horizon.mayHaveExpired(state, 280_000)).isTrue();

    nowNanos = SECONDS.toNanos(500);
    assertThat(horizon.mayHaveExpired(state, 400_000)).isFalse();
    assertThat(horizon.mayHaveExpired(state, 420_000)).isTrue();
    assertThat(horizon.mayHaveExpired(state, Long.MAX_VALUE)).isTrue();
  }
}
