package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.ProbeResult;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Marks a worker as unresponsive while it answers no gateway's probe. All gateways of a worker
 * probe it for the same entries, so one answer refutes the others' timeouts without a write. See
 * journal/bug-N704-silent-worker-gets-tasks.md.
 */
final class ProbeResults {
  /** In this time one server may cause as many marks as there are workers, or the minimum. */
  private static final long BUDGET_PERIOD_NANOS = 60_000_000_000L;

  private static final int MIN_MARK_BUDGET = 64;

  private final ProposedState proposed;
  private final Int2LongMap answerSequencesByWorker = new Int2LongOpenHashMap();
  private final Int2IntOpenHashMap markCountsByServer = new Int2IntOpenHashMap();
  private long periodStartNanos;

  ProbeResults(ProposedState proposed) {
    this.proposed = proposed;
  }

  void recordResult(WorkerState worker, ProbeResult result) {
    long sequence = Math.min(result.getSession().getObservedSequence(), proposed.getSequence());
    if (result.getAnswered()) {
      answerSequencesByWorker.mergeLong(worker.id(), sequence, Math::max);
      if (worker.isUnresponsive()) {
        writeMark(worker, false);
      }
    } else if (FeatureLevels.hasLevel4(proposed.getState())
        && worker.status() == Worker.Status.READY
        && !worker.isUnresponsive()
        && sequence > answerSequencesByWorker.get(worker.id())
        && sequence >= worker.worker().getStatusSequence()
        && tryChargeMark(result.getServerId())) {
      writeMark(worker, true);
      proposed.requestLeaseCheck(worker.id());
    }
  }

  private boolean tryChargeMark(int serverId) {
    if (markCountsByServer.isEmpty()
        || proposed.getNowNanos() - periodStartNanos >= BUDGET_PERIOD_NANOS) {
      periodStartNanos = proposed.getNowNanos();
      markCountsByServer.clear();
    }
    return markCountsByServer.addTo(serverId, 1)
        < Math.max(MIN_MARK_BUDGET, proposed.getState().getWorkers().size());
  }

  private void writeMark(WorkerState worker, boolean unresponsive) {
    proposed.commitTransaction(
        Transaction.newBuilder()
            .addPutWorkers(worker.worker().toBuilder().setUnresponsive(unresponsive))
            .setWorkerChange(Transaction.WorkerChange.RESPONSIVENESS)
            .build());
  }
}
