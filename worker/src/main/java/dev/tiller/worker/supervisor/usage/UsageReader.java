package dev.tiller.worker.supervisor.usage;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.wire.UsageSample;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.ProcessTable;
import dev.tiller.worker.supervisor.process.TaskCgroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reads a task's counters from its cgroup, or without one from the processes below its inits. */
public record UsageReader(TaskCgroup cgroup, Supplier<List<Long>> initPids) {
  /** The unit of the times in /proc is 1/USER_HZ, which is the same on all supported machines. */
  private static final long MICROS_PER_TICK = 10_000;

  private static final long PAGE_BYTES = Linux.callFunction(Linux.linkFunction("getpagesize"));

  // In ProcessTable.readStatFields: utime, stime, cutime and cstime, and rss.
  private static final int FIRST_TIME_INDEX = 11;
  private static final int TIME_FIELD_COUNT = 4;
  private static final int RESIDENT_PAGES_INDEX = 21;

  /** A counter that the kernel lacks is 0. */
  UsageSample.Builder readSample() throws IOException {
    if (cgroup.getVersion() == 0) {
      return sumProcesses();
    }
    Map<String, Long> cpu = readCounters("cpu.stat");
    Map<String, Long> memory = readCounters("memory.stat");
    UsageSample.Builder sample =
        UsageSample.newBuilder()
            .setPeriodCount(cpu.getOrDefault("nr_periods", 0L))
            .setThrottledPeriodCount(cpu.getOrDefault("nr_throttled", 0L))
            .setOutOfMemoryKillCount(cgroup.countOutOfMemoryKills());
    long usedBytes;
    if (cgroup.getVersion() == 1) {
      usedBytes =
          readNumber("memory.usage_in_bytes") - memory.getOrDefault("total_inactive_file", 0L);
      sample
          .setCpuMicros(readNumber("cpuacct.usage") / 1000)
          .setThrottledMicros(cpu.getOrDefault("throttled_time", 0L) / 1000)
          .setPeakMemoryBytes(readNumber("memory.max_usage_in_bytes"));
    } else {
      usedBytes = readNumber("memory.current") - memory.getOrDefault("inactive_file", 0L);
      sample
          .setCpuMicros(cpu.getOrDefault("usage_usec", 0L))
          .setThrottledMicros(cpu.getOrDefault("throttled_usec", 0L))
          .setPeakMemoryBytes(readNumber("memory.peak"));
    }
    return sample.setMemoryBytes(Math.max(0, usedBytes));
  }

  /**
   * A parent is read before its children, so a child that it reaps meanwhile never counts twice.
   */
  private UsageSample.Builder sumProcesses() throws IOException {
    long tickCount = 0;
    long pageCount = 0;
    for (long initPid : initPids.get()) {
      for (long pid : ProcessTable.listTree(initPid)) {
        try {
          List<String> fields = ProcessTable.readStatFields(Path.of("/proc/" + pid));
          for (String time :
              fields.subList(FIRST_TIME_INDEX, FIRST_TIME_INDEX + TIME_FIELD_COUNT)) {
            tickCount += Long.parseLong(time);
          }
          pageCount += pid == initPid ? 0 : Long.parseLong(fields.get(RESIDENT_PAGES_INDEX));
        } catch (IOException _) {
          // The process has exited.
        }
      }
    }
    return UsageSample.newBuilder()
        .setCpuMicros(tickCount * MICROS_PER_TICK)
        .setMemoryBytes(pageCount * PAGE_BYTES);
  }

  private long readNumber(String fileName) throws IOException {
    try {
      return Long.parseLong(Files.readString(cgroup.resolveFile(fileName)).strip());
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private Map<String, Long> readCounters(String fileName) throws IOException {
    Map<String, Long> counters = new HashMap<>();
    for (String line : Files.readAllLines(cgroup.resolveFile(fileName))) {
      int spaceIndex = line.indexOf(' ');
      Long value = Longs.tryParse(line.substring(spaceIndex + 1));
      if (spaceIndex > 0 && value != null) {
        counters.put(line.substring(0, spaceIndex), value);
      }
    }
    return counters;
  }
}
