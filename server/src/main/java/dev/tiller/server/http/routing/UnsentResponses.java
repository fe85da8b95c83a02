package dev.tiller.server.http.routing;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of complete responses that wait for their client. Thread-safe. */
final class UnsentResponses {
  /** The memory of a response besides its body: its request, headers and stream. */
  private static final int OVERHEAD_BYTES = 2048;

  /** The memory of one response. */
  final class Reservation {
    private final long byteCount;
    private final Runnable closeConnection;
    private final long createdNanos = System.nanoTime();

    private Reservation(long byteCount, Runnable closeConnection) {
      this.byteCount = byteCount;
      this.closeConnection = closeConnection;
    }

    void release() {
      synchronized (UnsentResponses.this) {
        totalBytes -= reservations.remove(this) ? byteCount : 0;
      }
    }
  }

  private final long limitBytes;
  private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();
  private long totalBytes;

  UnsentResponses(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Reserves memory, if necessary by closing the connections of stalled responses. Returns null if
   * that does not suffice and the response is {@code refusable}. Any other may use twice the limit,
   * and beyond that closes the connection of the oldest response.
   */
  synchronized @Nullable Reservation reserveMemory(
      int bodyBytes, boolean refusable, Runnable closeConnection) {
    var added = new Reservation(bodyBytes + OVERHEAD_BYTES, closeConnection);
    while (totalBytes + added.byteCount > limitBytes && !reservations.isEmpty()) {
      Reservation oldest = reservations.getFirst();
      if (added.createdNanos - oldest.createdNanos < RequestLimits.STALL_TIMEOUT.toNanos()) {
        if (refusable) {
          return null;
        } else if (totalBytes <= 2 * limitBytes) {
          break;
        }
      }
      oldest.release();
      oldest.closeConnection.run();
    }
    reservations.add(added);
    totalBytes += added.byteCount;
    return added;
  }
}
