package dev.tiller.server.http.routing;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import io.vertx.core.buffer.Buffer;
import java.util.concurrent.atomic.AtomicLong;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.ObjectReader;

/**
 * A request's body, and its share of the server's memory for bodies. One thread at a time uses it.
 */
final class RequestBody {
  /** A larger body is parsed off the event loop. */
  private static final int MAX_INLINE_BYTES = 16 << 10;

  /** The memory that one JSON token may occupy once it is parsed. */
  private static final int BYTES_PER_TOKEN = 32;

  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final AtomicLong totalBytes;
  private final long limitBytes;
  private final boolean write;
  private Buffer content = Buffer.buffer(0);
  private int length;
  private long reservedBytes;

  /** {@code totalBytes} is shared by all requests, and stays within {@code limitBytes}. */
  RequestBody(AtomicLong totalBytes, long limitBytes, boolean write) {
    this.totalBytes = totalBytes;
    this.limitBytes = limitBytes;
    this.write = write;
  }

  boolean isLarge() {
    return length > MAX_INLINE_BYTES;
  }

  void appendChunk(Buffer chunk) {
    length += chunk.length();
    if (length > Router.MAX_BODY_BYTES) {
      throw new ProblemException(413, "the body exceeds %d bytes".formatted(Router.MAX_BODY_BYTES));
    }
    reserveMemory(chunk.length());
    content.appendBuffer(chunk);
  }

  /** Call it once. An empty body is an object without fields. */
  Object parseValue(ObjectReader reader) {
    byte[] bytes = length == 0 ? EMPTY_OBJECT : content.getBytes();
    content = Buffer.buffer(0);
    try (JsonParser parser = ApiJson.createInputParser(bytes)) {
      Object value = reader.readValue(parser);
      if (value == null) {
        throw new InvalidFieldException("", "the body must be a JSON object");
      }
      if (isLarge()) {
        reserveMemory(parser.currentTokenCount() * BYTES_PER_TOKEN);
      }
      return value;
    } catch (JacksonException failure) {
      throw InvalidFieldException.from(failure);
    }
  }

  void release() {
    totalBytes.addAndGet(-reservedBytes);
    reservedBytes = 0;
    content = Buffer.buffer(0);
  }

  /** Reads leave memory for writes, and large writes for small ones. */
  private void reserveMemory(long byteCount) {
    long availableBytes = !write ? limitBytes / 2 : isLarge() ? limitBytes / 4 * 3 : limitBytes;
    reservedBytes += byteCount;
    if (totalBytes.addAndGet(byteCount) > availableBytes) {
      throw new ProblemException(
          429, "the bodies of the requests in flight exceed %d bytes".formatted(availableBytes));
    }
  }
}
