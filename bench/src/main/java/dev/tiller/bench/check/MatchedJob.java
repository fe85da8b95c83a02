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

  private static final Comparator<Expectation> BY_CHANGE =
      Comparator.<Expectation>comparingLong(expectation -> expectation.change.scheduledUs)
          .thenComparingInt(expectation -> expectation.change.line);

  /** Matches every job, and sorts each job's tasks by start time. */
  public static List<MatchedJob> matchAll(History history) {
    Reservations.inferPlacements(history.jobs.values().stream().flatMap(job -> job.tasks.stream()));
    var completions = new Completions(history);
    var survivors = new SurvivingTasks(history);
    return history.jobs.values().parallelStream()
        .map(job -> matchJob(history, completions, survivors, job))
        .toList();
  }

  private static MatchedJob matchJob(
      History history, Completions completions, SurvivingTasks survivors, JobHistory job) {
    job.tasks.sort(
        Comparator.<TaskRecord>comparingLong(task -> task.startUs).thenComparingLong(t -> t.id));
    List<JobHistory.State> states = job.listStates();
    var extraSlots = new ExtraSlots(states, job.tasks);
    var rollouts = new FailedRollouts(states, job.tasks);
    Map<Integer, List<Expectation>> bySlot = new HashMap<>();
    listExpectations(history, completions, states)
        .forEach(expectation -> addToSlot(bySlot, expectation));
    List<Expectation> extras = new ArrayList<>(0);
    List<TaskRecord> unexpectedTasks = new ArrayList<>(0);
    for (TaskRecord task : job.tasks) {
      List<Expectation> ofSlot = bySlot.getOrDefault(task.slot, List.of());
      int sentCount = countSentUntil(ofSlot, task.startUs + history.clockErrorUs);
      Expectation cause = rollouts.findSubstitute(task, ofSlot, sentCount, history.clockErrorUs);
      if (cause == null) {
        cause = extraSlots.findCause(task, ofSlot, history.clockErrorUs);
      }
      if (cause == null) {
        cause = findCause(ofSlot.subList(0, sentCount), task, history.clockErrorUs);
      } else if (cause.extra) {
        extras.add(cause);
      }
      (cause == null ? unexpectedTasks : cause.tasks).add(task);
    }
    extras.forEach(extra -> addToSlot(bySlot, extra));
    List<Expectation> expectations = new ArrayList<>();
    List<List<Expectation>> regularSlots = new ArrayList<>();
    for (List<Expectation> ofSlot : bySlot.values()) {
      ofSlot.sort(BY_CHANGE);
      List<Expectation> merged = survivors.mergeExpectations(ofSlot);
      expectations.addAll(merged);
      merged.removeIf(expectation -> expectation.extra);
      if (!merged.isEmpty()) {
        regularSlots.add(merged);
      }
    }
    expectations.sort(
        Comparator.<Expectation, Boolean>comparing(expectation -> expectation.extra)
            .thenComparing(BY_CHANGE));
    TraceJob finalJob = states.isEmpty() ? null : states.getLast().findActiveJob();
    if (finalJob != null && finalJob.type() != JobType.BATCH) {
      deferStops(finalJob, rollouts.hasFailed(finalJob, History.NEVER), regularSlots);
    }
    return new MatchedJob(job, expectations, unexpectedTasks);
  }

  private static void addToSlot(Map<Integer, List<Expectation>> bySlot, Expectation expectation) {
    bySlot.computeIfAbsent(expectation.slot, _ -> new ArrayList<>(2)).add(expectation);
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
      List<Expectation> sentExpectations, TaskRecord task, long clockErrorUs) {
    Expectation latest = null;
    for (Expectation candidate : sentExpectations.reversed()) {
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
   * A failed rollout replaces no task, and empty slots use up a service's budget. A scale-down
   * keeps one healthy task for each remaining slot whose task is starting, which at the end can
   * only be one that keeps exiting.
   */
  private static void deferStops(
      TraceJob job, boolean rolloutFailed, Collection<List<Expectation>> slots) {
    List<Expectation> emptySlots =
        slots.stream()
            .filter(_ -> job.type() == JobType.SERVICE)
            .filter(slot -> slot.stream().noneMatch(Expectation::hasRunningTask))
            .map(List::getLast)
            .filter(last -> !last.isSuperseded())
            .toList();
    long keptCount =
        emptySlots.stream()
            .filter(last -> !last.tasks.isEmpty() && last.tasks.getLast().hasExited())
            .count();
    boolean rolloutWaits =
        rolloutFailed || (job.maxParallel() > 0 && emptySlots.size() >= job.maxParallel());
    for (List<Expectation> slot : slots) {
      if (slot.stream().anyMatch(Expectation::hasObsoleteTask)
          && (slot.getLast().isSuperseded() ? keptCount-- > 0 : rolloutWaits)) {
        slot.forEach(expectation -> expectation.deferred = true);
      }
    }
  }
}
