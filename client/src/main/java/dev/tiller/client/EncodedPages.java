package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the parts of a page's JSON without decoding its items. */
final class EncodedPages {
  private static final int RUN_BYTES = 256 << 10;

  private EncodedPages() {}

  static @Nullable String findNextPageToken(byte[] page) {
    try (JsonParser parser = ApiJson.MAPPER.createParser(page)) {
      return advanceToField(parser, "next_page_token") ? parser.getValueAsString() : null;
    }
  }

  /** Passes the items to {@code action} in runs of about 256 KiB, with commas inside each run. */
  static void splitItems(byte[] page, Consumer<byte[]> action) {
    try (JsonParser parser = ApiJson.MAPPER.createParser(page)) {
      if (!advanceToField(parser, "items")) {
        throw new TillerException("the response has no field \"items\"", null, false);
      }
      JsonToken token = parser.nextToken();
      while (token == JsonToken.START_OBJECT) {
        int startIndex = getTokenIndex(parser);
        int endIndex;
        do {
          endIndex = getTokenIndex(parser.skipChildren()) + 1;
          token = parser.nextToken();
        } while (token == JsonToken.START_OBJECT && endIndex - startIndex < RUN_BYTES);
        action.accept(Arrays.copyOfRange(page, startIndex, endIndex));
      }
      if (token != JsonToken.END_ARRAY) {
        throw new TillerException("the field \"items\" is not a list of objects", null, false);
      }
    }
  }

  /** Returns a page that holds one run of {@link #splitItems}. */
  static byte[] wrapItems(byte[] items) {
    return ByteBufUtil.getBytes(
        Unpooled.wrappedBuffer(
            "{\"total\":0,\"items\":[".getBytes(UTF_8), items, "]}".getBytes(UTF_8)));
  }

  /** Moves to the value of the top-level field {@code name}, or returns false. */
  private static boolean advanceToField(JsonParser parser, String name) {
    parser.nextToken();
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      parser.nextToken();
      if (field.equals(name)) {
        return true;
      }
      parser.skipChildren();
    }
    return false;
  }

  private static int getTokenIndex(JsonParser parser) {
    return Math.toIntExact(parser.currentTokenLocation().getByteOffset());
  }
}
