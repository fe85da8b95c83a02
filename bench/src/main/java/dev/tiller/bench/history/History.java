package dev.tiller.bench.history;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Multimap;
import com.google.common.collect.Table;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceEvent.AddWorkers;
import dev.tiller.bench.trace.TraceJob;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Everything that was observed in a run. Times are microseconds on the replayer's monotonic clock.
 * One thread adds requests, and one thread at a time adds tasks.
 */
public final class History {
  /** The time of an event that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  public final List<WorkerRecord> workers = new CopyOnWriteArrayList<>();
  public final Map<String, JobHistory> jobs = new ConcurrentHashMap<>();
  public final List<RequestRecord> requests = new ArrayList<>();
  public final List<FaultRecord> faults = new CopyOnWriteArrayList<>();

  /** Servers that exited or did not catch up, without a fault that explains it. */
  public final List<String> serverFailures = new CopyOnWriteArrayList<>();

  public final int voterCount;

  /** The successive versions of each task's rendered file. */
  public final Map<TaskRecord, List<FileVersion>> fileVersions = new HashMap<>();

  /** By worker index: when it sent its last granted renewal before each of its faults. */
  public final Multimap<Integer, Long> leaseStartsUs = ArrayListMultimap.create();

  public volatile long measureStartUs = NEVER;

  /** {@link #measureStartUs} on the replayer's wall clock. */
  public volatile Instant measureStartTime = Instant.EPOCH;

  public final List<ExternalFault> externalFaults = new ArrayList<>();

  /** When the last task event was fetched. */
  public long endUs = NEVER;

  /** Bounds the error of a task's times on this clock; 0 if all fleets share this host. */
  public long clockErrorUs;

  /** The jobs that the API listed after the run; null until then. */
  public @Nullable Map<String, ObservedJob> finalJobs;

  /** Fingerprints of the servers' states after the run, by log index and server id. */
  public final Table<Long, Integer, String> fingerprints = HashBasedTable.create();

  private volatile EligibleWorkers eligibleWorkers = new EligibleWorkers(List.of());

  public History(int voterCount) {
    this.voterCount = voterCount;
  }

  public List<WorkerRecord> addWorkers(AddWorkers group, long nowUs) {
    List<WorkerRecord> added = new ArrayList<>();
    for (int i = 0; i < group.count(); i++) {
      added.add(new WorkerRecord(workers.size() + i, group.prefix() + "-" + i, group, nowUs));
    }
    workers.addAll(added);
    eligibleWorkers = new EligibleWorkers(workers);
    return added;
  }

  /**
   * Returns the indexes of the workers that may run {@code job}. The caller must not change them.
   */
  public BitSet findEligibleWorkers(TraceJob job) {
    return eligibleWorkers.findIndexes(job);
  }

  /** {@code prefixes} is a comma-separated list. */
  public BitSet selectWorkers(String prefixes) {
    var selected = new BitSet();
    Splitter.on(',')
        .omitEmptyStrings()
        .split(prefixes)
        .forEach(prefix -> selected.or(selectByPrefix(prefix)));
    return selected;
  }

  /** Selects the workers that were added with {@code prefix}, or else by the start of the name. */
  private BitSet selectByPrefix(String prefix) {
    boolean exact = workers.stream().anyMatch(worker -> worker.group().prefix().equals(prefix));
    var selected = new BitSet();
    for (WorkerRecord worker : workers) {
      selected.set(
          worker.index(),
          exact ? worker.group().prefix().equals(prefix) : worker.name().startsWith(prefix));
    }
    return selected;
  }

  /** Returns when the worker sent its last granted renewal before the fault, or {@link #NEVER}. */
  public long findLeaseStartUs(FaultRecord fault, int workerIndex) {
    return leaseStartsUs.get(workerIndex).stream()
        .filter(startUs -> startUs - clockErrorUs <= fault.effectiveUs)
        .max(Long::compare)
        .orElse(NEVER);
  }

  public JobHistory getJob(String jobId) {
    return jobs.computeIfAbsent(jobId, JobHistory::new);
  }

  public RequestRecord addRequest(int line, TraceEvent.JobEvent event, long scheduledUs) {
    var request = new RequestRecord(line, event, scheduledUs);
    JobHistory job = getJob(event.jobId());
    if (event instanceof TraceEvent.Submit submit) {
      job.condition = requireNonNullElse(submit.job().condition(), JobHistory.NO_CONDITION);
    }
    (event instanceof TraceEvent.Read ? job.reads : job.changes).add(request);
    requests.add(request);
    return request;
  }

  public long convertToUnixMs(long timeUs) {
    return measureStartTime.toEpochMilli() + timeUs / 1_000 - measureStartUs / 1_000;
  }
}
