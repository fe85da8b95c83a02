package dev.tiller.worker.supervisor.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A container's user, according to its image's /etc/passwd and /etc/group.
 *
 * @param homeDirectory empty if the user is not listed
 */
record ImageUser(UserIds ids, List<Long> supplementaryGroupIds, String homeDirectory) {
  private static final int MAX_FILE_BYTES = 1 << 20;

  // The fields of both files.
  private static final int NAME_INDEX = 0;
  private static final int ID_INDEX = 2;

  private static final int PRIMARY_GROUP_INDEX = 3;
  private static final int HOME_INDEX = 5;
  private static final int MEMBERS_INDEX = 3;

  /** {@code setting} is "USER[:GROUP]". A number that is not listed is also the default group. */
  static ImageUser lookUpJobUser(Path rootfs, String setting) throws IOException {
    List<String> parts = Splitter.on(':').splitToList(setting + ":");
    Long userId = Longs.tryParse(parts.get(0));
    return lookUpUser(rootfs, parts.get(0), parts.get(1), userId == null ? 0 : userId);
  }

  /**
   * {@code setting} is "[USER][:GROUP]", each a name or a number. The defaults are those of root.
   */
  static ImageUser lookUpConfiguredUser(Path rootfs, String setting) throws IOException {
    List<String> parts = Splitter.on(':').splitToList(setting + ":");
    return lookUpUser(rootfs, parts.get(0).isEmpty() ? "0" : parts.get(0), parts.get(1), 0);
  }

  /** As in the OCI image specification, an explicit {@code group} replaces all others. */
  private static ImageUser lookUpUser(Path rootfs, String user, String group, long defaultGroupId)
      throws IOException {
    Optional<List<String>> entry = findEntry(readEntries(rootfs, "etc/passwd"), user);
    long userId = parseId(entry, user, "/etc/passwd has no user ");
    String home =
        entry
            .filter(fields -> fields.size() > HOME_INDEX)
            .map(fields -> fields.get(HOME_INDEX))
            .orElse("");
    List<List<String>> groups = readEntries(rootfs, "etc/group");
    if (!group.isEmpty()) {
      long groupId = parseId(findEntry(groups, group), group, "/etc/group has no group ");
      return new ImageUser(new UserIds(userId, groupId), List.of(), home);
    } else if (entry.isEmpty()) {
      return new ImageUser(new UserIds(userId, defaultGroupId), List.of(), home);
    }
    String name = entry.get().get(NAME_INDEX);
    List<Long> groupIds =
        groups.stream()
            .filter(fields -> fields.size() > MEMBERS_INDEX)
            .filter(
                fields -> Splitter.on(',').splitToList(fields.get(MEMBERS_INDEX)).contains(name))
            .map(fields -> Long.valueOf(fields.get(ID_INDEX)))
            .distinct()
            .toList();
    long groupId =
        entry
            .filter(fields -> fields.size() > PRIMARY_GROUP_INDEX)
            .map(fields -> Longs.tryParse(fields.get(PRIMARY_GROUP_INDEX)))
            .orElseThrow(
                () -> new IOException("the image's /etc/passwd has no group id for " + user));
    return new ImageUser(new UserIds(userId, groupId), groupIds, home);
  }

  private static Optional<List<String>> findEntry(List<List<String>> entries, String nameOrId) {
    int index = Longs.tryParse(nameOrId) == null ? NAME_INDEX : ID_INDEX;
    return entries.stream().filter(fields -> fields.get(index).equals(nameOrId)).findFirst();
  }

  private static long parseId(Optional<List<String>> entry, String nameOrId, String errorPrefix)
      throws IOException {
    Long id = Longs.tryParse(entry.map(fields -> fields.get(ID_INDEX)).orElse(nameOrId));
    if (id == null || id < 0) {
      throw new IOException("the image's " + errorPrefix + nameOrId);
    }
    return id;
  }

  /** Omits comments and lines without an id. A missing file has no entries. */
  private static List<List<String>> readEntries(Path rootfs, String name) throws IOException {
    Path file = new ContainerLayout(rootfs).findSource(Path.of("/", name));
    if (file == null || !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
      return List.of();
    }
    try (InputStream input = Files.newInputStream(file)) {
      return new String(input.readNBytes(MAX_FILE_BYTES), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(Splitter.on(':').trimResults()::splitToList)
          .filter(
              fields -> fields.size() > ID_INDEX && Longs.tryParse(fields.get(ID_INDEX)) != null)
          .toList();
    }
  }
}
