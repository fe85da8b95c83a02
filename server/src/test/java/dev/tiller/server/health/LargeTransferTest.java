package dev.tiller.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.HealthReport;
import dev.tiller.protocol.wire.LargeTransfer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeTransferTest {
  private static final int SELF_ID = 2;
  private static final long END_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(640);

  private final PeerHealth leader = new PeerHealth(1, 0);

  @BeforeEach
  void announceTransfer() {
    leader.recordReport(HealthReport.newBuilder().setSentNanos(0).build(), SELF_ID, 0);
    leader.recordTransfer(
        LargeTransfer.newBuilder()
            .setEndNanos(END_NANOS)
            .setMaxDelayNanos(MAX_DELAY_NANOS)
            .build());
  }

  @Test
  void transferExcusesNoMoreThanItsMaxDelayAlthoughBytesArrive() {
    leader.recordData(MAX_DELAY_NANOS);

    assertThat(leader.isTransferring(MAX_DELAY_NANOS)).isTrue();
    assertThat(leader.isTransferring(MAX_DELAY_NANOS + 1)).isFalse();
  }

  @Test
  void transferEndsWithTheFirstReportThatWasSentAfterIt() {
    long nowNanos = 2 * END_NANOS;
    leader.recordReport(
        HealthReport.newBuilder().setSentNanos(END_NANOS - 1).build(), SELF_ID, nowNanos);
    assertThat(leader.isTransferring(nowNanos)).isTrue();

    leader.recordReport(
        HealthReport.newBuilder().setSentNanos(END_NANOS).build(), SELF_ID, nowNanos);

    assertThat(leader.isTransferring(nowNanos)).isFalse();
  }
}
