package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static final long GIB = 1L << 30;
  private static final String OPTION = "MinHeapFreeRatio";

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final HeapSizer sizer = new HeapSizer(24 * GIB);
  private long youngPauseCount;
  private long cycleCount;

  @BeforeEach
  @AfterEach
  void resetRatios() {
    options.setVMOption(OPTION, "20");
    options.setVMOption("MaxHeapFreeRatio", "70");
  }

  @Test
  void heapOfAnIdleServerMayGrowOnlyAfterRecentMarking() {
    cycleCount = 1;
    for (int check = 0; check < HeapSizer.WINDOW_CHECK_COUNT; check++) {
      assertThat(updateRatio(GIB, GIB / 2)).isEqualTo(20);
    }
    assertThat(updateRatio(GIB, GIB / 2)).isZero();
    cycleCount++;
    assertThat(updateRatio(GIB, GIB / 2)).isEqualTo(20);
  }

  @Test
  void smallHeapGrowsInOneStepOnlyWhileTheServerIsBusy() {
    youngPauseCount = HeapSizer.BUSY_YOUNG_PAUSE_COUNT - 1;
    assertThat(updateRatio(GIB, GIB * 3 / 4)).isZero();
    youngPauseCount++;
    assertThat(updateRatio(GIB, GIB * 3 / 4)).isEqualTo(63);
    assertThat(updateRatio(GIB, GIB / 8)).as("limited by MaxHeapFreeRatio").isEqualTo(70);
  }

  @Test
  void frequentMarkingGrowsTheHeapUntilItIsRare() {
    int preferredCount = HeapSizer.PREFERRED_CHECKS_PER_CYCLE;
    runCycle(preferredCount, 3 * GIB);

    assertThat(runCycle(preferredCount, 3 * GIB)).isEqualTo(20);
    assertThat(runCycle(preferredCount / 4, 3 * GIB)).as("2 GiB of 4.25").isEqualTo(53);
    assertThat(runCycle(preferredCount, 5 * GIB)).as("2 GiB of 6").isEqualTo(67);
    assertThat(runCycle(preferredCount, 6 * GIB)).isEqualTo(20);
  }

  @Test
  void markingIntervalIsAttributedToTheHeapSizeBeforeItsGrowth() {
    int preferredCount = HeapSizer.PREFERRED_CHECKS_PER_CYCLE;
    runCycle(preferredCount, 3 * GIB);
    runCycle(preferredCount / 4, 3 * GIB);

    assertThat(runCycle(preferredCount / 4, 6 * GIB)).isEqualTo(20);
  }

  @Test
  void markingGrowsNoHeapBeyondHalfOfItsLimit() {
    runCycle(10, 12 * GIB);

    assertThat(runCycle(10, 12 * GIB)).isEqualTo(20);
  }

  /** Returns the ratio after a busy interval that ends with a cycle, with 2 GiB in use. */
  private int runCycle(int checkCount, long heapBytes) {
    for (int check = 1; check < checkCount; check++) {
      youngPauseCount++;
      updateRatio(heapBytes, 2 * GIB);
    }
    cycleCount++;
    return updateRatio(heapBytes, 2 * GIB);
  }

  private int updateRatio(long heapBytes, long usedBytes) {
    sizer.updateFreeRatio(new HeapSizer.Sample(youngPauseCount, cycleCount, heapBytes, usedBytes));
    return Integer.parseInt(options.getVMOption(OPTION).getValue());
  }
}
