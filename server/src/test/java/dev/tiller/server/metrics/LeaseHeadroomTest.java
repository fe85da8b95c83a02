package dev.tiller.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.server.metrics.LeaseHeadroom.Measurement;
import org.junit.jupiter.api.Test;

class LeaseHeadroomTest {
  private static final int LEASE_MILLIS = 20_000;

  private final LeaseHeadroom headroom = new LeaseHeadroom();

  @Test
  void workerIsAtRiskOnceHalfOfItsLeaseHasPassed() {
    headroom.recordSequence(3, 1_000);
    headroom.recordSequence(8, 2_000);
    headroom.recordSequence(8, 3_000);
    ClusterState state = createStateRenewedAt(5);

    assertThat(headroom.measureHeadroom(state, 12_000)).isEqualTo(new Measurement(10_000, 0));
    assertThat(headroom.measureHeadroom(state, 12_001)).isEqualTo(new Measurement(9_999, 1));
  }

  @Test
  void renewalAfterTheLatestSampleHasItsWholeLease() {
    headroom.recordSequence(3, 1_000);

    assertThat(headroom.measureHeadroom(createStateRenewedAt(4), 1_200))
        .isEqualTo(new Measurement(LEASE_MILLIS, 0));
  }

  @Test
  void renewalOlderThanEveryRetainedSampleHasExpired() {
    for (int second = 1; second <= 1_000; second++) {
      headroom.recordSequence(second, second * 1_000L);
    }

    assertThat(headroom.measureHeadroom(createStateRenewedAt(1), 1_000_000))
        .isEqualTo(new Measurement(0, 1));
  }

  private static ClusterState createStateRenewedAt(long sequence) {
    Task.Builder task = Task.newBuilder().setId(1).setWorkerId(1).setLeaseMs(LEASE_MILLIS);
    Transaction transaction =
        Transaction.newBuilder()
            .setRepair(true)
            .addPutWorkers(Worker.newBuilder().setId(1))
            .addRenewedWorkerIds(1)
            .setRenewalSequence(sequence)
            .addJobWrites(
                JobWrite.newBuilder().setName("job").addPutSlots(Slot.newBuilder().setTask(task)))
            .build();
    return TransactionApplier.applyTransaction(ClusterState.EMPTY, transaction, sequence);
  }
}
