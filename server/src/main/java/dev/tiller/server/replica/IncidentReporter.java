package dev.tiller.server.replica;

import static java.util.stream.Collectors.toSet;

import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.Incident;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.server.admission.CommandForwarder.Completion;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records in the replicated log what this server has repaired or rejected. */
final class IncidentReporter {
  private static final Logger LOG = LoggerFactory.getLogger(IncidentReporter.class);
  private static final int MAX_INCIDENTS_PER_PASS = 50;
  private static final int MAX_UNRECORDED_REJECTIONS = 500;
  private static final long REJECTION_RETRY_NANOS = 1_000_000_000;
  private static final int MAX_UNRECORDED_INCIDENTS = 200;
  private static final Set<Code> RETRYABLE_CODES =
      Set.of(Code.OUTCOME_UNKNOWN, Code.UNAVAILABLE, Code.OVERLOADED);

  /** Precedes the next copy of a late command, which then gets the result of its key. */
  private static final long RESUBMIT_INTERVAL_NANOS = Timeouts.RETRY_NANOS / 2;

  private final NodeContext context;
  private final BiConsumer<Command.Builder, Completion> commandSubmitter;
  // Every server keeps them, because the leader that commits an entry may never report it.
  private final SequencedMap<Long, Incident> unrecordedRejectionsByIndex = new LinkedHashMap<>();
  private final Map<IdempotencyKey, Incident> unrecordedIncidentsByKey = new LinkedHashMap<>();
  private long rejectionsReportedNanos;
  private long submittedNanos;
  private long previousSequence;

  IncidentReporter(NodeContext context, BiConsumer<Command.Builder, Completion> commandSubmitter) {
    this.context = context;
    this.commandSubmitter = commandSubmitter;
    this.rejectionsReportedNanos = context.readNanos() - REJECTION_RETRY_NANOS;
  }

  /** Keeps the rejection until the log records it, and reports it now if {@code leading}. */
  void addRejection(long index, String reason, boolean leading) {
    Incident incident = createIncident(Incident.Kind.ENTRY_REJECTED, "entry:" + index, reason);
    unrecordedRejectionsByIndex.put(index, incident);
    if (unrecordedRejectionsByIndex.size() > MAX_UNRECORDED_REJECTIONS) {
      unrecordedRejectionsByIndex.pollFirstEntry();
    }
    if (leading) {
      reportRejection(index, incident);
    }
  }

  /** Like {@link #addRejection}, for an entry that has applied against a check. */
  void addRepair(long index, Incident.Kind kind, String detail) {
    LOG.warn("repaired the state at index={}: {}", index, detail);
    unrecordedRejectionsByIndex.put(index, createIncident(kind, "entry:" + index, detail));
  }

  /** A server whose state was damaged may have rejected entries that all others applied. */
  void discardRejections() {
    unrecordedRejectionsByIndex.clear();
  }

  void handleTimers(ClusterState state, boolean leading, long nowNanos) {
    retryIncidents(state.getSequence(), nowNanos);
    retryRejections(state, leading, nowNanos);
  }

  /** Retries only while entries apply, so commands do not accumulate without a leader. */
  private void retryIncidents(long sequence, long nowNanos) {
    if (sequence != previousSequence && nowNanos - submittedNanos >= RESUBMIT_INTERVAL_NANOS) {
      submittedNanos = nowNanos;
      unrecordedIncidentsByKey.forEach(this::submitIncident);
    }
    previousSequence = sequence;
  }

  /** Drops the rejections that {@code state} records, and reports the rest if {@code leading}. */
  private void retryRejections(ClusterState state, boolean leading, long nowNanos) {
    if (unrecordedRejectionsByIndex.isEmpty()) {
      return;
    }
    Set<String> subjects = state.getIncidents().stream().map(Incident::getSubject).collect(toSet());
    unrecordedRejectionsByIndex
        .values()
        .removeIf(incident -> subjects.contains(incident.getSubject()));
    if (leading && nowNanos - rejectionsReportedNanos >= REJECTION_RETRY_NANOS) {
      rejectionsReportedNanos = nowNanos;
      unrecordedRejectionsByIndex.forEach(this::reportRejection);
    }
  }

  /** The key depends on {@code index} alone, so the reports of several leaders give one record. */
  private void reportRejection(long index, Incident incident) {
    submitIncident(IdempotencyKey.newBuilder().setLow(index).build(), incident);
  }

  void reportRebuilds(Scrubber.Report report, ClusterState state) {
    for (String name : limitIncidents(report.staleJobNames())) {
      reportRebuild("job:" + name, "its task counts were stale or missing");
    }
    for (int workerId : limitIncidents(report.staleWorkerIds())) {
      var worker = state.findWorker(workerId);
      if (worker != null) {
        reportRebuild("worker:" + worker.info().getName(), "its resource usage was stale");
      }
    }
    for (String name : limitIncidents(report.staleNamespaceNames())) {
      reportRebuild("namespace:" + name, "its quota usage was stale");
    }
    if (report.staleIndexes()) {
      reportRebuild(
          "indexes", "the links between jobs, the workers' names or the charges were stale");
    }
    if (report.staleSlotLists()) {
      reportRebuild("workers", "a worker's list of tasks differed from the jobs' slots");
    }
  }

  private static <T> List<T> limitIncidents(List<T> subjects) {
    return subjects.subList(0, Math.min(subjects.size(), MAX_INCIDENTS_PER_PASS));
  }

  private void reportRebuild(String subject, String detail) {
    context.counters().derivedRebuilds.increment();
    LOG.warn("rebuilt a derived record of {}: {}", subject, detail);
    reportIncident(Incident.Kind.DERIVED_REBUILT, subject, detail);
  }

  void reportIncident(Incident.Kind kind, String subject, String detail) {
    IdempotencyKey key = context.createIdempotencyKey();
    Incident incident = createIncident(kind, subject, detail);
    if (unrecordedIncidentsByKey.isEmpty()) {
      submittedNanos = context.readNanos();
    }
    if (unrecordedIncidentsByKey.size() < MAX_UNRECORDED_INCIDENTS) {
      unrecordedIncidentsByKey.put(key, incident);
    }
    submitIncident(key, incident);
  }

  private void submitIncident(IdempotencyKey key, Incident incident) {
    commandSubmitter.accept(
        Command.newBuilder().setIdempotencyKey(key).setRecordIncident(incident),
        (result, _) -> {
          if (!RETRYABLE_CODES.contains(result.getCode())) {
            unrecordedIncidentsByKey.remove(key);
          }
        });
  }

  private Incident createIncident(Incident.Kind kind, String subject, String detail) {
    return Incident.newBuilder()
        .setKind(kind)
        .setServerId(context.serverId())
        .setSubject(subject)
        .setDetail(detail)
        .build();
  }
}
