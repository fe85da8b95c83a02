package dev.tiller.bench.check;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.JobHistory;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A job's tasks, each attributed to the change that caused it.
 *
 * @param expectations in the order of the changes, and then those of extra slots
 * @param unexpectedTasks tasks that no change explains
 */
public record MatchedJob(
    JobHistory job, List<Expectation> expectations, List<TaskRecord> unexpectedTasks) {

  /** Matches every job, and sorts each job's tasks by start time. */
  public static List<MatchedJob> matchAll(History history) {
    var completions = new Completions(history);
    return history.jobs.values().parallelStream()
        .map(job -> matchJob(history, completions, job))
        .toList();
  }

  private static MatchedJob matchJob(History history, Completions completions, JobHistory job) {
    List<JobHistory.State> states = job.listStates();
    var extraSlots = new ExtraSlots(states);
    List<Expectation> expectations = listExpectations(history, completions, states);
    Map<Integer, List<Expectation>> bySlot = new HashMap<>();
    for (Expectation expectation : expectations) {
      bySlot.computeIfAbsent(expectation.slot, _ -> new ArrayList<>()).add(expectation);
    }
    job.tasks.sort(
        Comparator.<TaskRecord>comparingLong(task -> task.startUs).thenComparingLong(t -> t.id));
    List<TaskRecord> unexpectedTasks = new ArrayList<>(0);
    for (TaskRecord task : job.tasks) {
      List<Expectation> ofSlot = bySlot.getOrDefault(task.slot, List.of());
      Expectation cause = extraSlots.findCause(task, ofSlot, history.clockErrorUs);
      if (cause == null) {
        cause = findCause(ofSlot, task, history.clockErrorUs);
      } else if (cause.extra) {
        expectations.add(cause);
      }
      (cause == null ? unexpectedTasks : cause.tasks).add(task);
    }
    bySlot.values().forEach(MatchedJob::inheritRunningTask);
    TraceJob finalJob = states.isEmpty() ? null : states.getLast().findActiveJob();
    if (finalJob != null && finalJob.type() == JobType.SERVICE) {
      deferStops(finalJob, bySlot.values());
    }
    return new MatchedJob(job, expectations, unexpectedTasks);
  }

  private static List<Expectation> listExpectations(
      History history, Completions completions, List<JobHistory.State> states) {
    List<Expectation> expectations = new ArrayList<>();
    Map<Integer, Expectation> current = new HashMap<>();
    int deletionCount = 0;
    for (JobHistory.State state : states) {
      if (state.job() == null) {
        deletionCount++;
      }
      TraceJob job = state.findActiveJob();
      Map<Integer, Expectation> next = new HashMap<>();
      if (job != null) {
        BitSet eligible = history.findEligibleWorkers(job);
        long dependenciesMetUs = completions.findDependenciesMetUs(job);
        boolean system = job.type() == JobType.SYSTEM;
        for (int slot : (system ? eligible.stream() : IntStream.range(0, job.count())).toArray()) {
          Expectation expectation = current.get(slot);
          if (expectation != null && job.keepsTasksOf(expectation.job)) {
            current.remove(slot);
          } else {
            long scheduledUs = state.change().scheduledUs;
            if (!eligible.isEmpty()) {
              WorkerRecord firstWorker =
                  history.workers.get(system ? slot : eligible.nextSetBit(0));
              scheduledUs = Math.max(scheduledUs, firstWorker.addedUs());
            }
            if (dependenciesMetUs != History.NEVER) {
              scheduledUs = Math.max(scheduledUs, dependenciesMetUs);
            }
            expectation =
                new Expectation(job, slot, state.change(), scheduledUs, expectation != null);
            expectation.deletionCount = deletionCount;
            expectation.dependenciesMetUs = dependenciesMetUs;
            expectation.blocked = eligible.isEmpty();
            expectations.add(expectation);
          }
          next.put(slot, expectation);
        }
      }
      for (Expectation removed : current.values()) {
        removed.supersededUs = state.change().sendUs;
        removed.supersedingChange = state.change();
        removed.successor = next.get(removed.slot);
      }
      current = next;
    }
    return expectations;
  }

  /**
   * Returns the latest expectation of the task's revision that was sent before the task started,
   * and applied before it was placed. Versions cannot order changes across a purge: if the task was
   * stopped while that expectation was still valid, it may be a late task of the purged job.
   */
  private static @Nullable Expectation findCause(
      List<Expectation> expectations, TaskRecord task, long clockErrorUs) {
    Expectation latest = null;
    int sentCount = countSentUntil(expectations, task.startUs + clockErrorUs);
    for (Expectation candidate : expectations.subList(0, sentCount).reversed()) {
      if (candidate.job.revision() != task.revision || candidate.change.version > task.jobVersion) {
        continue;
      }
      if (latest != null) {
        return candidate.tasks.isEmpty() && candidate.deletionCount < latest.deletionCount
            ? candidate
            : latest;
      }
      latest = candidate;
      if (task.isRunning()
          || task.hasExited()
          || !latest.tasks.isEmpty()
          || latest.supersededUs <= task.stopUs + clockErrorUs) {
        break;
      }
    }
    return latest;
  }

  /** Binary search: a job's changes are sent in order, and a busy job has very many. */
  private static int countSentUntil(List<Expectation> expectations, long timeUs) {
    int low = 0;
    int high = expectations.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (expectations.get(middle).change.sendUs <= timeUs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Empty slots use up a rollout's budget. A scale-down keeps one healthy task for each remaining
   * slot whose task is starting, which at the end can only be one that keeps exiting.
   */
  private static void deferStops(TraceJob job, Collection<List<Expectation>> slots) {
    List<Expectation> emptySlots =
        slots.stream()
            .filter(slot -> slot.stream().noneMatch(Expectation::hasRunningTask))
            .map(List::getLast)
            .filter(last -> !last.isSuperseded())
            .toList();
    long keptCount =
        emptySlots.stream()
            .filter(last -> !last.tasks.isEmpty() && last.tasks.getLast().hasExited())
            .count();
    boolean rolloutWaits = job.maxParallel() > 0 && emptySlots.size() >= job.maxParallel();
    for (List<Expectation> slot : slots) {
      if (slot.stream().anyMatch(Expectation::hasObsoleteTask)
          && (slot.getLast().isSuperseded() ? keptCount-- > 0 : rolloutWaits)) {
        slot.forEach(expectation -> expectation.deferred = true);
      }
    }
  }

  /** A controller may skip a state that was superseded before it acted, and keep the old task. */
  private static void inheritRunningTask(List<Expectation> expectations) {
    Expectation last = expectations.getLast();
    if (last.isSuperseded() || !last.tasks.isEmpty()) {
      return;
    }
    for (Expectation earlier : expectations) {
      if (earlier.hasObsoleteTask() && last.job.keepsTasksOf(earlier.job)) {
        last.tasks.add(earlier.tasks.removeLast());
        last.inherited = true;
        return;
      }
    }
  }
}
