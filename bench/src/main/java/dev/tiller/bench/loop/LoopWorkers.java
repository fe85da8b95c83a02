package dev.tiller.bench.loop;

import static dev.tiller.server.gateway.BatchWeights.MAX_BATCH_WEIGHT;
import static dev.tiller.server.gateway.BatchWeights.REPORT_WEIGHT;

import com.google.common.collect.Lists;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/** Workers that renew every 2 s, and report each start and stop three entries after its order. */
final class LoopWorkers {
  static final int INCARNATION = 1;

  private static final int REPORT_DELAY_ENTRY_COUNT = 3;
  private static final int RENEWAL_INTERVAL_MS = 2_000;
  private static final int GATEWAY_COUNT = 5;

  private final Queue<List<WorkerReports>> delayedReports =
      new ArrayDeque<>(Collections.nCopies(REPORT_DELAY_ENTRY_COUNT, List.of()));
  private final LongSet startedTaskIds = new LongOpenHashSet();
  private final LongSet stoppedTaskIds = new LongOpenHashSet();
  private long elapsedMs;

  int getStartCount() {
    return startedTaskIds.size();
  }

  boolean hasPendingReports() {
    return delayedReports.stream().anyMatch(reports -> !reports.isEmpty());
  }

  /** Executes the orders in {@code entry}, and returns the batches that the gateways now send. */
  List<Command> advanceRound(Entry entry, int workerCount) {
    List<WorkerReports> reports = new ArrayList<>();
    for (Transaction transaction : entry.getTransactionsList()) {
      for (JobWrite write : transaction.getJobWritesList()) {
        for (Slot slot : write.getPutSlotsList()) {
          Slots.getLiveTasks(slot).forEach(task -> addReport(task, reports));
        }
      }
    }
    delayedReports.add(reports);
    List<WorkerBatch.Builder> batches = new ArrayList<>(List.of(collectRenewals(workerCount)));
    List<WorkerReports> dueReports = delayedReports.remove();
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      int gateway = index;
      Lists.partition(
              dueReports.stream()
                  .filter(report -> report.getSession().getWorkerId() % GATEWAY_COUNT == gateway)
                  .toList(),
              MAX_BATCH_WEIGHT / REPORT_WEIGHT)
          .forEach(part -> batches.add(WorkerBatch.newBuilder().addAllReports(part)));
    }
    return batches.stream()
        .filter(batch -> batch.getRenewalsCount() + batch.getReportsCount() > 0)
        .map(batch -> Command.newBuilder().setWorkerBatch(batch).build())
        .toList();
  }

  private WorkerBatch.Builder collectRenewals(int workerCount) {
    var batch = WorkerBatch.newBuilder();
    long firstTurn = elapsedMs * workerCount / RENEWAL_INTERVAL_MS;
    elapsedMs += LoopLeader.ROUND_MS;
    for (long turn = firstTurn; turn < elapsedMs * workerCount / RENEWAL_INTERVAL_MS; turn++) {
      batch.addRenewals(createSession((int) (turn % workerCount)));
    }
    return batch;
  }

  private void addReport(Task task, List<WorkerReports> reports) {
    boolean isStopping = Slots.isStopping(task);
    if (!(isStopping ? stoppedTaskIds : startedTaskIds).add(task.getId())) {
      return;
    }
    TaskReport.Builder report = TaskReport.newBuilder().setTaskId(task.getId());
    reports.add(
        WorkerReports.newBuilder()
            .setSession(createSession(task.getWorkerId()))
            .addReports(
                isStopping
                    ? report.setStopReason(StopReason.JOB_STOPPED).setStarted(true)
                    : report.setReportNumber(1).setHealthy(true))
            .build());
  }

  private static WorkerSession.Builder createSession(int workerId) {
    return WorkerSession.newBuilder().setWorkerId(workerId).setIncarnation(INCARNATION);
  }
}
