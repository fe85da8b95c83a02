package dev.tiller.server.http.messages;

import com.google.common.io.CountingOutputStream;
import dev.tiller.client.json.ApiJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * A response body that may be too large to buffer, so it is encoded while the client receives it.
 */
public record StreamedContent(String mediaType, Encoder encoder) {
  /**
   * Runs off the event loops, and blocks while the client does not read. Every call writes the same
   * bytes.
   */
  public interface Encoder {
    void writeTo(OutputStream output) throws IOException;
  }

  public static StreamedContent encodeArray(Supplier<? extends Stream<?>> items) {
    return new StreamedContent(
        Content.JSON,
        output -> {
          SequenceWriter writer =
              ApiJson.MAPPER
                  .writer()
                  .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                  .writeValuesAsArray(output);
          items.get().forEachOrdered(writer::write);
          writer.close();
        });
  }

  public long countBytes() {
    return encodeTo(new CountingOutputStream(OutputStream.nullOutputStream())).getCount();
  }

  /** For a body that is known to be small. */
  public Content encodeWhole() {
    return new Content(mediaType, encodeTo(new ByteArrayOutputStream(256)).toByteArray());
  }

  private <T extends OutputStream> T encodeTo(T output) {
    try {
      encoder.writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output;
  }
}
