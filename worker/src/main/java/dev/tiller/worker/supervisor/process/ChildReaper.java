package dev.tiller.worker.supervisor.process;

import static dev.tiller.worker.supervisor.process.Linux.callFunction;
import static dev.tiller.worker.supervisor.process.Linux.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a stopped process reap its killed children before it is killed itself. It traces the
 * process, and replaces each of its system calls with wait4, so the process has no further effect.
 * Confined to one platform thread, whose end releases a tracee that has not exited in time.
 */
public final class ChildReaper {
  /** The indexes are those of the NT_PRSTATUS register set, in longs. */
  private record Architecture(
      int registerCount,
      int callNumberIndex,
      List<Integer> argumentIndexes,
      int programCounterIndex,
      int callInstructionBytes,
      int wait4Number) {}

  private static final Architecture ARM64 =
      new Architecture(34, 8, List.of(0, 1, 2, 3), 32, 4, 260);
  private static final Map<String, Architecture> ARCHITECTURES =
      Map.of(
          "amd64", new Architecture(27, 15, List.of(14, 13, 12, 7), 16, 2, 61), "aarch64", ARM64);

  private static final int PTRACE_SYSCALL = 24;
  private static final int PTRACE_GETREGSET = 0x4204;
  private static final int PTRACE_SETREGSET = 0x4205;
  private static final int PTRACE_SEIZE = 0x4206;
  private static final long PTRACE_O_TRACESYSGOOD = 1;
  private static final long PTRACE_O_EXITKILL = 0x10_0000;
  private static final long NT_PRSTATUS = 1;
  private static final long NT_ARM_SYSTEM_CALL = 0x404;
  private static final int WNOHANG = 1;
  private static final int WALL = 0x4000_0000;

  // Values of a wait status.
  private static final int STOPPED = 0x7f;
  private static final int STOPPED_AT_SYSTEM_CALL = 0x857f;
  private static final int NO_STATUS = 0;

  private static final long POLL_INTERVAL_NANOS = 200_000;

  private static final MethodHandle PTRACE =
      linkFunction("ptrace", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle WAITPID = linkFunction("waitpid", JAVA_INT, ADDRESS, JAVA_INT);

  private final int pid;
  private final long deadlineNanos;

  /** {@code deadlineNanos} is on the clock of {@link System#nanoTime}. */
  public ChildReaper(long pid, long deadlineNanos) {
    this.pid = (int) pid;
    this.deadlineNanos = deadlineNanos;
  }

  /** Only kills a process that cannot be traced, or that makes no system call by the deadline. */
  public void reapChildrenAndKill() throws IOException {
    Architecture architecture = ARCHITECTURES.get(System.getProperty("os.arch"));
    try {
      if (architecture != null
          && hasChildren()
          && sendRequest(PTRACE_SEIZE, 0, PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL)) {
        replaceSystemCalls(architecture);
      }
    } finally {
      Linux.sendSignal(pid, "SIGKILL");
      // The parent of a tracee can reap it only after the tracer has.
      while (waitForStop() != NO_STATUS) {}
    }
  }

  private void replaceSystemCalls(Architecture architecture) throws IOException {
    boolean isInsideCall = false;
    for (int status = waitForStop(); status != NO_STATUS && hasChildren(); status = waitForStop()) {
      isInsideCall ^= status == STOPPED_AT_SYSTEM_CALL;
      if (status == STOPPED_AT_SYSTEM_CALL && isInsideCall && !replaceSystemCall(architecture)) {
        return;
      }
      // This also discards the signal that caused a stop, so no handler runs.
      var _ = sendRequest(PTRACE_SYSCALL, 0, 0);
    }
  }

  /** Returns false for a process of another ABI, whose register set has another size. */
  private boolean replaceSystemCall(Architecture architecture) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment registers = arena.allocate(JAVA_LONG, architecture.registerCount());
      if (!transferRegisters(PTRACE_GETREGSET, NT_PRSTATUS, registers)) {
        return false;
      }
      long[] arguments = {-1, 0, WALL, 0};
      for (int index = 0; index < arguments.length; index++) {
        registers.setAtIndex(
            JAVA_LONG, architecture.argumentIndexes().get(index), arguments[index]);
      }
      registers.setAtIndex(JAVA_LONG, architecture.callNumberIndex(), architecture.wait4Number());
      // The call returns to its own instruction, which starts the next one.
      int counterIndex = architecture.programCounterIndex();
      registers.setAtIndex(
          JAVA_LONG,
          counterIndex,
          registers.getAtIndex(JAVA_LONG, counterIndex) - architecture.callInstructionBytes());
      return transferRegisters(PTRACE_SETREGSET, NT_PRSTATUS, registers)
          && (!architecture.equals(ARM64)
              || transferRegisters(
                  PTRACE_SETREGSET,
                  NT_ARM_SYSTEM_CALL,
                  arena.allocateFrom(JAVA_INT, architecture.wait4Number())));
    }
  }

  private boolean transferRegisters(int request, long registerSet, MemorySegment registers) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment iovec =
          arena.allocateFrom(JAVA_LONG, registers.address(), registers.byteSize());
      return sendRequest(request, registerSet, iovec.address())
          && iovec.getAtIndex(JAVA_LONG, 1) == registers.byteSize();
    }
  }

  /** Returns NO_STATUS once the process has exited or is no tracee, and after the deadline. */
  private int waitForStop() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment statusBuffer = arena.allocate(JAVA_INT);
      while (System.nanoTime() - deadlineNanos < 0) {
        int result = callFunction(WAITPID, pid, statusBuffer, WNOHANG | WALL);
        if (result != 0) {
          int status = statusBuffer.get(JAVA_INT, 0);
          return result > 0 && (status & 0xff) == STOPPED ? status : NO_STATUS;
        }
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
      return NO_STATUS;
    }
  }

  private boolean hasChildren() throws IOException {
    return !ProcessTable.listChildren(pid).isEmpty();
  }

  private boolean sendRequest(int request, long address, long data) {
    return callFunction(PTRACE, request, pid, address, data) == 0;
  }
}
