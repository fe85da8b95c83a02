package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts what one task runs.
 *
 * @param command the job, or the init command or sidecar, that stands for the task
 */
record CommandConverter(
    Block task, TaskVariables variables, ObjectNode command, Findings findings) {
  private static final Pattern RELATIVE_PATH =
      Pattern.compile("(?<=^|[\\s=:])(?:\\./)?(local|secrets)/");
  private static final Pattern SHARED_PATH = Pattern.compile("(?<=^|[\\s=:])(?:\\.\\./|/)?alloc/");

  void convertCommand() {
    Block config = task.getBlock("config");
    String driver = task.getText("driver", "");
    List<String> arguments = new ArrayList<>(config.listTexts("command"));
    arguments.removeIf(String::isEmpty);
    switch (driver) {
      case "docker", "podman", "containerd-driver" -> {
        String image =
            variables.translateConstant(config.getText("image", ""), config.getLine("image"));
        command.put("image", image.replaceFirst("^(docker|https?)://", ""));
        addArguments("command", config.listTexts("entrypoint"), config.getLine("entrypoint"));
        arguments.addAll(config.listTexts("args"));
        addArguments("args", arguments, config.getLine("args"));
      }
      case "exec", "exec2", "raw_exec", "java" -> {
        arguments.addAll(driver.equals("java") ? listJavaArguments(config) : List.of());
        arguments.addAll(config.listTexts("args"));
        addArguments("command", arguments, config.getLine("args"));
        if (driver.equals("raw_exec")) {
          findings.addNote(
              task.getLine("driver"), "the command runs in a sandbox, and not as root");
        }
      }
      default -> {
        config.markRead();
        findings.addUnsupported(
            task.getLine("driver"), "the driver %s: Tiller runs processes and containers", driver);
      }
    }
    ScriptReferences.reportUnexpandedReferences(
        Stream.of("command", "args")
            .flatMap(field -> command.path(field).valueStream())
            .map(JsonNode::asString)
            .toList(),
        config.getLine("args"),
        findings);
    Block env = task.getBlock("env");
    env.getTexts()
        .forEach((name, value) ->
            command.withObjectProperty("env").put(name, translateText(value, env.getLine(name))));
  }

  private static List<String> listJavaArguments(Block config) {
    List<String> arguments = new ArrayList<>(List.of("java"));
    arguments.addAll(config.listTexts("jvm_options"));
    config.listTexts("class_path").forEach(path -> arguments.addAll(List.of("-cp", path)));
    config.listTexts("jar_path").forEach(path -> arguments.addAll(List.of("-jar", path)));
    arguments.addAll(config.listTexts("class"));
    return arguments;
  }

  private void addArguments(String field, List<String> arguments, int line) {
    arguments.forEach(
        argument -> command.withArrayProperty(field).add(translateText(argument, line)));
  }

  /**
   * A container's working directory is not "/" in Tiller, and the shared directory is elsewhere.
   */
  private String translateText(String text, int line) {
    String translated = SHARED_PATH.matcher(text).replaceAll("\\${TILLER_TASK_DIR}/alloc/");
    if (NomadGroup.isContainer(task)) {
      translated = RELATIVE_PATH.matcher(translated).replaceAll("/$1/");
    }
    if (!translated.equals(text)) {
      findings.addNote(
          line,
          "\"%s\" became \"%s\"; restore it if it names no file of the task",
          text,
          translated);
    }
    TaskDirectories.reportLiteralPaths(task, translated, line, findings);
    return variables.translate(translated, line);
  }

  /**
   * Nomad looks for a process's program in "local" and in the task's directory before PATH, and
   * makes it executable. Call this when {@code job} has all its files and artifacts.
   */
  void resolveProgram(ObjectNode job) {
    if (NomadGroup.isContainer(task) || !(command.get("command") instanceof ArrayNode arguments)) {
      return;
    }
    String program = arguments.get(0).asString();
    String relativePath = program.replaceFirst("^(\\$\\{TILLER_TASK_DIR}|\\.)/", "");
    boolean isSearched = !program.startsWith("/") && !program.startsWith("${");
    for (String path :
        isSearched ? List.of("local/" + relativePath, relativePath) : List.of(relativePath)) {
      boolean isFound =
          job.path("artifacts")
              .valueStream()
              .anyMatch(artifact -> path.equals(ArtifactConverter.findFilePath(artifact)));
      for (JsonNode file : job.path("files")) {
        if (file.path("path").asString().equals(path)) {
          ((ObjectNode) file).put("executable", true);
          isFound = true;
        }
      }
      if (isFound) {
        if (isSearched) {
          arguments.set(0, path.contains("/") ? path : "./" + path);
        }
        return;
      }
    }
    if (!program.startsWith("/")
        && job.path("artifacts")
            .valueStream()
            .anyMatch(artifact -> ArtifactConverter.findFilePath(artifact) == null)) {
      findings.addNote(
          task.getBlock("config").getLine("command"),
          "if an archive has %s, it must be executable there and named by its whole path: Tiller does not search local/",
          program);
    }
  }

  /** Converts the settings that all commands of a Tiller task share. {@code command} is the job. */
  void convertSharedSettings() {
    Block config = task.getBlock("config");
    String user = task.findText("user");
    if (user != null) {
      command.put("user", variables.translateConstant(user, task.getLine("user")));
      findings.addNote(
          task.getLine("user"),
          "start the workers with --allow-user %s",
          user.replaceFirst(":.*", ""));
    }
    if (!command.has("image")) {
      return;
    }
    for (String field : List.of("cap_add", "cap_drop")) {
      config.listTexts(field).forEach(name -> command.withArrayProperty(field).add(name));
    }
    for (Block auth : config.listBlocks("auth")) {
      auth.markRead();
      command.put("registry_secret", "registry-login");
      findings.addNote(
          auth.getLine(),
          "store the file that `skopeo login` writes with `tiller secret put registry-login`");
    }
  }
}
