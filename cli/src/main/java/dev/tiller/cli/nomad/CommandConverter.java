package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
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
    return variables.translate(
        NomadGroup.isContainer(task)
            ? RELATIVE_PATH.matcher(translated).replaceAll("/$1/")
            : translated,
        line);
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
