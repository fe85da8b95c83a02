package dev.tiller.server.http.views;

import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerDetail.BlockingTask;
import dev.tiller.client.model.WorkerFault;
import dev.tiller.client.model.WorkerStatus;
import dev.tiller.client.model.WorkerSummary;
import dev.tiller.core.jobs.WaitReasons;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Variable;
import dev.tiller.core.model.Worker;
import dev.tiller.core.model.WorkerInfo;
import dev.tiller.core.planner.Fit;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.WorkerUsage;
import dev.tiller.server.jobspec.JobSpecFormatter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Renders workers. */
public final class WorkerViews {
  private static final String META_PREFIX = "meta.";

  private WorkerViews() {}

  public static WorkerStatus getStatus(WorkerState worker) {
    return WorkerStatus.valueOf(worker.worker().getStatus().name());
  }

  public static DrainState getDrainState(WorkerState worker) {
    if (!worker.isDraining()) {
      return DrainState.NONE;
    }
    return worker.getSlotCount() == 0 ? DrainState.DRAINED : DrainState.DRAINING;
  }

  public static WorkerSummary renderSummary(WorkerState worker) {
    WorkerInfo info = worker.info();
    return new WorkerSummary(
        info.getName(),
        info.getDatacenter(),
        info.getAddress(),
        getStatus(worker),
        getDrainState(worker),
        Fit.isFaulty(worker),
        info.getCpuMillis(),
        info.getMemoryMib(),
        worker.usage().cpuMillis(),
        worker.usage().memoryMib(),
        worker.countLiveTasks(),
        worker.hasDiskPressure(),
        worker.isRevoked(),
        worker.isCordoned(),
        listMeta(info),
        renderDevices(worker.capacity()),
        renderDevices(worker.usage()));
  }

  private static @Nullable Map<String, Long> renderDevices(WorkerUsage amounts) {
    return amounts.devices().isEmpty() ? null : amounts.devices().toMap();
  }

  /** Returns the value that the worker's {@code --meta} gives to {@code key}, or null. */
  public static @Nullable String findMeta(WorkerState worker, String key) {
    return worker.findAttribute(META_PREFIX + key);
  }

  private static Map<String, String> listMeta(WorkerInfo info) {
    Map<String, String> meta = new TreeMap<>();
    for (Variable attribute : info.getAttributesList()) {
      if (attribute.getName().startsWith(META_PREFIX)) {
        meta.put(attribute.getName().substring(META_PREFIX.length()), attribute.getValue());
      }
    }
    return meta;
  }

  public static WorkerDetail renderDetail(
      ClusterState state,
      WorkerState worker,
      Visibility visibility,
      LeaseEnds leaseEnds,
      Predicate<TaskEntry> isPermitted,
      boolean hasAllNamespaces) {
    List<TaskEntry.Live> tasks =
        worker.slots().stream()
            .flatMap(assigned ->
                Slots.getLiveTasks(assigned.slot()).stream()
                    .map(task -> new TaskEntry.Live(assigned.jobName(), assigned.slot(), task)))
            .filter(isPermitted)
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
                        explainBlocking(state, task, visibility, reasonsByJob)))
                .toList()
            : List.of();
    return new WorkerDetail(
        renderSummary(worker),
        JobSpecFormatter.formatVariables(worker.info().getAttributesList()),
        tasks.stream().map(task -> task.renderTask(state, visibility, leaseEnds)).toList(),
        Values.toInstantOrNull(worker.worker().getDrainDeadlineAtMs()),
        blockingTasks,
        renderFault(worker, hasAllNamespaces),
        worker.isRevoked());
  }

  /** The part of the reason after its colon names tasks of any namespace. */
  static String renderFaultReason(Worker worker, boolean hasAllNamespaces) {
    String reason = worker.getFault().getReason();
    return hasAllNamespaces ? reason : reason.replaceFirst(": .*", "");
  }

  private static @Nullable WorkerFault renderFault(WorkerState worker, boolean hasAllNamespaces) {
    var fault = worker.worker().getFault();
    return worker.worker().hasFault()
        ? new WorkerFault(
            renderFaultReason(worker.worker(), hasAllNamespaces),
            Values.toInstantOrNull(fault.getRetryAtMs()),
            fault.getAvoidanceCount())
        : null;
  }

  private static String explainBlocking(
      ClusterState state,
      TaskEntry.Live task,
      Visibility visibility,
      Map<String, String> reasonsByJob) {
    JobState job = state.findVisibleJob(task.jobName());
    if (job == null || Slots.isStopping(task.task())) {
      return task.task().getShutdownDelayMs() > 0 ? "in its shutdown delay" : "stopping";
    }
    if (!job.record().getQuarantineReason().isEmpty()) {
      return "its job is quarantined";
    }
    if (!LeaseStates.isRenewed(state, task.task())) {
      return "the worker does not renew the task's lease";
    }
    return reasonsByJob.computeIfAbsent(job.name(), _ -> explainMoveWait(state, job, visibility));
  }

  /** Names the limit that a move waits for, and why the job's other slots do not recover. */
  private static String explainMoveWait(ClusterState state, JobState job, Visibility visibility) {
    String limit =
        JobViews.appendDownloadFailure(WaitReasons.explainMove(state, job), job, visibility);
    if (limit == null) {
      return "about to stop";
    }
    if (!job.record().getBlockedReason().isEmpty()) {
      return "%s; its job is blocked: %s".formatted(limit, job.record().getBlockedReason());
    }
    String crashLoop = JobViews.explainCrashLoop(job, visibility);
    if (crashLoop != null) {
      return "%s; its job is crash-looping: %s".formatted(limit, crashLoop);
    }
    int unhealthyCount = job.getSummary().runningCount() - job.getSummary().healthyCount();
    return unhealthyCount > 0
        ? "%s; %d of its job's running tasks are not healthy".formatted(limit, unhealthyCount)
        : limit;
  }
}
