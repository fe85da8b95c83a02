package dev.tiller.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.ForwardedCommand;
import org.junit.jupiter.api.Test;

class OverloadControlTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private static int admitAndAnswer(AdmissionLimit admission, long latencyNanos) {
    int admittedCount = 0;
    while (admission.tryAcquire()) {
      admittedCount++;
    }
    for (int index = 0; index < admittedCount; index++) {
      admission.releasePermit(latencyNanos);
    }
    return admittedCount;
  }

  @Test
  void slowAnswersLowerTheLimitAndFastOnesRaiseIt() {
    AdmissionLimit admission = new AdmissionLimit(100);
    assertThat(admitAndAnswer(admission, SECOND_NANOS - 1)).isEqualTo(100);
    assertThat(admitAndAnswer(admission, SECOND_NANOS)).isEqualTo(100);
    assertThat(admitAndAnswer(admission, 0)).isEqualTo(16);
    assertThat(admitAndAnswer(admission, 0)).isEqualTo(32);
  }

  @Test
  void resentCommandKeepsItsPositionAndAnAbandonedOneIsSkipped() {
    CommandQueue queue = new CommandQueue();
    for (long requestId : new long[] {1, 2, 3}) {
      queue.addCommand(1, ForwardedCommand.newBuilder().setRequestId(requestId).build(), 0);
    }
    for (long requestId : new long[] {3, 1}) {
      queue.addCommand(
          1, ForwardedCommand.newBuilder().setRequestId(requestId).build(), 2 * SECOND_NANOS);
    }

    assertThat(queue.pollCommand(ClusterState.EMPTY, 3 * SECOND_NANOS).message().getRequestId())
        .isEqualTo(1);
    assertThat(queue.pollCommand(ClusterState.EMPTY, 3 * SECOND_NANOS).message().getRequestId())
        .isEqualTo(3);
    assertThat(queue.pollCommand(ClusterState.EMPTY, 3 * SECOND_NANOS)).isNull();
  }
}
