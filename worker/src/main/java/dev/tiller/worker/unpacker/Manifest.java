package dev.tiller.worker.unpacker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The file that lists what a job's artifacts have put in one volume, by path in the volume. After
 * its header, each entry is "OWNER STATE HASH,... PATH" and a NUL.
 */
final class Manifest {
  /**
   * @param owner the id of the artifact, or {@link #NO_OWNER}
   * @param isRetired whether a task has started without that artifact
   * @param hashes a file with any other content has been changed by a task
   */
  record Entry(String owner, boolean isRetired, List<String> hashes) {}

  /** The owner of the files that remain of a replaced artifact. */
  static final String NO_OWNER = "-";

  private static final String HEADER = "tiller-artifacts 1";

  private Manifest() {}

  static Map<Path, Entry> readEntries(Path file) throws IOException {
    String[] records = Files.readString(file, ISO_8859_1).split("\0", -1);
    if (!records[0].equals(HEADER) || !records[records.length - 1].isEmpty()) {
      throw createFormatError(file);
    }
    Map<Path, Entry> entries = new HashMap<>();
    for (int index = 1; index < records.length - 1; index++) {
      String[] fields = records[index].split(" ", 4);
      if (fields.length != 4) {
        throw createFormatError(file);
      }
      Path path = FileNames.decodePath(fields[3].getBytes(ISO_8859_1));
      if (path.isAbsolute() || FileNames.hasParentReference(path)) {
        throw createFormatError(file);
      }
      List<String> hashes = fields[2].isEmpty() ? List.of() : List.of(fields[2].split(",", -1));
      entries.put(path, new Entry(fields[0].intern(), fields[1].equals("retired"), hashes));
    }
    return entries;
  }

  static void writeEntries(Path file, Map<Path, Entry> entries) throws IOException {
    var text = new StringBuilder(HEADER).append('\0');
    for (Map.Entry<Path, Entry> item : entries.entrySet()) {
      Entry entry = item.getValue();
      text.append(entry.owner()).append(entry.isRetired() ? " retired " : " active ");
      text.append(String.join(",", entry.hashes())).append(' ');
      text.append(new String(FileNames.encodePath(item.getKey()), ISO_8859_1)).append('\0');
    }
    FileOperations.writeDurably(file, text.toString().getBytes(ISO_8859_1));
  }

  private static IOException createFormatError(Path file) {
    return new IOException(
        "%s is damaged. Delete it to have the artifacts count as newly added".formatted(file));
  }
}
