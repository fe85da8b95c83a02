package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.jspecify.annotations.Nullable;

/** Reads a tar archive, whose first bytes select the decompressor. */
final class TarReader extends TarArchiveInputStream {
  /** The formats are gzip, compress, bzip2, xz, lzma, zstd (two frame types), lzip and lzop. */
  private static final Map<String, String> DECOMPRESSORS_BY_MAGIC =
      Map.of(
          "1f8b", "gzip",
          "1f9d", "gzip",
          "425a68", "bzip2",
          "fd377a585a00", "xz",
          "5d0000", "xz",
          "28b52ffd", "zstd",
          "502a4d18", "zstd",
          "4c5a4950", "lzip",
          "894c5a4f", "lzop");

  private static final int BUFFER_BYTES = 1 << 16;

  /** The type of a GNU volume label, which is no file. */
  private static final byte LF_LABEL = 'V';

  /** The type of a directory of GNU's incremental format, whose content is a listing. */
  private static final byte LF_DUMP_DIRECTORY = 'D';

  /** The current entry's PAX header, whose names the library decodes as UTF-8. */
  private final ByteArrayOutputStream paxHeader = new ByteArrayOutputStream();

  /** With ISO 8859-1, the names of other headers keep their bytes. */
  private TarReader(InputStream input) {
    super(new BufferedInputStream(input, BUFFER_BYTES), ISO_8859_1.name());
  }

  static void readMembers(Path file, Member.Visitor visitor) throws IOException {
    String decompressor = findDecompressor(file);
    if (decompressor == null) {
      try (var reader = new TarReader(Files.newInputStream(file))) {
        reader.visitMembers(visitor);
      }
      return;
    }
    Process process =
        Subprocesses.createBuilder(decompressor, "-dc").redirectInput(file.toFile()).start();
    try (InputStream input = process.getInputStream()) {
      new TarReader(input).visitMembers(visitor);
      // The decompressor verifies its checksum at the end.
      input.transferTo(OutputStream.nullOutputStream());
    }
    Subprocesses.checkExitCode(process, decompressor);
  }

  private static @Nullable String findDecompressor(Path file) throws IOException {
    byte[] header;
    try (InputStream input = Files.newInputStream(file)) {
      header = input.readNBytes(TarConstants.DEFAULT_RCDSIZE);
    }
    if (!matches(header, header.length)) {
      String digits = HexFormat.of().formatHex(header);
      for (Map.Entry<String, String> format : DECOMPRESSORS_BY_MAGIC.entrySet()) {
        if (digits.startsWith(format.getKey())) {
          return format.getValue();
        }
      }
    }
    return null;
  }

  /** The library would take a truncated header for the end of the archive. */
  @Override
  protected byte @Nullable [] readRecord() throws IOException {
    byte[] header = super.readRecord();
    if (header == null
        && !isAtEOF()
        && (getBytesRead() == 0 || getBytesRead() % getRecordSize() != 0)) {
      throw new IOException("the file is truncated, or is not a tar archive");
    }
    return header;
  }

  /** The library does not say which names of an entry come from its PAX header. */
  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int count = super.read(buffer, offset, length);
    if (count > 0 && getCurrentEntry().isPaxHeader()) {
      paxHeader.write(buffer, offset, count);
    }
    return count;
  }

  private void visitMembers(Member.Visitor visitor) throws IOException {
    for (TarArchiveEntry entry; (entry = getNextEntry()) != null; paxHeader.reset()) {
      if (!entry.isCheckSumOK()) {
        throw new IOException("a header of the tar archive has a wrong checksum");
      }
      if (entry.getLinkFlag() != LF_LABEL) {
        visitor.visitMember(
            new Member(
                convertName(entry.getName()),
                getType(entry),
                entry.getMode(),
                entry.getLastModifiedTime(),
                convertName(entry.getLinkName()),
                this));
      }
      if (entry.getLinkFlag() == LF_DUMP_DIRECTORY) {
        // The library skips no content of an entry whose name ends with a slash.
        entry.setName("listing");
      }
    }
  }

  private Path convertName(String name) throws IOException {
    if (!FileNames.isLossless(name)) {
      throw new IOException("the name %s in a PAX header is not UTF-8".formatted(name));
    }
    // The library may append a slash to the name of a directory.
    boolean isInPaxHeader = paxHeader.toString(UTF_8).contains(name.replaceFirst("/$", ""));
    return isInPaxHeader ? Path.of(name) : FileNames.decodePath(name.getBytes(ISO_8859_1));
  }

  private static Member.Type getType(TarArchiveEntry entry) throws IOException {
    if (entry.isCharacterDevice() || entry.isBlockDevice()) {
      throw new IOException("the member %s is a device".formatted(entry.getName()));
    } else if (entry.isSymbolicLink()) {
      return Member.Type.SYMBOLIC_LINK;
    } else if (entry.isLink()) {
      return Member.Type.HARD_LINK;
    } else if (entry.isFIFO()) {
      return Member.Type.FIFO;
    } else if (entry.isDirectory()) {
      return Member.Type.DIRECTORY;
    }
    return entry.isSparse() ? Member.Type.SPARSE_FILE : Member.Type.FILE;
  }
}
