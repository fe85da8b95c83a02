package dev.tiller.worker.supervisor.exec;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Random bytes that end a command's output, although other processes keep writing to its pipes.
 * Thread-safe, but each of its streams is confined to one thread.
 */
final class OutputMarker {
  private static final int MARKER_BYTES = 16;
  private static final int MAX_READ_BYTES = 16 << 10;

  private final ByteString marker;
  private final Semaphore arrivals = new Semaphore(0);
  private volatile boolean isWritten;

  OutputMarker() {
    byte[] bytes = new byte[MARKER_BYTES];
    ThreadLocalRandom.current().nextBytes(bytes);
    marker = ByteString.copyFrom(bytes);
  }

  void writeMarker(OutputStream pipe) throws IOException {
    isWritten = true;
    marker.writeTo(pipe);
  }

  /** Returns true once for each stream that has reached the marker. */
  boolean waitForArrival(Duration timeout) throws InterruptedException {
    return arrivals.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns the bytes of {@code source} that precede the marker. */
  InputStream limitStream(InputStream source) {
    return new LimitedStream(source);
  }

  private final class LimitedStream extends InputStream {
    private final InputStream source;
    private ByteString pending = ByteString.EMPTY;

    /** The rest of {@link #pending} may be the start of the marker. */
    private int readableCount;

    private boolean hasEnded;

    LimitedStream(InputStream source) {
      this.source = source;
    }

    @Override
    public int available() throws IOException {
      while (!hasEnded && readableCount < 4 * MAX_READ_BYTES && source.available() > 0) {
        readSource();
      }
      return readableCount;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      while (length > 0 && readableCount == 0) {
        if (hasEnded) {
          return -1;
        }
        readSource();
      }
      int count = Math.min(length, readableCount);
      pending.substring(0, count).copyTo(bytes, offset);
      pending = pending.substring(count);
      readableCount -= count;
      return count;
    }

    @Override
    public void close() throws IOException {
      source.close();
    }

    private void readSource() throws IOException {
      byte[] bytes = new byte[MAX_READ_BYTES];
      int count = source.read(bytes);
      hasEnded = count < 0;
      pending = pending.concat(ByteString.copyFrom(bytes, 0, Math.max(0, count)));
      readableCount = pending.size();
      if (!isWritten || hasEnded) {
        return;
      }
      int markerIndex = Bytes.indexOf(pending.toByteArray(), marker.toByteArray());
      if (markerIndex >= 0) {
        readableCount = markerIndex;
        hasEnded = true;
        arrivals.release();
        return;
      }
      readableCount = Math.max(0, pending.size() - MARKER_BYTES);
      while (!marker.startsWith(pending.substring(readableCount))) {
        readableCount++;
      }
    }
  }
}
