package dev.tiller.server.jvm;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/** Reads {@link ThreadTimes} from the JVM. Creating one loads the management beans. */
public final class ThreadTimesReader {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** Read once, so that a process that loses processors later counts as slow. */
  private final int processorCount = Runtime.getRuntime().availableProcessors();

  /** Only a task of {@code thread} may call it. */
  public ThreadTimes readTimes(ComponentThread thread) {
    return new ThreadTimes(
        System.nanoTime(),
        // A wait for other partitions is no sign that this thread lacks a processor.
        thread.getIdleNanos() + CallerRunsListMapper.getWaitNanos(),
        threads.getCurrentThreadCpuTime(),
        MILLISECONDS.toNanos(
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum()),
        system.getProcessCpuTime() / processorCount);
  }
}
