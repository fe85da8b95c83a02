package dev.tiller.server.http.views;

import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerDetail.BlockingTask;
import dev.tiller.client.model.WorkerFault;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import dev.tiller.core.controller.WaitReasons;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.jobspec.JobSpecFormatter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Renders workers. */
public final class WorkerViews {
  private WorkerViews() {}

  public static WorkerStatus getStatus(WorkerState worker) {
    return WorkerStatus.valueOf(worker.worker().getStatus().name());
  }

  public static WorkerSummary renderSummary(WorkerState worker) {
    WorkerInfo info = worker.info();
    int taskCount = worker.getSlotCount();
    DrainState drain =
        !worker.isDraining()
            ? DrainState.NONE
            : taskCount == 0 ? DrainState.DRAINED : DrainState.DRAINING;
    return new WorkerSummary(
        info.getName(),
        info.getDatacenter(),
        info.getAddress(),
        getStatus(worker),
        drain,
        Fit.isFaulty(worker),
        info.getCpuMillis(),
        info.getMemoryMib(),
        worker.usage().cpuMillis(),
        worker.usage().memoryMib(),
        taskCount);
  }

  public static WorkerDetail renderDetail(
      ClusterState state,
      WorkerState worker,
      Visibility visibility,
      Predicate<String> isJobPermitted) {
    List<TaskEntry.Live> tasks =
        worker.slots().stream()
            .filter(assigned -> isJobPermitted.test(assigned.jobName()))
            .flatMap(assigned ->
                Slots.getLiveTasks(assigned.slot()).stream()
                    .map(task -> new TaskEntry.Live(assigned.jobName(), assigned.slot(), task)))
            .sorted(Comparator.comparingLong(TaskEntry::getId))
            .toList();
    Map<String, String> reasonsByJob = new HashMap<>();
    List<BlockingTask> blockingTasks =
        worker.isDraining()
            ? tasks.stream()
                .map(task ->
                    new BlockingTask(
                        task.getId(),
                        Namespaces.getLocalName(task.jobName()),
                        task.slot().getIndex(),
                        explainBlocking(state, worker, task, reasonsByJob)))
                .toList()
            : List.of();
    return new WorkerDetail(
        renderSummary(worker),
        JobSpecFormatter.formatVariables(worker.info().getAttributesList()),
        tasks.stream().map(task -> task.renderTask(state, visibility)).toList(),
        Values.toInstantOrNull(worker.worker().getDrainDeadlineAtMs()),
        blockingTasks,
        renderFault(worker),
        worker.isRevoked());
  }

  private static @Nullable WorkerFault renderFault(WorkerState worker) {
    var fault = worker.worker().getFault();
    return worker.worker().hasFault()
        ? new WorkerFault(
            fault.getReason(),
            Values.toInstantOrNull(fault.getRetryAtMs()),
            fault.getAvoidanceCount())
        : null;
  }

  private static String explainBlocking(
      ClusterState state,
      WorkerState worker,
      TaskEntry.Live task,
      Map<String, String> reasonsByJob) {
    JobState job = state.findVisibleJob(task.jobName());
    if (job == null || Slots.isStopping(task.task())) {
      return task.task().getShutdownDelayMs() > 0 ? "in its shutdown delay" : "stopping";
    }
    if (!job.job().getQuarantineReason().isEmpty()) {
      return "its job is quarantined";
    }
    if (task.task().getIncarnation() != worker.incarnation()
        || worker.status() != Worker.Status.READY) {
      return "the worker does not renew the task's lease";
    }
    return reasonsByJob.computeIfAbsent(
        job.name(),
        _ -> Objects.requireNonNullElse(WaitReasons.explainMove(state, job), "about to stop"));
  }
}
