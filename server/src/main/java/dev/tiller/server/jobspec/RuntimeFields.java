package dev.tiller.server.jobspec;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static dev.tiller.server.jobspec.JobSpecFormatter.omitEmpty;

import com.google.common.base.Ascii;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinitionBuilder;
import dev.tiller.core.model.Artifact;
import dev.tiller.core.model.AuxiliaryCommand;
import dev.tiller.core.model.ImageReference;
import dev.tiller.core.model.LinuxCapabilities;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.core.model.TaskTemplate;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and formats what a task runs: its image, commands, user and artifacts. */
final class RuntimeFields {
  private static final int MAX_COMMAND_COUNT = 8;
  private static final int MAX_ARTIFACT_COUNT = 16;
  private static final Pattern USER =
      Pattern.compile("%1$s(:%1$s)?".formatted("[A-Za-z0-9_][A-Za-z0-9._-]{0,31}"));
  private static final Pattern URL = Pattern.compile("https?://[!-~]{1,4096}");
  private static final Pattern SHA256 = Pattern.compile("\\p{XDigit}{64}");

  private RuntimeFields() {}

  static void parseFields(JobDefinition job, TaskTemplate.Builder task) {
    task.setImage(parseImage("image", job.image()))
        .addAllCommand(parseOptionalCommand("command", job.command(), job.image()))
        .addAllCommand(TaskTemplateParser.parseArguments("args", job.args()))
        .setArgCount(job.args() == null ? 0 : job.args().size())
        .addAllCapAdd(parseCapabilities("cap_add", job.capAdd(), job))
        .addAllCapDrop(parseCapabilities("cap_drop", job.capDrop(), job))
        .addAllInitCommands(parseCommands("init", job.init()))
        .addAllSidecars(parseCommands("sidecars", job.sidecars()))
        .addAllArtifacts(
            Fields.parseList(
                "artifacts",
                job.artifacts(),
                MAX_ARTIFACT_COUNT,
                (field, artifact) -> parseArtifact(field, artifact, job.image() != null)));
    if (job.registrySecret() != null) {
      if (job.image() == null
          && Stream.concat(task.getInitCommandsList().stream(), task.getSidecarsList().stream())
              .allMatch(command -> command.getImage().isEmpty())) {
        throw new InvalidFieldException("registry_secret", "requires an image");
      }
      task.setRegistrySecret(Fields.parseName("registry_secret", job.registrySecret()));
    }
    if (job.user() != null) {
      task.setUser(
          Fields.requireMatch(
              "user", job.user(), USER, "USER or USER:GROUP, each a name or number"));
    }
  }

  static void formatFields(TaskTemplate task, JobDefinitionBuilder job) {
    job.image(emptyToNull(task.getImage()))
        .registrySecret(emptyToNull(task.getRegistrySecret()))
        .command(formatCommand(task.getCommandList(), task.getArgCount()))
        .args(formatArgs(task.getCommandList(), task.getArgCount()))
        .capAdd(omitEmpty(task.getCapAddList()))
        .capDrop(omitEmpty(task.getCapDropList()))
        .user(emptyToNull(task.getUser()))
        .init(formatCommands(task.getInitCommandsList()))
        .sidecars(formatCommands(task.getSidecarsList()))
        .artifacts(
            omitEmpty(
                task.getArtifactsList().stream()
                    .map(artifact ->
                        new JobDefinition.Artifact(
                            artifact.getUrl(),
                            artifact.getSha256(),
                            emptyToNull(artifact.getPath())))
                    .toList()));
  }

  private static @Nullable List<String> formatCommand(List<String> command, int argCount) {
    return omitEmpty(command.subList(0, Math.max(0, command.size() - argCount)));
  }

  private static @Nullable List<String> formatArgs(List<String> command, int argCount) {
    return omitEmpty(command.subList(Math.max(0, command.size() - argCount), command.size()));
  }

  private static List<String> parseCapabilities(
      String field, @Nullable List<String> names, JobDefinition job) {
    return Fields.parseSet(
        field,
        names,
        64,
        (path, text) -> {
          String name = LinuxCapabilities.findName(text);
          if (job.image() == null) {
            throw new InvalidFieldException(field, "requires an image");
          } else if (field.equals("cap_drop") && text.equalsIgnoreCase(LinuxCapabilities.ALL)) {
            return LinuxCapabilities.ALL;
          } else if (name == null) {
            throw new InvalidFieldException(
                path, "expected a Linux capability such as SYS_PTRACE, found " + quoteValue(text));
          }
          return name;
        });
  }

  private static String parseImage(String field, @Nullable String image) {
    try {
      return image == null ? "" : ImageReference.parse(image).toString();
    } catch (IllegalArgumentException invalid) {
      throw new InvalidFieldException(field, invalid.getMessage() + ", found " + quoteValue(image));
    }
  }

  private static List<String> parseOptionalCommand(
      String field, @Nullable List<String> command, @Nullable String image) {
    return command == null && image != null
        ? List.of()
        : TaskTemplateParser.parseCommand(field, command);
  }

  private static List<AuxiliaryCommand> parseCommands(
      String field, @Nullable List<JobDefinition.Command> definitions) {
    List<AuxiliaryCommand> commands =
        Fields.parseList(
            field,
            definitions,
            MAX_COMMAND_COUNT,
            (path, command) ->
                AuxiliaryCommand.newBuilder()
                    .setName(Fields.parseName(path + ".name", command.name()))
                    .setImage(parseImage(path + ".image", command.image()))
                    .addAllCommand(
                        parseOptionalCommand(path + ".command", command.command(), command.image()))
                    .addAllCommand(
                        TaskTemplateParser.parseArguments(path + ".args", command.args()))
                    .setArgCount(command.args() == null ? 0 : command.args().size())
                    .addAllEnv(TaskTemplateParser.parseEnv(path + ".env", command.env()))
                    .build());
    Set<String> names = new HashSet<>();
    for (AuxiliaryCommand command : commands) {
      if (!names.add(command.getName())) {
        throw new InvalidFieldException(
            appendIndex(field, names.size()) + ".name",
            "repeats the name " + quoteValue(command.getName()));
      }
    }
    return commands;
  }

  private static @Nullable List<JobDefinition.Command> formatCommands(
      List<AuxiliaryCommand> commands) {
    return omitEmpty(
        commands.stream()
            .map(command ->
                new JobDefinition.Command(
                    command.getName(),
                    emptyToNull(command.getImage()),
                    formatCommand(command.getCommandList(), command.getArgCount()),
                    JobSpecFormatter.formatEnv(command.getEnvList()),
                    formatArgs(command.getCommandList(), command.getArgCount())))
            .toList());
  }

  private static Artifact parseArtifact(
      String field, JobDefinition.Artifact artifact, boolean hasImage) {
    String url = Fields.requireMatch(field + ".url", artifact.url(), URL, "an http or https URL");
    String urlPath;
    try {
      urlPath = new URI(url).getPath();
    } catch (URISyntaxException invalid) {
      throw new InvalidFieldException(field + ".url", "is no URL: " + invalid.getReason());
    }
    String path =
        artifact.path() == null || artifact.path().matches(hasImage ? "(\\.|/task)/?" : "\\./?")
            ? ""
            : artifact.path();
    boolean isDirectory = path.isEmpty() || path.endsWith("/");
    if (!path.isEmpty()) {
      String name = isDirectory ? path.substring(0, path.length() - 1) : path;
      path = MountFields.parsePath(field + ".path", name, hasImage) + (isDirectory ? "/" : "");
    }
    if (isDirectory
        && !TaskPaths.isValidRelativePath(urlPath.substring(urlPath.lastIndexOf('/') + 1))) {
      throw new InvalidFieldException(
          field + ".path", "must name the file, since the URL does not");
    }
    return Artifact.newBuilder()
        .setUrl(url)
        .setSha256(
            Ascii.toLowerCase(
                Fields.requireMatch(
                    field + ".sha256", artifact.sha256(), SHA256, "64 hexadecimal digits")))
        .setPath(path)
        .build();
  }
}
