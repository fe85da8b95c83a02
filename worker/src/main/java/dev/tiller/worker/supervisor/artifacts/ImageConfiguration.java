package dev.tiller.worker.supervisor.artifacts;

import dev.tiller.worker.supervisor.process.Signals;
import dev.tiller.worker.supervisor.process.TaskCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An image's own configuration. */
public final class ImageConfiguration {
  private static final String FILE_NAME = "image.json";
  private static final Pattern DIGEST = Pattern.compile("[a-z0-9]+:[0-9a-f]+");

  /** The architectures of OCI that a machine runs, where they differ from Java's os.arch. */
  private static final Map<String, Set<String>> ARCHITECTURES_BY_MACHINE =
      Map.of(
          "amd64", Set.of("x86_64", "386"),
          "aarch64", Set.of("arm64", "arm"),
          "loongarch64", Set.of("loong64"));

  private final String architecture;
  private final List<String> entrypoint;
  private final List<String> command;
  private final String workingDirectory;
  private final String user;
  private final JsonNode variables;
  private final String stopSignal;
  private final List<String> volumePaths;

  public ImageConfiguration(Path imageDirectory) {
    JsonNode root = JsonMapper.shared().readTree(imageDirectory.resolve(FILE_NAME));
    architecture = root.path("architecture").asString("");
    entrypoint = joinLists(root, "/config/Entrypoint");
    command = joinLists(root, "/config/Entrypoint", "/config/Cmd");
    workingDirectory = root.at("/config/WorkingDir").asString("");
    user = root.at("/config/User").asString("");
    variables = root.at("/config/Env");
    stopSignal = root.at("/config/StopSignal").asString("");
    volumePaths = List.copyOf(root.at("/config/Volumes").propertyNames());
  }

  /** Copies the configuration of the only image of an OCI {@code layout}. */
  static void copyFromLayout(Path layout, Path imageDirectory) throws IOException {
    JsonNode index = JsonMapper.shared().readTree(layout.resolve("index.json"));
    JsonNode manifest =
        JsonMapper.shared().readTree(findBlob(layout, index.path("manifests").path(0)));
    Files.copy(findBlob(layout, manifest.path("config")), imageDirectory.resolve(FILE_NAME));
  }

  public void checkRunnable(TaskCommand command) throws IOException {
    String machine = System.getProperty("os.arch");
    if (!architecture.isEmpty()
        && !architecture.equals(machine)
        && !ARCHITECTURES_BY_MACHINE.getOrDefault(machine, Set.of()).contains(architecture)) {
      throw new IOException(
          "%sthe image has the architecture %s, and the worker has %s"
              .formatted(command.getMessagePrefix(), architecture, machine));
    }
    if (command.arguments().isEmpty() && this.command.isEmpty()) {
      throw new IOException(
          command.getMessagePrefix()
              + "the image has no entrypoint or command, and the job sets no command");
    }
  }

  /** Returns null unless the image names a valid signal. */
  public @Nullable String findStopSignal() {
    return Signals.findNumber(stopSignal).isPresent() ? stopSignal : null;
  }

  public List<String> getEntrypoint() {
    return entrypoint;
  }

  /** Returns the entrypoint and its arguments. */
  public List<String> getCommand() {
    return command;
  }

  /** Returns an absolute path, or null if the image sets none. */
  public @Nullable String findWorkingDirectory() {
    return workingDirectory.isEmpty() ? null : Path.of("/").resolve(workingDirectory).toString();
  }

  /** Returns "[USER][:GROUP]". */
  public String getUser() {
    return user;
  }

  /** Returns the paths of the image's VOLUME instructions, as it wrote them. */
  public List<String> getVolumePaths() {
    return volumePaths;
  }

  /** Each element is "NAME=VALUE". */
  public Iterable<JsonNode> getVariables() {
    return variables;
  }

  private static List<String> joinLists(JsonNode root, String... pointers) {
    return Stream.of(pointers)
        .flatMap(pointer -> root.at(pointer).valueStream())
        .map(JsonNode::asString)
        // An entrypoint of one empty string stands for none.
        .dropWhile(String::isEmpty)
        .toList();
  }

  private static Path findBlob(Path layout, JsonNode descriptor) throws IOException {
    String digest = descriptor.path("digest").asString("");
    if (!DIGEST.matcher(digest).matches()) {
      throw new IOException("the image has the invalid digest " + digest);
    }
    return layout.resolve("blobs").resolve(digest.replace(':', '/'));
  }
}
