package dev.tiller.worker.supervisor.exec;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.protocol.wire.TerminalSize;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/** An exec command whose input and output are a terminal. It ends when {@code shell} exits. */
record TerminalExec(Process shell, PseudoTerminal terminal, boolean isInContainer)
    implements EnteredCommand {
  private static final int POLL_MILLIS = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  /** More than a terminal buffers, so that only a background process's output is cut. */
  private static final int MAX_BYTES_AFTER_EXIT = 128 << 10;

  private static final byte END_OF_FILE = 4;

  @Override
  public Process getShell() {
    return shell;
  }

  @Override
  public OutputStream getStdin() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        int count = terminal.writeInput(bytes, offset, length);
        while (count < length) {
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          count += terminal.writeInput(bytes, offset + count, length - count);
        }
      }

      @Override
      public void close() throws IOException {
        write(END_OF_FILE);
      }
    };
  }

  @Override
  public InputStream getStdout() {
    return new InputStream() {
      private int byteCountAfterExit;

      @Override
      public int read() {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) {
        while (shell.isAlive()) {
          int count = terminal.readOutput(bytes, offset, length);
          if (count > 0 || length == 0) {
            return count;
          } else if (!terminal.waitForOutput(POLL_MILLIS)) {
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          }
        }
        int count = terminal.readOutput(bytes, offset, length);
        byteCountAfterExit += count;
        return count == 0 || byteCountAfterExit > MAX_BYTES_AFTER_EXIT ? -1 : count;
      }

      @Override
      public void close() {
        terminal.closeMaster();
      }
    };
  }

  /** Has only the errors that precede the opening of the terminal. */
  @Override
  public InputStream getStderr() {
    return shell.getErrorStream();
  }

  @Override
  public int getExitCode() {
    return shell.exitValue();
  }

  @Override
  public void resizeTerminal(TerminalSize size) throws IOException {
    terminal.setSize(size);
  }

  @Override
  public void killProcesses() {
    if (isInContainer) {
      new EnteredProcess(shell).killContainerCommand();
    } else {
      new EnteredProcess(shell).killCommand();
    }
  }
}
