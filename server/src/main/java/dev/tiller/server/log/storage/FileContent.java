package dev.tiller.server.log.storage;

import java.io.IOException;
import java.io.OutputStream;

/** Produces the bytes of a file. */
@FunctionalInterface
public interface FileContent {
  /** Closing {@code output} is optional, and does not complete the file. */
  void writeTo(OutputStream output) throws IOException;
}
