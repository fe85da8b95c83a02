package dev.tiller.client;

import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An HTTP response. It is complete unless it has a {@code streamedBody} in place of a body. */
@SuppressWarnings("ArrayRecordComponent") // Only passed to a decoder; never compared.
record HttpReply(
    int status, Http2Headers headers, byte[] body, @Nullable InputStream streamedBody) {
  /** The decoder of a request that ends with the headers of a successful response. */
  static final Function<HttpReply, InputStream> STREAM_DECODER =
      reply ->
          reply.streamedBody == null ? new ByteArrayInputStream(reply.body) : reply.streamedBody;

  HttpReply(int status, Http2Headers headers, byte[] body) {
    this(status, headers, body, null);
  }
}
