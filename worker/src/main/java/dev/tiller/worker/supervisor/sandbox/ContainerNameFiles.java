package dev.tiller.worker.supervisor.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.tiller.worker.supervisor.TaskContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;

/** The host name of a task's containers, and the files with which they resolve names. */
final class ContainerNameFiles {
  private static final Path HOST_NAME_FILE = Path.of("/etc/hostname");
  private static final Path HOSTS_FILE = Path.of("/etc/hosts");
  private static final Path RESOLVER_FILE = Path.of("/etc/resolv.conf");
  private static final Path UPSTREAM_RESOLVER_FILE = Path.of("/run/systemd/resolve/resolv.conf");

  /** The addresses of systemd-resolved, which pasta does not forward to. */
  private static final Pattern STUB_RESOLVER =
      Pattern.compile("(?m)^nameserver[ \\t]+127\\.0\\.0\\.5[34]\\b");

  private static final Pattern LOOPBACK_RESOLVER =
      Pattern.compile("(?m)^nameserver[ \\t]+127\\.0\\.0\\.1\\b");

  /** That of a DNS label. */
  private static final int MAX_HOST_NAME_LENGTH = 63;

  private ContainerNameFiles() {}

  /**
   * Returns the host name of a task with its own network, where the worker's name denotes the
   * worker. The tasks of a slot share it, since programs store it with their data.
   */
  static String formatHostName(String jobName, int slotIndex) {
    String prefix = "tiller-" + Ascii.toLowerCase(jobName).replaceAll("[^a-z0-9]", "-");
    String suffix = "-" + slotIndex;
    return Ascii.truncate(prefix, MAX_HOST_NAME_LENGTH - suffix.length(), "") + suffix;
  }

  static String getOwnHostName(TaskContext task) {
    return formatHostName(task.launch().getJobName(), task.launch().getSlotIndex());
  }

  /**
   * Returns files of the worker by their paths in the container. Those that differ from the
   * worker's own are written to {@code directory}; the others may be absent.
   */
  static Map<Path, Path> prepareFiles(TaskContext task, Path directory) throws IOException {
    if (!task.hasOwnNetwork()) {
      String line = readText(Path.of("/proc/sys/kernel/hostname"));
      return ImmutableMap.of(
          HOST_NAME_FILE, writeCopy(HOST_NAME_FILE, line, directory),
          HOSTS_FILE, HOSTS_FILE,
          RESOLVER_FILE, RESOLVER_FILE);
    }
    String line = getOwnHostName(task) + "\n";
    String hosts = TaskNetwork.TASK_ADDRESS + " " + line + readText(HOSTS_FILE);
    String resolvers = convertResolvers(RESOLVER_FILE, UPSTREAM_RESOLVER_FILE);
    return ImmutableMap.of(
        HOST_NAME_FILE, writeCopy(HOST_NAME_FILE, line, directory),
        HOSTS_FILE, writeCopy(HOSTS_FILE, hosts, directory),
        RESOLVER_FILE, writeCopy(RESOLVER_FILE, resolvers, directory));
  }

  /** Returns the text of {@code workerFile}, with resolvers that a task's network reaches. */
  static String convertResolvers(Path workerFile, Path upstreamFile) throws IOException {
    String text = readText(workerFile);
    if (STUB_RESOLVER.matcher(text).find() && Files.exists(upstreamFile)) {
      text = readText(upstreamFile);
    }
    return LOOPBACK_RESOLVER.matcher(text).replaceAll("nameserver " + TaskNetwork.GATEWAY_ADDRESS);
  }

  private static String readText(Path file) throws IOException {
    return Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
  }

  private static Path writeCopy(Path original, String text, Path directory) throws IOException {
    Path copy = Files.writeString(directory.resolve(original.getFileName()), text, ISO_8859_1);
    return Files.setAttribute(copy, "unix:mode", 0644);
  }
}
