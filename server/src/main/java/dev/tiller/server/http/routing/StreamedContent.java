package dev.tiller.server.http.routing;

import java.io.IOException;
import java.io.OutputStream;

/** A response body that is too large to buffer, so it is encoded while the client receives it. */
public record StreamedContent(String mediaType, Encoder encoder) {
  /** Runs off the event loops, and blocks while the client does not read. */
  public interface Encoder {
    void writeTo(OutputStream output) throws IOException;
  }
}
