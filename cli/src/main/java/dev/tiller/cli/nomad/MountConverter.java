package dev.tiller.cli.nomad;

import com.google.common.base.Splitter;
import dev.tiller.cli.nomad.syntax.Block;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Converts one task's volumes and bind mounts, and tells where its files appear. */
final class MountConverter {
  private static final List<String> TASK_DIRECTORIES = List.of("local", "secrets", "alloc");

  /** A bind mount of a path in the task's directory. */
  private record Binding(Path source, Path target, int line) {}

  private final NomadGroup group;
  private final Block task;
  private final TaskVariables variables;
  private final ObjectNode output;
  private final Findings findings;
  private final List<Binding> bindings = new ArrayList<>();
  private final List<Binding> usedBindings = new ArrayList<>();

  MountConverter(
      NomadGroup group, Block task, TaskVariables variables, ObjectNode output, Findings findings) {
    this.group = group;
    this.task = task;
    this.variables = variables;
    this.output = output;
    this.findings = findings;
  }

  void convertMounts() {
    task.listBlocks("volume_mount").forEach(this::convertVolumeMount);
    Block config = task.getBlock("config");
    boolean hasNamedVolumes = config.getText("volume_driver", "").equals("local");
    int line = config.getLine("volumes");
    for (String volume : config.listTexts("volumes")) {
      List<String> parts = Splitter.on(':').splitToList(resolveDirectories(volume, line));
      boolean isReadOnly =
          parts.size() > 2 && Splitter.on(',').splitToList(parts.get(2)).contains("ro");
      if (parts.size() < 2) {
        findings.addNote(
            line, "the volume %s is a directory of the container's file system", volume);
      } else if (hasNamedVolumes && !parts.getFirst().contains("/")) {
        addSlotVolume(parts.get(0), parts.get(1), isReadOnly, line);
      } else {
        addBinding(parts.get(0), parts.get(1), isReadOnly, line);
      }
    }
    config.listBlocks("mount").forEach(this::convertMount);
    config.listBlocks("mounts").forEach(this::convertMount);
  }

  private String resolveDirectories(String path, int line) {
    return variables.translateConstant(
        path.replace("${NOMAD_TASK_DIR}", "local")
            .replace("${NOMAD_SECRETS_DIR}", "secrets")
            .replace("${NOMAD_ALLOC_DIR}", "alloc")
            .replaceFirst("^(\\./)?\\.\\./alloc\\b", "alloc"),
        line);
  }

  private void convertVolumeMount(Block mount) {
    String label = mount.getText("volume", "");
    Block volume =
        group.group().listBlocks("volume").stream()
            .filter(candidate -> candidate.getLabel().equals(label))
            .findFirst()
            .orElse(null);
    if (volume == null || !volume.getText("type", "host").equals("host")) {
      findings.skipBlock(mount, "the volume %s is no host volume, and Tiller has no CSI", label);
      return;
    }
    String path = variables.translateConstant(mount.getText("destination", ""), mount.getLine());
    String source = volume.getText("source", label);
    // Both must be read, or they are reported as unsupported.
    boolean isMountReadOnly = mount.isTrue("read_only");
    boolean isReadOnly = volume.isTrue("read_only") || isMountReadOnly;
    if (volume.isTrue("per_alloc")) {
      addSlotVolume(source, path, isReadOnly, mount.getLine());
    } else {
      findings.checkUniqueName(
          volume.getLine(), "host volume " + NomadGroup.toName(source), source);
      addVolume("host_volume", source, path, isReadOnly, mount.getLine());
      findings.addNote(
          volume.getLine(),
          "start the workers with --host-volume %s=PATH",
          NomadGroup.toName(source));
    }
    if (mount.getText("propagation_mode", "private").equals("bidirectional")) {
      findings.addUnsupported(
          mount.getLine("propagation_mode"), "a task's mounts never reach the worker");
    }
  }

  private void convertMount(Block mount) {
    int line = mount.getLine();
    String source = resolveDirectories(mount.getText("source", ""), line);
    String target = variables.translateConstant(mount.getText("target", ""), line);
    String type = mount.getText("type", "volume");
    boolean isReadOnly = mount.isTrue("readonly");
    if (type.equals("bind")) {
      addBinding(source, target, isReadOnly, line);
    } else if (type.equals("volume") && !source.isEmpty()) {
      addSlotVolume(source, target, isReadOnly, line);
    } else {
      mount.markRead();
      findings.addNote(line, "%s is a directory of the container's file system", target);
    }
  }

  private void addBinding(String source, String target, boolean isReadOnly, int line) {
    if (!source.startsWith("/")) {
      bindings.add(new Binding(Path.of(source).normalize(), Path.of(target), line));
    } else if (source.matches(".*/(docker|podman)\\.sock")) {
      findings.addUnsupported(line, "%s: Tiller's containers do not run under a daemon", source);
    } else {
      String name = source.equals("/") ? "root" : NomadGroup.toName(source);
      findings.checkUniqueName(line, "host volume " + name, Path.of(source).normalize().toString());
      addVolume("host_volume", name, target, isReadOnly, line);
      findings.addNote(line, "start the workers with --host-volume %s=%s", name, source);
    }
  }

  private void addSlotVolume(String name, String path, boolean isReadOnly, int line) {
    boolean hasWriter =
        output
            .path("volumes")
            .valueStream()
            .anyMatch(other -> other.path("name").asString("").equals(NomadGroup.toName(name)));
    if (isReadOnly && !hasWriter) {
      findings.addUnsupported(
          line,
          "the read-only volume at %s: a slot's volume starts empty and is writable; use a host volume",
          path);
      return;
    }
    addVolume("name", name, path, /* isReadOnly= */ false, line);
    findings.addNote(
        line, "each slot gets a new, writable volume at %s, which keeps it on its worker", path);
  }

  private void addVolume(String field, String name, String path, boolean isReadOnly, int line) {
    ObjectNode volume =
        output
            .objectNode()
            .put(field, NomadGroup.toName(name))
            .put("path", Path.of(path).normalize().toString());
    JsonNode sameMount =
        output
            .path("volumes")
            .valueStream()
            .filter(other -> isSameMount(other, volume, field))
            .findAny()
            .orElse(null);
    if (sameMount == null) {
      output.withArrayProperty("volumes").add(isReadOnly ? volume.put("read_only", true) : volume);
    } else if (sameMount.has("read_only") != isReadOnly) {
      ((ObjectNode) sameMount).remove("read_only");
      findings.addNote(line, "%s is writable for all commands, which share their mounts", path);
    }
  }

  private static boolean isSameMount(JsonNode first, ObjectNode second, String field) {
    return first.path(field).equals(second.path(field))
        && first.path("path").equals(second.path("path"));
  }

  /**
   * Returns the path in Tiller of {@code destination}, which is relative to the task's directory.
   */
  String locateFile(String destination, int line) {
    Path path = Path.of(resolveDirectories(destination, line).replaceFirst("^/+", "")).normalize();
    Binding binding = findBinding(path);
    if (binding != null) {
      usedBindings.add(binding);
      return binding.target.resolve(binding.source.relativize(path)).toString();
    }
    boolean isMounted = TASK_DIRECTORIES.stream().anyMatch(path::startsWith);
    return NomadGroup.isContainer(task) && isMounted && !path.startsWith("alloc")
        ? "/" + path
        : path.toString();
  }

  private @Nullable Binding findBinding(Path path) {
    return bindings.stream()
        .filter(binding -> path.startsWith(binding.source))
        .findFirst()
        .orElse(null);
  }

  /** Follows the last {@link #locateFile}. */
  void reportUnusedBindings() {
    for (Binding binding : bindings) {
      if (usedBindings.contains(binding)) {
        continue;
      }
      if (binding.source.startsWith("alloc") && group.tasks().size() > 1) {
        findings.addUnsupported(
            binding.line,
            "the mount at %s: a task's commands share files in /task",
            binding.target);
      } else {
        findings.addNote(
            binding.line,
            "%s is a directory of the container's file system; to keep its data, add a volume",
            binding.target);
      }
    }
  }
}
