package dev.tiller.worker.supervisor.process;

import static dev.tiller.worker.Launches.addVariable;
import static dev.tiller.worker.Launches.createLaunch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import dev.tiller.worker.supervisor.TaskContext;
import dev.tiller.worker.supervisor.WorkerDirectory;
import dev.tiller.worker.wire.ExecSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TaskEnvironmentTest {
  @Test
  void onlyDefinedVariablesAreExpandedAndOnlyOnce() {
    assertThat(
            createEnvironment("A", "${TILLER_JOB}\\1")
                .expandCommand(List.of("x${A}y", "$${A}", "${B}", "$${B}", "$A")))
        .containsExactly("x${TILLER_JOB}\\1y", "${A}", "${B}", "${B}", "$A");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PWD", "OLDPWD"})
  void variableThatTheShellMaintainsKeepsTheJobsValue(String name) throws Exception {
    String script = createEnvironment(name, "secret").createScript(List.of("printenv", name));

    Process shell = new ProcessBuilder("/bin/sh", "-c", script).redirectErrorStream(true).start();

    assertThat(shell.getInputStream()).hasContent("\nsecret\n");
  }

  @Test
  void everyVariableOfBashKeepsTheJobsValue() throws Exception {
    String names = Programs.runProgram(List.of("env", "-i", "bash", "-c", "compgen -v"));
    assertThat(names.lines()).contains("UID", "RANDOM");

    for (String name : names.lines().filter(name -> !name.equals("PATH")).toList()) {
      String script = createEnvironment(name, "1234").createScript(List.of("printenv", name));

      assertThat(Programs.runProgram(List.of("bash", "--posix", "-c", script)))
          .as(name)
          .isEqualTo("1234");
    }
  }

  @Test
  void failedExecOfBashIsNoStart(@TempDir Path directory) throws Exception {
    Path program = Files.writeString(directory.resolve("program"), "#!/absent\n");
    Files.setAttribute(program, "unix:mode", 0755);
    String script = createEnvironment("A", "").createLaunchScript(List.of("" + program));
    Path input = Files.writeString(directory.resolve("input"), script);

    Process shell =
        new ProcessBuilder("bash", "-c", "exec -a /bin/sh bash -s")
            .redirectInput(input.toFile())
            .start();

    assertThat(shell.getInputStream().read()).isEqualTo('\n');
    assertThat(LaunchShell.waitForExec(shell.pid())).contains(false);
    assertThat(shell.waitFor()).isNotZero();
  }

  @Test
  void valueNeverBecomesPartOfAShellScript() {
    TaskEnvironment environment = createEnvironment("A", "; exit");

    assertThat(environment.expandCommand(List.of("/bin/bash", "-ec", "echo ${A}", "${A}")))
        .containsExactly("/bin/bash", "-ec", "echo ${A}", "; exit");
    assertThat(environment.expandCommand(List.of("nice", "sh", "-c", "--", "echo ${A}")))
        .endsWith("echo ${A}");
    assertThat(environment.expandCommand(List.of("nginx", "-c", "${A}"))).endsWith("; exit");
    assertThat(environment.expandCommand(List.of("sh", "run.sh", "-c", "${A}"))).endsWith("; exit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bash -Eeuo pipefail -c",
        "bash -co pipefail",
        "bash -c -o pipefail",
        "bash -oo pipefail errexit -c",
        "bash -O extglob +O nullglob +x -c",
        "bash --norc --rcfile file --login -c",
        "bash -cE",
        "bash +c",
        "/usr/bin/bash-5.2 -c -",
        "rbash -c",
        "zsh --emulate sh -opipefail -c",
        "mksh -T tty -c",
        "ksh93",
        "busybox ash -c",
        "env B=1 timeout 5 /bin/dash -c",
        "sh -c $@ sh bash -c",
        "${SHELL} -c",
        "fish -d category --command",
        "fish -c true -c",
        "tcsh -f -c",
        "nu --commands",
        "pwsh -NoProfile -Command",
        "flock file -c"
      })
  void scriptIsFoundAfterAnyOptionsOfAnyShell(String prefix) {
    TaskEnvironment environment = createEnvironment("A", "; exit");
    List<String> command = new ArrayList<>(Splitter.on(' ').splitToList(prefix));
    command.add("echo \"${A}\"");

    assertThat(environment.expandCommand(command)).endsWith("echo \"${A}\"");
  }

  @Test
  void argumentsOfAScriptAreExpandedButNoEmbeddedScript() {
    TaskEnvironment environment = createEnvironment("A", "; exit");

    assertThat(environment.expandCommand(List.of("bash", "-o", "pipefail", "${A}.sh", "${A}")))
        .endsWith("; exit.sh", "; exit");
    assertThat(environment.expandCommand(List.of("bash", "-Eeuo", "pipefail", "-c", ":", "${A}")))
        .endsWith("; exit");
    assertThat(environment.expandCommand(List.of("env", "-S", "sh -ec 'echo ${A}'")))
        .endsWith("sh -ec 'echo ${A}'");
  }

  @Test
  void jobCannotOverrideItsFencingToken() {
    assertThat(
            createEnvironment("TILLER_FENCING_TOKEN", "999")
                .expandCommand(List.of("${TILLER_FENCING_TOKEN}")))
        .containsExactly("1");
  }

  @Test
  void invalidVariableNameIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> createEnvironment("A B", "").createScript(List.of("true")))
        .withMessageContaining("\"A B\"");
  }

  private static TaskEnvironment createEnvironment(String name, String value) {
    var task =
        new TaskContext(
            addVariable(createLaunch(1), name, value).build(),
            ExecSettings.getDefaultInstance(),
            new WorkerDirectory(Path.of("/data")));
    TaskCommand command = TaskCommand.listCommands(task.getTemplate()).getLast();
    return new TaskEnvironment(task, command, Map.of("SHELL", "/bin/sh"), Path.of("/"));
  }
}
