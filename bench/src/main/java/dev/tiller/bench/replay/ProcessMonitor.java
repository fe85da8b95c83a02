package dev.tiller.bench.replay;

import com.google.common.base.CharMatcher;
import dev.tiller.bench.report.ProcessSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Reads CPU time, disk writes and memory of local processes from /proc. Thread-safe. */
final class ProcessMonitor {
  private record Watched(String name, ProcessHandle process) {}

  private final Map<Watched, ProcessSample> latestSamples = new LinkedHashMap<>();

  synchronized void watchProcess(String name, ProcessHandle process) {
    latestSamples.put(new Watched(name, process), ProcessSample.ZERO);
  }

  /** Returns the totals by name. A process that has exited contributes its last sample. */
  synchronized SortedMap<String, ProcessSample> sampleProcesses() {
    latestSamples.replaceAll((watched, latest) -> readSample(watched.process(), latest));
    SortedMap<String, ProcessSample> totals = new TreeMap<>();
    latestSamples.forEach(
        (watched, sample) -> totals.merge(watched.name(), sample, ProcessSample::plus));
    return totals;
  }

  void sampleThreads(ThreadMonitor threads) {
    List<Watched> processes;
    synchronized (this) {
      processes = List.copyOf(latestSamples.keySet());
    }
    processes.stream()
        .filter(watched -> watched.process().isAlive())
        .forEach(watched -> threads.sampleThreads(watched.name(), watched.process().pid()));
  }

  private static ProcessSample readSample(ProcessHandle process, ProcessSample latest) {
    if (!process.isAlive()) {
      return latest;
    }
    Path directory = Path.of("/proc", String.valueOf(process.pid()));
    try {
      return new ProcessSample(
          process.info().totalCpuDuration().map(Duration::toMillis).orElse(latest.cpuMillis()),
          readField(directory.resolve("io"), "write_bytes:"),
          Math.max(
              latest.peakRssBytes(), readField(directory.resolve("status"), "VmHWM:") * 1_024));
    } catch (IOException e) {
      // The process has just exited.
      return latest;
    }
  }

  private static long readField(Path file, String label) throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith(label)) {
        return Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line));
      }
    }
    throw new IOException("%s has no field %s".formatted(file, label));
  }
}
