package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;

/** Reads a zip archive. */
final class ZipReader {
  private static final int MAX_LINK_TARGET_BYTES = 4096;
  private static final int DEFAULT_DIRECTORY_MODE = 0755;
  private static final int DEFAULT_FILE_MODE = 0644;

  private ZipReader() {}

  static void readMembers(Path file, Member.Visitor visitor) throws IOException {
    try (ZipFile zip =
        ZipFile.builder().setPath(file).setCharset(Charset.forName("IBM437")).get()) {
      for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
        try (var content = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          visitor.visitMember(convertEntry(entry, content));
          // The checksum is 0 if the visitor has read nothing.
          long checksum = content.getChecksum().getValue();
          if (checksum != 0 && checksum != entry.getCrc()) {
            throw new IOException("the member %s has a wrong CRC".formatted(entry.getName()));
          }
        }
      }
    }
  }

  private static Member convertEntry(ZipArchiveEntry entry, InputStream content)
      throws IOException {
    Member.Type type =
        entry.isDirectory()
            ? Member.Type.DIRECTORY
            : entry.isUnixSymlink() ? Member.Type.SYMBOLIC_LINK : Member.Type.FILE;
    int defaultMode = entry.isDirectory() ? DEFAULT_DIRECTORY_MODE : DEFAULT_FILE_MODE;
    return new Member(
        convertName(entry),
        type,
        entry.getUnixMode() == 0 ? defaultMode : entry.getUnixMode(),
        FileTime.fromMillis(entry.getTime()),
        type == Member.Type.SYMBOLIC_LINK
            ? FileNames.decodePath(content.readNBytes(MAX_LINK_TARGET_BYTES))
            : Member.NO_PATH,
        content);
  }

  /** Without a declared encoding, Unix programs store a name's bytes, and others code page 437. */
  private static Path convertName(ZipArchiveEntry entry) {
    if (entry.getNameSource() != ZipArchiveEntry.NameSource.NAME) {
      return Path.of(entry.getName());
    } else if (entry.getPlatform() == ZipArchiveEntry.PLATFORM_UNIX) {
      return FileNames.decodePath(entry.getRawName());
    }
    String name = new String(entry.getRawName(), UTF_8);
    return Path.of((FileNames.isLossless(name) ? name : entry.getName()).replace('\\', '/'));
  }
}
