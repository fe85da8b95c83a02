package dev.tiller.worker.supervisor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The network namespace of a task that listens on fixed ports. pasta connects it to the worker's
 * network from user space, so it needs no privileges and leaves no rule or interface behind.
 */
public final class TaskNetwork {
  /** The programs that task-network.sh takes as its first arguments. */
  public static final List<String> PROGRAMS = List.of("ip", "nft", "pasta");

  private static final String SCRIPT = Programs.readScript("task-network.sh");

  private static final List<String> PASTA_OPTIONS =
      List.of("--quiet", "--runas=0", "--ipv4-only", "--tcp-ns=none", "--udp-ns=none");

  private static final Path UPSTREAM_RESOLVERS = Path.of("/run/systemd/resolve/resolv.conf");

  /** pasta forwards the gateway's address to the worker's 127.0.0.1, but to no other one. */
  private static final String GATEWAY_ADDRESS = "169.254.77.1";

  private static final Pattern LOOPBACK_RESOLVER =
      Pattern.compile("(?m)^nameserver[ \\t]+127\\.0\\.0\\.1\\b");

  private TaskNetwork() {}

  static Sandbox.Launch prepareLaunch(TaskContext task) throws IOException {
    Path directory = Files.createDirectories(task.getSandboxesDirectory().resolve("network"));
    Files.createFile(directory.resolve("input"));
    var table = new MountTable();
    table.addFileSystem("proc", Path.of("/proc"), "nosuid,nodev,noexec");
    table.addFileSystem("tmpfs", Path.of("/run"), "mode=755");
    table.addFileSystem("tmpfs", Path.of("/tmp"), "mode=755");
    table.writeFile(directory);
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", SCRIPT, "tiller-network"));
    for (String program : PROGRAMS) {
      command.add(Programs.requireProgram(task.settings(), program));
    }
    command.addAll(PASTA_OPTIONS);
    String address =
        MappedPortAddress.findAddress(task.settings().getWorkerAddress()).getHostAddress();
    for (int index = 0; index < task.launch().getPortsCount(); index++) {
      String ports =
          address + "/" + task.launch().getPorts(index) + ":" + task.getListeningPort(index);
      command.add("--tcp-ports=" + ports);
      command.add("--udp-ports=" + ports);
    }
    return new Sandbox.Launch(directory, command, null);
  }

  /**
   * Returns {@code file}, unless it names a resolver on the worker's loopback. A changed copy is
   * put in {@code directory}.
   */
  static Path createSubstitute(Path file, Path directory) throws IOException {
    if (!file.endsWith("resolv.conf")) {
      return file;
    }
    return rewriteResolvers(
        Files.exists(UPSTREAM_RESOLVERS) ? UPSTREAM_RESOLVERS : file, directory);
  }

  static Path rewriteResolvers(Path file, Path directory) throws IOException {
    Matcher resolver =
        LOOPBACK_RESOLVER.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
    if (!resolver.find()) {
      return file;
    }
    String text = resolver.replaceAll("nameserver " + GATEWAY_ADDRESS);
    return Files.setAttribute(
        Files.writeString(directory.resolve("resolv.conf"), text, ISO_8859_1), "unix:mode", 0644);
  }
}
