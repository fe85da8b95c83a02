package dev.tiller.worker.supervisor.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A line of /proc/PID/mountinfo.
 *
 * @param root the directory of the file system that appears at {@code mountPoint}
 */
record MountEntry(String device, Path root, Path mountPoint, String type) {
  private static final int DEVICE_INDEX = 2;
  private static final int ROOT_INDEX = 3;
  private static final int MOUNT_POINT_INDEX = 4;

  /** {@code process} is a PID or "self". */
  static List<MountEntry> readTable(String process) throws IOException {
    return parseTable(Files.readAllBytes(Path.of("/proc", process, "mountinfo")));
  }

  static List<MountEntry> parseTable(byte[] table) {
    List<MountEntry> entries = new ArrayList<>();
    for (String line : Splitter.on('\n').split(new String(table, UTF_8))) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      int typeIndex = fields.indexOf("-") + 1;
      if (typeIndex > MOUNT_POINT_INDEX && typeIndex < fields.size()) {
        entries.add(
            new MountEntry(
                fields.get(DEVICE_INDEX),
                Path.of(MountTable.unescapeField(fields.get(ROOT_INDEX))),
                Path.of(MountTable.unescapeField(fields.get(MOUNT_POINT_INDEX))),
                fields.get(typeIndex)));
      }
    }
    return entries;
  }
}
