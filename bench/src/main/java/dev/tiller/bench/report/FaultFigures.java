package dev.tiller.bench.report;

import static dev.tiller.bench.report.Latencies.convertToMillis;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Range;
import dev.tiller.bench.check.BlockedSlots;
import dev.tiller.bench.check.Expectation;
import dev.tiller.bench.check.MatchedJob;
import dev.tiller.bench.check.Outages;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.scenario.Targets;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.FaultTarget;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.core.model.JobType;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** The figures that describe recovery. Each is the worst case, and absent without such a fault. */
final class FaultFigures {
  /** Allowed for each move that {@code max_unavailable} serializes: a stop and a start. */
  private static final long MOVE_US = 20_000;

  /** The time in which a slow server must be out of the path. */
  private static final int SLOW_SERVER_SECONDS = 2;

  private final History history;
  private final BlockedSlots blockedSlots;
  private final List<MatchedJob> jobs;

  FaultFigures(History history, List<MatchedJob> jobs, BlockedSlots blockedSlots) {
    this.blockedSlots = blockedSlots;
    this.history = history;
    this.jobs = jobs;
  }

  void addFigures(ObjectNode result, Latencies startLatencies) {
    history.faults.stream()
        .filter(fault -> fault.event.kind().slowsServer() && fault.event.phase() == MEASURE)
        .mapToDouble(fault ->
            startLatencies
                .createSummary(
                    findSecond(fault.startUs) + SLOW_SERVER_SECONDS, findSecond(fault.endUs))
                .p99())
        .max()
        .ifPresent(p99 -> Figures.putNumber(result, "slow_server_p99_ms", p99));
    putMax(result, "serving_after_start_ms", listRecoveryTimes(FaultKind::endsProcess));
    putMax(
        result,
        "serving_after_resume_ms",
        listRecoveryTimes(kind -> kind.impairsServer() && !kind.endsProcess()));
    putMax(
        result,
        "repair_ms",
        history.faults.stream()
            .filter(fault -> fault.event.kind().damagesState())
            .mapToLong(fault -> computeDuration(fault.recoveredUs, fault.startUs)));
    putMax(
        result,
        "worker_loss_recovery_ms",
        listWorkerLosses().flatMapToLong(fault -> listReplacementTimes(fault, _ -> true)));
    putMax(
        result,
        "fitting_recovery_ms",
        listWorkerLosses().flatMapToLong(this::listFittingReplacementTimes));
    putMax(
        result,
        "full_count_recovery_ms",
        listWorkerLosses().flatMapToLong(this::listFullCountTimes));
    putMax(
        result,
        "quorum_loss_recovery_ms",
        Outages.findCertain(history).asRanges().stream().flatMapToLong(this::listRestartTimes));
    putMax(
        result,
        "quorum_loss_backlog_ms",
        Outages.findCertain(history).asRanges().stream().flatMapToLong(this::listBacklogTimes));
    putMax(
        result,
        "longest_outage_ms",
        Outages.findPossible(history).asRanges().stream()
            .mapToLong(outage -> computeDuration(outage.upperEndpoint(), outage.lowerEndpoint())));
    history.faults.stream()
        .filter(fault -> fault.event.kind() == FaultKind.PACKET_LOSS)
        .mapToLong(fault -> fault.droppedPacketCount)
        .reduce(Long::sum)
        .ifPresent(count -> result.put("dropped_packets", count));
    addDrainFigures(result);
    addWriteFigures(result);
    history.faults.stream()
        .filter(fault -> fault.event.minEntriesBehind() > 0)
        .forEach(fault -> result.put("entries_behind", fault.entriesBehind));
  }

  /** Writes resume from the loss of the leader, or from the end of a stall of all disks. */
  private void addWriteFigures(ObjectNode result) {
    LongStream.Builder resumeTimesUs = LongStream.builder();
    for (FaultRecord fault : history.faults) {
      if (fault.affectsAllServers() && fault.event.kind() == FaultKind.STALL_DISK) {
        long count = listAckTimes(fault).filter(ackUs -> ackUs < fault.endUs).count();
        result.put("writes_during_stall", result.path("writes_during_stall").asLong(0) + count);
        listAckTimes(fault)
            .filter(ackUs -> ackUs >= fault.endUs)
            .min()
            .ifPresent(ackUs -> resumeTimesUs.add(computeDuration(ackUs, fault.endUs)));
      } else if (fault.event.target().equals(FaultTarget.LEADER)
          && fault.event.kind().disablesNode()) {
        listAckTimes(fault)
            .min()
            .ifPresent(ackUs -> resumeTimesUs.add(computeDuration(ackUs, fault.startUs)));
      }
    }
    putMax(result, "write_resume_ms", resumeTimesUs.build());
  }

  /** Returns when the changes were acknowledged that were first sent after {@code fault} began. */
  private LongStream listAckTimes(FaultRecord fault) {
    return history.requests.stream()
        .filter(request -> !(request.event instanceof TraceEvent.Read))
        .filter(request -> request.sendUs >= fault.effectiveUs)
        .mapToLong(request -> request.isSuccessful() ? request.ackUs : History.NEVER);
  }

  /**
   * A drain is done when the last task on its workers has stopped, unless it was cancelled before.
   */
  private void addDrainFigures(ObjectNode result) {
    List<FaultRecord> drains =
        history.faults.stream().filter(fault -> fault.event.kind() == FaultKind.DRAIN).toList();
    var drainedWorkers = new BitSet();
    drains.forEach(drain -> drainedWorkers.or(drain.workers));
    List<TaskRecord> tasks =
        jobs.stream()
            .flatMap(job -> job.job().tasks.stream())
            .filter(task -> drainedWorkers.get(task.worker.index()))
            .toList();
    LongStream.Builder durationsUs = LongStream.builder();
    LongStream.Builder excessesUs = LongStream.builder();
    for (FaultRecord drain : drains) {
      // System tasks return while the requests that cancel the drain are still being answered.
      Long durationMs = drain.event.durationMs();
      long cancelUs = durationMs == null ? drain.endUs : drain.startUs + 1_000 * durationMs;
      long lastStopUs =
          tasks.stream()
              .filter(task -> drain.workers.get(task.worker.index()) && task.startUs < cancelUs)
              .mapToLong(task -> task.stopUs)
              .reduce(drain.startUs, Math::max);
      long doneUs = lastStopUs < cancelUs ? lastStopUs : History.NEVER;
      long maxMoveCount =
          tasks.stream()
              .filter(task -> !task.system && task.stopUs >= drain.startUs && task.stopUs <= doneUs)
              .collect(groupingBy(task -> task.jobId, Collectors.counting()))
              .values()
              .stream()
              .reduce(0L, Math::max);
      durationsUs.add(computeDuration(doneUs, drain.startUs));
      excessesUs.add(Math.max(0, computeDuration(doneUs, drain.startUs + maxMoveCount * MOVE_US)));
    }
    putMax(result, "drain_ms", durationsUs.build());
    putMax(result, "drain_excess_ms", excessesUs.build());
  }

  private int findSecond(long timeUs) {
    return (int) Math.rint(timeUs / 1e6 - history.measureStartUs / 1e6);
  }

  private LongStream listRecoveryTimes(Predicate<FaultKind> filter) {
    return history.faults.stream()
        .filter(fault -> fault.serverId != 0 && fault.endUs != History.NEVER)
        .filter(fault -> filter.test(fault.event.kind()))
        .mapToLong(fault -> computeDuration(fault.recoveredUs, fault.endUs));
  }

  private Stream<FaultRecord> listWorkerLosses() {
    return history.faults.stream()
        .filter(fault -> !fault.workers.isEmpty() && fault.event.kind().disablesNode());
  }

  /** Omits the slots that were empty and fitted nowhere, even by preemption, when they were due. */
  private LongStream listFittingReplacementTimes(FaultRecord fault) {
    long dueUs = fault.startUs + Targets.WORKER_LOSS_RECOVERY_MS * 1_000L;
    return listReplacementTimes(
        fault,
        expectation ->
            expectation.tasks.stream()
                    .anyMatch(task -> task.startUs <= dueUs && task.stopUs > dueUs)
                || !blockedSlots.fitsNowhere(expectation, dueUs));
  }

  /**
   * From the fault until each task that it stopped ran again. A system task cannot move, and an
   * extra task need not return.
   */
  private LongStream listReplacementTimes(FaultRecord fault, Predicate<Expectation> filter) {
    return listExpectations()
        .filter(expectation ->
            expectation.job.surgeAfterMs() == 0
                && expectation.job.type() != JobType.SYSTEM
                && !expectation.extra
                && expectation.tasks.stream()
                    .anyMatch(task -> fault.workers.get(task.worker.index())))
        .filter(filter)
        .flatMapToLong(expectation ->
            listRestarts(
                expectation,
                task ->
                    fault.workers.get(task.worker.index())
                        && task.startUs <= fault.startUs
                        && fault.coversTime(task.stopUs, 0)))
        .map(startUs -> computeDuration(startUs, fault.startUs));
  }

  /**
   * From the fault until each job with {@code surge_after} ran its count on workers without one.
   */
  private LongStream listFullCountTimes(FaultRecord fault) {
    LongStream.Builder durationsUs = LongStream.builder();
    for (MatchedJob job : jobs) {
      List<Expectation> slots =
          job.expectations().stream()
              .filter(slot ->
                  !slot.extra
                      && slot.job.surgeAfterMs() > 0
                      && slot.scheduledUs <= fault.startUs
                      && !slot.isSuperseded())
              .toList();
      if (slots.stream()
          .flatMap(slot -> slot.tasks.stream())
          .anyMatch(task -> fault.workers.get(task.worker.index()))) {
        List<TaskRecord> tasks = job.job().tasks;
        durationsUs.add(
            tasks.stream()
                .mapToLong(task -> Math.max(task.startUs, fault.startUs))
                .distinct()
                .filter(timeUs ->
                    tasks.stream().filter(task -> isReachableAt(task, timeUs)).count()
                        >= slots.size())
                .map(timeUs -> timeUs - fault.startUs)
                .findFirst()
                .orElse(History.NEVER));
      }
    }
    return durationsUs.build();
  }

  private boolean isReachableAt(TaskRecord task, long timeUs) {
    return task.startUs <= timeUs
        && task.stopUs > timeUs
        && history.faults.stream()
            .noneMatch(fault ->
                fault.workers.get(task.worker.index())
                    && fault.event.kind().disablesNode()
                    && fault.coversTime(timeUs, 0));
  }

  /** From the restart of the servers until each task that was stopped ran again. */
  private LongStream listRestartTimes(Range<Long> outage) {
    return listExpectations()
        .flatMapToLong(
            expectation -> listRestarts(expectation, task -> outage.contains(task.stopUs)))
        .map(startUs -> computeDuration(startUs, outage.upperEndpoint()));
  }

  /** From the restart of the servers until each task that was requested meanwhile started. */
  private LongStream listBacklogTimes(Range<Long> outage) {
    return listExpectations()
        .filter(
            expectation -> outage.contains(expectation.scheduledUs) && !expectation.isSuperseded())
        .mapToLong(
            expectation -> computeDuration(expectation.getFirstStartUs(), outage.upperEndpoint()));
  }

  /** Returns when the successor of each selected task started, unless none was needed. */
  private static LongStream listRestarts(Expectation expectation, Predicate<TaskRecord> filter) {
    List<TaskRecord> tasks = expectation.tasks;
    LongStream.Builder starts = LongStream.builder();
    for (int i = 0; i < tasks.size(); i++) {
      if (!tasks.get(i).isRunning() && !tasks.get(i).hasExited() && filter.test(tasks.get(i))) {
        if (i + 1 < tasks.size()) {
          starts.add(tasks.get(i + 1).startUs);
        } else if (!expectation.isSuperseded()) {
          starts.add(History.NEVER);
        }
      }
    }
    return starts.build();
  }

  private Stream<Expectation> listExpectations() {
    return jobs.stream().flatMap(job -> job.expectations().stream());
  }

  private static long computeDuration(long endUs, long startUs) {
    return endUs == History.NEVER ? endUs : endUs - startUs;
  }

  private static void putMax(ObjectNode result, String name, LongStream durationsUs) {
    OptionalLong max = durationsUs.max();
    max.ifPresent(durationUs -> Figures.putNumber(result, name, convertToMillis(durationUs)));
  }
}
