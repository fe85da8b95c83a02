package dev.tiller.worker.supervisor.exec;

import com.google.protobuf.ByteString;
import dev.tiller.protocol.wire.ExecInput;
import dev.tiller.protocol.wire.ExecOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One command of `tiller task exec`, with a bounded buffer for each of its streams. It is killed
 * when its client stops polling. Thread-safe.
 */
final class ExecSession {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** A process in the background can keep the pipes open after the command has exited. */
  private static final Duration SILENCE_AFTER_EXIT = Duration.ofMillis(500);

  /** The bytes of a stream from {@code offset} on. */
  private static final class Buffer {
    ByteString data = ByteString.EMPTY;
    long offset;
    boolean closed;

    long getEndOffset() {
      return offset + data.size();
    }

    /** Discards the bytes before {@code newOffset}. */
    void advanceTo(long newOffset) {
      int count = Math.clamp(newOffset - offset, 0, data.size());
      data = data.substring(count);
      offset += count;
    }
  }

  private final EnteredCommand command;
  private final Process process;
  private final Buffer stdin = new Buffer();
  private final Buffer stdout = new Buffer();
  private final Buffer stderr = new Buffer();
  private @Nullable Integer exitCode;
  private long polledNanos = System.nanoTime();
  private long activeNanos;
  private boolean killed;
  private boolean resultSent;

  ExecSession(EnteredCommand command) {
    this.command = command;
    this.process = command.getShell();
  }

  /** {@code executor} must have a platform thread for each task, because pipes block a carrier. */
  void startThreads(Executor executor) {
    executor.execute(() -> copyOutput(command.getStdout(), stdout));
    executor.execute(() -> copyOutput(command.getStderr(), stderr));
    executor.execute(this::copyInput);
    Thread.startVirtualThread(this::waitForExit);
  }

  synchronized boolean isRunning() {
    return exitCode == null;
  }

  /** Returns false once the result has been sent, or the client has stopped polling. */
  synchronized boolean isResultAwaited() {
    return !resultSent && !isIdle();
  }

  synchronized long getPolledNanos() {
    return polledNanos;
  }

  /** Blocks for at most a second. */
  synchronized ExecOutput handleInput(ExecInput input) throws IOException, InterruptedException {
    polledNanos = System.nanoTime();
    long deadlineNanos = polledNanos + POLL_TIMEOUT.toNanos();
    if (input.getKill()) {
      killProcesses();
    }
    // A repeated start must not undo a later resize.
    if (input.hasTerminal() && input.getCommandCount() == 0) {
      command.resizeTerminal(input.getTerminal());
    }
    if (!input.getReadOutput()) {
      while (stdin.data.size() >= BUFFER_BYTES && waitUntil(deadlineNanos)) {}
      acceptInput(input);
      return ExecOutput.newBuilder().setStdinOffset(stdin.getEndOffset()).build();
    }
    acceptInput(input);
    stdout.advanceTo(input.getStdoutOffset());
    stderr.advanceTo(input.getStderrOffset());
    notifyAll();
    while (stdout.data.isEmpty()
        && stderr.data.isEmpty()
        && !isComplete()
        && waitUntil(deadlineNanos)) {}
    if (stdout.offset != input.getStdoutOffset() || stderr.offset != input.getStderrOffset()) {
      throw new IOException(
          "the output continues at stdout_offset=%d and stderr_offset=%d"
              .formatted(stdout.offset, stderr.offset));
    }
    ExecOutput.Builder output =
        ExecOutput.newBuilder()
            .setStdinOffset(stdin.getEndOffset())
            .setStdout(stdout.data)
            .setStderr(stderr.data);
    if (exitCode != null && isComplete()) {
      output.setExitCode(exitCode);
      resultSent = true;
      notifyAll();
    }
    return output.build();
  }

  /** Also releases the threads that copy its streams. */
  synchronized void killProcesses() {
    if (!killed && isRunning()) {
      command.killProcesses();
    }
    killed = true;
    notifyAll();
  }

  private void acceptInput(ExecInput input) {
    long skipCount = stdin.getEndOffset() - input.getStdinOffset();
    ByteString data = input.getStdin();
    if (stdin.closed
        || skipCount < 0
        || skipCount > data.size()
        || (skipCount < data.size() && stdin.data.size() >= BUFFER_BYTES)) {
      return;
    }
    stdin.data = stdin.data.concat(data.substring((int) skipCount));
    stdin.closed = input.getCloseStdin();
    notifyAll();
  }

  private boolean isComplete() {
    return !isRunning()
        && ((stdout.closed && stderr.closed)
            || (stdout.data.isEmpty()
                && stderr.data.isEmpty()
                && System.nanoTime() - Math.max(activeNanos, polledNanos)
                    > SILENCE_AFTER_EXIT.toNanos()));
  }

  private boolean waitUntil(long deadlineNanos) throws InterruptedException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    return remainingNanos > 0;
  }

  private void copyOutput(InputStream input, Buffer buffer) {
    byte[] bytes = new byte[16 << 10];
    try (input) {
      for (int count = input.read(bytes); count >= 0; count = input.read(bytes)) {
        synchronized (this) {
          while (buffer.data.size() >= BUFFER_BYTES && !killed && !resultSent) {
            wait();
          }
          if (killed || resultSent) {
            break;
          }
          buffer.data = buffer.data.concat(ByteString.copyFrom(bytes, 0, count));
          activeNanos = System.nanoTime();
          notifyAll();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The stream has ended, which is recorded below.
    }
    synchronized (this) {
      buffer.closed = true;
      notifyAll();
    }
  }

  private void copyInput() {
    try (OutputStream output = command.getStdin()) {
      ByteString data = takeInput();
      if (!data.isEmpty()) {
        command.prepareInput();
      }
      for (; !data.isEmpty(); data = takeInput()) {
        data.writeTo(output);
        output.flush();
      }
    } catch (IOException | InterruptedException _) {
      // The command has closed its input, and the buffer then stays full until it exits.
    }
  }

  /** Returns no bytes at the end of the input. */
  private synchronized ByteString takeInput() throws InterruptedException {
    while (stdin.data.isEmpty() && !stdin.closed && isRunning()) {
      wait();
    }
    ByteString data = stdin.data;
    stdin.advanceTo(stdin.getEndOffset());
    notifyAll();
    return data;
  }

  private void waitForExit() {
    try {
      while (!process.waitFor(POLL_TIMEOUT)) {
        killIfIdle();
      }
    } catch (InterruptedException _) {
      killProcesses();
    }
    process.onExit().join();
    int code = command.getExitCode();
    synchronized (this) {
      exitCode = code;
      activeNanos = System.nanoTime();
      notifyAll();
    }
  }

  private boolean isIdle() {
    return System.nanoTime() - polledNanos > IDLE_TIMEOUT.toNanos();
  }

  private synchronized void killIfIdle() {
    if (isIdle()) {
      killProcesses();
    }
  }
}
