package dev.tiller.core.state.snapshot;

import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.state.RandomAccessBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Checks a backup without the memory that its state would take. */
public final class SnapshotVerifier {
  private SnapshotVerifier() {}

  /** Throws if {@code source} is truncated, fails a checksum or is not a snapshot. */
  public static void verifySnapshot(RandomAccessBytes source) throws IOException {
    List<StoredMessage> messages = new ArrayList<>();
    long endOffset = StoredMessage.scanMessages(source, StoredMessage.skipMagic(source), messages);
    var reader = new StoredMessage.Reader();
    try {
      messages.forEach(reader::readBytes);
      // An empty message ends each section. Format version 1 has no section of contents.
      if (messages.isEmpty()
          || endOffset < source.getSize()
          || messages.stream().filter(message -> message.length() == 0).count()
              != countSections(reader.parseMessage(messages.getFirst(), SnapshotHeader.parser()))) {
        throw new IOException(
            "the snapshot is truncated after %d bytes".formatted(source.getSize()));
      }
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  private static int countSections(SnapshotHeader header) {
    return header.getFormatVersion() > 1 ? 2 : 1;
  }
}
