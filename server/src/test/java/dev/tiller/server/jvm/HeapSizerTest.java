package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static final String OPTION = "MinHeapFreeRatio";

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final HeapSizer sizer = new HeapSizer();

  @BeforeEach
  @AfterEach
  void resetRatios() {
    options.setVMOption(OPTION, "20");
    options.setVMOption("MaxHeapFreeRatio", "70");
  }

  @Test
  void largeHeapMayGrowOnlyWhileMarkingIsFrequent() {
    for (int check = 0; check < HeapSizer.WINDOW_CHECK_COUNT; check++) {
      assertThat(updateRatio(check, 2, 1.5)).isEqualTo(20);
    }
    assertThat(updateRatio(100, 2, 1.5)).isZero();
    assertThat(updateRatio(101, 4, 1.5)).isEqualTo(20);
  }

  @Test
  void smallHeapGrowsInOneStepOnlyWhileTheServerIsBusy() {
    int busyCount = HeapSizer.BUSY_YOUNG_PAUSE_COUNT;

    assertThat(updateRatio(busyCount - 1, 0, 0.5)).isZero();
    assertThat(updateRatio(busyCount, 0, 0.7)).isEqualTo(61);
    assertThat(updateRatio(busyCount, 0, 0.1)).as("limited by MaxHeapFreeRatio").isEqualTo(70);
  }

  private int updateRatio(long youngCount, long markingCount, double relativeSize) {
    sizer.updateFreeRatio(new HeapSizer.PauseCounts(youngCount, markingCount), relativeSize);
    return Integer.parseInt(options.getVMOption(OPTION).getValue());
  }
}
