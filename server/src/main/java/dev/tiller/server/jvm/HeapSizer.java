package dev.tiller.server.jvm;

import com.google.common.collect.EvictingQueue;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Queue;

/**
 * Sets how far G1 grows the heap after marking. A busy server's heap grows to its preferred size in
 * one step. Beyond that it grows only while it is marked often: G1 counts garbage as used, and
 * would otherwise reach the limit. See journal/garbage-collector.md.
 */
public final class HeapSizer implements Runnable {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Pauses are counted over this many checks. */
  static final int WINDOW_CHECK_COUNT = 60;

  static final int BUSY_YOUNG_PAUSE_COUNT = 6;

  private static final double PREFERRED_SHARE_OF_LIMIT = 0.55;

  /** Leaves room for five servers and their load on one machine. */
  private static final double PREFERRED_SHARE_OF_MEMORY = 0.125;

  /** A larger heap takes over a quarter of the memory, so its free pages stay untouched. */
  private static final double MAX_PREFAULTED_RELATIVE_SIZE = 2;

  /** G1 starts marking when about half of the heap is old, and sizes it by that part. */
  private static final double OLD_SHARE = 0.55;

  private static final String OPTION = "MinHeapFreeRatio";

  /** Totals since the process started. */
  record PauseCounts(long youngCount, long markingCount) {}

  private final Queue<PauseCounts> window = EvictingQueue.create(WINDOW_CHECK_COUNT);
  private final HeapPrefaulter prefaulter = new HeapPrefaulter();

  /** Read at the first check, because loading the management beans would delay the start. */
  private int configuredRatio = -1;

  private long preferredBytes;

  public HeapSizer() {
    window.add(new PauseCounts(0, 0));
  }

  @Override
  public void run() {
    Runtime runtime = Runtime.getRuntime();
    if (preferredBytes == 0) {
      long memoryBytes =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
      preferredBytes =
          (long)
              Math.min(
                  runtime.maxMemory() * PREFERRED_SHARE_OF_LIMIT,
                  memoryBytes * PREFERRED_SHARE_OF_MEMORY);
    }
    var counts =
        new PauseCounts(countPauses("G1 Young Generation"), countPauses("G1 Concurrent GC"));
    double relativeSize = (double) runtime.totalMemory() / preferredBytes;
    if (updateFreeRatio(counts, relativeSize) && relativeSize < MAX_PREFAULTED_RELATIVE_SIZE) {
      prefaulter.prefaultIfGrown();
    }
  }

  /**
   * Returns whether the server is busy.
   *
   * @param relativeSize the heap's size divided by its preferred size
   */
  boolean updateFreeRatio(PauseCounts counts, double relativeSize) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (configuredRatio < 0) {
      configuredRatio = Integer.parseInt(options.getVMOption(OPTION).getValue());
    }
    PauseCounts oldest = window.element();
    window.add(counts);
    boolean isBusy = counts.youngCount() - oldest.youngCount() >= BUSY_YOUNG_PAUSE_COUNT;
    int ratio =
        Math.max(
            counts.markingCount() > oldest.markingCount() ? configuredRatio : 0,
            isBusy && relativeSize < 1 ? (int) (100 - 100 * OLD_SHARE * relativeSize) : 0);
    int maxRatio = Integer.parseInt(options.getVMOption("MaxHeapFreeRatio").getValue());
    options.setVMOption(OPTION, Integer.toString(Math.min(ratio, maxRatio)));
    return isBusy;
  }

  private static long countPauses(String collectorName) {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals(collectorName))
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
