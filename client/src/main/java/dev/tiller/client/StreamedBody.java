package dev.tiller.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The body of a response that is still arriving. A slow reader slows down the server. */
final class StreamedBody extends InputStream {
  /** The stream's receive window may be buffered in addition. */
  private static final int MAX_BUFFERED_BYTES = 2 << 20;

  private final Channel stream;
  private final long stallTimeoutMillis;

  // Guarded by this.
  private final ArrayDeque<ByteArrayInputStream> frames = new ArrayDeque<>();
  private int bufferedBytes;
  private boolean isComplete;
  private @Nullable String failure;

  /** Call it on the event loop, and pass the frames after the headers to {@link Receiver}. */
  StreamedBody(Channel stream, long stallTimeoutMillis) {
    this.stream = stream;
    this.stallTimeoutMillis = stallTimeoutMillis;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xff;
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    if (length == 0) {
      return 0;
    } else if (!awaitFrame()) {
      return -1;
    }
    int byteCount = frames.getFirst().read(target, offset, length);
    if (frames.getFirst().available() == 0) {
      frames.removeFirst();
    }
    bufferedBytes -= byteCount;
    if (bufferedBytes <= MAX_BUFFERED_BYTES / 2) {
      stream.config().setAutoRead(true);
    }
    return byteCount;
  }

  /** Returns false at the end of the body. */
  private synchronized boolean awaitFrame() throws IOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(stallTimeoutMillis);
    while (frames.isEmpty() && !isComplete) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (failure != null) {
        throw new IncompleteResponseException(failure);
      } else if (remainingNanos <= 0) {
        throw new IncompleteResponseException(
            "the server has sent nothing for %d ms".formatted(stallTimeoutMillis));
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while reading a response");
      }
    }
    return !frames.isEmpty();
  }

  @Override
  public void close() {
    var _ = stream.close();
  }

  private synchronized void addFrame(byte[] bytes, boolean isLast) {
    if (bytes.length > 0) {
      frames.add(new ByteArrayInputStream(bytes));
    }
    bufferedBytes += bytes.length;
    isComplete |= isLast;
    if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      stream.config().setAutoRead(false);
    }
    notifyAll();
  }

  private synchronized void recordFailure(String reason) {
    failure = Objects.requireNonNullElse(failure, reason);
    notifyAll();
  }

  /** The handler of the stream, from its headers on. */
  final class Receiver extends SimpleChannelInboundHandler<Http2StreamFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      if (frame instanceof Http2DataFrame data) {
        addFrame(ByteBufUtil.getBytes(data.content()), data.isEndStream());
      } else if (frame instanceof Http2HeadersFrame trailers) {
        addFrame(new byte[0], trailers.isEndStream());
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      recordFailure("the server closed the response before its end");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      recordFailure(cause.toString());
      close();
    }
  }
}
