package dev.tiller.server.log.driver;

import dev.tiller.server.config.Timeouts;

/** Adapts consecutive snapshot fetches to the link and to the local disk. Consensus thread only. */
final class FetchTimeouts {
  /** A chunk of 512 KiB takes this long at 0.8 Mbit/s. */
  private static final long MAX_CHUNK_NANOS = 5 * Timeouts.RESPONSIVE_NANOS;

  private static final long MAX_BACKOFF_NANOS = 8 * Timeouts.RETRY_NANOS;

  private long chunkNanos;
  private boolean hasTimedOut;
  private long backoffNanos;
  private long failedNanos;
  private String storeFailure = "";

  /** An earlier repeat would queue a copy of a chunk that is still in transit. */
  long getResendNanos() {
    return Math.max(Timeouts.RESEND_NANOS, 2 * chunkNanos);
  }

  long getSilenceNanos() {
    return Math.max(Timeouts.STALL_NANOS, 3 * chunkNanos);
  }

  /** On a slow link, further chunks would only delay the source's heartbeats. */
  int getExtraChunkCount() {
    return chunkNanos > Timeouts.RESEND_NANOS ? 0 : SnapshotSender.CHUNKS_PER_REQUEST - 1;
  }

  void recordChunk(long delayNanos) {
    chunkNanos = Math.clamp(delayNanos, chunkNanos / 2, MAX_CHUNK_NANOS);
    hasTimedOut = false;
  }

  void recordTimeout() {
    hasTimedOut = true;
  }

  /** Records a chunk of an earlier fetch, and returns whether it arrived after its timeout. */
  boolean recordObsoleteChunk() {
    if (hasTimedOut) {
      chunkNanos = Math.min(getSilenceNanos(), MAX_CHUNK_NANOS);
    }
    return hasTimedOut;
  }

  /** Returns why the last snapshot could not be stored, or an empty string. */
  String getStoreFailure() {
    return storeFailure;
  }

  boolean isBackingOff(long nowNanos) {
    return backoffNanos > 0 && nowNanos - failedNanos < backoffNanos;
  }

  void recordStoreFailure(String failure, long nowNanos) {
    storeFailure = failure;
    failedNanos = nowNanos;
    backoffNanos = Math.clamp(2 * backoffNanos, Timeouts.RESEND_NANOS, MAX_BACKOFF_NANOS);
  }

  void clearStoreFailure() {
    storeFailure = "";
    backoffNanos = 0;
  }
}
