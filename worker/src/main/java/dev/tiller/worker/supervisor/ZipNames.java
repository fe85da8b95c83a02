package dev.tiller.worker.supervisor;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Works around unzip 6.00, which converts the name of a zip entry from a DOS code page, despite its
 * UTF-8 flag, if the entry's host system is FAT and it has no extra field. The JDK writes such
 * entries. unzip converts no name of the host system VFAT, which has the same attributes.
 */
final class ZipNames {
  private static final int END_SIGNATURE = 0x06054b50;
  private static final int END_BYTES = 22;
  private static final int END_DIRECTORY_OFFSET = 16;
  private static final int MAX_COMMENT_BYTES = 65_535;

  private static final int ZIP64_LOCATOR_SIGNATURE = 0x07064b50;
  private static final int ZIP64_LOCATOR_BYTES = 20;
  private static final int ZIP64_LOCATOR_END_OFFSET = 8;
  private static final int ZIP64_END_DIRECTORY_OFFSET = 48;

  // A header of the central directory.
  private static final int HEADER_SIGNATURE = 0x02014b50;
  private static final int HEADER_BYTES = 46;
  private static final int HOST_SYSTEM_OFFSET = 5;
  private static final int FLAGS_OFFSET = 8;
  private static final int NAME_LENGTH_OFFSET = 28;
  private static final int EXTRA_LENGTH_OFFSET = 30;
  private static final int COMMENT_LENGTH_OFFSET = 32;

  private static final int UTF8_FLAG = 1 << 11;
  private static final byte FAT = 0;
  private static final byte VFAT = 14;

  private ZipNames() {}

  /**
   * Copies {@code file} to {@code copy} with corrected host systems, and returns true, if it is a
   * zip archive with such an entry. Any other content is left for unzip to refuse.
   */
  static boolean writeCopyIfNeeded(Path file, Path copy) throws IOException {
    try (FileChannel input = FileChannel.open(file)) {
      long position = findAffectedHeader(input, findCentralDirectory(input));
      if (position < 0) {
        return false;
      }
      try (FileChannel output =
          FileChannel.open(
              Files.copy(file, copy), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        for (; position >= 0; position = findAffectedHeader(output, position)) {
          output.write(ByteBuffer.wrap(new byte[] {VFAT}), position + HOST_SYSTEM_OFFSET);
        }
      }
      return true;
    }
  }

  /** Returns a negative position if there is no central directory. */
  private static long findCentralDirectory(FileChannel channel) throws IOException {
    int length = (int) Math.min(channel.size(), END_BYTES + MAX_COMMENT_BYTES);
    long tailPosition = channel.size() - length;
    ByteBuffer tail = readBytes(channel, tailPosition, length);
    for (int index = length - END_BYTES; index >= 0; index--) {
      if (tail.getInt(index) == END_SIGNATURE) {
        ByteBuffer locator =
            readBytes(channel, tailPosition + index - ZIP64_LOCATOR_BYTES, ZIP64_LOCATOR_BYTES);
        if (locator.getInt(0) != ZIP64_LOCATOR_SIGNATURE) {
          return Integer.toUnsignedLong(tail.getInt(index + END_DIRECTORY_OFFSET));
        }
        long endPosition = locator.getLong(ZIP64_LOCATOR_END_OFFSET);
        return readBytes(channel, endPosition + ZIP64_END_DIRECTORY_OFFSET, Long.BYTES).getLong(0);
      }
    }
    return -1;
  }

  /** Returns the first position from {@code position} on of a header to correct, or -1. */
  private static long findAffectedHeader(FileChannel channel, long position) throws IOException {
    while (true) {
      ByteBuffer header = readBytes(channel, position, HEADER_BYTES);
      if (header.getInt(0) != HEADER_SIGNATURE) {
        return -1;
      }
      int nameLength = header.getChar(NAME_LENGTH_OFFSET);
      if (header.get(HOST_SYSTEM_OFFSET) == FAT
          && (header.getChar(FLAGS_OFFSET) & UTF8_FLAG) != 0) {
        String name =
            new String(readBytes(channel, position + HEADER_BYTES, nameLength).array(), ISO_8859_1);
        // Only for FAT does unzip take a backslash for a separator.
        if (!CharMatcher.ascii().matchesAllOf(name) && !name.contains("\\")) {
          return position;
        }
      }
      position +=
          HEADER_BYTES
              + nameLength
              + header.getChar(EXTRA_LENGTH_OFFSET)
              + header.getChar(COMMENT_LENGTH_OFFSET);
    }
  }

  /** Returns zeros for a range that is not within the file. */
  private static ByteBuffer readBytes(FileChannel channel, long position, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length).order(LITTLE_ENDIAN);
    if (position >= 0 && position <= channel.size() - length) {
      while (buffer.hasRemaining() && channel.read(buffer, position + buffer.position()) >= 0) {}
    }
    return buffer;
  }
}
