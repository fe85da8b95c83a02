package dev.tiller.worker.supervisor.process;

import static dev.tiller.protocol.clock.KernelClocks.CLOCK_BOOTTIME;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tiller.protocol.clock.KernelClocks;
import dev.tiller.worker.supervisor.DiskSpace;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The calls to glibc on 64-bit Linux that the JDK does not offer. Thread-safe. */
public final class Linux {
  private static final int TIMER_ABSTIME = 1;
  private static final int SIGKILL = 9;
  private static final int SIGEVENT_BYTES = 64;
  private static final int SIGEVENT_SIGNO_OFFSET = 8;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int O_WRONLY_NONBLOCK = 0x801;
  private static final int O_PATH = 0x200000;
  private static final int O_NOFOLLOW =
      System.getProperty("os.arch").matches("aarch64|ppc.*") ? 0x8000 : 0x20000;
  private static final int F_GETLK = 5;
  private static final short F_WRLCK = 1;
  private static final int FLOCK_BYTES = 32;
  private static final int FLOCK_PID_OFFSET = 24;
  private static final int RLIMIT_NPROC = 6;

  // The size of struct statvfs and the indexes of its fields, in longs.
  private static final int STATVFS_LENGTH = 14;
  private static final int F_FRSIZE = 1;
  private static final int F_BLOCKS = 2;
  private static final int F_BAVAIL = 4;
  private static final int F_FILES = 5;
  private static final int F_FAVAIL = 7;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Holds the timer functions before glibc 2.34. A lookup in it also searches libc. */
  private static final SymbolLookup LIBRT =
      SymbolLookup.libraryLookup("librt.so.1", Arena.global());

  private static final MethodHandle TIMER_CREATE =
      linkFunction("timer_create", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle TIMER_SETTIME =
      linkFunction("timer_settime", JAVA_LONG, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle GETEUID = linkFunction("geteuid");
  private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MethodHandle FCNTL = linkFunction("fcntl", JAVA_INT, JAVA_INT, ADDRESS);
  private static final MethodHandle KILL = linkFunction("kill", JAVA_INT, JAVA_INT);
  private static final MethodHandle GETRLIMIT = linkFunction("getrlimit", JAVA_INT, ADDRESS);
  private static final MethodHandle STATVFS = linkFunction("statvfs", ADDRESS, ADDRESS);

  private static final int POLLFD_BYTES = 8;
  private static final int POLLFD_EVENTS_OFFSET = 4;
  private static final int POLLFD_REVENTS_OFFSET = 6;
  private static final short POLLHUP = 0x10;
  private static final MethodHandle POLL = linkFunction("poll", ADDRESS, JAVA_LONG, JAVA_INT);

  private Linux() {}

  /** Returns whether {@code descriptor} reports POLLHUP. Never blocks. */
  public static boolean hasHangup(int descriptor) {
    return (pollDescriptor(descriptor, 0, 0) & POLLHUP) != 0;
  }

  /** Returns the events that {@code descriptor} reports within the timeout. */
  public static int pollDescriptor(int descriptor, int events, int timeoutMillis) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment pollfd = arena.allocate(POLLFD_BYTES, Integer.BYTES);
      pollfd.set(JAVA_INT, 0, descriptor);
      pollfd.set(JAVA_SHORT, POLLFD_EVENTS_OFFSET, (short) events);
      var _ = callFunction(POLL, pollfd, 1L, timeoutMillis);
      return pollfd.get(JAVA_SHORT, POLLFD_REVENTS_OFFSET);
    }
  }

  /** A kernel timer that sends SIGKILL to this process, even while the process is stopped. */
  public static final class KillTimer {
    private final long timerId;

    public KillTimer() {
      try (var arena = Arena.ofConfined()) {
        // The other fields stay 0, which selects SIGEV_SIGNAL.
        MemorySegment event = arena.allocate(SIGEVENT_BYTES, Long.BYTES);
        event.set(JAVA_INT, SIGEVENT_SIGNO_OFFSET, SIGKILL);
        MemorySegment id = arena.allocate(JAVA_LONG);
        requireSuccess("timer_create", callFunction(TIMER_CREATE, CLOCK_BOOTTIME, event, id));
        timerId = id.get(JAVA_LONG, 0);
      }
    }

    /** Sets the expiry on the clock of {@link #readBootNanos}. A past time expires at once. */
    public void setDeadline(long deadlineNanos) {
      try (var arena = Arena.ofConfined()) {
        MemorySegment itimerspec =
            arena.allocateFrom(
                JAVA_LONG,
                0,
                0,
                deadlineNanos / NANOS_PER_SECOND,
                deadlineNanos % NANOS_PER_SECOND);
        requireSuccess(
            "timer_settime",
            callFunction(TIMER_SETTIME, timerId, TIMER_ABSTIME, itimerspec, MemorySegment.NULL));
      }
    }

    public void clearDeadline() {
      setDeadline(0);
    }
  }

  /**
   * Refers to a directory or other file, wherever that moves, and without opening its content. Its
   * path is short, since a socket's path is limited to 107 bytes.
   */
  public static final class DirectoryHandle implements AutoCloseable {
    private final int descriptor;

    public DirectoryHandle(Path directory) throws IOException {
      this(openPath(directory, O_PATH));
    }

    private DirectoryHandle(int descriptor) {
      this.descriptor = descriptor;
    }

    /** Follows no link: the result then refers to the link itself. Never waits for a FIFO. */
    public DirectoryHandle openEntry(String name) throws IOException {
      return new DirectoryHandle(openPath(resolveFile(name), O_PATH | O_NOFOLLOW));
    }

    int getDescriptor() {
      return descriptor;
    }

    public Path getPath() {
      return Path.of("/proc/self/fd", Integer.toString(descriptor));
    }

    public Path resolveFile(String name) {
      return getPath().resolve(name);
    }

    @Override
    public void close() {
      closeDescriptor(descriptor);
    }
  }

  /** Reads CLOCK_BOOTTIME, which counts suspend and ignores steps of the wall clock. */
  public static long readBootNanos() {
    return KernelClocks.readBootNanos();
  }

  public static boolean isRoot() {
    return callFunction(GETEUID) == 0;
  }

  /**
   * Does nothing if the process has exited. Unlike a ProcessHandle, this needs no free file
   * descriptor. A negative {@code pid} names a process group.
   */
  public static void sendSignal(long pid, String signalName) {
    var _ = callFunction(KILL, (int) pid, Signals.findNumber(signalName).orElse(SIGKILL));
  }

  /** Returns true until the process is reaped. Needs no file descriptor, and never blocks. */
  static boolean isProcessPresent(long pid) {
    return callFunction(KILL, (int) pid, 0) == 0;
  }

  /** Returns the soft RLIMIT_NPROC of this process. */
  static long readProcessRlimit() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment rlimit = arena.allocate(JAVA_LONG, 2);
      requireSuccess("getrlimit", callFunction(GETRLIMIT, RLIMIT_NPROC, rlimit));
      long limit = rlimit.getAtIndex(JAVA_LONG, 0);
      return limit < 0 ? Long.MAX_VALUE : limit;
    }
  }

  /** Unlike a FileStore, this also counts inodes. */
  public static DiskSpace readDiskSpace(Path path) throws IOException {
    try (var arena = Arena.ofConfined()) {
      MemorySegment statvfs = arena.allocate(JAVA_LONG, STATVFS_LENGTH);
      if (callFunction(STATVFS, arena.allocateFrom(path.toString()), statvfs) != 0) {
        throw new IOException("statvfs failed for path=" + path);
      }
      long[] fields = statvfs.toArray(JAVA_LONG);
      return new DiskSpace(
          fields[F_BLOCKS] * fields[F_FRSIZE],
          fields[F_BAVAIL] * fields[F_FRSIZE],
          fields[F_FILES],
          fields[F_FAVAIL]);
    }
  }

  /** Returns the PID of the other process that has locked {@code file}, or 0. */
  public static long findLockOwner(Path file) throws IOException {
    int descriptor = openPath(file);
    try (var arena = Arena.ofConfined()) {
      MemorySegment flock = arena.allocate(FLOCK_BYTES, Long.BYTES);
      flock.set(ValueLayout.JAVA_SHORT, 0, F_WRLCK);
      requireSuccess("fcntl", callFunction(FCNTL, descriptor, F_GETLK, flock));
      return flock.get(JAVA_INT, FLOCK_PID_OFFSET);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  public static void closeDescriptor(int descriptor) {
    requireSuccess("close", callFunction(CLOSE, descriptor));
  }

  public static int openPath(Path path) throws IOException {
    return openPath(path, O_RDONLY_CLOEXEC);
  }

  /** Fails, instead of waiting, if the file's owner holds a lease on it. */
  public static int openForWriting(Path path) throws IOException {
    return openPath(path, O_WRONLY_NONBLOCK);
  }

  /** O_CLOEXEC is added to {@code flags}. */
  public static int openPath(Path path, int flags) throws IOException {
    try (var arena = Arena.ofConfined()) {
      int descriptor =
          callFunction(OPEN, arena.allocateFrom(path.toString()), flags | O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        throw new IOException("cannot open " + path);
      }
      return descriptor;
    }
  }

  /** Links a function that returns an int. */
  public static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    return Linker.nativeLinker()
        .downcallHandle(LIBRT.findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  public static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("native call failed", e);
    }
  }

  private static void requireSuccess(String functionName, int result) {
    if (result != 0) {
      throw new IllegalStateException(functionName + " returned " + result);
    }
  }
}
