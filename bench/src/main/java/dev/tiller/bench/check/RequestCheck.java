package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.ACK_WITHOUT_QUORUM;
import static dev.tiller.bench.check.Violation.Kind.READ_NOT_LINEARIZABLE;
import static dev.tiller.bench.check.Violation.Kind.UNACKNOWLEDGED_REQUEST;
import static dev.tiller.bench.check.Violation.Kind.WRITE_NOT_LINEARIZABLE;
import static dev.tiller.bench.check.Violation.Kind.WRONG_FINAL_JOB;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.JobHistory.State;
import dev.tiller.bench.history.ObservedJob;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks durability and linearizability. Each job is a register with one ordered writer, so the
 * order of its states is known, and linearizability is local: no search is necessary.
 */
final class RequestCheck {
  /** A read, and the index of the earliest state that explains it. */
  private record PlacedRead(long ackUs, int stateIndex) {}

  private final History history;
  private final Consumer<Violation> violations;

  RequestCheck(History history, Consumer<Violation> violations) {
    this.history = history;
    this.violations = violations;
  }

  void checkAll() {
    RangeSet<Long> outages = Outages.findCertain(history);
    history.requests.forEach(request -> checkAcknowledgement(request, outages));
    Map<String, ObservedJob> finalJobs = history.finalJobs;
    if (finalJobs == null) {
      violations.accept(new Violation(WRONG_FINAL_JOB, "the jobs could not be listed"));
    } else {
      finalJobs.keySet().forEach(history::getJob);
    }
    for (JobHistory job : history.jobs.values()) {
      List<State> states = job.listStates();
      checkWrites(job, states);
      checkReads(job, states);
      if (finalJobs != null
          && !explainsObservation(states, states.size() - 1, finalJobs.get(job.id))) {
        violations.accept(
            new Violation(
                WRONG_FINAL_JOB,
                "job=%s observed=%s expected=%s"
                    .formatted(
                        job.id, finalJobs.get(job.id), describeState(states, states.size() - 1))));
      }
    }
  }

  private void checkAcknowledgement(RequestRecord request, RangeSet<Long> outages) {
    if (!request.isAcknowledged()) {
      reportViolation(UNACKNOWLEDGED_REQUEST, request, "no final response");
    } else if ((request.isSuccessful() || request.status == HTTP_NOT_FOUND)
        && outages.encloses(Range.closed(request.sendUs, request.ackUs))) {
      reportViolation(ACK_WITHOUT_QUORUM, request, "status=" + request.status);
    }
  }

  /** A lost write repeats or lowers the version, and a write that applied twice skips one. */
  private void checkWrites(JobHistory job, List<State> states) {
    int index = -1;
    for (RequestRecord change : job.changes) {
      TraceJob before = index < 0 ? null : states.get(index).findActiveJob();
      boolean mustExist = before != null && before.type() != JobType.BATCH;
      if (!change.isAcknowledged()) {
        return;
      }
      if (!change.isSuccessful()) {
        if (mustExist && change.status == HTTP_NOT_FOUND) {
          reportViolation(WRITE_NOT_LINEARIZABLE, change, "an acknowledged job was not found");
        }
        continue;
      }
      index++;
      if (before != null && mustExist && !(change.event instanceof TraceEvent.Stop)) {
        long previousVersion = states.get(index - 1).change().version;
        TraceJob after = states.get(index).job();
        boolean changed =
            after == null || !after.keepsTasksOf(before) || isJobChanged(after, before);
        long expectedVersion = previousVersion + (changed ? 1 : 0);
        if (change.version != expectedVersion) {
          reportViolation(
              WRITE_NOT_LINEARIZABLE,
              change,
              "version=%d expectedVersion=%d".formatted(change.version, expectedVersion));
        }
      }
    }
  }

  private static boolean isJobChanged(TraceJob after, TraceJob before) {
    return !after.equals(after.type() == JobType.SYSTEM ? before.withCount(after.count()) : before);
  }

  /** Assigns each read the earliest state that real-time order allows, which is optimal. */
  private void checkReads(JobHistory job, List<State> states) {
    List<RequestRecord> reads =
        job.reads.stream()
            .filter(read -> read.isSuccessful() || read.status == HTTP_NOT_FOUND)
            .sorted(Comparator.comparingLong(read -> read.sendUs))
            .toList();
    var unfinishedReads = new PriorityQueue<>(Comparator.comparingLong(PlacedRead::ackUs));
    // The acknowledgement of a change also confirms every earlier one, which may still be
    // unanswered.
    long[] confirmedUs = new long[states.size()];
    long earliestAckUs = History.NEVER;
    for (int index = states.size() - 1; index >= 0; index--) {
      earliestAckUs = Math.min(earliestAckUs, states.get(index).change().ackUs);
      confirmedUs[index] = earliestAckUs;
    }
    int minIndex = -1;
    for (RequestRecord read : reads) {
      while (!unfinishedReads.isEmpty() && unfinishedReads.element().ackUs() < read.sendUs) {
        minIndex = Math.max(minIndex, unfinishedReads.remove().stateIndex());
      }
      while (minIndex + 1 < states.size() && confirmedUs[minIndex + 1] < read.sendUs) {
        minIndex++;
      }
      int index = minIndex;
      while (!explainsObservation(states, index, read.observed)
          && index + 1 < states.size()
          && states.get(index + 1).change().sendUs <= read.ackUs) {
        index++;
      }
      if (explainsObservation(states, index, read.observed)) {
        unfinishedReads.add(new PlacedRead(read.ackUs, index));
      } else {
        reportViolation(
            READ_NOT_LINEARIZABLE,
            read,
            "observed=%s earliestAllowed=%s"
                .formatted(read.observed, describeState(states, minIndex)));
      }
    }
  }

  /** Index -1 is the state before the first change. Servers collect stopped and finished jobs. */
  private static boolean explainsObservation(
      List<State> states, int index, @Nullable ObservedJob observed) {
    TraceJob job = index < 0 ? null : states.get(index).job();
    if (job == null) {
      return observed == null;
    }
    State state = states.get(index);
    if (observed == null) {
      return state.stopped() || job.type() == JobType.BATCH;
    }
    return observed.stopped() == state.stopped()
        && observed.revision() == job.revision()
        && (job.type() == JobType.SYSTEM || observed.count() == job.count())
        && (state.change().version == 0 || observed.version() == state.change().version);
  }

  private static String describeState(List<State> states, int index) {
    if (index < 0) {
      return "absent";
    }
    State state = states.get(index);
    return "(line=%d version=%d stopped=%s %s)"
        .formatted(state.change().line, state.change().version, state.stopped(), state.job());
  }

  private void reportViolation(Violation.Kind kind, RequestRecord request, String detail) {
    violations.accept(
        new Violation(
            kind, "line=%d job=%s %s".formatted(request.line, request.event.jobId(), detail)));
  }
}
