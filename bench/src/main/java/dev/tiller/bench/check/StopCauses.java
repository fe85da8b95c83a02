package dev.tiller.bench.check;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tiller.bench.history.FaultRecord;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.FaultKind;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.Leases;
import dev.tiller.core.model.StopReason;
import java.util.List;

/** Decides whether the faults of a trace explain a stopped task. */
final class StopCauses {
  private static final long LEASE_US = Leases.DEFAULT_LEASE_MILLIS * 1_000L;

  /** A lease may have aged by a renewal interval, and a task is signalled before its deadline. */
  private static final long MAX_LEASE_MARGIN_US = 6_000_000;

  /** The time to reconnect and renew, or to act on an order, after a fault has ended. */
  static final long REACTION_US = 5_000_000;

  private final History history;
  private final RangeSet<Long> outages;
  private final RangeSet<Long> leaseOutages;

  StopCauses(History history) {
    this.history = history;
    outages = Outages.findPossible(history);
    leaseOutages = Outages.findLeaseOutages(history);
  }

  /** For how long after a fault its workers may be unusable: a killed one's tasks keep a lease. */
  static long getAftermathUs(FaultRecord fault) {
    return REACTION_US + (fault.event.kind().endsProcess() ? LEASE_US : 0);
  }

  /** A gang also stops for a peer that has exited or was stopped earlier, or has never started. */
  boolean explainsStop(TaskRecord task, TraceJob job) {
    if (!job.gang()) {
      return explainsOwnStop(task, job);
    }
    List<TaskRecord> peers =
        history.getJob(task.jobId).tasks.stream()
            .filter(peer -> GangCheck.getAttemptId(peer) == GangCheck.getAttemptId(task))
            .toList();
    return peers.size() < job.count()
        || peers.stream()
            .anyMatch(peer ->
                peer.stopUs <= task.stopUs + REACTION_US
                    && ((GangCheck.endsAttempt(peer, job) && peer.hasExited())
                        || explainsOwnStop(peer, job)));
  }

  /** Whether a fault may have kept an order or a report from some worker in this interval. */
  boolean mayDelayWorkers(long fromUs, long toUs) {
    return outages.intersects(Range.closed(fromUs, toUs))
        || history.faults.stream()
            .anyMatch(fault ->
                !fault.workers.isEmpty()
                    && fault.event.kind() != FaultKind.DRAIN
                    && fault.startUs <= toUs
                    && fault.endUs >= fromUs - getAftermathUs(fault));
  }

  private boolean explainsOwnStop(TaskRecord task, TraceJob job) {
    if (isLeaseAtRisk(task.worker, task.stopUs, job)) {
      return true;
    }
    long deliveryUs = task.stopUs - findEarliestOrderUs(task, REACTION_US);
    return task.reason != StopReason.LEASE_EXPIRED
        && history.faults.stream()
            .anyMatch(fault ->
                (fault.event.kind() == FaultKind.DRAIN || fault.event.kind().endsProcess())
                    && fault.workers.get(task.worker.index())
                    && fault.coversTime(task.stopUs + history.clockErrorUs, deliveryUs));
  }

  /**
   * Goes back from the task's stop by {@code deliveryUs} in which its worker could reach a quorum.
   */
  long findEarliestOrderUs(TaskRecord task, long deliveryUs) {
    return findEarliestSendUs(task.worker, task.stopUs, deliveryUs);
  }

  /** Whether the servers may not have known at {@code timeUs} that the task had stopped. */
  boolean mayAppearRunning(TaskRecord task, long timeUs) {
    return task.stopUs >= timeUs - REACTION_US
        || (task.endConfirmedUs != History.NEVER && task.endConfirmedUs >= timeUs - REACTION_US)
        || task.stopUs >= findEarliestSendUs(task.worker, timeUs, REACTION_US);
  }

  private long findEarliestSendUs(WorkerRecord worker, long receivedUs, long deliveryUs) {
    long orderUs = receivedUs - deliveryUs;
    for (Range<Long> gap :
        findUnreachable(worker, outages)
            .subRangeSet(Range.lessThan(receivedUs))
            .asDescendingSetOfRanges()) {
      if (gap.upperEndpoint() > orderUs) {
        orderUs -= gap.upperEndpoint() - gap.lowerEndpoint();
      }
    }
    return orderUs;
  }

  /** Whether the worker may have been unable to report that the task had ended. */
  boolean explainsLostResult(TaskRecord task, TraceJob job) {
    return isLeaseAtRisk(task.worker, task.stopUs, job)
        || isLeaseAtRisk(task.worker, task.stopUs + job.resolveLeaseMs() * 1_000L, job)
        || history.faults.stream()
            .anyMatch(fault ->
                fault.event.kind().endsProcess()
                    && fault.workers.get(task.worker.index())
                    && fault.coversTime(task.stopUs + LEASE_US, LEASE_US));
  }

  /** Whether the worker was without a quorum for most of the lease that ends at {@code timeUs}. */
  private boolean isLeaseAtRisk(WorkerRecord worker, long timeUs, TraceJob job) {
    long leaseUs = job.resolveLeaseMs() * 1_000L;
    long unreachableUs =
        Outages.measureUs(
            findUnreachable(worker, leaseOutages), timeUs - leaseUs - REACTION_US, timeUs);
    return unreachableUs >= leaseUs - Math.min(MAX_LEASE_MARGIN_US, leaseUs * 3 / 10);
  }

  /** Whether the servers must still have held the slot for the ended task when the run ended. */
  boolean isLeasedAtEnd(TaskRecord task, TraceJob job) {
    return task.reason == StopReason.WORKER_STOPPED
        && history.endUs - task.stopUs < job.resolveLeaseMs() * 1_000L;
  }

  /** Whether the servers may have had the task's worker as not ready when they ordered its stop. */
  boolean wasWorkerInDoubt(TaskRecord task) {
    long fromUs = findEarliestOrderUs(task, REACTION_US) - REACTION_US;
    return outages.intersects(Range.closed(fromUs, task.stopUs))
        || history.faults.stream()
            .anyMatch(fault ->
                fault.workers.get(task.worker.index())
                    && fault.event.kind() != FaultKind.DRAIN
                    && fault.startUs <= task.stopUs
                    && fault.endUs >= fromUs);
  }

  boolean wasDraining(WorkerRecord worker, long timeUs) {
    return history.faults.stream()
        .anyMatch(fault ->
            fault.event.kind() == FaultKind.DRAIN
                && fault.workers.get(worker.index())
                && fault.coversTime(timeUs, REACTION_US));
  }

  private RangeSet<Long> findUnreachable(WorkerRecord worker, RangeSet<Long> serverOutages) {
    RangeSet<Long> unreachable = TreeRangeSet.create(serverOutages);
    for (FaultRecord fault : history.faults) {
      if (fault.workers.get(worker.index()) && fault.event.kind().disablesNode()) {
        unreachable.add(Range.closedOpen(fault.startUs, fault.endUs));
      }
    }
    return unreachable;
  }
}
