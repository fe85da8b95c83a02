package dev.tiller.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.Awaitility;

/** A {@code tiller dev} process. */
final class DevCluster implements AutoCloseable {
  final Cli cli;
  final Path dataDirectory;
  private final Cli.Invocation invocation;

  /** Returns once the cluster is ready. It gets the variables of {@code directory}/dev.env. */
  DevCluster(Path directory, Object... options) throws IOException, InterruptedException {
    dataDirectory = directory.resolve("dev cluster");
    Path envFile = dataDirectory.resolve("env");
    cli = new Cli(directory, envFile);
    invocation =
        new Cli(directory, Files.writeString(directory.resolve("dev.env"), "", CREATE, APPEND))
            .startCommand(
                Stream.concat(Stream.of("dev", "--data-dir", dataDirectory), Stream.of(options))
                    .toArray());
    waitUntil(() -> Files.exists(envFile) || !invocation.process().isAlive());
    if (!invocation.process().isAlive()) {
      throw new AssertionError("tiller dev exited: " + invocation.waitForResult());
    }
  }

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(Cli.TIMEOUT).until(condition);
  }

  ProcessHandle getProcess(String name) throws IOException {
    return ProcessHandle.of(
            Long.parseLong(Files.readString(dataDirectory.resolve("pids").resolve(name)).strip()))
        .orElseThrow();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    invocation.close();
  }
}
