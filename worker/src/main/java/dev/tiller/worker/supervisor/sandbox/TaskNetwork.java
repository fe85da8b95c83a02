package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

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

  /** As in task-network.sh. */
  static final String TASK_ADDRESS = "169.254.77.2";

  /** pasta forwards the gateway's address to the worker's 127.0.0.1, but to no other one. */
  static final String GATEWAY_ADDRESS = "169.254.77.1";

  private TaskNetwork() {}

  public static Sandbox.Launch prepareLaunch(TaskContext task) throws IOException {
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
}
