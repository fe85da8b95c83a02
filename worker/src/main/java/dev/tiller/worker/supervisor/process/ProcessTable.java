package dev.tiller.worker.supervisor.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Reads the state of the supervisor's descendants from /proc. */
public final class ProcessTable {
  private static final boolean HAS_CHILDREN_FILES =
      Files.exists(Path.of("/proc/thread-self/children"));
  private static final Splitter FIELDS = Splitter.on(' ').omitEmptyStrings();

  /** In /proc/PID/stat, counted from the end of the command's name. */
  private static final int STATE_INDEX = 0;

  private static final int FLAGS_INDEX = 6;
  private static final int WAIT_STATUS_INDEX = 49;

  private static final long PF_EXITING = 4;
  private static final long PF_FORKNOEXEC = 0x40;

  private ProcessTable() {}

  /** Returns {@code rootPid} and its descendants, each parent before its children. */
  public static List<Long> listTree(long rootPid) throws IOException {
    List<Long> pids = new ArrayList<>(List.of(rootPid));
    for (int index = 0; index < pids.size(); index++) {
      pids.addAll(listChildren(pids.get(index)));
    }
    return pids;
  }

  /** Returns no children for a process that has exited. */
  public static List<Long> listChildren(long pid) throws IOException {
    List<Long> children = new ArrayList<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      if (!HAS_CHILDREN_FILES) {
        // This reads the entry of every process.
        return ProcessHandle.of(pid).stream()
            .flatMap(ProcessHandle::children)
            .map(ProcessHandle::pid)
            .toList();
      }
      for (Path thread : threads) {
        try {
          FIELDS
              .split(Files.readString(thread.resolve("children")))
              .forEach(child -> children.add(Long.valueOf(child)));
        } catch (NoSuchFileException _) {
          // The thread has exited.
        }
      }
    } catch (IOException | RuntimeException e) {
      if (Linux.isProcessPresent(pid)) {
        throw new IOException("cannot list the children of pid=" + pid, e);
      }
    }
    return children;
  }

  /**
   * Returns whether every thread of {@code pid} is exiting, which is so before the kernel closes
   * the files of the process.
   */
  static boolean hasBegunExit(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads.allMatch(ProcessTable::isThreadExiting);
    } catch (IOException | UncheckedIOException _) {
      return !Linux.isProcessPresent(pid);
    }
  }

  /** Returns the child of {@code parentPid} that is PID 1 of its namespace. */
  static Optional<Long> findNamespaceInit(long parentPid) throws IOException {
    for (long pid : listChildren(parentPid)) {
      if (Files.readAllLines(Path.of("/proc/" + pid + "/status"), ISO_8859_1).stream()
          .anyMatch(line -> line.startsWith("NSpid:") && line.endsWith("\t1"))) {
        return Optional.of(pid);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns true if {@code pid} has executed a program since its fork, false if it has exited
   * without that, and otherwise nothing.
   */
  static Optional<Boolean> findExecResult(long pid) throws IOException {
    List<String> fields = readStatFields(Path.of("/proc/" + pid));
    boolean hasExecuted = (Long.parseLong(fields.get(FLAGS_INDEX)) & PF_FORKNOEXEC) == 0;
    return hasExecuted || fields.get(STATE_INDEX).equals("Z")
        ? Optional.of(hasExecuted)
        : Optional.empty();
  }

  /** Returns the wait status of an exiting process, or nothing once it has been reaped. */
  static OptionalInt findWaitStatus(long pid) {
    try {
      String status = readStatFields(Path.of("/proc/" + pid)).get(WAIT_STATUS_INDEX);
      return OptionalInt.of(Integer.parseInt(status.strip()));
    } catch (IOException _) {
      return OptionalInt.empty();
    }
  }

  private static boolean isThreadExiting(Path threadDirectory) {
    try {
      return (readFlags(threadDirectory) & PF_EXITING) != 0;
    } catch (IOException _) {
      return !Files.exists(threadDirectory);
    }
  }

  /** Returns whether the main thread runs, or sleeps so that a signal would wake it. */
  public static boolean isRunnable(long pid) {
    try {
      return List.of("R", "S").contains(readStatFields(Path.of("/proc/" + pid)).get(STATE_INDEX));
    } catch (IOException _) {
      return false;
    }
  }

  private static long readFlags(Path directory) throws IOException {
    return Long.parseLong(readStatFields(directory).get(FLAGS_INDEX));
  }

  /** The first field is the state, which follows the name of the command. */
  public static List<String> readStatFields(Path directory) throws IOException {
    String stat = Files.readString(directory.resolve("stat"), ISO_8859_1);
    return FIELDS.splitToList(stat.substring(stat.lastIndexOf(')') + 1));
  }
}
