package dev.tiller.server.http.routing;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.core.fairness.Flow;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.http.messages.ProblemException;
import io.vertx.core.buffer.Buffer;
import org.jspecify.annotations.Nullable;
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

  private final RequestResources resources;
  private final Flow flow;
  private Buffer content = Buffer.buffer(0);
  private int length;
  private PermitPool.@Nullable Permit memory;

  RequestBody(RequestResources resources, Flow flow) {
    this.resources = resources;
    this.flow = flow;
  }

  boolean isEmpty() {
    return length == 0;
  }

  boolean isLarge() {
    return length > MAX_INLINE_BYTES;
  }

  void appendChunk(Buffer chunk) {
    boolean wasLarge = isLarge();
    length += chunk.length();
    if (length > Router.MAX_BODY_BYTES) {
      throw new ProblemException(413, "the body exceeds %d bytes".formatted(Router.MAX_BODY_BYTES));
    }
    if (memory != null && isLarge() == wasLarge) {
      memory.addUnits(chunk.length());
    } else {
      releaseMemory();
      memory = (isLarge() ? resources.largeBodies : resources.smallBodies).takePermit(flow, length);
    }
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
      if (memory != null && isLarge()) {
        memory.addUnits(parser.currentTokenCount() * BYTES_PER_TOKEN);
      }
      return value;
    } catch (JacksonException failure) {
      throw InvalidFieldException.from(failure);
    }
  }

  void release() {
    releaseMemory();
    content = Buffer.buffer(0);
  }

  private void releaseMemory() {
    if (memory != null) {
      memory.release();
    }
  }
}
