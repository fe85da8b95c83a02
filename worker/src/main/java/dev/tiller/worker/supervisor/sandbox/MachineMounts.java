package dev.tiller.worker.supervisor.sandbox;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Sets;
import com.google.common.io.ByteStreams;
import dev.tiller.worker.supervisor.process.Linux;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Set;

/**
 * Finds the machine's mounts that have not propagated to the supervisor's namespace. The
 * supervisor's standard input is its first agent's /proc/self/mountinfo, which stays current after
 * that agent's exit. Thread-safe.
 */
public final class MachineMounts {
  private static final int SEEK_SET = 0;
  private static final MethodHandle LSEEK =
      Linux.linkFunction("lseek", JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final InputStream MACHINE_TABLE = new FileInputStream(FileDescriptor.in);

  private MachineMounts() {}

  /** Throws if a task would get the directory that a mount at or above {@code source} covers. */
  public static void checkVisible(Path source) throws IOException {
    Set<MountEntry> machineMounts = Set.copyOf(MountEntry.parseTable(readMachineTable()));
    Set<MountEntry> ownMounts = Set.copyOf(MountEntry.readTable("self"));
    for (MountEntry mount : Sets.difference(machineMounts, ownMounts)) {
      String mountPoint = mount.mountPoint().toString();
      if ((HostPaths.resolveLinks(source) + "/").startsWith(mountPoint + "/")) {
        throw new IOException(
            "%s was mounted after the supervisor's start, below a mount that is not shared; drain the worker and end its supervisor"
                .formatted(mountPoint));
      }
    }
  }

  private static synchronized byte[] readMachineTable() throws IOException {
    return Linux.callFunction(LSEEK, 0, 0L, SEEK_SET) == 0
        ? ByteStreams.toByteArray(MACHINE_TABLE)
        : new byte[0];
  }
}
