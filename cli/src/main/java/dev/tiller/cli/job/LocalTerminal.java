package dev.tiller.cli.job;

import dev.tiller.cli.support.CommandException;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.exec.Terminals;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The terminal of this process's standard input, which may also be a pipe. Thread-safe. */
final class LocalTerminal {
  private static final int STDIN = 0;
  private static final int STDOUT = 1;
  private static final ExecRequest.Terminal DEFAULT_SIZE = new ExecRequest.Terminal(24, 80);

  private @Nullable MemorySegment savedAttributes;
  private boolean isRestored;

  static ExecRequest.Terminal readSize() {
    try {
      TerminalSize size = Terminals.readSize(Terminals.isTerminal(STDOUT) ? STDOUT : STDIN);
      return size.getRows() == 0 || size.getColumns() == 0
          ? DEFAULT_SIZE
          : new ExecRequest.Terminal(size.getRows(), size.getColumns());
    } catch (IOException _) {
      return DEFAULT_SIZE;
    }
  }

  /** Passes every key to the command, also Ctrl-C. Does nothing after {@link #restoreMode}. */
  synchronized void enterRawMode() {
    if (!isRestored && Terminals.isTerminal(STDIN)) {
      try {
        MemorySegment attributes = Terminals.readAttributes(STDIN);
        savedAttributes = attributes;
        Terminals.writeAttributes(
            STDIN, Terminals.makeRaw(attributes, /* processesOutput= */ false));
      } catch (IOException failure) {
        throw new CommandException("cannot set the terminal's mode: " + failure.getMessage());
      }
    }
  }

  synchronized void restoreMode() {
    isRestored = true;
    try {
      if (savedAttributes != null) {
        Terminals.writeAttributes(STDIN, savedAttributes);
        savedAttributes = null;
      }
    } catch (IOException _) {
      // The terminal has been closed.
    }
  }
}
