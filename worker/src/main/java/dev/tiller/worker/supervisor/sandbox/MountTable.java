package dev.tiller.worker.supervisor.sandbox;

import com.google.common.base.Splitter;
import dev.tiller.worker.supervisor.volumes.TaskVolumes;
import dev.tiller.worker.supervisor.volumes.VolumeSubPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The mounts of one sandbox, in the format of fstab(5), so that one process creates them all. */
final class MountTable {
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\\s\\\\]");
  private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private final StringBuilder text = new StringBuilder();
  private final Map<Path, VolumeSubPath> subPathsByTarget = new HashMap<>();
  private @Nullable NavigableMap<Path, String> optionsByMountPoint;

  void addFileSystem(String type, Path target, String options) {
    // "mount --all" skips an entry whose source is already mounted on its target.
    addEntry("tiller", target, type, options);
  }

  /** A copy is in the data directory, whose file system may have the option "nodev". */
  void addDevice(DeviceNodes.Source source, Path target) {
    addEntry("" + source.path(), target, "none", source.isCopy() ? "bind,nosuid,dev" : "bind");
  }

  void addVolume(TaskVolumes.Volume volume, Path target) throws IOException {
    addBind(volume.source(), target, volume.readOnly());
    if (volume.subPath() != null) {
      subPathsByTarget.put(target, volume.subPath());
    }
    if (!volume.readOnly()) {
      // A mount point cannot be renamed, which would show the hidden path to the next task.
      Set<Path> ancestors = new TreeSet<>();
      for (Path hidden : volume.hiddenPaths()) {
        Path relative = volume.source().relativize(hidden);
        for (int count = 1; count < relative.getNameCount(); count++) {
          ancestors.add(target.resolve(relative.subpath(0, count)));
        }
      }
      for (Path ancestor : ancestors) {
        addBind(ancestor, ancestor, false);
      }
    }
    for (Path hidden : volume.hiddenPaths()) {
      Path mountPoint = target.resolve(volume.source().relativize(hidden));
      if (Files.isDirectory(hidden)) {
        addFileSystem("tmpfs", mountPoint, "ro,mode=755");
      } else {
        addBind(Path.of("/dev/null"), mountPoint, false);
      }
    }
  }

  /**
   * Binds {@code source} and the mounts below it. With {@code readOnly}, later mounts do not
   * appear, since the kernel would propagate them as writable.
   */
  void addBind(Path source, Path target, boolean readOnly) throws IOException {
    if (!readOnly) {
      addEntry(source.toString(), target, "none", "rbind");
      return;
    }
    // The option "ro" affects one mount, and in a user namespace it must keep the mount's "noexec".
    boolean noExec = false;
    for (var mount : getOptionsByMountPoint().entrySet()) {
      if (source.startsWith(mount.getKey())) {
        noExec = mount.getValue().contains("noexec");
      }
    }
    addReadOnlyBind(source, target, noExec);
    for (var mount : getOptionsByMountPoint().tailMap(source, false).entrySet()) {
      if (mount.getKey().startsWith(source) && Files.exists(mount.getKey())) {
        addReadOnlyBind(
            mount.getKey(),
            target.resolve(source.relativize(mount.getKey())),
            mount.getValue().contains("noexec"));
      }
    }
  }

  /** {@code pid} has created the mounts, and sees those below {@code base} below {@code view}. */
  void verifySubPaths(long pid, Path base, Path view) throws IOException {
    for (var entry : subPathsByTarget.entrySet()) {
      entry.getValue().verifyMount(pid, view.resolve(base.relativize(entry.getKey())));
    }
  }

  void writeFile(Path sandboxDirectory) throws IOException {
    Files.writeString(sandboxDirectory.resolve("fstab"), text);
  }

  private void addReadOnlyBind(Path source, Path target, boolean noExec) {
    addEntry(
        source.toString(),
        target,
        "none",
        "rbind,rprivate,ro,nosuid,nodev" + (noExec ? ",noexec" : ""));
  }

  private void addEntry(String source, Path target, String type, String options) {
    text.append(
        "%s %s %s %s\n".formatted(escapeField(source), escapeField("" + target), type, options));
  }

  private NavigableMap<Path, String> getOptionsByMountPoint() throws IOException {
    if (optionsByMountPoint == null) {
      optionsByMountPoint = new TreeMap<>();
      for (String line : Files.readAllLines(Path.of("/proc/self/mountinfo"))) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        optionsByMountPoint.put(Path.of(unescapeField(fields.get(4))), fields.get(5));
      }
    }
    return optionsByMountPoint;
  }

  private static String escapeField(String field) {
    return SPECIAL_CHARACTER
        .matcher(field)
        .replaceAll(match -> "\\\\%03o".formatted((int) match.group().charAt(0)));
  }

  static String unescapeField(String field) {
    return ESCAPE
        .matcher(field)
        .replaceAll(match ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(match.group(1), 8))));
  }
}
