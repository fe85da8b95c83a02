package dev.tiller.simulator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.decision.EquivalentRevisions;
import dev.tiller.core.model.EndedTask;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.collections.IntTrie;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks the decisions in each applied entry: losses, placements, reruns and launches. */
final class LogChecker {
  private record Completion(int slotIndex, long revision) {}

  final FairnessChecker fairness = new FairnessChecker();
  final FallbackModel fallbacks = new FallbackModel();

  private final CommittedLog log;
  private final TaskChecker tasks;
  private final AvailabilityChecker availability;
  private final Map<String, Set<Completion>> completionsByJob = new HashMap<>();
  private final Map<String, Long> launchTimesByTemplate = new HashMap<>();
  private final Set<String> launchedNames = new HashSet<>();
  private final List<Incident> incidents = new ArrayList<>();
  private final Map<StopReason, Integer> endCounts = new EnumMap<>(StopReason.class);
  private final Multiset<Integer> reloadingServerIds = HashMultiset.create();
  private boolean damageInjected;
  private int createdTaskCount;

  LogChecker(CommittedLog log, TaskChecker tasks) {
    this.log = log;
    this.tasks = tasks;
    this.availability = new AvailabilityChecker(tasks, log);
  }

  boolean isDamageExpected() {
    return damageInjected;
  }

  /** Until this is called, any rejection, repair or reload is a violation. */
  void expectDamage() {
    damageInjected = true;
  }

  /** Allows one reload by {@code serverId}, which has mapped a corrupted file. */
  void expectReload(int serverId) {
    reloadingServerIds.add(serverId);
  }

  /** Forgets what a history that was cut back to {@code state} may repeat. */
  void restartAt(ClusterState state) {
    completionsByJob.clear();
    launchedNames.clear();
    fairness.forgetBlockedJobs();
    state
        .getJobs()
        .forEach(job -> launchTimesByTemplate.put(job.name(), getPassedMillis(job.record())));
  }

  List<Incident> getIncidents(Incident.Kind kind) {
    return incidents.stream().filter(incident -> incident.getKind() == kind).toList();
  }

  /** Task ids have gaps, so the last id is no count. */
  int getCreatedTaskCount() {
    return createdTaskCount;
  }

  int getEndCount(StopReason reason) {
    return endCounts.getOrDefault(reason, 0);
  }

  void checkEntry(Entry entry, ClusterState before, ClusterState after) {
    if (!log.getRejectionReasons().isEmpty() && !damageInjected) {
      throw new Violation(
          "P4: an entry before sequence=%d was rejected without damage", entry.getSequence());
    }
    ClusterState state = before;
    fairness.beginEntry(entry, before);
    for (Transaction transaction : entry.getTransactionsList()) {
      transaction.getIncidentsList().forEach(this::checkIncident);
      ClusterState next =
          entry.getTransactionsCount() == 1
              ? after
              : TransactionApplier.applyTransaction(state, transaction, entry.getSequence());
      for (JobWrite write : transaction.getJobWritesList()) {
        if (!transaction.getRepair()) {
          checkWrite(write, state, next);
          availability.checkWrite(write, state, entry.getProposedAtMs());
        }
        String wrongStart = fallbacks.followWrite(write, state, next);
        if (wrongStart != null && !damageInjected) {
          throw new Violation("%s", wrongStart);
        }
        if (!damageInjected) {
          fairness.checkWrite(write, state, next, entry.getSequence());
        }
      }
      state = next;
    }
    if (!damageInjected) {
      fairness.endEntry(after);
    }
  }

  private void checkIncident(Incident incident) {
    incidents.add(incident);
    boolean expected =
        switch (incident.getKind()) {
          case DUPLICATE_WORKER -> true;
          case HISTORY_FORKED -> log.isCut();
          case TRANSACTION_REJECTED -> false;
          case JOB_QUARANTINED -> damageInjected && !incident.getDetail().contains("Exception");
          case REPLICA_RELOADED ->
              damageInjected || reloadingServerIds.remove(incident.getServerId());
          default -> damageInjected;
        };
    if (!expected) {
      throw new Violation("P4: unexpected incident {%s}", CommittedLog.formatMessage(incident));
    }
  }

  private void checkWrite(JobWrite write, ClusterState before, ClusterState after) {
    JobState job = after.findVisibleJob(write.getName());
    Set<Completion> completions =
        completionsByJob.computeIfAbsent(write.getName(), _ -> new HashSet<>());
    for (EndedTask ended : write.getEndedTasksList()) {
      TaskEnd end = ended.getEnd();
      checkEnd(end);
      if (end.getReason() == StopReason.COMPLETED
          && job != null
          && job.getSpec().getType() == JobType.BATCH) {
        completions.add(new Completion(ended.getSlotIndex(), end.getRevision()));
      }
    }
    completions.removeIf(
        done -> job == null || done.revision() != job.getCurrentVersion().getRevision());
    JobState old = before.findJob(write.getName());
    IntTrie<Slot> slots = old == null ? IntTrie.empty() : old.slots();
    for (Slot slot : write.getPutSlotsList()) {
      Slot oldSlot = slots.get(slot.getIndex());
      slots = slots.with(slot.getIndex(), slot);
      if (slot.getTask().getId() > before.getLastTaskId()) {
        createdTaskCount++;
        // A gang repeats its completed slots with the others, but not once all have completed.
        if (completions.contains(new Completion(slot.getIndex(), slot.getTask().getRevision()))
            && (!job.getSpec().getGang() || hasOnlyCompletions(old, job.getSpec().getCount()))) {
          throw new Violation(
              "the completed slot=%d of job=%s runs again", slot.getIndex(), write.getName());
        }
        checkPlacement(job, slots, oldSlot, slot, after.findWorker(slot.getTask().getWorkerId()));
      }
    }
    checkParallelism(write, job, before);
    if (old != null && old.isVisible()) {
      RolloutChecker.checkSuccess(before, old, write.getJob());
    }
    GangChecker.checkWrite(write, job, before);
    if (write.getPutVersionsCount() > 0) {
      checkLaunch(write);
    } else if (write.getJob().getLastEarlyLaunchAtMs() > write.getJob().getLastLaunchAtMs()) {
      // The schedule has resumed after a clock that ran ahead.
      launchTimesByTemplate.put(write.getName(), getPassedMillis(write.getJob()));
    }
  }

  private static boolean hasOnlyCompletions(JobState job, int count) {
    return IntStream.range(0, count)
        .mapToObj(job.slots()::get)
        .allMatch(slot -> slot != null && EquivalentRevisions.isCompletion(job, slot.getLastEnd()));
  }

  private static void checkParallelism(JobWrite write, JobState job, ClusterState before) {
    int parallelism = job == null ? 0 : job.getSpec().getParallelism();
    if (parallelism > 0
        && write.getPutSlotsList().stream()
            .anyMatch(slot -> slot.getTask().getId() > before.getLastTaskId())
        && job.slots().toList().stream().filter(Slot::hasTask).count() > parallelism) {
      throw new Violation("job=%s starts a task beyond parallelism=%d", job.name(), parallelism);
    }
  }

  /**
   * A survivor's uncommitted entry can give an id of the lost history to a task that never starts.
   */
  private void checkEnd(TaskEnd end) {
    endCounts.merge(end.getReason(), 1, Integer::sum);
    TaskChecker.Run run = tasks.findRun(end.getTaskId());
    if (run != null
        && run.isRunning()
        && (end.getStartedAtMs() != 0 || end.getTaskId() > log.getLastTaskIdAtCut())) {
      throw new Violation("P3: %s is recorded as %s while it runs", run, end.getReason());
    }
  }

  /** {@code slots} are the job's slots at the moment of the placement. */
  private static void checkPlacement(
      JobState job, IntTrie<Slot> slots, Slot old, Slot slot, WorkerState worker) {
    Task task = slot.getTask();
    JobSpec spec = job.findRevision(task.getRevision()).getSpec();
    boolean sharesWorker =
        slots.toList().stream()
            .anyMatch(other ->
                other.hasTask()
                    && other.getIndex() != slot.getIndex()
                    && other.getTask().getWorkerId() == worker.id());
    // A system task cannot leave its worker, so an update replaces it there until a drain's
    // deadline, once the new revision is proven.
    boolean updatesSystemTask =
        spec.getType() == JobType.SYSTEM
            && slot.getPredecessorsCount() > 0
            && slot.getPredecessorsList().getLast().getStopReason() == StopReason.UPDATED
            && old != null
            && !Slots.isStopping(old.getTask())
            && old.getTask().getRevision() != task.getRevision()
            && getUpdateMillis(slot) < worker.worker().getDrainDeadlineAtMs()
            && isProven(job, slots, task.getRevision());

    if (job.record().getStopped()
        || (worker.isDraining() && !updatesSystemTask)
        || worker.worker().getStatus() != Worker.Status.READY
        || !Placements.satisfiesConstraints(worker.info(), spec.getPlacement())
        || (job.getSpec().getType() == JobType.SYSTEM && slot.getIndex() != worker.id())
        || (sharesWorker && Placements.requiresDistinctHosts(spec))) {
      throw new Violation(
          "taskId=%d of job=%s must not be placed on workerId=%d",
          task.getId(), job.name(), worker.id());
    }
    if (spec.getDependsOnCount() > 0
        && !job.record().getDependenciesMet()
        && job.getSpec().equals(spec)) {
      throw new Violation(
          "taskId=%d of job=%s is placed before its dependencies", task.getId(), job.name());
    }
  }

  /** Returns when the leader replaced the slot's task. Its entry may have been sealed later. */
  private static long getUpdateMillis(Slot slot) {
    return slot.getTask().getRequestedAtMs()
        - slot.getPredecessorsList().getLast().getShutdownDelayMs();
  }

  private static boolean isProven(JobState job, IntTrie<Slot> slots, long revision) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return (stable != null && stable.getRevision() == revision)
        || slots.toList().stream()
            .map(Slot::getTask)
            .anyMatch(task -> task.getRevision() == revision && task.getHealthy());
  }

  /** No time launches twice, and times decrease only when a clock that ran ahead is corrected. */
  private void checkLaunch(JobWrite write) {
    int separatorIndex = write.getName().indexOf(JobSpecs.CHILD_SEPARATOR);
    long scheduledAtMillis = write.getJob().getScheduledAtMs();
    if (separatorIndex < 0) {
      launchTimesByTemplate.put(write.getName(), getPassedMillis(write.getJob()));
    } else if (scheduledAtMillis != 0) {
      long previous =
          launchTimesByTemplate.put(
              write.getName().substring(0, separatorIndex), scheduledAtMillis);
      if (!launchedNames.add(write.getName())
          || previous >= scheduledAtMillis
          || write.getJob().getVersion() != 1) {
        throw new Violation(
            "job=%s is launched again, or after scheduledAtMillis=%d", write.getName(), previous);
      }
    }
  }

  /** A change of the schedule passes over the times before it, except for those that wait. */
  private static long getPassedMillis(Job template) {
    return template.getWaitingLaunchesAtMsCount() == 0
        ? template.getLastLaunchAtMs()
        : Math.min(template.getLastLaunchAtMs(), template.getWaitingLaunchesAtMs(0) - 1);
  }
}
