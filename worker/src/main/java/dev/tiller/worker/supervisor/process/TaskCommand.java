package dev.tiller.worker.supervisor.process;

import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import java.util.ArrayList;
import java.util.List;

/**
 * One command of a task.
 *
 * @param name unique among the task's commands of this role
 * @param image empty for a command on the worker's own file system
 * @param user empty for the default
 * @param arguments empty for the image's own command
 * @param usesEntrypoint whether the arguments follow the image's entrypoint
 * @param env added to the task's variables
 */
public record TaskCommand(
    Role role,
    String name,
    String image,
    String user,
    List<String> arguments,
    boolean usesEntrypoint,
    List<Variable> env) {
  public enum Role {
    ARTIFACT,
    INIT,
    SIDECAR,
    MAIN
  }

  /**
   * Returns the commands of the job file, in the order of their starts. The last is the main one.
   */
  public static List<TaskCommand> listCommands(TaskTemplate task) {
    List<TaskCommand> commands = new ArrayList<>();
    task.getInitCommandsList().forEach(init -> commands.add(convert(Role.INIT, init, task)));
    task.getSidecarsList().forEach(sidecar -> commands.add(convert(Role.SIDECAR, sidecar, task)));
    commands.add(
        new TaskCommand(
            Role.MAIN,
            "command",
            task.getImage(),
            task.getUser(),
            task.getCommandList(),
            task.getCommandCount() == task.getArgCount(),
            List.of()));
    return commands;
  }

  /** Returns the prefix of a message about this command. */
  public String getMessagePrefix() {
    return switch (role) {
      case ARTIFACT -> "artifacts: ";
      case INIT -> "init command %s: ".formatted(name);
      case SIDECAR -> "sidecar %s: ".formatted(name);
      case MAIN -> "";
    };
  }

  private static TaskCommand convert(Role role, AuxiliaryCommand command, TaskTemplate task) {
    boolean hasOwnImage = !command.getImage().isEmpty();
    return new TaskCommand(
        role,
        command.getName(),
        hasOwnImage ? command.getImage() : task.getImage(),
        hasOwnImage ? "" : task.getUser(),
        command.getCommandList(),
        command.getCommandCount() == command.getArgCount(),
        command.getEnvList());
  }
}
