package dev.tiller.server.http.routing;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Passes a body to a connection's event loop in chunks, each after the previous one was sent. */
final class ResponseStream extends OutputStream {
  private static final int CHUNK_BYTES = 256 << 10;

  private final HttpServerResponse response;
  private final Executor eventLoop;
  private final Duration chunkTimeout;
  private CompletableFuture<?> previousWrite = CompletableFuture.completedFuture(true);

  private ResponseStream(HttpServerResponse response, Executor eventLoop, Duration chunkTimeout) {
    this.response = response;
    this.eventLoop = eventLoop;
    this.chunkTimeout = chunkTimeout;
  }

  /** Blocks until the body is sent, and leaves {@code response} open. */
  static void writeBody(
      StreamedContent content,
      HttpServerResponse response,
      Executor eventLoop,
      Duration chunkTimeout) {
    var stream = new ResponseStream(response, eventLoop, chunkTimeout);
    var buffered = new BufferedOutputStream(stream, CHUNK_BYTES);
    try {
      content.encoder().writeTo(buffered);
      buffered.flush();
      stream.awaitPreviousWrite();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Buffer chunk = Buffer.buffer(length).appendBytes(bytes, offset, length);
    awaitPreviousWrite();
    previousWrite =
        CompletableFuture.completedFuture(chunk)
            .thenComposeAsync(_ -> response.write(chunk).toCompletionStage(), eventLoop);
  }

  private void awaitPreviousWrite() throws IOException {
    try {
      previousWrite.get(chunkTimeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      throw new IOException("the client does not receive the response", failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the server is stopping");
    }
  }
}
