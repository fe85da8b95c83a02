package dev.tiller.worker.supervisor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether the disk of the tasks' directories is nearly full or stalled. Thread-safe. */
public final class DiskMonitor {
  private static final Logger logger = LoggerFactory.getLogger(DiskMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final int STALL_CHECK_COUNT = 10;

  private final WorkerDirectory directory;
  private volatile boolean nearlyFull;
  private volatile boolean stalled;

  public DiskMonitor(WorkerDirectory directory) {
    this.directory = directory;
    readFreeSpace();
  }

  public boolean isUnderPressure() {
    return nearlyFull || stalled;
  }

  /** Passes {@link #isUnderPressure} to {@code listener} every second, until an interrupt. */
  public void watchDisk(Consumer<Boolean> listener) {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("disk-probe").factory());
    try {
      while (true) {
        Future<?> probe = executor.submit(this::probeDisk);
        int checkCount = 0;
        do {
          Thread.sleep(CHECK_INTERVAL);
          stalled = ++checkCount >= STALL_CHECK_COUNT && !probe.isDone();
          listener.accept(isUnderPressure());
        } while (!probe.isDone());
      }
    } catch (InterruptedException e) {
      logger.debug("the disk monitor ended", e);
    } finally {
      executor.shutdown();
    }
  }

  private void probeDisk() {
    readFreeSpace();
    try {
      // Like a task's setup, this waits for the file system's journal.
      Files.setLastModifiedTime(directory.getTasksDirectory(), FileTime.from(Instant.now()));
    } catch (IOException e) {
      logger.debug("cannot write to the disk", e);
    }
  }

  private void readFreeSpace() {
    try {
      nearlyFull = directory.readDiskSpace().isUnderPressure(nearlyFull);
    } catch (IOException e) {
      logger.debug("cannot read the free disk space", e);
    }
  }
}
