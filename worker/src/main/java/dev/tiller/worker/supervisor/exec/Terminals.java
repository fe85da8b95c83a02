package dev.tiller.worker.supervisor.exec;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tiller.protocol.wire.TerminalSize;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The calls to glibc for the size and attributes of a terminal, which the CLI uses too. */
public final class Terminals {
  private static final long TIOCGWINSZ = 0x5413;
  private static final long TIOCSWINSZ = 0x5414;
  private static final int TCSANOW = 0;

  /** At least the size of struct termios. */
  private static final int ATTRIBUTES_BYTES = 128;

  private static final int OUTPUT_FLAGS_OFFSET = 4;
  private static final int OPOST = 1;

  private static final MethodHandle IOCTL =
      Linux.linkFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle ISATTY = Linux.linkFunction("isatty", JAVA_INT);
  private static final MethodHandle TCGETATTR = Linux.linkFunction("tcgetattr", JAVA_INT, ADDRESS);
  private static final MethodHandle TCSETATTR =
      Linux.linkFunction("tcsetattr", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle CFMAKERAW = Linux.linkFunction("cfmakeraw", ADDRESS);

  private Terminals() {}

  public static boolean isTerminal(int descriptor) {
    return Linux.callFunction(ISATTY, descriptor) == 1;
  }

  /** Both numbers are 0 if nobody has set them. */
  public static TerminalSize readSize(int descriptor) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment winsize = arena.allocate(JAVA_SHORT, 4);
      controlDevice(descriptor, TIOCGWINSZ, winsize);
      return TerminalSize.newBuilder()
          .setRows(Short.toUnsignedInt(winsize.getAtIndex(JAVA_SHORT, 0)))
          .setColumns(Short.toUnsignedInt(winsize.getAtIndex(JAVA_SHORT, 1)))
          .build();
    }
  }

  static void writeSize(int descriptor, TerminalSize size) throws IOException {
    try (var arena = Arena.ofConfined()) {
      short[] winsize = {(short) size.getRows(), (short) size.getColumns(), 0, 0};
      controlDevice(descriptor, TIOCSWINSZ, arena.allocateFrom(JAVA_SHORT, winsize));
    }
  }

  /** Returns a struct termios. */
  public static MemorySegment readAttributes(int descriptor) throws IOException {
    MemorySegment attributes = Arena.ofAuto().allocate(ATTRIBUTES_BYTES, Integer.BYTES);
    checkResult("tcgetattr", Linux.callFunction(TCGETATTR, descriptor, attributes));
    return attributes;
  }

  public static void writeAttributes(int descriptor, MemorySegment attributes) throws IOException {
    checkResult("tcsetattr", Linux.callFunction(TCSETATTR, descriptor, TCSANOW, attributes));
  }

  /** Returns a copy of {@code attributes} that passes every byte of input as it is. */
  public static MemorySegment makeRaw(MemorySegment attributes, boolean processesOutput) {
    MemorySegment raw =
        Arena.ofAuto().allocate(ATTRIBUTES_BYTES, Integer.BYTES).copyFrom(attributes);
    var _ = Linux.callFunction(CFMAKERAW, raw);
    if (processesOutput) {
      raw.set(JAVA_INT, OUTPUT_FLAGS_OFFSET, raw.get(JAVA_INT, OUTPUT_FLAGS_OFFSET) | OPOST);
    }
    return raw;
  }

  static void controlDevice(int descriptor, long request, MemorySegment argument)
      throws IOException {
    checkResult("ioctl", Linux.callFunction(IOCTL, descriptor, request, argument));
  }

  private static void checkResult(String functionName, int result) throws IOException {
    if (result != 0) {
      throw new IOException(functionName + " failed on a terminal");
    }
  }
}
