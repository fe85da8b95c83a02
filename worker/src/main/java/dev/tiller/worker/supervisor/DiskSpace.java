package dev.tiller.worker.supervisor;

import java.io.IOException;

/**
 * The capacity of a file system, and the part that is available to unprivileged users. The inode
 * counts are 0 for a file system that allocates inodes on demand.
 */
public record DiskSpace(long totalBytes, long freeBytes, long totalInodes, long freeInodes) {
  /** Reads the current state of a disk. */
  public interface Reader {
    DiskSpace readDiskSpace() throws IOException;
  }

  private static final int MIN_FREE_PERCENT = 10;
  private static final long MAX_RESERVE_BYTES = 1L << 30;
  private static final long MAX_RESERVE_INODES = 100_000;

  /** Multiples of the reserve. The collector acts well before the worker is under pressure. */
  private static final double RECOVERY_FACTOR = 1.5;

  private static final double COLLECTION_FACTOR = 3;

  /** Returns whether the worker must take no tasks. The threshold has hysteresis. */
  public boolean isUnderPressure(boolean wasUnderPressure) {
    return isBelowReserve(wasUnderPressure ? RECOVERY_FACTOR : 1);
  }

  /** Returns whether the files of ended tasks must be deleted early. */
  public boolean needsCollection() {
    return isBelowReserve(COLLECTION_FACTOR);
  }

  private boolean isBelowReserve(double factor) {
    return freeBytes < factor * Math.min(totalBytes / 100 * MIN_FREE_PERCENT, MAX_RESERVE_BYTES)
        || freeInodes < factor * Math.min(totalInodes / 100 * MIN_FREE_PERCENT, MAX_RESERVE_INODES);
  }
}
