package dev.tiller.worker.supervisor.exec;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The master side of a pseudoterminal. No method but {@link #waitForOutput} blocks. Thread-safe.
 */
final class PseudoTerminal {
  private static final int O_RDWR_NOCTTY_NONBLOCK = 0x902;
  private static final long TIOCGPTN = 0x80045430L;
  private static final long TIOCSPTLCK = 0x40045431L;
  private static final int POLLIN = 1;

  private static final MethodHandle READ = Linux.linkFunction("read", JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle WRITE =
      Linux.linkFunction("write", JAVA_INT, ADDRESS, JAVA_LONG);

  private final int descriptor;
  private final Path slavePath;
  private boolean closed;

  /** The terminal belongs to the /dev/pts below {@code root}, which no task may control. */
  PseudoTerminal(Path root) throws IOException {
    descriptor = Linux.openPath(root.resolve("dev/ptmx"), O_RDWR_NOCTTY_NONBLOCK);
    try (var arena = Arena.ofConfined()) {
      MemorySegment number = arena.allocate(JAVA_INT);
      Terminals.controlDevice(descriptor, TIOCSPTLCK, number);
      Terminals.controlDevice(descriptor, TIOCGPTN, number);
      slavePath = Path.of("/dev/pts/" + number.get(JAVA_INT, 0));
    } catch (IOException e) {
      Linux.closeDescriptor(descriptor);
      throw e;
    }
  }

  Path getSlavePath() {
    return slavePath;
  }

  /** For a slave that only relays to another terminal. */
  synchronized void makeInputRaw() throws IOException {
    Terminals.writeAttributes(
        descriptor,
        Terminals.makeRaw(Terminals.readAttributes(descriptor), /* processesOutput= */ true));
  }

  synchronized void setSize(TerminalSize size) throws IOException {
    if (!closed) {
      Terminals.writeSize(descriptor, size);
    }
  }

  /** Returns 0 if no output is available. */
  synchronized int readOutput(byte[] bytes, int offset, int length) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(length);
      int count =
          closed ? 0 : Math.max(0, Linux.callFunction(READ, descriptor, buffer, (long) length));
      MemorySegment.copy(buffer, JAVA_BYTE, 0, bytes, offset, count);
      return count;
    }
  }

  /** Returns the number of bytes that the terminal has taken. */
  synchronized int writeInput(byte[] bytes, int offset, int length) throws IOException {
    if (closed) {
      throw new IOException("the terminal is closed");
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(length);
      MemorySegment.copy(bytes, offset, buffer, JAVA_BYTE, 0, length);
      return Math.max(0, Linux.callFunction(WRITE, descriptor, buffer, (long) length));
    }
  }

  /** Returns false at the timeout, and at once while no process has the slave open. */
  boolean waitForOutput(int timeoutMillis) {
    return (Linux.pollDescriptor(descriptor, POLLIN, timeoutMillis) & POLLIN) != 0;
  }

  /** Hangs up the processes that still have the slave open. */
  synchronized void closeMaster() {
    if (!closed) {
      closed = true;
      Linux.closeDescriptor(descriptor);
    }
  }
}
