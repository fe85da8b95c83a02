package dev.tiller.server.jvm;

import com.google.common.collect.EvictingQueue;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Queue;

/**
 * Sets how far G1 grows the heap after marking. A busy server's heap grows until marking is rare,
 * and no further: G1 counts garbage as used, and would otherwise reach the limit. See
 * journal/heap-size.md.
 */
public final class HeapSizer implements Runnable {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Pauses are counted over this many checks. */
  static final int WINDOW_CHECK_COUNT = 60;

  static final int BUSY_YOUNG_PAUSE_COUNT = 6;

  /** The heap of a busy server grows while marking cycles are fewer checks apart. */
  static final int PREFERRED_CHECKS_PER_CYCLE = 40;

  /** Has room for a young generation in which most copies of the state die. */
  static final long MIN_BUSY_HEAP_BYTES = 2L << 30;

  private static final double MAX_GROWTH_FACTOR = 2;

  /** G1 clears its tables for the added part while all threads wait. */
  private static final long MAX_STEP_BYTES = 1280L << 20;

  /** Beyond it, only live data grows the heap. */
  private static final double MAX_PREFERRED_SHARE_OF_LIMIT = 0.5;

  /** The free pages of a larger heap stay untouched, so that they take no memory. */
  private static final double MAX_PREFAULTED_SHARE_OF_LIMIT = 0.75;

  private static final String OPTION = "MinHeapFreeRatio";

  /** The counts are totals since the process started. */
  record Sample(long youngPauseCount, long cycleCount, long heapBytes, long usedBytes) {}

  private final Queue<Sample> window = EvictingQueue.create(WINDOW_CHECK_COUNT);
  private final HeapPrefaulter prefaulter = new HeapPrefaulter();
  private final long maxPreferredBytes;

  /** Read at the first check, because loading the management beans would delay the start. */
  private int configuredRatio = -1;

  private long preferredBytes;
  private Sample lastCycle = new Sample(0, 0, 0, 0);
  private int checksSinceCycle;

  public HeapSizer(long limitBytes) {
    maxPreferredBytes = (long) (limitBytes * MAX_PREFERRED_SHARE_OF_LIMIT);
    preferredBytes = Math.min(MIN_BUSY_HEAP_BYTES, maxPreferredBytes);
    window.add(lastCycle);
  }

  @Override
  public void run() {
    Runtime runtime = Runtime.getRuntime();
    long heapBytes = runtime.totalMemory();
    var sample =
        new Sample(
            countPauses("G1 Young Generation"),
            // A cycle has two pauses, and the first grows the heap.
            countPauses("G1 Concurrent GC") / 2,
            heapBytes,
            heapBytes - runtime.freeMemory());
    if (updateFreeRatio(sample)
        && heapBytes < runtime.maxMemory() * MAX_PREFAULTED_SHARE_OF_LIMIT) {
      prefaulter.prefaultIfGrown();
    }
  }

  /** Returns whether the server is busy. */
  boolean updateFreeRatio(Sample sample) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (configuredRatio < 0) {
      configuredRatio = Integer.parseInt(options.getVMOption(OPTION).getValue());
    }
    Sample oldest = window.element();
    window.add(sample);
    boolean isBusy = sample.youngPauseCount() - oldest.youngPauseCount() >= BUSY_YOUNG_PAUSE_COUNT;
    updatePreferredSize(sample, isBusy);
    long nextBytes = Math.min(preferredBytes, sample.heapBytes() + MAX_STEP_BYTES);
    long ratio =
        Math.max(
            sample.cycleCount() > oldest.cycleCount() ? configuredRatio : 0,
            isBusy && sample.heapBytes() < preferredBytes
                ? 100 - 100 * sample.usedBytes() / nextBytes
                : 0);
    int maxRatio = Integer.parseInt(options.getVMOption("MaxHeapFreeRatio").getValue());
    options.setVMOption(OPTION, Long.toString(Math.min(ratio, maxRatio)));
    return isBusy;
  }

  private void updatePreferredSize(Sample sample, boolean isBusy) {
    checksSinceCycle++;
    if (sample.cycleCount() == lastCycle.cycleCount()) {
      return;
    }
    if (isBusy) {
      // The interval is that of the heap before this cycle, which may have grown it.
      double factor = (double) PREFERRED_CHECKS_PER_CYCLE / checksSinceCycle;
      long neededBytes = (long) (lastCycle.heapBytes() * Math.min(factor, MAX_GROWTH_FACTOR));
      preferredBytes = Math.clamp(neededBytes, preferredBytes, maxPreferredBytes);
    }
    lastCycle = sample;
    checksSinceCycle = 0;
  }

  private static long countPauses(String collectorName) {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> collector.getName().equals(collectorName))
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
