package dev.tiller.core.controller.commands;

import com.google.common.collect.Comparators;
import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.TaskEnds;
import dev.tiller.core.decision.Work;
import dev.tiller.core.jobs.TrackedJobs;
import dev.tiller.core.model.CheckFailure;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.TaskReport;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Volumes;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.model.WorkerSession;
import dev.tiller.core.placement.FaultyWorkers;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.WorkIds;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.ReportPrefetcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Records workers' reports of their tasks, with one write for each job. */
public final class TaskReports {
  private static final int MAX_DETAIL_LENGTH = 512;

  private static final class JobChanges {
    final JobState job;
    final JobWrite.Builder write;
    final Map<Integer, Slot> slots = new LinkedHashMap<>();

    JobChanges(JobState job) {
      this.job = job;
      this.write = JobWrite.newBuilder().setName(job.name());
    }
  }

  private final ProposedState proposed;
  private final JobQueue queue;
  private final ObjLongConsumer<JobState> chargeJob;
  private final TrackedJobs trackedJobs;
  private final FaultyWorkers faultyWorkers;
  private final ControllerCounters counters;

  /** What the long texts of the current batch may still add to the state. */
  private long allowedTextBytes;

  public TaskReports(
      ProposedState proposed,
      JobQueue queue,
      ObjLongConsumer<JobState> chargeJob,
      TrackedJobs trackedJobs,
      FaultyWorkers faultyWorkers,
      ControllerCounters counters) {
    this.counters = counters;
    this.proposed = proposed;
    this.queue = queue;
    this.chargeJob = chargeJob;
    this.trackedJobs = trackedJobs;
    this.faultyWorkers = faultyWorkers;
  }

  public void recordReports(List<WorkerReports> batch) {
    allowedTextBytes = StateBudget.getSlotGrowthAllowance(proposed.getState());
    ReportPrefetcher.loadRecords(proposed.getState(), batch);
    // A separate transaction gives each of these starts its event and its latency sample.
    recordTransaction(createMissingStarts(batch));
    recordTransaction(batch);
  }

  /** Returns a report of the start of each task whose end arrives without one. */
  private List<WorkerReports> createMissingStarts(List<WorkerReports> batch) {
    List<WorkerReports> starts = new ArrayList<>();
    for (WorkerReports reports : batch) {
      for (TaskReport report : reports.getReportsList()) {
        if (hasRun(report) && isAwaitingStart(reports.getSession(), report.getTaskId())) {
          starts.add(
              WorkerReports.newBuilder()
                  .setSession(reports.getSession())
                  .addReports(
                      TaskReport.newBuilder()
                          .setTaskId(report.getTaskId())
                          .setIncarnation(report.getIncarnation()))
                  .build());
        }
      }
    }
    return starts;
  }

  private static long getIncarnation(WorkerSession session, TaskReport report) {
    return report.getIncarnation() == 0 ? session.getIncarnation() : report.getIncarnation();
  }

  private boolean isAwaitingStart(WorkerSession session, long taskId) {
    WorkerState worker = proposed.getState().findWorker(session.getWorkerId());
    AssignedSlot assigned = worker == null ? null : worker.findSlotOfTask(taskId);
    Task task = assigned == null ? null : Slots.findTask(assigned.slot(), taskId);
    return task != null && !Slots.isStarted(task) && !Slots.isStopping(task);
  }

  /** Returns whether {@code report} ends a task whose command has run. */
  private static boolean hasRun(TaskReport report) {
    return report.getStarted() || report.getStopReason() == StopReason.COMPLETED;
  }

  private void recordTransaction(List<WorkerReports> batch) {
    Map<String, JobChanges> changesByJob = new LinkedHashMap<>();
    for (WorkerReports reports : batch) {
      WorkerState worker = proposed.getState().findWorker(reports.getSession().getWorkerId());
      if (worker == null) {
        continue;
      }
      for (TaskReport report : reports.getReportsList()) {
        AssignedSlot assigned = worker.findSlotOfTask(report.getTaskId());
        JobState job = assigned == null ? null : proposed.getState().findJob(assigned.jobName());
        if (assigned == null || job == null) {
          continue;
        }
        JobChanges changes = changesByJob.computeIfAbsent(job.name(), _ -> new JobChanges(job));
        // In a partition, the worker's copy of the slot lacks the round's earlier writes.
        int index = assigned.slot().getIndex();
        Slot stored = Objects.requireNonNullElse(job.slots().get(index), assigned.slot());
        Slot slot = changes.slots.getOrDefault(index, stored);
        Task task = Slots.findTask(slot, report.getTaskId());
        if (task != null
            && task.getWorkerId() == worker.id()
            && task.getIncarnation() == getIncarnation(reports.getSession(), report)) {
          if (!Slots.isInDoubt(task, proposed.getState().getClusterInfo())
              || report.getWorkId() == WorkIds.computeId(job, index, task.getRevision())) {
            recordReport(changes, slot, task, report);
          } else if (report.getStopReason() != StopReason.NONE) {
            recordReport(
                changes,
                slot,
                task,
                TaskReport.newBuilder().setStopReason(StopReason.WORKER_STOPPED).build());
          }
        }
      }
    }
    Transaction.Builder transaction = Transaction.newBuilder();
    for (JobChanges changes : changesByJob.values()) {
      if (!changes.slots.isEmpty()) {
        transaction.addJobWrites(finishWrite(changes));
      }
    }
    if (transaction.getJobWritesCount() > 0) {
      commitReports(transaction.build(), changesByJob);
    }
  }

  /** The jobs share the cost in proportion to their bytes. */
  private void commitReports(Transaction transaction, Map<String, JobChanges> changesByJob) {
    long startCost = Work.readCost(proposed);
    proposed.commitTransaction(transaction);
    long cost = Work.readCost(proposed) - startCost;
    for (JobWrite write : transaction.getJobWritesList()) {
      chargeJob.accept(
          Objects.requireNonNull(changesByJob.get(write.getName())).job,
          cost * write.getSerializedSize() / transaction.getSerializedSize());
    }
  }

  private String truncateText(String text) {
    int length = Math.min(text.length(), MAX_DETAIL_LENGTH);
    if (StateBudget.chargeText(length) > allowedTextBytes) {
      length = Math.min(length, StateBudget.MIN_TEXT_LENGTH);
    }
    allowedTextBytes -= StateBudget.chargeText(length);
    return text.substring(0, length);
  }

  private void recordReport(JobChanges changes, Slot slot, Task task, TaskReport report) {
    String detail = truncateText(report.getDetail());
    if (report.getStopReason() != StopReason.NONE) {
      TaskEnd.Builder end =
          TaskEnds.createEnd(proposed, task, getEndReason(changes.job, task, report))
              .setExitCode(report.getExitCode())
              .setDetail(detail);
      if (hasRun(report) && !Slots.isStarted(task)) {
        end.setStartedAtMs(end.getEndedAtMs());
      }
      Slot ended = TaskEnds.endTask(changes.job, slot, end.build(), changes.write);
      if (report.getVolumeMissing() && ended.hasVolume()) {
        ended = ended.toBuilder().setVolume(ended.getVolume().toBuilder().setMissing(true)).build();
      } else if (ended.getVolume().getCreationPending()
          && hasMountedVolumes(report)
          && hasSlotVolume(changes.job, task)) {
        ended =
            ended.toBuilder()
                .setVolume(ended.getVolume().toBuilder().clearCreationPending())
                .build();
      }
      changes.slots.put(
          slot.getIndex(), faultyWorkers.recordEnd(proposed, changes.job, slot, ended));
    } else if (report.getPreparing()) {
      if (task.getId() == slot.getTask().getId()
          && !Slots.isStarted(task)
          && report.getReportNumber() > task.getReportNumber()) {
        Task.Builder preparing =
            task.toBuilder().setActivity(detail).setReportNumber(report.getReportNumber());
        changes.slots.put(slot.getIndex(), slot.toBuilder().setTask(preparing).build());
      }
    } else if (task.getId() == slot.getTask().getId()
        && (!Slots.isStarted(task) || report.getReportNumber() > task.getReportNumber())) {
      if (!Slots.isStarted(task)) {
        counters.startLatencyMillis.accept(
            Math.max(0, proposed.getWallMillis() - task.getRequestedAtMs()));
      }
      Task.Builder started =
          task.toBuilder()
              .clearLeaseAfterSequence()
              .clearActivity()
              .setHealthy(report.getHealthy())
              .setCheckFailureValue(report.getCheckFailureValue())
              .setReportNumber(report.getReportNumber())
              .setStartedAtMs(
                  Slots.isStarted(task)
                      ? task.getStartedAtMs()
                      : Math.max(1, proposed.getWallMillis()));
      if (report.getCompleted()) {
        started.setCompleted(true);
      }
      Slot.Builder updated = slot.toBuilder().setTask(started);
      if (slot.getVolume().getCreationPending() && hasSlotVolume(changes.job, task)) {
        updated.getVolumeBuilder().clearCreationPending();
      }
      if (!report.getHealthy()) {
        WorkerState worker = proposed.getState().findWorker(task.getWorkerId());
        TaskEnds.recordUnhealthyReport(
            changes.job, task, updated, worker != null && worker.isExiting());
      } else if (!task.getHealthy()) {
        faultyWorkers.recordHealthy(proposed, changes.job, slot);
        if (!Slots.isStopping(task)) {
          updated.clearUnhealthyStopAtMs();
        }
      }
      changes.slots.put(slot.getIndex(), updated.build());
    }
  }

  /** An init command may have written to them, also if the task's own command has not run. */
  private static boolean hasMountedVolumes(TaskReport report) {
    StopReason reason = report.getStopReason();
    return hasRun(report) || (Slots.isFailure(reason) && reason != StopReason.START_FAILED);
  }

  private static boolean hasSlotVolume(JobState job, Task task) {
    JobVersion version = job.findRevision(task.getRevision());
    return version != null && Volumes.hasSlotVolume(version.getSpec());
  }

  private StopReason getEndReason(JobState job, Task task, TaskReport report) {
    StopReason reported = report.getStopReason();
    if (Slots.isStopping(task)) {
      boolean completed = reported == StopReason.COMPLETED && TaskEnds.acceptsCompletion(job, task);
      return completed ? reported : task.getStopReason();
    } else if (report.getVolumeMissing()) {
      return StopReason.WORKER_INELIGIBLE;
    }
    return Slots.isFailure(reported)
            || reported == StopReason.COMPLETED
            || reported == StopReason.LEASE_EXPIRED
        ? reported
        : StopReason.WORKER_STOPPED;
  }

  private JobWrite.Builder finishWrite(JobChanges changes) {
    JobState job = changes.job;
    Lane lane = Lane.RESTARTS;
    boolean isTracked = trackedJobs.findJob(job.name()) != null;
    boolean needsPass = false;
    for (Slot slot : changes.slots.values()) {
      lane = Comparators.min(lane, getLane(slot));
      needsPass |= changesFacts(job.slots().get(slot.getIndex()), slot, isTracked);
      boolean needless =
          job.record().getPurged() || slot.getLastEnd().getReason() == StopReason.SCALED_DOWN;
      if (!slot.hasTask() && needless && !slot.hasVolume()) {
        changes.write.addDeletedSlotIndexes(slot.getIndex());
      } else {
        changes.write.addPutSlots(slot);
      }
    }
    if (needsPass) {
      queue.markDirty(job.name(), lane);
    }
    return changes.write;
  }

  /**
   * Only {@code SlotFlag.UNREPORTED} depends on a task's start. No decision depends on the exit of
   * a predecessor that has no delay.
   */
  private static boolean changesFacts(@Nullable Slot old, Slot slot, boolean isTracked) {
    Task task = slot.getTask();
    if (old == null
        || old.getTask().getId() != task.getId()
        || task.getCheckFailure() == CheckFailure.AT_THRESHOLD) {
      return true;
    }
    Task oldTask = old.getTask();
    return oldTask.getStopReason() != task.getStopReason()
        || (isTracked
            && (oldTask.getHealthy() != task.getHealthy()
                || !Slots.isReported(oldTask)
                || oldTask.getCheckFailure() != task.getCheckFailure()))
        || (old.getPredecessorsCount() != slot.getPredecessorsCount()
            && (Slots.isStopping(task) || Slots.getLiveTask(old, 0).getShutdownDelayMs() > 0));
  }

  /** Returns the lane for what follows from the slot's new state. */
  private static Lane getLane(Slot slot) {
    return switch (slot.getLastEnd().getReason()) {
      case UPDATED, SCALED_DOWN, JOB_STOPPED -> Lane.CHANGES;
      case DRAINED, WORKER_INELIGIBLE, WORKER_STOPPED, LEASE_EXPIRED -> Lane.WORKERS;
      default -> slot.getFailureCount() > 0 ? Lane.RESTARTS : Lane.CHANGES;
    };
  }
}
