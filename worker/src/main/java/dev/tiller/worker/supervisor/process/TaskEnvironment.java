package dev.tiller.worker.supervisor.process;

import static dev.tiller.core.model.VariableReferences.NAME;
import static dev.tiller.core.model.VariableReferences.REFERENCE;
import static dev.tiller.core.model.VariableReferences.SHELL_NAME;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.tiller.core.model.Device;
import dev.tiller.core.model.EnvFile;
import dev.tiller.core.model.InlineFile;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import dev.tiller.worker.wire.ExecSettings;
import dev.tiller.worker.wire.NvidiaGpu;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A task's environment variables, and the scripts that run a command with them. */
public final class TaskEnvironment {
  private static final String ALIAS_PREFIX = "TILLER_ALIAS_";
  private static final String ENV_PROGRAM = "/usr/bin/env";

  /** The variables that dash or bash, either of which may be /bin/sh, refuses or changes. */
  private static final Pattern SPECIAL_NAME =
      Pattern.compile(
          "_|BASH.*|COMP_.*|DIRSTACK|EPOCH(REALTIME|SECONDS)|E?UID|EXECIGNORE|FUNCNAME|GROUPS|HIST.*"
              + "|LINENO|OPTIND|PIPESTATUS|PPID|S?RANDOM|SECONDS|SHELLOPTS|SHLVL");

  private final Map<String, String> variables = new LinkedHashMap<>();

  /** {@code defaults} are the variables that the job may override. */
  public TaskEnvironment(
      TaskContext task, TaskCommand command, Map<String, String> defaults, Path workDirectory) {
    // The job's PATH or JAVA_TOOL_OPTIONS must not affect the unpacking of its artifacts.
    this(
        task,
        command.role() == TaskCommand.Role.ARTIFACT ? List.of() : listJobVariables(task, command),
        defaults,
        workDirectory);
  }

  TaskEnvironment(
      TaskContext task,
      List<Variable> jobVariables,
      Map<String, String> defaults,
      Path workDirectory) {
    TaskLaunch launch = task.launch();
    ExecSettings settings = task.settings();
    variables.putAll(defaults);
    Map<String, String> unexpanded = new LinkedHashMap<>();
    for (Variable variable : jobVariables) {
      unexpanded.remove(variable.getName());
      (variable.getHasReferences() ? unexpanded : variables)
          .put(variable.getName(), variable.getValue());
    }
    // The CLI reads this variable too, so a job may set it.
    variables.putIfAbsent("TILLER_NAMESPACE", Namespaces.getNamespace(launch.getJobName()));
    variables.putIfAbsent("TILLER_DATACENTER", settings.getDatacenter());
    if (launch.getSlotCount() > 0) {
      variables.putIfAbsent("TILLER_COUNT", Integer.toString(launch.getSlotCount()));
    }
    Map<String, String> fixed = new LinkedHashMap<>();
    fixed.put("TILLER_JOB", Namespaces.getLocalName(launch.getJobName()));
    fixed.put("TILLER_JOB_VERSION", Long.toString(launch.getJobVersion()));
    fixed.put("TILLER_SLOT", Integer.toString(launch.getSlotIndex()));
    fixed.put("TILLER_FENCING_TOKEN", Long.toString(launch.getTaskId()));
    fixed.put("TILLER_WORKER", settings.getWorkerName());
    fixed.put("TILLER_WORKER_ADDRESS", settings.getWorkerAddress());
    fixed.put("TILLER_TASK_DIR", workDirectory.toString());
    List<String> portNames = launch.getTemplate().getResources().getPortNamesList();
    for (int index = 0; index < launch.getPortsCount(); index++) {
      String name = portNames.get(index).toUpperCase(Locale.ROOT).replace('-', '_');
      fixed.put("TILLER_PORT_" + name, Integer.toString(task.getListeningPort(index)));
      fixed.put("TILLER_HOST_PORT_" + name, Integer.toString(launch.getPorts(index)));
    }
    for (Device device : launch.getDevicesList()) {
      fixed.merge(
          "TILLER_DEVICE_" + device.getKind().toUpperCase(Locale.ROOT),
          device.getPath(),
          TaskEnvironment::joinValues);
      NvidiaGpu gpu = settings.getNvidiaGpusMap().get(device.getPath());
      if (gpu != null) {
        fixed.merge("CUDA_VISIBLE_DEVICES", gpu.getUuid(), TaskEnvironment::joinValues);
      }
    }
    variables.putAll(fixed);
    unexpanded.keySet().removeAll(fixed.keySet());
    new VariableExpander("env").expandVariables(unexpanded, variables);
  }

  private static String joinValues(String first, String second) {
    return first + "," + second;
  }

  /** A later variable replaces an earlier one. */
  private static List<Variable> listJobVariables(TaskContext task, TaskCommand command) {
    List<Variable> variables = new ArrayList<>(task.getTemplate().getEnvList());
    var fileVariables = new FileVariables(task);
    for (InlineFile file : task.getTemplate().getFilesList()) {
      if (file.getEnv()) {
        String content = fileVariables.insertValues(file).getContent();
        try {
          EnvFile.parseVariables(content)
              .forEach((name, value) ->
                  variables.add(Variable.newBuilder().setName(name).setValue(value).build()));
        } catch (IllegalArgumentException invalid) {
          throw new IllegalArgumentException(
              "env file %s: %s".formatted(file.getPath(), invalid.getMessage()), invalid);
        }
      }
    }
    task.getTemplate().getEnvList().stream()
        .filter(Variable::getIsArgument)
        .forEach(variables::add);
    variables.addAll(command.env());
    return variables;
  }

  /** Returns the values of the job's variables to which the name of the program refers. */
  static List<String> listProgramValues(TaskContext task, TaskCommand command) {
    Map<String, Variable> unvisited = new HashMap<>();
    listJobVariables(task, command)
        .forEach(variable -> unvisited.put(variable.getName(), variable));
    List<String> texts = new ArrayList<>(List.of(Iterables.getFirst(command.arguments(), "")));
    List<String> values = new ArrayList<>();
    while (!texts.isEmpty()) {
      for (MatchResult match : REFERENCE.matcher(texts.removeLast()).results().toList()) {
        Variable variable = unvisited.remove(match.group(2));
        if (variable != null && variable.getHasReferences()) {
          texts.add(variable.getValue());
          Splitter.on(REFERENCE).omitEmptyStrings().split(variable.getValue()).forEach(values::add);
        } else if (variable != null) {
          values.add(variable.getValue());
        }
      }
    }
    return values;
  }

  public Map<String, String> getVariables() {
    return Collections.unmodifiableMap(variables);
  }

  /**
   * Returns a POSIX shell script that prints an empty line and then becomes {@code command}. The
   * unprivileged shell reads it from standard input, so that no privileged program runs with the
   * job's variables and no value appears in a process list.
   */
  public String createScript(List<String> command) throws IOException {
    return createScript(command, "", ENV_PROGRAM);
  }

  private String createScript(List<String> command, String trap, String envProgram)
      throws IOException {
    return createPreamble(expandCommand(command))
        + "echo\n"
        + trap
        + formatExec(envProgram, "</dev/null");
  }

  /** The same for a shell that {@link LaunchShell#waitForExec} observes. */
  public String createLaunchScript(List<String> command) throws IOException {
    return createScript(command, LaunchShell.EXEC_FAILURE_TRAP, LaunchShell.ENV_PROGRAM);
  }

  /** The same for {@link Sandbox#prepareExec}, without the empty line. */
  public String createExecScript(List<String> command) throws IOException {
    return createPreamble(command) + formatExec(ENV_PROGRAM, "<&3");
  }

  /** A shell interprets some names, and drops those with dots. */
  private List<String> listAliasedNames() {
    return variables.keySet().stream()
        .filter(name -> SPECIAL_NAME.matcher(name).matches() || !SHELL_NAME.matcher(name).matches())
        .sorted()
        .toList();
  }

  /** env sets the variables that the shell cannot, from aliases that no process list shows. */
  private String formatExec(String envProgram, String inputRedirection) {
    List<String> names = listAliasedNames();
    var options = new StringBuilder();
    var assignments = new StringBuilder();
    for (int index = 0; index < names.size(); index++) {
      options.append("-u ").append(ALIAS_PREFIX).append(index).append(' ');
      assignments.append(" %s=${%s%d}".formatted(names.get(index), ALIAS_PREFIX, index));
    }
    String prefix =
        names.isEmpty() ? "" : "%s -S '%s%s' ".formatted(envProgram, options, assignments);
    return "exec %s\"$@\" %s 3<&-\n".formatted(prefix, inputRedirection);
  }

  private String createPreamble(List<String> command) throws IOException {
    if (command.isEmpty()) {
      throw new IOException("command is empty");
    }
    List<String> aliasedNames = listAliasedNames();
    if (!aliasedNames.isEmpty() && command.getFirst().contains("=")) {
      throw new IOException(
          "with the variable %s, the program's path cannot contain \"=\""
              .formatted(aliasedNames.getFirst()));
    }
    var script = new StringBuilder();
    for (Map.Entry<String, String> variable : variables.entrySet()) {
      String name = variable.getKey();
      int aliasIndex = Collections.binarySearch(aliasedNames, name);
      if (aliasIndex >= 0 && !NAME.matcher(name).matches()) {
        throw new IOException(
            "environment variable name \"%s\" does not match %s".formatted(name, NAME));
      }
      script.append(
          formatExport(aliasIndex < 0 ? name : ALIAS_PREFIX + aliasIndex, variable.getValue()));
    }
    script.append("cd \"$TILLER_TASK_DIR\" || exit\nunset OLDPWD\n");
    // The change of directory has overwritten these.
    for (String name : List.of("PWD", "OLDPWD")) {
      String value = variables.get(name);
      if (value != null) {
        script.append(formatExport(name, value));
      }
    }
    script.append("set --");
    for (String argument : command) {
      script.append(' ').append(quoteWord(argument));
    }
    return script
        .append(
            """

            case $1 in */*) [ -f "$1" ] && [ -x "$1" ] ;; *) command -v -- "$1" >/dev/null ;; esac ||
              { printf '%s: not found, or not executable by the task user\\n' "$1" >&2; exit 127; }
            """)
        .toString();
  }

  /**
   * Replaces each {@code ${NAME}} of a defined variable. A shell's script is left to the shell,
   * which has the same variables and does not parse their values as code.
   */
  public List<String> expandCommand(List<String> command) {
    return expandArguments(List.of(), command);
  }

  /** The same for the {@code arguments} of an image's {@code entrypoint}, which stays as it is. */
  public List<String> expandArguments(List<String> entrypoint, List<String> arguments) {
    List<String> command = new ArrayList<>(entrypoint);
    command.addAll(arguments);
    List<String> expanded = new ArrayList<>(entrypoint);
    var expander = new VariableExpander("the command");
    arguments.forEach(argument -> expanded.add(expander.expandText(argument, variables::get)));
    ShellScripts.findScripts(command, expanded).stream()
        .forEach(index -> expanded.set(index, command.get(index)));
    return expanded;
  }

  private static String formatExport(String name, String value) throws IOException {
    return "export %s=%s\n".formatted(name, quoteWord(value));
  }

  private static String quoteWord(String text) throws IOException {
    if (text.indexOf('\0') >= 0) {
      throw new IOException("an argument or environment variable contains a NUL character");
    }
    return "'" + text.replace("'", "'\\''") + "'";
  }
}
