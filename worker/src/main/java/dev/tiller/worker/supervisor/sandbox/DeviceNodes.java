package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.core.model.Device;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/** The device nodes that a task may open, and those that it may not. See journal/devices.md. */
public final class DeviceNodes {
  /** A node to bind into a sandbox. */
  record Source(Path path, boolean isCopy) {}

  private static final int FILE_TYPE_MASK = 0170000;
  private static final int CHARACTER_DEVICE = 0020000;
  private static final int BLOCK_DEVICE = 0060000;

  private DeviceNodes() {}

  /** Follows symbolic links. */
  public static boolean isDevice(Path path) {
    try {
      int type = (int) Files.getAttribute(path, "unix:mode") & FILE_TYPE_MASK;
      return type == CHARACTER_DEVICE || type == BLOCK_DEVICE;
    } catch (IOException _) {
      return false;
    }
  }

  static List<Path> listOwnNodes(TaskContext task) throws IOException {
    for (Device device : task.launch().getDevicesList()) {
      if (!task.settings().getDevicesList().contains(device)
          || !isDevice(Path.of(device.getPath()))) {
        throw new IOException(
            "the worker no longer has the device %s=%s"
                .formatted(device.getKind(), device.getPath()));
      }
    }
    return task.launch().getDevicesList().stream()
        .map(device -> Path.of(device.getPath()))
        .toList();
  }

  /** Returns the worker's devices that are not the task's. */
  static List<Path> listForeignNodes(TaskContext task) {
    return task.settings().getDevicesList().stream()
        .filter(device -> !task.launch().getDevicesList().contains(device))
        .map(device -> Path.of(device.getPath()))
        .toList();
  }

  /**
   * Returns the node to bind in place of {@code node}, so that {@code owner} can open it. If only
   * some users may open it, a root worker creates another node in {@code sandboxDirectory}.
   */
  static Source prepareNode(TaskContext task, Path node, Path sandboxDirectory, UserIds owner)
      throws IOException {
    if (task.settings().getRootless()
        || Files.getPosixFilePermissions(node)
            .containsAll(
                Set.of(PosixFilePermission.OTHERS_READ, PosixFilePermission.OTHERS_WRITE))) {
      return new Source(node, false);
    }
    Path copy = Files.createTempDirectory(sandboxDirectory, "device-").resolve("node");
    // This creates a node for the same device, whereas Files.copy would read the device.
    Programs.runProgram(List.of("cp", "--archive", node.toString(), copy.toString()));
    owner.changeOwner(task.settings(), copy);
    return new Source(
        Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-------")), true);
  }
}
