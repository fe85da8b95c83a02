package dev.tiller.bench.history;

import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;

import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.bench.trace.TraceJson;
import dev.tiller.core.model.StopReason;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds histories of five servers and the workers a-0 (rack a) and b-0 (rack b), which have 1,000
 * millicores and 1,000 MiB each. Times are in milliseconds; a change is acknowledged after 2 ms.
 */
public final class HistoryBuilder {
  public static final int SYSTEM_SLOT = -1;

  private final History history = new History(5);
  private final Map<String, Long> versions = new HashMap<>();
  private long nextTaskId = 1;

  public HistoryBuilder() {
    history.measureStartUs = 0;
    for (String rack : List.of("a", "b")) {
      addWorker(0, rack, "dc1");
    }
  }

  public void addWorker(long atMs, String rack, String datacenter) {
    history.addWorkers(
        new TraceEvent.AddWorkers(
            atMs, MEASURE, 1, rack, datacenter, 1_000, 1_000, Map.of("rack", rack)),
        atMs * 1_000);
  }

  /**
   * Returns a service of one small task at revision 1, with {@code fields} in JSON overriding it.
   */
  public static TraceJob createJob(String id, String fields) {
    var job =
        TraceJson.MAPPER
            .createObjectNode()
            .put("id", id)
            .put("count", 1)
            .put("cpu", 100)
            .put("memory_mb", 100)
            .put("revision", 1);
    job.setAll(TraceJson.MAPPER.readTree("{" + fields.replace('\'', '"') + "}").asObject());
    return TraceJson.MAPPER.treeToValue(job, TraceJob.class);
  }

  public RequestRecord submitJob(long atMs, String id, String fields) {
    return addChange(new TraceEvent.Submit(atMs, MEASURE, createJob(id, fields)));
  }

  public RequestRecord scaleJob(long atMs, String id, int count) {
    return addChange(new TraceEvent.Scale(atMs, MEASURE, id, count));
  }

  public RequestRecord stopJob(long atMs, String id, boolean purge) {
    return addChange(new TraceEvent.Stop(atMs, MEASURE, id, purge));
  }

  public void readJob(long sendMs, long ackMs, String id, ObservedJob observed) {
    RequestRecord read = addRequest(new TraceEvent.Read(sendMs, MEASURE, id));
    read.ackUs = ackMs * 1_000;
    read.status = observed == null ? 404 : 200;
    read.observed = observed;
  }

  public TaskRecord startTask(long atMs, String jobId, int slot, long revision, int workerIndex) {
    return startTask(nextTaskId++, atMs, jobId, slot, revision, workerIndex);
  }

  public TaskRecord startTask(
      long taskId, long atMs, String jobId, int slot, long revision, int workerIndex) {
    var task =
        new TaskRecord(
            taskId,
            jobId,
            slot,
            slot == SYSTEM_SLOT,
            revision,
            history.workers.get(workerIndex),
            atMs * 1_000);
    task.jobVersion =
        history.getJob(jobId).changes.stream()
            .filter(change -> change.sendUs <= task.startUs)
            .count();
    history.getJob(jobId).tasks.add(task);
    return task;
  }

  public static void stopTask(TaskRecord task, long atMs) {
    stopTask(task, atMs, StopReason.JOB_STOPPED);
  }

  public static void stopTask(TaskRecord task, long atMs, StopReason reason) {
    task.stopUs = atMs * 1_000;
    task.reason = reason;
  }

  public void recordLeaseStart(int workerIndex, long atMs) {
    history.leaseStartsUs.put(workerIndex, atMs * 1_000);
  }

  /** The target is "server:ID", "servers" or "workers:PREFIX". Recovery takes a second. */
  public FaultRecord addFault(FaultKind kind, String targetText, long startMs, long endMs) {
    var target = new FaultTarget(targetText);
    boolean server = target.getScope() == FaultTarget.Scope.SERVER;
    var fault =
        new FaultRecord(
            0,
            new TraceEvent.Fault(startMs, MEASURE, kind, target, endMs - startMs, 0),
            server ? Integer.parseInt(target.getArgument()) : 0,
            target.getScope() == FaultTarget.Scope.WORKERS
                ? history.selectWorkers(target.getArgument())
                : new BitSet(),
            startMs * 1_000);
    fault.effectiveUs = fault.startUs;
    fault.endUs = endMs * 1_000;
    fault.recoveredUs = fault.endUs + 1_000_000;
    history.faults.add(fault);
    return fault;
  }

  /** Returns the history, with the final jobs that a correct cluster would list. */
  public History build() {
    history.finalJobs = new HashMap<>();
    for (JobHistory job : history.jobs.values()) {
      List<JobHistory.State> states = job.listStates();
      if (!states.isEmpty() && states.getLast().job() != null) {
        JobHistory.State last = states.getLast();
        history.finalJobs.put(
            job.id,
            new ObservedJob(
                last.change().version, last.job().revision(), last.job().count(), last.stopped()));
      }
    }
    return history;
  }

  private RequestRecord addChange(TraceEvent.JobEvent event) {
    RequestRecord change = addRequest(event);
    change.ackUs = change.sendUs + 2_000;
    change.status = 200;
    change.version = versions.merge(event.jobId(), 1L, Long::sum);
    return change;
  }

  private RequestRecord addRequest(TraceEvent.JobEvent event) {
    RequestRecord request =
        history.addRequest(history.requests.size(), event, Math.round(event.atMs() * 1_000));
    request.sendUs = request.scheduledUs;
    return request;
  }
}
