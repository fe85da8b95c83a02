package dev.tiller.cli.job;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.client.model.ExecResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Connects this process's streams to a command in a task. */
final class ExecClient {
  private static final int INPUT_CHUNK_BYTES = 64 << 10;

  private final ClientOptions client;
  private final long taskId;
  private volatile boolean exited;

  ExecClient(ClientOptions client, long taskId) {
    this.client = client;
    this.taskId = taskId;
  }

  /** Returns the command's exit code. */
  int runCommand(List<String> command, boolean forwardInput) {
    // The key does not depend on the task, so a repeat is refused if the job's task has changed.
    ExecResponse response =
        client.execute(
            Api.execInTask(taskId, ExecRequest.startCommand(command, forwardInput))
                .withIdempotencyKey(client.idempotency.getKey()));
    String session = response.session();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> killUnlessExited(session)));
    if (forwardInput) {
      Thread.ofPlatform().daemon().name("stdin").start(() -> forwardInput(session));
    }
    long stdoutOffset = 0;
    long stderrOffset = 0;
    while (true) {
      Output.writeBytes(response.stdout());
      System.err.writeBytes(response.stderr());
      if (response.exitCode() != null) {
        exited = true;
        return response.exitCode();
      }
      stdoutOffset += response.stdout().length;
      stderrOffset += response.stderr().length;
      response = sendRequest(ExecRequest.readOutput(session, stdoutOffset, stderrOffset));
    }
  }

  private void forwardInput(String session) {
    byte[] buffer = new byte[INPUT_CHUNK_BYTES];
    long offset = 0;
    try {
      for (int count = System.in.read(buffer); count >= 0; count = System.in.read(buffer)) {
        var request = ExecRequest.sendInput(session, offset, Arrays.copyOf(buffer, count), false);
        offset += count;
        while (sendRequest(request).stdinOffset() < offset) {}
      }
      sendRequest(ExecRequest.sendInput(session, offset, new byte[0], true));
    } catch (IOException | TillerException failure) {
      // The command must not take a part of its input for the whole.
      if (!exited) {
        Failures.reportFailure(failure);
        System.exit(ExitCodes.FAILURE);
      }
    }
  }

  /** Uses its own client, because another shutdown hook closes the command's. */
  private void killUnlessExited(String session) {
    if (exited) {
      return;
    }
    try (var killer = new TillerClient(client.createConfig().withTimeout(Duration.ofSeconds(1)))) {
      killer.execute(Api.execInTask(taskId, ExecRequest.killCommand(session)));
    } catch (TillerException failure) {
      Output.printProgress(
          "tiller: the command may run for another minute: " + failure.getMessage());
    }
  }

  private ExecResponse sendRequest(ExecRequest request) {
    return client.execute(Api.execInTask(taskId, request));
  }
}
