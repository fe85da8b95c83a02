package dev.tiller.protocol.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Duplicates file descriptors to numbers above all others. Linux releases the files of a killed
 * process from the highest number down, and thousands of sockets take about 90 ms. See
 * journal/killed-leader.md.
 */
final class HighDescriptors {
  private static final Logger logger = LoggerFactory.getLogger(HighDescriptors.class);
  private static final int F_DUPFD_CLOEXEC = 1030;
  private static final int STANDARD_ERROR = 2;

  /** The kernel's table takes 8 bytes for each number up to the highest. */
  private static final int MAX_TABLE_SIZE = 1 << 16;

  private static final int RESERVED_COUNT = 256;

  private static final CompletableFuture<@Nullable HighDescriptors> INSTANCE =
      CompletableFuture.supplyAsync(
          HighDescriptors::linkFunctions,
          task -> Thread.ofPlatform().name("descriptor-linker").daemon().start(task));

  private final MethodHandle fcntl;
  private final MethodHandle close;
  private final int firstNumber;

  @SuppressWarnings("restricted")
  private HighDescriptors() {
    Linker linker = Linker.nativeLinker();
    fcntl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fcntl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    close =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    int tableSize =
        callFunction(
            linker.downcallHandle(
                linker.defaultLookup().findOrThrow("getdtablesize"),
                FunctionDescriptor.of(JAVA_INT)));
    firstNumber = Math.min(tableSize, MAX_TABLE_SIZE) - RESERVED_COUNT;
  }

  /**
   * Never blocks. Returns null until another thread has linked the functions, or if it could not.
   */
  static @Nullable HighDescriptors findInstance() {
    return INSTANCE.getNow(null);
  }

  private static @Nullable HighDescriptors linkFunctions() {
    try {
      var descriptors = new HighDescriptors();
      // The first call is slow, and so is the growth of the kernel's table.
      descriptors.closeDuplicate(descriptors.duplicateDescriptor(STANDARD_ERROR));
      return descriptors;
    } catch (RuntimeException | LinkageError e) {
      logger.warn("cannot duplicate file descriptors: {}", e.toString());
      return null;
    }
  }

  /** Returns -1 on failure. The file stays open until the duplicate is closed too. */
  int duplicateDescriptor(int descriptor) {
    return callFunction(fcntl, descriptor, F_DUPFD_CLOEXEC, firstNumber);
  }

  /** Has no effect for -1. */
  void closeDuplicate(int duplicate) {
    var _ = callFunction(close, duplicate);
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("a call of libc failed", e);
    }
  }
}
