package dev.tiller.worker.supervisor;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces resources.disk by measuring the task's directory. A quota would need root and a
 * particular file system.
 */
final class DiskLimit implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(DiskLimit.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the share of a processor that the measurements of one task take. */
  private static final int INTERVAL_PER_MEASUREMENT_TIME = 20;

  /** du also fails for a file that is deleted while it runs, and still prints the total. */
  private static final String SCRIPT = "du -s -x -k -- \"$0\" 2>/dev/null | cut -f1";

  private final TaskContext task;
  private final Supplier<List<Long>> initPids;
  private final Executor executor;
  private final int limitMib;
  private final CompletableFuture<String> violation = new CompletableFuture<>();
  private volatile boolean closed;

  DiskLimit(TaskContext task, Supplier<List<Long>> initPids, Executor executor) {
    this.initPids = initPids;
    this.task = task;
    this.executor = executor;
    this.limitMib = task.getTemplate().getResources().getDiskMib();
  }

  /** Completes with a description once the task uses too much. */
  CompletableFuture<String> whenExceeded() {
    return violation;
  }

  void startMeasuring() {
    if (limitMib == 0) {
      return;
    }
    Thread.startVirtualThread(() -> {
      while (!closed && !violation.isDone()) {
        long startNanos = System.nanoTime();
        checkUsage();
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        Uninterruptibles.sleepUninterruptibly(
            Comparators.max(MIN_INTERVAL, elapsed.multipliedBy(INTERVAL_PER_MEASUREMENT_TIME)));
      }
    });
  }

  void checkUsage() {
    if (limitMib > 0) {
      CompletableFuture.runAsync(this::measureUsage, executor).join();
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Returns the disk usage of {@code path}, or 0 if it does not exist. */
  static long measureKib(String path) throws IOException {
    return Objects.requireNonNullElse(
        Longs.tryParse(Programs.runProgram(List.of("/bin/sh", "-c", SCRIPT, path))), 0L);
  }

  private void measureUsage() {
    try {
      // In the other order, a file that is unlinked in between would count twice.
      long unlinkedKib = UnlinkedFiles.measureKib(task, initPids.get());
      long usedMib =
          Math.ceilDiv(unlinkedKib + measureKib(task.getTaskDirectory().toString()), 1024);
      if (usedMib > limitMib) {
        violation.complete(
            "exceeded its disk limit of %s MiB, with %s MiB".formatted(limitMib, usedMib));
      }
    } catch (IOException e) {
      logger.warn("cannot measure the directory of task {}: {}", task.getId(), e.toString());
    }
  }
}
