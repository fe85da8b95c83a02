package dev.tiller.cli;

import static java.util.Objects.requireNonNull;

import dev.tiller.cli.admin.AuditCommand;
import dev.tiller.cli.admin.ClusterCommands;
import dev.tiller.cli.admin.NamespaceCommands;
import dev.tiller.cli.admin.ResourceCommands;
import dev.tiller.cli.admin.SecretCommands;
import dev.tiller.cli.admin.ServerCommand;
import dev.tiller.cli.admin.TokenCommands;
import dev.tiller.cli.admin.WorkerCommands;
import dev.tiller.cli.dev.DevCommand;
import dev.tiller.cli.dev.TrainCommand;
import dev.tiller.cli.job.EventsCommand;
import dev.tiller.cli.job.JobCommands;
import dev.tiller.cli.job.TaskCommands;
import dev.tiller.cli.job.VolumeCommands;
import dev.tiller.cli.login.LoginCommand;
import dev.tiller.cli.login.LogoutCommand;
import dev.tiller.cli.login.ProviderCommands;
import dev.tiller.cli.release.ApplyCommand;
import dev.tiller.cli.release.ReleaseCommands;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Formats;
import dev.tiller.client.ClientPreloader;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.TaskState;
import dev.tiller.client.model.TokenRole;
import dev.tiller.client.model.WorkerStatus;
import java.io.PrintWriter;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code tiller} command. */
@Command(
    name = "tiller",
    description = "Schedules jobs on a cluster of workers.",
    versionProvider = TillerCommand.ManifestVersion.class,
    synopsisSubcommandLabel = "COMMAND")
public final class TillerCommand {
  private static final List<Class<?>> COMMAND_CLASSES =
      List.of(
          ApplyCommand.class,
          ReleaseCommands.class,
          JobCommands.class,
          TaskCommands.class,
          VolumeCommands.class,
          EventsCommand.class,
          AuditCommand.class,
          NamespaceCommands.class,
          ResourceCommands.class,
          WorkerCommands.class,
          ClusterCommands.class,
          SecretCommands.class,
          TokenCommands.class,
          LoginCommand.class,
          LogoutCommand.class,
          ProviderCommands.class,
          ServerCommand.class,
          DevCommand.class,
          TrainCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  private TillerCommand() {}

  public static void main(String[] arguments) {
    String addresses = System.getenv("TILLER_ADDR");
    if (addresses != null && Boolean.getBoolean("tiller.preloadClient")) {
      ClientPreloader.startPreloading(
          addresses.contains("https:"), new ClientOptions().getCaFile());
    }
    System.exit(executeCommand(arguments));
  }

  static int executeCommand(String... arguments) {
    return createCommandLine(arguments).execute(arguments);
  }

  /** Models only the command that {@code arguments} names, because picocli takes long over all. */
  private static CommandLine createCommandLine(String... arguments) {
    var root = new CommandLine(new TillerCommand());
    for (Class<?> commandClass : selectCommands(COMMAND_CLASSES, arguments, 0)) {
      var group = new CommandLine(commandClass);
      root.addSubcommand(group);
      List<Method> methods =
          CommandLine.getCommandMethods(commandClass, null).stream()
              .sorted(Comparator.comparing(TillerCommand::getCommandName))
              .toList();
      for (Method method : selectCommands(methods, arguments, 1)) {
        group.addSubcommand(new CommandLine(method));
      }
    }
    return root

        // The names of child jobs contain '@', and a parameter's value may start with it.
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .registerConverter(Duration.class, Formats::parseDuration)
        .registerConverter(JobStatus.class, text -> Formats.parseEnum(JobStatus.class, text))
        .registerConverter(JobType.class, text -> Formats.parseEnum(JobType.class, text))
        .registerConverter(TaskState.class, text -> Formats.parseEnum(TaskState.class, text))
        .registerConverter(TokenRole.class, text -> Formats.parseEnum(TokenRole.class, text))
        .registerConverter(WorkerStatus.class, text -> Formats.parseEnum(WorkerStatus.class, text))
        .setParameterExceptionHandler(TillerCommand::reportUsageError)
        .setExecutionExceptionHandler((failure, _, _) -> Failures.reportFailure(failure));
  }

  /** Returns the command named {@code arguments[index]} if there is one, and otherwise all. */
  private static <T extends AnnotatedElement> List<T> selectCommands(
      List<T> commands, String[] arguments, int index) {
    List<T> matches =
        commands.stream()
            .filter(command ->
                index < arguments.length && getCommandName(command).equals(arguments[index]))
            .toList();
    return matches.isEmpty() ? commands : matches;
  }

  private static String getCommandName(AnnotatedElement command) {
    return requireNonNull(command.getAnnotation(Command.class)).name();
  }

  @Command(name = "completion", description = "Print the completion script for bash and zsh.")
  void printCompletionScript() {
    System.out.print(AutoComplete.bash("tiller", createCommandLine()));
  }

  private static int reportUsageError(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    if (command.getCommand() instanceof ApplyCommand) {
      ApplyCommand.printUsageFailure(List.of(arguments));
    }
    PrintWriter error = command.getErr();
    error.println("tiller: " + failure.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(failure, error);
    if (command.getSubcommands().isEmpty()) {
      error.printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(error);
    }
    return ExitCodes.USAGE;
  }

  static final class ManifestVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"tiller " + TillerCommand.class.getPackage().getImplementationVersion()};
    }
  }
}
