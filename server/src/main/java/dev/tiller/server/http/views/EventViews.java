package dev.tiller.server.http.views;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.client.json.ApiJson.formatEnum;

import dev.tiller.client.model.Event;
import dev.tiller.core.jobs.schedule.Templates;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.replica.RemovedWorkers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Renders the events of one log entry. Their number and order depend on the entry alone, so that a
 * cursor means the same on every server; the state and the removed workers only supply the names of
 * workers.
 */
public final class EventViews {
  private final ClusterState state;
  private final Visibility visibility;
  private final boolean hasAllNamespaces;
  private final RemovedWorkers removedWorkers;
  private final long sequence;
  private final Instant time;
  private final List<Event> events = new ArrayList<>();

  /** These come last, so that the other events keep the cursors that version 0.2.0 gives them. */
  private final Map<Long, Runnable> stoppingEventsByTaskId = new LinkedHashMap<>();

  private final List<Runnable> failedRolloutEvents = new ArrayList<>();
  private final List<Runnable> blockedRolloutEvents = new ArrayList<>();

  private EventViews(
      ClusterState state,
      RemovedWorkers removedWorkers,
      Entry entry,
      Visibility visibility,
      boolean hasAllNamespaces) {
    this.visibility = visibility;
    this.hasAllNamespaces = hasAllNamespaces;
    this.state = state;
    this.removedWorkers = removedWorkers;
    this.sequence = entry.getSequence();
    this.time = Instant.ofEpochMilli(entry.getProposedAtMs());
  }

  public static List<Event> renderEvents(
      ClusterState state,
      RemovedWorkers removedWorkers,
      Entry entry,
      Visibility visibility,
      boolean hasAllNamespaces) {
    var views = new EventViews(state, removedWorkers, entry, visibility, hasAllNamespaces);
    entry.getTransactionsList().forEach(views::addTransaction);
    views.stoppingEventsByTaskId.values().forEach(Runnable::run);
    views.failedRolloutEvents.forEach(Runnable::run);
    views.blockedRolloutEvents.forEach(Runnable::run);
    return views.events;
  }

  private void addTransaction(Transaction transaction) {
    if (transaction.getWorkerChange() == Transaction.WorkerChange.VOLUMES) {
      return;
    }
    for (Worker worker : transaction.getPutWorkersList()) {
      switch (transaction.getWorkerChange()) {
        case STATUS -> addWorker(worker);
        case FAULT -> addFault(worker);
        case HOLD, VOLUMES, LOST_TASKS, RESPONSIVENESS, UNRECOGNIZED -> {}
      }
    }
    transaction.getJobWritesList().forEach(this::addJobWrite);
    for (int workerId : transaction.getDeletedWorkerIdsList()) {
      addEvent(
          "worker.removed",
          null,
          null,
          removedWorkers.findName(workerId, sequence),
          "worker id " + workerId);
    }
    if (transaction.hasClusterInfo()) {
      addEvent(
          "cluster.changed",
          null,
          null,
          null,
          "server ids "
              + transaction.getClusterInfo().getMembersList().stream().map(Member::getId).toList());
    }
    transaction.getReleaseWritesList().stream()
        .filter(ReleaseWrite::getStatusChanged)
        .forEach(write -> addRelease(write.getRelease()));
    transaction.getIncidentsList().forEach(this::addIncident);
  }

  private void addWorker(Worker worker) {
    boolean draining = worker.getDrainDeadlineAtMs() != 0;
    // It has never connected, so it has not gone down.
    String status = worker.getIncarnation() == 0 ? "enrolled" : formatEnum(worker.getStatus());
    String detail = worker.getCordoned() ? status + ", cordoned" : status;
    addEvent(
        "worker." + (draining && worker.getStatus() == Worker.Status.READY ? "draining" : status),
        null,
        null,
        worker.getInfo().getName(),
        draining
            ? detail + ", drain deadline " + Instant.ofEpochMilli(worker.getDrainDeadlineAtMs())
            : detail);
  }

  private void addFault(Worker worker) {
    String name = worker.getInfo().getName();
    if (!worker.hasFault()) {
      addEvent("worker.recovered", null, null, name, "a task has succeeded on it");
    } else if (worker.getFault().getRetryAtMs() == 0) {
      addEvent("worker.retried", null, null, name, "it takes tasks again");
    } else {
      addEvent(
          "worker.faulty",
          null,
          null,
          name,
          WorkerViews.renderFaultReason(worker, hasAllNamespaces));
    }
  }

  private void addIncident(Incident incident) {
    String subject = incident.getSubject();
    addEvent(
        "repair." + formatEnum(incident.getKind()),
        removePrefix(subject, "job:"),
        null,
        removePrefix(subject, "worker:"),
        subject + ": " + incident.getDetail());
  }

  private void addJobWrite(JobWrite write) {
    if (write.getDeleteJob() && !write.getDeletionUnreported()) {
      addEvent("job.deleted", write.getName(), null, null, "its records are deleted");
    } else if (write.hasJob() && !write.getRecordUnreported()) {
      addJob(write);
    }
    Set<Integer> endedSlotIndexes = new HashSet<>();
    for (EndedTask ended : write.getEndedTasksList()) {
      TaskEnd end = ended.getEnd();
      endedSlotIndexes.add(ended.getSlotIndex());
      stoppingEventsByTaskId.remove(end.getTaskId());
      addTaskEvent(
          "task.stopped",
          write,
          end.getTaskId(),
          end.getWorkerId(),
          TaskText.ofDetail(end)
              .appendTo(
                  "slot "
                      + ended.getSlotIndex()
                      + ": "
                      + formatEnum(end.getReason())
                      + (end.getExitCode() == 0 ? "" : ", exit code " + end.getExitCode()),
                  ", ",
                  visibility));
    }
    for (Slot slot : write.getPutSlotsList()) {
      // The end of a predecessor rewrites the slot without changing its waiting task.
      if (slot.hasTask()
          && !write.getUnreportedSlotIndexesList().contains(slot.getIndex())
          && (Slots.isStarted(slot.getTask()) || !endedSlotIndexes.contains(slot.getIndex()))) {
        addLiveTask(write, slot.getIndex(), slot.getTask());
        if (slot.getPredecessorsCount() > 0) {
          Task replaced = slot.getPredecessorsList().getLast();
          stoppingEventsByTaskId.put(
              replaced.getId(), () -> addLiveTask(write, slot.getIndex(), replaced));
        }
      }
    }
  }

  private void addLiveTask(JobWrite write, int slotIndex, Task task) {
    boolean stopping = Slots.isStopping(task);
    TaskText activity = TaskText.ofActivity(task);
    String type =
        stopping
            ? "task.stopping"
            : task.getHealthy()
                ? "task.healthy"
                : Slots.isStarted(task)
                    ? "task.running"
                    : activity.isEmpty() ? "task.placed" : "task.preparing";
    addTaskEvent(
        type,
        write,
        task.getId(),
        task.getWorkerId(),
        "slot "
            + slotIndex
            + ": "
            + (stopping
                ? formatEnum(task.getStopReason())
                : activity.isEmpty()
                    ? "version " + task.getJobVersion()
                    : activity.formatFor(visibility)));
  }

  private void addJob(JobWrite write) {
    Job job = write.getJob();
    String type;
    String detail = "";
    if (job.getPurged()) {
      type = "job.purged";
    } else if (!job.getQuarantineReason().isEmpty()) {
      type = "job.quarantined";
      detail = job.getQuarantineReason();
    } else if (job.getStopped()) {
      type = job.getFinishedAtMs() == 0 ? "job.stopping" : "job.stopped";
    } else if (write.getPutVersionsCount() > 0) {
      JobVersion version = write.getPutVersions(0);
      addFailedRollout(write, version);
      type =
          version.getRevertedToVersion() != 0
              ? "job.reverted"
              : job.getVersion() == 1 ? "job.created" : "job.updated";
      detail =
          version.getRevertedToVersion() == 0
              ? ""
              : ("restores version "
                      + version.getRevertedToVersion()
                      + "; "
                      + job.getRollout().getDetail())
                  .replaceFirst("; $", "");
    } else if (job.getFinishedAtMs() != 0) {
      type = job.getFailed() ? "job.failed" : "job.completed";
      detail = job.getBlockedReason();
    } else if (!Templates.explainBlock(job).isEmpty()
        && job.getRollout().getStatus() != Rollout.Status.FAILED) {
      addBlockedRollout(write);
      type = "job.blocked";
      detail = Templates.explainBlock(job);
    } else if (job.getRebalanceSequence() != 0
        && job.getRollout().getStatus() == Rollout.Status.SUCCEEDED) {
      type = "job.rebalancing";
    } else if (job.hasRollout()) {
      type = "rollout." + formatEnum(job.getRollout().getStatus());
      detail = job.getRollout().getDetail();
    } else {
      type = "job.changed";
      detail = job.getLastChild().isEmpty() ? "" : "last child " + job.getLastChild();
    }
    addEvent(
        type,
        write.getName(),
        null,
        null,
        "version " + job.getVersion() + (detail.isEmpty() ? "" : ": " + detail));
  }

  /** A rollout can await promotion or succeed while some slots fit nowhere. */
  private void addBlockedRollout(JobWrite write) {
    Rollout.Status status = write.getJob().getRollout().getStatus();
    if (write.getRolloutStatusChanged()) {
      String message = "version " + write.getJob().getVersion();
      blockedRolloutEvents.add(
          () -> addEvent("rollout." + formatEnum(status), write.getName(), null, null, message));
    }
  }

  /** An automatic revert replaces the failed rollout before any record has that status. */
  private void addFailedRollout(JobWrite write, JobVersion version) {
    Rollout rollout = write.getJob().getRollout();
    if (version.getRevertedToVersion() != 0
        && version.getTokenName().isEmpty()
        && rollout.getVersion() == version.getVersion()
        && rollout.getFailedVersion() != 0) {
      String message = "version %d: %s".formatted(rollout.getFailedVersion(), rollout.getDetail());
      failedRolloutEvents.add(
          () -> addEvent("rollout.failed", write.getName(), null, null, message));
    }
  }

  private void addTaskEvent(
      String type, JobWrite write, long taskId, int workerId, String message) {
    String removedName = removedWorkers.findName(workerId, sequence);
    addEvent(
        type,
        write.getName(),
        taskId,
        removedName != null
            ? removedName
            : emptyToNull(TaskEntry.getWorkerName(state, workerId, taskId)),
        message);
  }

  private void addEvent(
      String type,
      @Nullable String job,
      @Nullable Long taskId,
      @Nullable String worker,
      String message) {
    events.add(
        new Event(
            sequence + "-" + events.size(),
            time,
            type,
            job == null ? null : Namespaces.getLocalName(job),
            taskId,
            worker,
            message,
            job == null ? null : Namespaces.getNamespace(job),
            null));
  }

  private void addRelease(Release release) {
    String namespace = Namespaces.getNamespace(release.getName());
    events.add(
        new Event(
            sequence + "-" + events.size(),
            time,
            "release." + formatEnum(release.getStatus()),
            null,
            null,
            null,
            ReleaseViews.describeStatus(
                release, other -> hasAllNamespaces || other.equals(namespace)),
            namespace,
            Namespaces.getLocalName(release.getName())));
  }

  private static @Nullable String removePrefix(String text, String prefix) {
    return text.startsWith(prefix) ? text.substring(prefix.length()) : null;
  }
}
