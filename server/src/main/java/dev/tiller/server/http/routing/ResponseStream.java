package dev.tiller.server.http.routing;

import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.limits.RetainedStates.Retention;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.StreamedContent;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Passes a body to its connection in chunks, each after the previous one was sent. */
final class ResponseStream extends OutputStream {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Function<Buffer, CompletableFuture<?>> chunkWriter;
  private final ReadLane.Permit permit;
  private final Duration chunkTimeout;
  private final Retention retention;
  // One buffer is filled while the other is sent.
  private Buffer chunk = Buffer.buffer();
  private Buffer previousChunk = Buffer.buffer();
  private int chunkLength;
  private CompletableFuture<?> previousWrite = CompletableFuture.completedFuture(true);

  private ResponseStream(
      Function<Buffer, CompletableFuture<?>> chunkWriter,
      ReadLane.Permit permit,
      Duration chunkTimeout,
      Retention retention) {
    this.retention = retention;
    this.chunkWriter = chunkWriter;
    this.permit = permit;
    this.chunkTimeout = chunkTimeout;
  }

  /** Blocks until every full chunk is sent, and returns the rest: the whole of a short body. */
  static Content writeFullChunks(
      StreamedContent content,
      Function<Buffer, CompletableFuture<?>> chunkWriter,
      ReadLane.Permit permit,
      Duration chunkTimeout,
      Retention retention) {
    var stream = new ResponseStream(chunkWriter, permit, chunkTimeout, retention);
    try {
      content.encoder().writeTo(stream);
      permit.awaitWrite(stream.previousWrite, chunkTimeout, retention);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new Content(content.mediaType(), stream.chunk.getBytes(0, stream.chunkLength));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    chunk.setBytes(chunkLength, bytes, offset, length);
    chunkLength += length;
    if (chunkLength >= CHUNK_BYTES) {
      permit.awaitWrite(previousWrite, chunkTimeout, retention);
      previousWrite = chunkWriter.apply(chunk.slice(0, chunkLength));
      Buffer sent = previousChunk;
      previousChunk = chunk;
      chunk = sent;
      chunkLength = 0;
    }
  }
}
