package dev.tiller.worker.supervisor.process;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Variable;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.sandbox.Sandbox;
import dev.tiller.worker.wire.ExecSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A task's environment variables, and the scripts that run a command with them. */
public final class TaskEnvironment {
  private static final Pattern NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");
  private static final Pattern REFERENCE = Pattern.compile("(\\$?)\\$\\{(" + NAME + ")}");

  private static final String OPTION_INDEX = "OPTIND";
  private static final String OPTION_INDEX_ALIAS = "TILLER_OPTIND";

  /** The kernel's usual limit for the arguments of a program. */
  private static final int MAX_EXPANSION_LENGTH = 2 << 20;

  private final Map<String, String> variables = new LinkedHashMap<>();

  /** {@code defaults} are the variables that the job may override. */
  public TaskEnvironment(
      TaskContext task, TaskCommand command, Map<String, String> defaults, Path workDirectory) {
    TaskLaunch launch = task.launch();
    ExecSettings settings = task.settings();
    variables.putAll(defaults);
    // The job's PATH or JAVA_TOOL_OPTIONS must not affect the unpacking of its artifacts.
    if (command.role() != TaskCommand.Role.ARTIFACT) {
      Iterables.concat(launch.getTemplate().getEnvList(), command.env())
          .forEach(variable -> variables.put(variable.getName(), variable.getValue()));
    }
    // The CLI reads this variable too, so a job may set it.
    variables.putIfAbsent("TILLER_NAMESPACE", Namespaces.getNamespace(launch.getJobName()));
    if (launch.getSlotCount() > 0) {
      variables.putIfAbsent("TILLER_COUNT", Integer.toString(launch.getSlotCount()));
    }
    variables.put("TILLER_JOB", Namespaces.getLocalName(launch.getJobName()));
    variables.put("TILLER_JOB_VERSION", Long.toString(launch.getJobVersion()));
    variables.put("TILLER_SLOT", Integer.toString(launch.getSlotIndex()));
    variables.put("TILLER_FENCING_TOKEN", Long.toString(launch.getTaskId()));
    variables.put("TILLER_WORKER", settings.getWorkerName());
    variables.put("TILLER_WORKER_ADDRESS", settings.getWorkerAddress());
    variables.put("TILLER_TASK_DIR", workDirectory.toString());
    List<String> portNames = launch.getTemplate().getResources().getPortNamesList();
    for (int index = 0; index < launch.getPortsCount(); index++) {
      String name = portNames.get(index).toUpperCase(Locale.ROOT).replace('-', '_');
      variables.put("TILLER_PORT_" + name, Integer.toString(task.getListeningPort(index)));
      variables.put("TILLER_HOST_PORT_" + name, Integer.toString(launch.getPorts(index)));
    }
  }

  /** Returns the values of the job's variables to which the name of the program refers. */
  static List<String> listProgramValues(TaskContext task, TaskCommand command) {
    List<String> names =
        REFERENCE
            .matcher(Iterables.getFirst(command.arguments(), ""))
            .results()
            .map(match -> match.group(2))
            .toList();
    return Stream.concat(task.getTemplate().getEnvList().stream(), command.env().stream())
        .filter(variable -> names.contains(variable.getName()))
        .map(Variable::getValue)
        .toList();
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
    return createScript(command, "");
  }

  private String createScript(List<String> command, String trap) throws IOException {
    return createPreamble(expandCommand(command)) + "echo\n" + trap + formatExec("</dev/null");
  }

  /** The same for a shell that {@link LaunchShell#waitForExec} observes. */
  public String createLaunchScript(List<String> command) throws IOException {
    return createScript(command, LaunchShell.EXEC_FAILURE_TRAP);
  }

  /** The same for {@link Sandbox#prepareExec}, without the empty line. */
  public String createExecScript(List<String> command) throws IOException {
    return createPreamble(command) + formatExec("<&3");
  }

  /** A shell interprets OPTIND, so env sets it, from a variable that no process list shows. */
  private String formatExec(String inputRedirection) {
    String prefix =
        variables.containsKey(OPTION_INDEX)
            ? "/usr/bin/env -S '-u %1$s %2$s=${%1$s}' ".formatted(OPTION_INDEX_ALIAS, OPTION_INDEX)
            : "";
    return "exec %s\"$@\" %s 3<&-\n".formatted(prefix, inputRedirection);
  }

  private String createPreamble(List<String> command) throws IOException {
    if (command.isEmpty()) {
      throw new IOException("command is empty");
    }
    if (variables.containsKey(OPTION_INDEX) && command.getFirst().contains("=")) {
      throw new IOException("with the variable OPTIND, the program's path cannot contain \"=\"");
    }
    var script = new StringBuilder();
    for (Map.Entry<String, String> variable : variables.entrySet()) {
      if (!NAME.matcher(variable.getKey()).matches()) {
        throw new IOException(
            "environment variable name \"%s\" does not match %s"
                .formatted(variable.getKey(), NAME));
      }
      String name = variable.getKey().equals(OPTION_INDEX) ? OPTION_INDEX_ALIAS : variable.getKey();
      script.append(formatExport(name, variable.getValue()));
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
    List<String> expanded = new ArrayList<>();
    int[] remainingLength = {MAX_EXPANSION_LENGTH};
    for (String argument : command) {
      expanded.add(
          REFERENCE
              .matcher(argument)
              .replaceAll(reference -> {
                if (remainingLength[0] < 0) {
                  return "";
                }
                String replacement = getReplacement(reference);
                remainingLength[0] -= replacement.length();
                return replacement;
              }));
    }
    if (remainingLength[0] < 0) {
      throw new IllegalArgumentException(
          "the variables in the command expand to more than %d characters"
              .formatted(MAX_EXPANSION_LENGTH));
    }
    ShellScripts.findScripts(command, expanded).stream()
        .forEach(index -> expanded.set(index, command.get(index)));
    return expanded;
  }

  private String getReplacement(MatchResult reference) {
    boolean escaped = !reference.group(1).isEmpty();
    return Matcher.quoteReplacement(
        escaped
            ? reference.group().substring(1)
            : variables.getOrDefault(reference.group(2), reference.group()));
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
