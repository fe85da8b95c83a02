package dev.tiller.worker.supervisor.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;

/**
 * Buffers a command's standard error until its program has started. If the program never starts,
 * the output is a message of Tiller or runc that can quote the expanded command, and reaches the
 * task's log only masked. Thread-safe.
 */
public final class StderrGate {
  private static final int READ_BYTES = 32 << 10;
  private static final int MAX_BUFFERED_BYTES = 64 << 10;
  private static final int MAX_LOGGED_BYTES = 16 << 10;

  /** A program may fill the buffer before its start is noticed, but so may a message of runc. */
  private static final Duration FULL_BUFFER_TIMEOUT = Duration.ofSeconds(10);

  private final TaskLog.Writer writer;
  private final CountDownLatch opened = new CountDownLatch(1);

  // Guarded by this.
  private byte[] buffer = new byte[0];

  public StderrGate(TaskLog.Writer writer) {
    this.writer = writer;
  }

  /** Blocks until the end of {@code input}. */
  public void copyFrom(InputStream input) throws IOException {
    byte[] chunk = new byte[READ_BYTES];
    boolean hasWaited = false;
    int length;
    while ((length = input.read(chunk)) >= 0) {
      if (appendBytes(chunk, length) >= MAX_BUFFERED_BYTES && !hasWaited) {
        hasWaited = true;
        var _ = Uninterruptibles.awaitUninterruptibly(opened, FULL_BUFFER_TIMEOUT);
      }
    }
  }

  public synchronized boolean isFull() {
    return buffer.length >= MAX_BUFFERED_BYTES;
  }

  public synchronized String getBufferedText() {
    return new String(buffer, UTF_8);
  }

  public synchronized void replaceBufferedText(String text) {
    buffer = text.getBytes(UTF_8);
  }

  /** Passes all output on as it is, since the program has started. */
  public synchronized void open() {
    writer.appendOrDropBytes(ByteBuffer.wrap(buffer));
    buffer = new byte[0];
    opened.countDown();
  }

  /** Logs the output of a command for which the gate has not opened, and returns its end. */
  public synchronized String logStartError(TextMask mask) {
    if (buffer.length > 0) {
      writer.appendOrDropBytes(UTF_8.encode(mask.maskTail(buffer, MAX_LOGGED_BYTES) + "\n"));
    }
    return mask.maskTail(buffer, TaskLogs.MAX_ERROR_BYTES);
  }

  /** Returns the number of buffered bytes. */
  private synchronized int appendBytes(byte[] chunk, int length) {
    if (opened.getCount() == 0) {
      writer.appendOrDropBytes(ByteBuffer.wrap(chunk, 0, length));
    } else {
      int droppedBytes = Math.max(0, buffer.length - MAX_BUFFERED_BYTES);
      buffer =
          Bytes.concat(
              Arrays.copyOfRange(buffer, droppedBytes, buffer.length),
              Arrays.copyOf(chunk, length));
    }
    return buffer.length;
  }
}
