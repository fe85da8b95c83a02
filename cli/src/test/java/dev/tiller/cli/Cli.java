package dev.tiller.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.client.json.ApiJson;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs {@code tiller} in child processes, configured by an env file as a user's shell would be. */
final class Cli {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  record Result(int exitCode, String stdout, String stderr) {}

  private final Path directory;
  private final List<String> commandPrefix;

  Cli(Path directory, Path envFile) {
    this(directory, List.of("sh", "-c", ". \"$0\" && exec \"$@\"", envFile.toString()));
  }

  private Cli(Path directory, List<String> commandPrefix) {
    this.directory = directory;
    this.commandPrefix = commandPrefix;
  }

  /** Returns a CLI that runs {@code script} in a terminal, with the command in $COMMAND. */
  Cli withTerminal(String script) {
    List<String> prefix = new ArrayList<>(commandPrefix);
    String wrapper =
        "COMMAND=${*@Q} SHELL=/bin/bash exec script --quiet --command \"$0\" /dev/null";
    Collections.addAll(prefix, "bash", "-c", wrapper, script);
    return new Cli(directory, prefix);
  }

  Result runCommand(Object... arguments) throws IOException, InterruptedException {
    return startCommand(arguments).waitForResult();
  }

  /** Returns standard output. */
  String runSuccessfully(Object... arguments) throws IOException, InterruptedException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode())
        .as("exit code of %s: %s", Arrays.toString(arguments), result)
        .isZero();
    return result.stdout();
  }

  JsonNode readJson(Object... arguments) throws IOException, InterruptedException {
    return ApiJson.MAPPER.readTree(
        runSuccessfully(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray()));
  }

  Invocation startCommand(Object... arguments) throws IOException {
    return startProcess(/* pipesOutput= */ false, arguments);
  }

  /** The command blocks once it has filled the pipe of its standard output. */
  Invocation startWithUnreadOutput(Object... arguments) throws IOException {
    return startProcess(/* pipesOutput= */ true, arguments);
  }

  private Invocation startProcess(boolean pipesOutput, Object... arguments) throws IOException {
    Path stdout = Files.createTempFile(directory, "stdout", "");
    Path stderr = Files.createTempFile(directory, "stderr", "");
    ProcessBuilder builder =
        JavaCommand.ofTiller(
                JvmProfile.CLI, Stream.of(arguments).map(Object::toString).toArray(String[]::new))
            .withCommandPrefix(commandPrefix)
            .createProcessBuilder()
            .redirectOutput(pipesOutput ? Redirect.PIPE : Redirect.to(stdout.toFile()))
            .redirectError(stderr.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("TILLER_"));
    return new Invocation(builder.start(), stdout, stderr);
  }

  Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }

  record Invocation(Process process, Path stdout, Path stderr) implements AutoCloseable {
    String readOutput() throws IOException {
      return Files.readString(stdout);
    }

    Result waitForResult() throws IOException, InterruptedException {
      boolean exited = process.waitFor(TIMEOUT);
      process.destroyForcibly();
      assertThat(exited)
          .as("exit within %s; stderr: %s", TIMEOUT, Files.readString(stderr))
          .isTrue();
      return new Result(process.exitValue(), readOutput(), Files.readString(stderr));
    }

    /** Sends SIGTERM and waits for the exit. */
    @Override
    public void close() throws IOException, InterruptedException {
      process.destroy();
      waitForResult();
    }
  }
}
