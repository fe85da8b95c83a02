package dev.tiller.bench.report;

import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.history.FileVersion;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures rendered files. A file's age is the time from the first start of a task that is newer
 * than all that it lists, until the file is replaced, its own task stops, or the run ends.
 */
final class FileAges {
  private final History history;
  private final Latencies ages = new Latencies();
  private final BitSet faultedWorkers = new BitSet();

  /** By job and task id: the first start of a task with at least that id. */
  private final Map<String, NavigableMap<Long, Long>> firstStartsByJob = new HashMap<>();

  private FileAges(History history) {
    this.history = history;
    history.faults.stream()
        .filter(fault -> fault.event.kind().disablesNode())
        .forEach(fault -> faultedWorkers.or(fault.workers));
  }

  /** Returns a sample for each version of a file that became stale, on workers without a fault. */
  static Latencies measureAges(History history, List<MatchedJob> jobs) {
    var fileAges = new FileAges(history);
    for (MatchedJob job : jobs) {
      for (Expectation expectation : job.expectations()) {
        String renderedJobId = expectation.job.renders();
        if (renderedJobId != null) {
          expectation.tasks.forEach(task -> fileAges.addTask(task, renderedJobId));
        }
      }
    }
    return fileAges.ages;
  }

  private void addTask(TaskRecord task, String renderedJobId) {
    if (faultedWorkers.get(task.worker.index())) {
      return;
    }
    NavigableMap<Long, Long> firstStartsUs =
        firstStartsByJob.computeIfAbsent(renderedJobId, this::indexStarts);
    long replacedUs = Math.min(task.stopUs, history.endUs);
    for (FileVersion version : history.fileVersions.getOrDefault(task, List.of()).reversed()) {
      Map.Entry<Long, Long> missing = firstStartsUs.higherEntry(version.maxTaskId());
      if (missing != null) {
        long staleUs = Math.max(history.measureStartUs, Math.max(task.startUs, missing.getValue()));
        if (staleUs < replacedUs) {
          ages.addSample(history.measureStartUs, staleUs, replacedUs);
        }
      }
      replacedUs = version.writtenUs();
    }
  }

  private NavigableMap<Long, Long> indexStarts(String jobId) {
    NavigableMap<Long, Long> firstStartsUs = new TreeMap<>();
    history.getJob(jobId).tasks.forEach(task -> firstStartsUs.put(task.id, task.startUs));
    long firstUs = History.NEVER;
    for (Map.Entry<Long, Long> entry : firstStartsUs.descendingMap().entrySet()) {
      firstUs = Math.min(firstUs, entry.getValue());
      entry.setValue(firstUs);
    }
    return firstStartsUs;
  }
}
