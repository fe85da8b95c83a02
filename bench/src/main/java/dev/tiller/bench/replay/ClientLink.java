package dev.tiller.bench.replay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tiller.bench.trace.FaultKind;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP proxy in front of one server's HTTP port, which delays or withholds bytes. Each direction
 * of a connection has a thread that reads and one that writes.
 */
final class ClientLink implements Closeable {
  /** Empty {@code bytes} are the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  private record Chunk(long dueNanos, byte[] bytes) {}

  private interface Transfer {
    void run() throws IOException, InterruptedException;
  }

  private static final Logger logger = LoggerFactory.getLogger(ClientLink.class);
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_CHUNK_COUNT = 4_096;
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("client-link").factory());
  private final URI server;
  private final long delayNanos;
  private volatile long extraResponseDelayNanos;
  private volatile boolean blocked;

  ClientLink(URI server, long delayNanos) throws IOException {
    this.server = server;
    this.delayNanos = delayNanos;
    startTransfer(this::acceptConnections);
  }

  static boolean isAffectedBy(FaultKind kind) {
    return kind == FaultKind.CUT_OFF || kind == FaultKind.SLOW_NETWORK;
  }

  URI getAddress() {
    return URI.create(
        "%s://%s:%d"
            .formatted(
                server.getScheme(),
                listener.getInetAddress().getHostAddress(),
                listener.getLocalPort()));
  }

  void setFault(FaultKind kind, boolean enabled) {
    if (kind == FaultKind.CUT_OFF) {
      blocked = enabled;
    } else if (kind == FaultKind.SLOW_NETWORK) {
      extraResponseDelayNanos = enabled ? MILLISECONDS.toNanos(FaultKind.SLOW_NETWORK_MILLIS) : 0;
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      startTransfer(() -> relayConnection(client));
    }
  }

  /** Ends when the server's side does, which follows the end of the client's. */
  private void relayConnection(Socket client) throws IOException, InterruptedException {
    try (client;
        var upstream = new Socket(server.getHost(), server.getPort())) {
      client.setTcpNoDelay(true);
      upstream.setTcpNoDelay(true);
      startTransfer(() -> copyBytes(client, upstream, () -> delayNanos));
      copyBytes(upstream, client, () -> delayNanos + extraResponseDelayNanos);
    }
  }

  private void copyBytes(Socket source, Socket target, LongSupplier getDelayNanos)
      throws IOException, InterruptedException {
    BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_CHUNK_COUNT);
    Future<?> reader = startTransfer(() -> readChunks(source, chunks, getDelayNanos));
    try (OutputStream output = target.getOutputStream()) {
      Chunk chunk;
      do {
        chunk = chunks.take();
        while (blocked || chunk.dueNanos() - System.nanoTime() > 0) {
          LockSupport.parkNanos(
              blocked ? POLL_INTERVAL_NANOS : chunk.dueNanos() - System.nanoTime());
          if (Thread.interrupted()) {
            throw new InterruptedException();
          }
        }
        output.write(chunk.bytes());
      } while (chunk.bytes().length > 0);
    } finally {
      reader.cancel(true);
    }
  }

  private static void readChunks(
      Socket source, BlockingQueue<Chunk> chunks, LongSupplier getDelayNanos)
      throws InterruptedException {
    var buffer = new byte[MAX_CHUNK_BYTES];
    int length;
    do {
      try {
        length = Math.max(0, source.getInputStream().read(buffer));
      } catch (IOException _) {
        length = 0;
      }
      chunks.put(
          new Chunk(System.nanoTime() + getDelayNanos.getAsLong(), Arrays.copyOf(buffer, length)));
    } while (length > 0);
  }

  @CanIgnoreReturnValue
  private Future<?> startTransfer(Transfer transfer) {
    return executor.submit(() -> {
      try {
        transfer.run();
      } catch (IOException | InterruptedException e) {
        logger.debug("a connection to {} has ended: {}", server, e.toString());
      }
    });
  }
}
