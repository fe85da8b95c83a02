package dev.tiller.bench.loop;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.Supplier;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sums the cost of one stage's calls. Stages run one at a time, so the work of every Java thread
 * during a call belongs to its stage. The collector's and the compiler's threads do not count.
 */
final class CostMeter {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private long wallNanos;
  private long callerCpuNanos;
  private long cpuNanos;
  private long allocatedBytes;

  <T> T measureCall(Supplier<T> call) {
    long startCpuNanos = sumCpuNanos();
    long startBytes = THREADS.getTotalThreadAllocatedBytes();
    long startCallerNanos = THREADS.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    T result = call.get();
    wallNanos += System.nanoTime() - startNanos;
    callerCpuNanos += THREADS.getCurrentThreadCpuTime() - startCallerNanos;
    allocatedBytes += THREADS.getTotalThreadAllocatedBytes() - startBytes;
    cpuNanos += sumCpuNanos() - startCpuNanos;
    return result;
  }

  void resetCosts() {
    wallNanos = 0;
    callerCpuNanos = 0;
    cpuNanos = 0;
    allocatedBytes = 0;
  }

  void putCosts(ObjectNode result, int changeCount) {
    result
        .put("changes_per_s", Math.round(changeCount * 1e9 / wallNanos))
        .put("wall_us", divideByThousands(wallNanos, changeCount))
        .put("caller_cpu_us", divideByThousands(callerCpuNanos, changeCount))
        .put("cpu_us", divideByThousands(cpuNanos, changeCount))
        .put("allocated_kb", divideByThousands(allocatedBytes, changeCount));
  }

  private static double divideByThousands(long total, int changeCount) {
    return Math.round(total / 100.0 / changeCount) / 10.0;
  }

  private static long sumCpuNanos() {
    return Arrays.stream(THREADS.getThreadCpuTime(THREADS.getAllThreadIds()))
        .filter(nanos -> nanos > 0)
        .sum();
  }
}
