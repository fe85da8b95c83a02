package dev.tiller.server.log.storage;

import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file of the replica's stored apply timeline. Its loss only delays the expiry of leases. */
public final class TimelineFile {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineFile.class);

  private final Path file;

  public TimelineFile(Path dataDirectory) {
    this.file = dataDirectory.resolve("lease-timeline");
  }

  public byte[] readBytes() {
    try {
      return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      LOG.warn("cannot read {}, so leases count from this start: {}", file, e.toString());
      return new byte[0];
    }
  }

  public void writeBytes(byte[] bytes) {
    try {
      PrivateFiles.writeBytes(file, bytes);
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", file, e.toString());
    }
  }
}
