package dev.tiller.cli.nomad;

import dev.tiller.cli.nomad.syntax.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** An env file applies to one task in Nomad, and overrides the env of all commands in Tiller. */
final class EnvConflicts {
  private static final Pattern ASSIGNMENT =
      Pattern.compile("\\s*(?:export\\s+)?([\\w.-]+)\\s*=\\s*([\"']?)(.*?)\\2\\s*");

  private record Variable(String taskName, String name, String value, int line) {
    boolean conflictsWith(Variable other) {
      return name.equals(other.name)
          && !taskName.equals(other.taskName)
          && !value.equals(other.value);
    }
  }

  private final List<Variable> fileVariables = new ArrayList<>();
  private final List<Variable> envVariables = new ArrayList<>();

  void addFile(Block task, String text, int line) {
    text.lines()
        .map(ASSIGNMENT::matcher)
        .filter(match -> match.matches())
        .forEach(match ->
            fileVariables.add(new Variable(task.getLabel(), match.group(1), match.group(3), line)));
  }

  void addEnv(Block task, JsonNode env) {
    env.forEachEntry((name, value) ->
        envVariables.add(new Variable(task.getLabel(), name, value.asString(), task.getLine())));
  }

  void reportConflicts(Findings findings) {
    List<Variable> overriddenVariables = new ArrayList<>(envVariables);
    for (Variable variable : fileVariables) {
      overriddenVariables.stream()
          .filter(variable::conflictsWith)
          .findFirst()
          .ifPresent(other ->
              findings.addUnsupported(
                  variable.line,
                  "%s differs in the task %s, and all commands share an env file: move it to env",
                  variable.name,
                  other.taskName));
      overriddenVariables.add(variable);
    }
  }
}
