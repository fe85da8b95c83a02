package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.tiller.worker.supervisor.process.ProcessTable;
import dev.tiller.worker.supervisor.process.Programs;
import dev.tiller.worker.supervisor.sandbox.ContainerSandbox;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the files without a name that a task's processes have open in the task's own mounts. */
final class UnlinkedFiles {
  private static final int PATHS_PER_PROCESS = 1000;

  /** find fails for a descriptor that has been closed, and still prints the others. */
  private static final String SCRIPT =
      "find -L \"$@\" -maxdepth 0 -type f -links 0 -printf '%D:%i %k\\n' 2>/dev/null; :";

  private UnlinkedFiles() {}

  /** Returns the disk usage of those files, for the descendants of {@code initPids}. */
  static long measureKib(TaskContext task, List<Long> initPids) throws IOException {
    List<String> paths = new ArrayList<>();
    for (long initPid : initPids) {
      for (long pid : ProcessTable.listTree(initPid)) {
        try {
          addLinks(task, Path.of("/proc/" + pid), paths);
        } catch (IOException | DirectoryIteratorException _) {
          // The process has exited.
        }
      }
    }
    Map<String, Long> kibByInode = new HashMap<>();
    for (List<String> batch : Lists.partition(paths, PATHS_PER_PROCESS)) {
      List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "tiller-find"));
      command.addAll(batch);
      for (String line : Programs.runProgram(command).lines().toList()) {
        List<String> fields = Splitter.on(' ').splitToList(line);
        kibByInode.put(fields.getFirst(), Long.valueOf(fields.getLast()));
      }
    }
    return kibByInode.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void addLinks(TaskContext task, Path process, List<String> paths)
      throws IOException {
    Set<String> mountIds = null;
    try (DirectoryStream<Path> links = Files.newDirectoryStream(process.resolve("fd"))) {
      for (Path link : links) {
        try {
          if (!Files.readSymbolicLink(link).toString().endsWith(" (deleted)")) {
            continue;
          }
          mountIds = mountIds != null ? mountIds : listOwnMountIds(task, process);
          if (mountIds.contains(readMountId(process.resolve("fdinfo/" + link.getFileName())))) {
            paths.add(link.toString());
          }
        } catch (IOException _) {
          // The file has been closed.
        }
      }
    }
  }

  private static String readMountId(Path descriptorInfo) throws IOException {
    String prefix = "mnt_id:";
    return Files.readAllLines(descriptorInfo, ISO_8859_1).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()).strip())
        .findAny()
        .orElse("");
  }

  /** Returns the ids of a container's root, and of the binds from the task's directory. */
  private static Set<String> listOwnMountIds(TaskContext task, Path process) throws IOException {
    // A bind's root is relative to its file system, so only the end of the path is known.
    List<String> suffixes =
        task.listWritableDirectories().stream()
            .map(path -> "/" + task.getId() + "/" + path.getFileName())
            .toList();
    Set<String> ids = new HashSet<>();
    for (String line : Files.readAllLines(process.resolve("mountinfo"), ISO_8859_1)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      if ((fields.size() > 3 && suffixes.stream().anyMatch(fields.get(3)::endsWith))
          || fields.getLast().contains(ContainerSandbox.OVERLAY_DIRECTORIES)) {
        ids.add(fields.getFirst());
      }
    }
    return ids;
  }
}
