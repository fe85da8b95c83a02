package dev.tiller.cli.job;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.ExitCodes;
import dev.tiller.cli.support.Failures;
import dev.tiller.cli.support.Output;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.client.model.ExecResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Connects this process's streams to a command in a task. */
final class ExecClient {
  private static final int INPUT_CHUNK_BYTES = 64 << 10;
  private static final int KILL_TIMEOUT_SECONDS = 10;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(5);

  private static final Duration SIZE_POLL_INTERVAL = Duration.ofMillis(100);

  private final ClientOptions client;
  private final LocalTerminal terminal = new LocalTerminal();
  private final long taskId;
  private volatile boolean exited;
  private volatile boolean isWritingOutput;

  ExecClient(ClientOptions client, long taskId) {
    this.client = client;
    this.taskId = taskId;
  }

  /** Returns the command's exit code. */
  int runCommand(List<String> command, boolean forwardInput) {
    return runSession(ExecRequest.openSession(command, forwardInput));
  }

  /** The same with a terminal, which takes over the local one. */
  int runInTerminal(List<String> command) {
    try {
      return runSession(ExecRequest.openTerminal(command, LocalTerminal.readSize()));
    } finally {
      terminal.restoreMode();
    }
  }

  private int runSession(ExecRequest start) {
    var started = new CompletableFuture<String>();
    client.setShutdownAction(() -> {
      terminal.restoreMode();
      killUnlessExited(started);
    });
    String session;
    try {
      session = startSession(start);
      started.complete(session);
    } catch (RuntimeException failure) {
      // If the outcome is unknown, the client has printed how to repeat the command.
      exited = true;
      started.cancel(false);
      throw failure;
    }
    ExecRequest.Terminal size = start.terminal();
    if (size != null) {
      terminal.enterRawMode();
      Thread.ofPlatform().daemon().name("resize").start(() -> forwardSizes(session, size));
    }
    if (Boolean.TRUE.equals(start.keepStdinOpen())) {
      Thread.ofPlatform().daemon().name("stdin").start(() -> forwardInput(session));
    }
    Thread.ofPlatform().daemon().name("keep-alive").start(() -> keepSessionAlive(session));
    long stdoutOffset = 0;
    long stderrOffset = 0;
    while (true) {
      ExecResponse response =
          sendRequest(ExecRequest.readOutput(session, stdoutOffset, stderrOffset));
      isWritingOutput = true;
      Output.writeBytes(response.stdout());
      System.err.writeBytes(response.stderr());
      isWritingOutput = false;
      if (response.exitCode() != null) {
        exited = true;
        return response.exitCode();
      }
      stdoutOffset += response.stdout().length;
      stderrOffset += response.stderr().length;
    }
  }

  private String startSession(ExecRequest start) {
    // The key does not depend on the task, so a repeat is refused if the job's task has changed.
    return client
        .startStream(Api.execInTask(taskId, start).withIdempotencyKey(client.idempotency.getKey()))
        .session();
  }

  /** A worker kills a command after a minute without a request, and a slow reader blocks those. */
  private void keepSessionAlive(String session) {
    while (!exited) {
      Uninterruptibles.sleepUninterruptibly(KEEP_ALIVE_INTERVAL);
      if (isWritingOutput) {
        // The next read of the output reports a lasting failure.
        client.sendAndIgnore(
            Api.execInTask(taskId, ExecRequest.sendInput(session, 0, new byte[0], false)));
      }
    }
  }

  /** Polls, because the JDK has no supported way to handle SIGWINCH. */
  private void forwardSizes(String session, ExecRequest.Terminal firstSize) {
    ExecRequest.Terminal sentSize = firstSize;
    while (!exited) {
      Uninterruptibles.sleepUninterruptibly(SIZE_POLL_INTERVAL);
      ExecRequest.Terminal size = LocalTerminal.readSize();
      try {
        if (!size.equals(sentSize)) {
          sendInput(ExecRequest.resizeTerminal(session, size));
          sentSize = size;
        }
      } catch (TillerException _) {
        // The next read of the output reports a lasting failure.
      }
    }
  }

  private void forwardInput(String session) {
    byte[] buffer = new byte[INPUT_CHUNK_BYTES];
    long offset = 0;
    try {
      for (int count = System.in.read(buffer); count >= 0; count = System.in.read(buffer)) {
        var request = ExecRequest.sendInput(session, offset, Arrays.copyOf(buffer, count), false);
        offset += count;
        while (sendInput(request).stdinOffset() < offset) {}
      }
      sendInput(ExecRequest.sendInput(session, offset, new byte[0], true));
    } catch (IOException | TillerException failure) {
      // The command must not take a part of its input for the whole.
      if (!exited) {
        terminal.restoreMode();
        Failures.reportFailure(failure);
        System.exit(ExitCodes.FAILURE);
      }
    }
  }

  /** Waits for {@code session}, because a start that is in flight cannot be recalled. */
  private void killUnlessExited(CompletableFuture<String> session) {
    if (exited) {
      return;
    }
    try {
      session
          .thenAcceptAsync(id -> sendRequest(ExecRequest.killCommand(id)))
          .orTimeout(KILL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException failure) {
      if (session.isCancelled()) {
        return;
      }
      Output.printProgress(
          "tiller: the command may run for another minute: "
              + (failure.getCause() instanceof TillerException cause
                  ? cause.getMessage()
                  : "no response within %d s".formatted(KILL_TIMEOUT_SECONDS)));
    }
  }

  private ExecResponse sendInput(ExecRequest request) {
    return client.writeToStream(Api.execInTask(taskId, request));
  }

  private ExecResponse sendRequest(ExecRequest request) {
    return client.continueStream(Api.execInTask(taskId, request));
  }
}
