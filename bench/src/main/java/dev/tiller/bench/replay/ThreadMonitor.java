package dev.tiller.bench.replay;

import com.google.common.base.Splitter;
import dev.tiller.bench.report.ThreadUsage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the CPU time of each thread of local processes from /proc. Thread-safe. */
final class ThreadMonitor {
  /** The unit of /proc/PID/stat. USER_HZ is 100 on every architecture that the JDK supports. */
  private static final long TICK_MILLIS = 10;

  /** The index of utime among the fields after the thread's name. The next one is stime. */
  private static final int USER_TIME_INDEX = 11;

  private final Map<Path, ThreadUsage> latestUsages = new HashMap<>();
  private Map<Path, ThreadUsage> firstUsages = Map.of();

  /** A thread that has exited keeps its last sample. */
  synchronized void sampleThreads(String processName, long pid) {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + pid, "task"))) {
      threads.forEach(directory -> sampleThread(processName, directory));
    } catch (IOException | DirectoryIteratorException _) {
      // The process has exited.
    }
  }

  /** Makes the latest samples the origin of {@link #listUsages}. */
  synchronized void beginInterval() {
    firstUsages = Map.copyOf(latestUsages);
  }

  synchronized List<ThreadUsage> listUsages() {
    return latestUsages.entrySet().stream()
        .map(entry -> {
          ThreadUsage first = firstUsages.get(entry.getKey());
          ThreadUsage last = entry.getValue();
          return new ThreadUsage(
              last.process(),
              last.thread(),
              last.cpuMillis() - (first == null ? 0 : first.cpuMillis()));
        })
        .toList();
  }

  /** Returns the time for which the hypervisor has withheld this machine's CPUs, in all. */
  static long readStealMillis() throws IOException {
    List<String> fields =
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(Files.readAllLines(Path.of("/proc/stat")).getFirst());
    return Long.parseLong(fields.get(8)) * TICK_MILLIS;
  }

  private void sampleThread(String processName, Path directory) {
    String line;
    try {
      // The kernel truncates a name to 15 bytes, possibly within a character.
      line = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      // The thread has exited.
      return;
    }
    int nameEnd = line.lastIndexOf(')');
    List<String> fields =
        Splitter.on(' ').limit(USER_TIME_INDEX + 3).splitToList(line.substring(nameEnd + 2));
    long ticks =
        Long.parseLong(fields.get(USER_TIME_INDEX))
            + Long.parseLong(fields.get(USER_TIME_INDEX + 1));
    latestUsages.put(
        directory,
        new ThreadUsage(
            processName, line.substring(line.indexOf('(') + 1, nameEnd), ticks * TICK_MILLIS));
  }
}
