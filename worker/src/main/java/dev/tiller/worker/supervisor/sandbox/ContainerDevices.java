package dev.tiller.worker.supervisor.sandbox;

import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.volumes.TaskVolumes.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a container gets for its task's devices: their nodes, and what {@link CdiSpecs} add. */
final class ContainerDevices {
  /** Every user of an NVIDIA GPU needs these. */
  private static final List<String> NVIDIA_CONTROL_NODES =
      List.of("/dev/nvidiactl", "/dev/nvidia-uvm", "/dev/nvidia-uvm-tools");

  private final TaskContext task;
  private final List<Path> ownNodes;
  private final List<JsonNode> edits;

  ContainerDevices(TaskContext task) throws IOException {
    this.task = task;
    this.ownNodes = DeviceNodes.listOwnNodes(task);
    this.edits =
        ownNodes.isEmpty()
            ? List.of()
            : CdiSpecs.findEdits(task.settings().getCdiDirectoriesList(), ownNodes);
  }

  /** Returns the machine's nodes by their path in the container. None is another task's device. */
  Map<Path, Path> listNodes() {
    Map<Path, Path> nodes = new LinkedHashMap<>();
    ownNodes.forEach(node -> nodes.put(node, node));
    if (ownNodes.stream().anyMatch(node -> task.settings().containsNvidiaGpus(node.toString()))) {
      NVIDIA_CONTROL_NODES.stream()
          .map(Path::of)
          .filter(Files::exists)
          .forEach(node -> nodes.put(node, node));
    }
    List<Path> foreignNodes = DeviceNodes.listForeignNodes(task);
    streamEdits("deviceNodes")
        .filter(node -> !foreignNodes.contains(CdiSpecs.getHostPath(node)))
        .forEach(node ->
            nodes.putIfAbsent(Path.of(node.path("path").asString()), CdiSpecs.getHostPath(node)));
    return nodes;
  }

  List<Volume> listMounts() throws IOException {
    List<Volume> mounts = new ArrayList<>();
    for (JsonNode mount : streamEdits("mounts").toList()) {
      Path source = Path.of(mount.path("hostPath").asString());
      if (!source.isAbsolute() || !Files.exists(source)) {
        throw new IOException(
            "a CDI file of the worker mounts %s, which does not exist".formatted(source));
      }
      mounts.add(
          new Volume(
              source.toRealPath(),
              Path.of(mount.path("containerPath").asString()),
              mount
                  .path("options")
                  .valueStream()
                  .anyMatch(option -> option.asString().equals("ro"))));
    }
    return mounts;
  }

  /** Each has the form "NAME=VALUE". */
  List<JsonNode> listVariables() {
    return streamEdits("env").toList();
  }

  /** {@code config} is an OCI runtime configuration. */
  void addHooks(ObjectNode config) {
    streamEdits("hooks")
        .forEach(hook ->
            config
                .withObjectProperty("hooks")
                .withArrayProperty(hook.path("hookName").asString())
                .add(hook.asObject().deepCopy().without("hookName")));
  }

  private Stream<JsonNode> streamEdits(String field) {
    return edits.stream().flatMap(edit -> edit.path(field).valueStream()).distinct();
  }
}
