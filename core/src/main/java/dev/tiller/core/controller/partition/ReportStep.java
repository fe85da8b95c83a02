package dev.tiller.core.controller.partition;

import com.google.common.collect.Lists;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobPartitions;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.ListMapper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Workers' reports: those of a round as they arrive, or one partition's part of those. */
final class ReportStep extends JobStep {
  static final int COST_PER_REPORT = 80;

  private static final long MICROS_PER_SEARCH = 1;
  private static final int WORKERS_PER_GROUP = 48;

  /** {@code report} has one task's report. */
  private record Routed(int partition, WorkerReports report) {}

  final List<WorkerReports> batch = new ArrayList<>();
  private final Consumer<SubmittedCommand> decideSerially;
  private int reportCount;

  ReportStep(Consumer<SubmittedCommand> decideSerially) {
    super(Phase.REPORTS, "", null, 0);
    this.decideSerially = decideSerially;
  }

  void addReports(WorkerReports reports) {
    batch.add(reports);
    reportCount += reports.getReportsCount();
  }

  int getReportCount() {
    return reportCount;
  }

  /** Returns a step for each partition, or null where it has none. Unknown tasks are left out. */
  @Nullable ReportStep[] splitByPartition(ClusterState state, ListMapper mapper) {
    @Nullable ReportStep[] parts = new ReportStep[JobPartitions.COUNT];
    List<List<WorkerReports>> groups = Lists.partition(batch, WORKERS_PER_GROUP);
    ListMapper sized = mapper.sizeForWork(reportCount * MICROS_PER_SEARCH);
    for (List<Routed> routed : sized.mapAll(groups, group -> routeReports(state, group))) {
      for (Routed each : routed) {
        ReportStep part = parts[each.partition()];
        if (part == null) {
          part = new ReportStep(decideSerially);
          parts[each.partition()] = part;
        }
        part.batch.add(each.report());
        part.reportCount++;
      }
    }
    return parts;
  }

  private static List<Routed> routeReports(ClusterState state, List<WorkerReports> group) {
    List<Routed> routed = new ArrayList<>(2 * group.size());
    for (WorkerReports reports : group) {
      WorkerState worker = state.findWorker(reports.getSession().getWorkerId());
      for (int index = 0; worker != null && index < reports.getReportsCount(); index++) {
        TaskReport report = reports.getReports(index);
        AssignedSlot assigned = worker.findSlotOfTask(report.getTaskId());
        if (assigned != null) {
          routed.add(
              new Routed(
                  JobPartitions.getIndex(assigned.jobName()),
                  reports.getReportsCount() == 1
                      ? reports
                      : WorkerReports.newBuilder()
                          .setSession(reports.getSession())
                          .addReports(report)
                          .build()));
        }
      }
    }
    return routed;
  }

  /** A report may let a rollout replace another task. */
  @Override
  int estimateTaskCount() {
    return reportCount;
  }

  @Override
  void runInPartition(Partition partition) {
    partition.taskReports.recordReports(batch);
  }

  @Override
  void runSerially(SharedComponents shared) {
    Command command =
        Command.newBuilder().setWorkerBatch(WorkerBatch.newBuilder().addAllReports(batch)).build();
    ProposedState proposed = shared.proposed();
    decideSerially.accept(
        new SubmittedCommand(
            command, proposed.getServerId(), proposed.getSequence(), () -> false, (_, _) -> {}));
  }
}
