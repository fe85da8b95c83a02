package dev.tiller.server.jvm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets G1 grow the heap after marking only while it marks often. It marks a heap that is 85% full,
 * counts the garbage as used, and so would otherwise grow it in every cycle, up to the limit. See
 * journal/garbage-collector.md.
 */
public final class HeapGrowthLimit {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  /** A heap that needs no marking for this many checks is large enough. */
  private static final int MIN_IDLE_CHECK_COUNT = 3;

  private static final String OPTION = "MinHeapFreeRatio";

  /** Read at the first check, because loading the management beans would delay the start. */
  private @Nullable String configuredRatio;

  private long lastPauseCount;
  private int idleCheckCount;

  public void checkCollector() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals("G1 Concurrent GC")) {
        recordMarkingPauses(collector.getCollectionCount());
      }
    }
  }

  void recordMarkingPauses(long pauseCount) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (configuredRatio == null) {
      configuredRatio = options.getVMOption(OPTION).getValue();
    }
    idleCheckCount = pauseCount == lastPauseCount ? idleCheckCount + 1 : 0;
    lastPauseCount = pauseCount;
    options.setVMOption(OPTION, idleCheckCount < MIN_IDLE_CHECK_COUNT ? configuredRatio : "0");
  }
}
