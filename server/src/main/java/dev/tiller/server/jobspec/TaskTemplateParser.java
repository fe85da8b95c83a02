package dev.tiller.server.jobspec;

import static dev.tiller.client.json.InvalidFieldException.appendField;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static dev.tiller.server.jobspec.Units.DAY;
import static dev.tiller.server.jobspec.Units.HOUR;
import static dev.tiller.server.jobspec.Units.SECOND;
import static dev.tiller.server.jobspec.Units.parseDuration;
import static java.util.Objects.requireNonNullElse;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDefinition.HealthCheckType;
import dev.tiller.client.model.JobType;
import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.HealthCheck;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.TaskPaths;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.VariableReferences;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the fields of a job that describe one task. */
public final class TaskTemplateParser {
  static final int MAX_VARIABLE_COUNT = 256;

  private static final int MAX_IDENTITY_COUNT = 4;
  private static final int MAX_ARGUMENT_BYTES = 64 << 10;
  private static final Set<String> RESERVED_VARIABLES =
      Set.of("TILLER_JOB", "TILLER_SLOT", "TILLER_WORKER", "TILLER_FENCING_TOKEN");
  private static final Pattern HTTP_PATH =
      Pattern.compile("/(?:[A-Za-z0-9._~!$&'()*+,;=:@/?-]|%\\p{XDigit}{2}){0,255}");
  private static final List<String> STOP_SIGNALS =
      List.of("SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGUSR2", "SIGKILL");

  private TaskTemplateParser() {}

  static TaskTemplate parseTask(JobDefinition job) {
    Resources resources = ResourceFields.parseResources(job);
    TaskTemplate.Builder task =
        TaskTemplate.newBuilder()
            .addAllEnv(parseEnv("env", job.env()))
            .addAllSecrets(InputParser.parseSecrets(job))
            .setResources(resources)
            .setLeaseMs(
                (int)
                    parseDuration(
                        "lease",
                        job.lease(),
                        Leases.DEFAULT_LEASE_MILLIS,
                        Leases.MIN_LEASE_MILLIS,
                        Leases.MAX_LEASE_MILLIS))
            .addAllFiles(parseFiles(job))
            .setStopSignal(parseStopSignal(job.stopSignal()))
            .setStopTimeoutMs(
                (int) parseDuration("stop_timeout", job.stopTimeout(), 10 * SECOND, 0, HOUR))
            .setTimeoutMs(parseDuration("timeout", job.timeout(), 0, 0, 365 * DAY));
    int identityCount = 0;
    for (int index = 0; index < task.getFilesCount(); index++) {
      identityCount += task.getFiles(index).hasIdentity() ? 1 : 0;
    }
    if (identityCount > MAX_IDENTITY_COUNT) {
      throw new InvalidFieldException(
          "files", "at most %d can have an identity".formatted(MAX_IDENTITY_COUNT));
    }
    task.setHasIdentity(identityCount > 0);
    RuntimeFields.parseFields(job, task);
    VolumeFields.parseVolumes(job, task);
    MountFields.checkConflicts(task);
    if (job.healthCheck() != null) {
      task.setHealthCheck(parseHealthCheck(job.healthCheck(), resources.getPortNamesList()));
    }
    return task.build();
  }

  /** Like {@link #parseVariables}, for values that may refer to other variables. */
  static List<Variable> parseEnv(String field, @Nullable Map<String, String> values) {
    List<Variable> variables = parseVariables(field, values);
    if (!variables.isEmpty()) {
      variables.replaceAll(VariableReferences::parseVariable);
    }
    return variables;
  }

  /** Returns environment variables, sorted by name. */
  public static List<Variable> parseVariables(String field, @Nullable Map<String, String> values) {
    if (values == null) {
      return List.of();
    }
    Fields.requireSize(field, values.size(), MAX_VARIABLE_COUNT);
    List<Variable> variables = new ArrayList<>(values.size());
    new TreeMap<>(values)
        .forEach((name, value) -> {
          String path = appendField(field, name);
          variables.add(
              Variable.newBuilder()
                  .setName(parseVariableName(path, name))
                  .setValueBytes(Fields.encodeText(path, value, MAX_ARGUMENT_BYTES))
                  .build());
        });
    return variables;
  }

  /** A dispatch adds its variables after the job's placement has been derived from its fields. */
  static String parseParameterName(String field, String name) {
    return Fields.requireMatch(
        field,
        parseVariableName(field, name),
        VariableReferences.SHELL_NAME,
        "a variable name of letters, digits and '_' that starts with no digit");
  }

  private static String parseVariableName(String field, String name) {
    if (RESERVED_VARIABLES.contains(name)
        || name.startsWith("TILLER_PORT_")
        || name.startsWith("TILLER_HOST_PORT_")) {
      throw new InvalidFieldException(field, "%s is set by Tiller".formatted(quoteValue(name)));
    }
    return Fields.requireMatch(
        field,
        name,
        VariableReferences.NAME,
        "a variable name of letters, digits, '_', '.' and '-' that starts with a letter or '_'");
  }

  static List<String> parseCommand(String field, @Nullable List<String> command) {
    List<String> arguments = parseArguments(field, Fields.requirePresent(field, command));
    if (arguments.isEmpty() || arguments.getFirst().isBlank()) {
      throw new InvalidFieldException(field, "must start with the program to run");
    }
    return arguments;
  }

  static List<String> parseArguments(String field, @Nullable List<String> arguments) {
    return Fields.parseList(
        field,
        arguments,
        1024,
        (path, argument) -> Fields.parseText(path, argument, MAX_ARGUMENT_BYTES));
  }

  private static String parseStopSignal(@Nullable String text) {
    String name = text == null ? "SIGTERM" : text.toUpperCase(Locale.ROOT);
    String signal = name.startsWith("SIG") ? name : "SIG" + name;
    if (!STOP_SIGNALS.contains(signal)) {
      throw new InvalidFieldException(
          "stop_signal",
          "expected one of %s, found %s"
              .formatted(String.join(", ", STOP_SIGNALS), quoteValue(text)));
    }
    return signal;
  }

  private static List<InlineFile> parseFiles(JobDefinition job) {
    List<InlineFile> files =
        Fields.parseList("files", job.files(), 64, (field, file) -> parseFile(field, file, job));
    for (int index = 1; index < files.size(); index++) {
      for (InlineFile earlier : files.subList(0, index)) {
        if (TaskPaths.arePathsNested(files.get(index).getPath(), earlier.getPath())) {
          throw new InvalidFieldException(
              appendIndex("files", index) + ".path",
              "conflicts with the file " + quoteValue(earlier.getPath()));
        }
      }
    }
    return files.size() < 2
        ? files
        : files.stream().sorted(Comparator.comparing(InlineFile::getPath)).toList();
  }

  static String parseRelativePath(String field, @Nullable String text) {
    String value = Fields.parseText(field, Fields.requirePresent(field, text), 255);
    String path = value.startsWith("./") ? value.substring(2) : value;
    if (!TaskPaths.isValidRelativePath(path)) {
      throw new InvalidFieldException(
          field,
          "expected a path inside the task's directory, such as config/app.yaml, found "
              + quoteValue(path));
    }
    return path;
  }

  private static InlineFile parseFile(
      String field, JobDefinition.InlineFile file, JobDefinition job) {
    boolean isEnvFile = requireNonNullElse(file.env(), false);
    if (isEnvFile && file.content() != null) {
      try {
        EnvFile.parseVariables(file.content())
            .keySet()
            .forEach(name -> parseVariableName(field + ".content", name));
      } catch (IllegalArgumentException invalid) {
        throw new InvalidFieldException(field + ".content", String.valueOf(invalid.getMessage()));
      }
    }
    return InputParser.parseContent(field, file, job.type() == JobType.BATCH)
        .setPath(MountFields.parsePath(field + ".path", file.path(), job.image() != null))
        .setEnv(isEnvFile)
        .setExecutable(requireNonNullElse(file.executable(), false))
        .build();
  }

  private static HealthCheck parseHealthCheck(
      JobDefinition.HealthCheck check, List<String> portNames) {
    HealthCheckType type = Fields.requirePresent("health_check.type", check.type());
    HealthCheck.Builder builder =
        HealthCheck.newBuilder()
            .setKind(HealthCheck.Kind.valueOf(type.name()))
            .setIntervalMs(
                (int)
                    parseDuration("health_check.interval", check.interval(), 2 * SECOND, 100, HOUR))
            .setTimeoutMs(
                (int) parseDuration("health_check.timeout", check.timeout(), 2 * SECOND, 10, HOUR))
            .setStartPeriodMs(
                (int)
                    parseDuration(
                        "health_check.start_period", check.startPeriod(), 30 * SECOND, 0, DAY))
            .setFailureThreshold(
                Fields.parseInteger(
                    "health_check.failure_threshold", check.failureThreshold(), 3, 1, 1000));
    String unused = "does not apply to a check of type " + ApiJson.formatEnum(type);
    if (type == HealthCheckType.HTTP) {
      builder.setPath(
          Fields.requireMatch(
              "health_check.path",
              requireNonNullElse(check.path(), "/"),
              HTTP_PATH,
              "a URL path such as /health"));
    } else {
      Fields.requireAbsent("health_check.path", check.path(), unused);
    }
    if (type == HealthCheckType.COMMAND) {
      Fields.requireAbsent("health_check.port", check.port(), unused);
      return builder.addAllCommand(parseCommand("health_check.command", check.command())).build();
    }
    Fields.requireAbsent("health_check.command", check.command(), unused);
    String portName =
        check.port() == null && portNames.size() == 1 ? portNames.getFirst() : check.port();
    if (portName == null || !portNames.contains(portName)) {
      throw new InvalidFieldException(
          "health_check.port", "must name one of resources.ports " + portNames);
    }
    return builder.setPortName(portName).build();
  }
}
