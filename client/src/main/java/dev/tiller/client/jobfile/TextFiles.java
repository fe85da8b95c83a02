package dev.tiller.client.jobfile;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;

/** Reads the files that users write: UTF-8, or UTF-16 with a byte-order mark, which is dropped. */
public final class TextFiles {
  private TextFiles() {}

  /** Every failure names {@code file}. */
  public static String readText(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory");
    }
    byte[] content = Files.readAllBytes(file);
    try {
      return decodeText(content);
    } catch (IOException failure) {
      throw new IOException(file + " is not valid UTF-8; save it as UTF-8", failure);
    }
  }

  static String decodeText(byte[] content) throws IOException {
    try (Reader reader = new YamlUnicodeReader(new ByteArrayInputStream(content))) {
      return reader.readAllAsString();
    }
  }
}
