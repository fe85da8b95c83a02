package dev.tiller.worker.supervisor.process;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tiller.core.model.BudgetShares;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/**
 * Bounds the supervisor's child processes, and shares them among namespaces. Each takes about 110
 * KiB of its heap, 3 threads and 4 file descriptors, whatever its task requests. Thread-safe.
 */
public final class ProcessBudget {
  /** Leaves more than half of the heap for the tasks' content and the collector. */
  private static final int MAX_PROCESS_COUNT = 3840;

  /** Includes one for health checks, exec sessions and file updates. */
  private static final int DESCRIPTORS_PER_PROCESS = 5;

  private static final int RESERVED_DESCRIPTOR_COUNT = 128;

  private final long maxCount =
      Math.min(
          MAX_PROCESS_COUNT,
          (readDescriptorLimit() - RESERVED_DESCRIPTOR_COUNT) / DESCRIPTORS_PER_PROCESS);
  private final Multiset<String> processNamespaces = HashMultiset.create();

  public synchronized void reserveProcesses(String namespace, int count) throws IOException {
    if (!BudgetShares.mayTakePermits(
        processNamespaces.count(namespace), count, maxCount - processNamespaces.size())) {
      throw new IOException(
          "the commands and downloads of this namespace's tasks exceed its share of the worker's %d"
              .formatted(maxCount));
    }
    processNamespaces.add(namespace, count);
  }

  public synchronized void releaseProcesses(String namespace, int count) {
    processNamespaces.remove(namespace, count);
  }

  private static long readDescriptorLimit() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }
}
