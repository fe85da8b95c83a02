package dev.tiller.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ApplyTimelineTest {
  private static final long SECOND = 1_000_000_000;
  private static final long WEEK_SECONDS = TimeUnit.DAYS.toSeconds(7);

  @Test
  void agesOfAWeekAreTightLowerBoundsInLittleSpaceAcrossARestart() {
    var timeline = new ApplyTimeline(0);
    for (long second = 0; second <= WEEK_SECONDS; second++) {
      timeline.recordSequence(second, second * SECOND);
    }
    byte[] bytes = timeline.encode(WEEK_SECONDS * SECOND);
    assertThat(bytes.length).isLessThan(80_000);

    ApplyTimeline restarted = ApplyTimeline.decode(bytes, -77 * SECOND);

    for (long age = 1; age < WEEK_SECONDS; age += 1 + age / 10) {
      long sequence = restarted.createAttestation(1, age * 1000, -77 * SECOND).getSequence();
      assertThat(WEEK_SECONDS - sequence).isBetween(age, age + age / 200);
    }
  }

  @Test
  void damagedBytesAttestNothing() {
    var timeline = new ApplyTimeline(0);
    timeline.recordSequence(5, 0);
    byte[] bytes = timeline.encode(SECOND);
    assertThat(ApplyTimeline.decode(bytes, 0).createAttestation(1, 1000, 0)).isNotNull();

    for (int index = 0; index < bytes.length; index++) {
      byte[] damaged = bytes.clone();
      damaged[index] ^= 1;
      assertThat(ApplyTimeline.decode(damaged, 0).createAttestation(1, 0, 0)).isNull();
    }
  }

  @Test
  void samplesOfAHistoryThatHasGoneBackAttestNothing() {
    var stored = new ApplyTimeline(0);
    stored.recordSequence(10, 0);
    stored.recordSequence(20, 1);

    stored.clearIfAhead(20);
    assertThat(stored.createAttestation(1, 1000, 2_000_000_000)).isNotNull();

    stored.clearIfAhead(19);
    assertThat(stored.createAttestation(1, 1000, 2_000_000_000)).isNull();
  }
}
