package dev.tiller.worker.supervisor.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tiller.worker.supervisor.process.Linux.DirectoryHandle;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Changes to files and mounts that act on descriptors, so that no task can redirect them. Each
 * needs other credentials or another mount namespace, and runs on a thread that ends with it.
 */
public final class IsolatedCalls {
  private static final int CLONE_FS = 0x200;
  private static final int CLONE_NEWNS = 0x20000;
  private static final long MS_RDONLY = 1;
  private static final long AT_FDCWD = -100;

  // These numbers are the same on every architecture. glibc has functions for them only from 2.36.
  private static final long SYS_OPEN_TREE = 428;
  private static final long SYS_MOVE_MOUNT = 429;
  private static final long OPEN_TREE_CLONE_CLOEXEC = 0x80001;
  private static final long MOVE_MOUNT_EMPTY_PATHS = 0x44;

  private static final MethodHandle UNSHARE = Linux.linkFunction("unshare", JAVA_INT);
  private static final MethodHandle UMASK = Linux.linkFunction("umask", JAVA_INT);
  private static final MethodHandle SETFSUID = Linux.linkFunction("setfsuid", JAVA_INT);
  private static final MethodHandle SETFSGID = Linux.linkFunction("setfsgid", JAVA_INT);
  private static final MethodHandle MKDIRAT =
      Linux.linkFunction("mkdirat", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle SETNS = Linux.linkFunction("setns", JAVA_INT, JAVA_INT);
  private static final MethodHandle FCHDIR = Linux.linkFunction("fchdir", JAVA_INT);
  private static final MethodHandle MOUNT =
      Linux.linkFunction("mount", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS);
  private static final MethodHandle SYSCALL =
      Linux.linkFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);

  private IsolatedCalls() {}

  /**
   * Creates a directory that has its owner and {@code mode} from the start. Returns whether that
   * has succeeded. A worker that is not root ignores the ids.
   */
  public static boolean tryCreateDirectory(
      DirectoryHandle parent, String name, int userId, int groupId, int mode) {
    MemorySegment nameText = Arena.ofAuto().allocateFrom(name);
    return runIsolated(() -> {
      var _ = Linux.callFunction(UMASK, 0);
      var _ = Linux.callFunction(SETFSGID, groupId);
      var _ = Linux.callFunction(SETFSUID, userId);
      return Linux.callFunction(MKDIRAT, parent.getDescriptor(), nameText, mode) == 0;
    });
  }

  /**
   * Mounts an empty directory, or the machine's /dev/null, on {@code target}, which was opened in
   * the mount namespace of {@code pid}.
   */
  public static void coverFile(long pid, DirectoryHandle target, boolean isDirectory)
      throws IOException {
    int namespace = Linux.openPath(Path.of("/proc/" + pid + "/ns/mnt"));
    try {
      if (!(isDirectory ? mountTmpfs(namespace, target) : bindNullDevice(namespace, target))) {
        throw new IOException("cannot mount in the namespace of pid=" + pid);
      }
    } finally {
      Linux.closeDescriptor(namespace);
    }
  }

  private static boolean mountTmpfs(int namespace, DirectoryHandle target) {
    var arena = Arena.ofAuto();
    MemorySegment type = arena.allocateFrom("tmpfs");
    MemorySegment path = arena.allocateFrom(".");
    MemorySegment options = arena.allocateFrom("mode=755");
    return runIsolated(() ->
        Linux.callFunction(SETNS, namespace, CLONE_NEWNS) == 0
            && Linux.callFunction(FCHDIR, target.getDescriptor()) == 0
            && Linux.callFunction(MOUNT, type, path, type, MS_RDONLY, options) == 0);
  }

  private static boolean bindNullDevice(int namespace, DirectoryHandle target) {
    var arena = Arena.ofAuto();
    MemorySegment empty = arena.allocateFrom("");
    MemorySegment device = arena.allocateFrom("/dev/null");
    int tree =
        Linux.callFunction(
            SYSCALL, SYS_OPEN_TREE, AT_FDCWD, device, OPEN_TREE_CLONE_CLOEXEC, empty, 0L);
    if (tree < 0) {
      return false;
    }
    Object[] arguments = {
      SYS_MOVE_MOUNT,
      (long) tree,
      empty,
      (long) target.getDescriptor(),
      empty,
      MOVE_MOUNT_EMPTY_PATHS
    };
    try {
      return runIsolated(() ->
          Linux.callFunction(SETNS, namespace, CLONE_NEWNS) == 0
              && Linux.callFunction(SYSCALL, arguments) == 0);
    } finally {
      Linux.closeDescriptor(tree);
    }
  }

  /** {@code calls} must use no further class of the class path, which it may be unable to see. */
  private static boolean runIsolated(BooleanSupplier calls) {
    return CompletableFuture.supplyAsync(
            () -> Linux.callFunction(UNSHARE, CLONE_FS) == 0 && calls.getAsBoolean(),
            Thread.ofPlatform().daemon().name("isolated-call")::start)
        .join();
  }
}
