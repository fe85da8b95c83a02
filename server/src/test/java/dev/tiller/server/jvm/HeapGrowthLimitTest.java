package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapGrowthLimitTest {
  private static final String OPTION = "MinHeapFreeRatio";

  @Test
  void heapMayGrowOnlyWhileMarkingIsFrequent() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    options.setVMOption(OPTION, "20");
    var limit = new HeapGrowthLimit();

    var ratios =
        LongStream.of(2, 4, 4, 4, 4, 4, 6)
            .mapToObj(pauseCount -> {
              limit.recordMarkingPauses(pauseCount);
              return options.getVMOption(OPTION).getValue();
            })
            .toList();

    assertThat(ratios).containsExactly("20", "20", "20", "20", "0", "0", "20");
  }
}
