package dev.tiller.bench.check;

import static dev.tiller.bench.check.Violation.Kind.CAPACITY_EXCEEDED;
import static dev.tiller.bench.check.Violation.Kind.HEALTHY_TASK_STOPPED;
import static dev.tiller.bench.check.Violation.Kind.TASK_MISSING;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tiller.bench.history.History;
import dev.tiller.bench.history.TaskRecord;
import dev.tiller.bench.history.WorkerRecord;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.StopReason;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Checks what depends on all tasks of a worker: capacity, causes of stops, and unused capacity. */
final class WorkerCheck {
  private static final int MAX_REPORTED_MISSING_COUNT = 1_000;

  private static final long SECOND_US = 1_000_000;

  /** The seconds in which the stop of a victim may have been ordered. */
  private record PreemptionWindow(long firstSecond, long lastSecond, int victimPriority) {}

  private final History history;
  private final StopCauses stopCauses;
  private final Consumer<Violation> violations;
  private final List<List<Run>> runsByWorker = new ArrayList<>();
  private final List<Expectation> expectations = new ArrayList<>();
  private final Map<Long, List<Expectation>> blockedBySecond = new HashMap<>();
  private final Map<PreemptionWindow, List<Expectation>> preemptorsByWindow = new HashMap<>();
  private final SetMultimap<PreemptionWindow, Integer> victimWorkersByWindow =
      HashMultimap.create();
  final BlockedSlots blockedSlots;
  private long preemptedCount;

  WorkerCheck(History history, StopCauses stopCauses, Consumer<Violation> violations) {
    this.history = history;
    this.stopCauses = stopCauses;
    this.violations = violations;
    history.workers.forEach(_ -> runsByWorker.add(new ArrayList<>()));
    blockedSlots = new BlockedSlots(history, runsByWorker);
  }

  void addJob(MatchedJob job) {
    expectations.addAll(job.expectations());
    for (Expectation expectation : job.expectations()) {
      for (TaskRecord task : expectation.tasks) {
        runsByWorker.get(task.worker.index()).add(new Run(task, expectation));
      }
    }
  }

  void checkAll() {
    runsByWorker.parallelStream()
        .forEach(runs -> runs.sort(Comparator.comparingLong(run -> run.task().startUs)));
    Reservations.inferIntervals(runsByWorker);
    history.faults.forEach(fault -> Reservations.inferFirstRestart(fault, runsByWorker));
    for (WorkerRecord worker : history.workers) {
      List<Run> runs = runsByWorker.get(worker.index());
      checkCapacity(worker, runs);
      List<Run> victims = new ArrayList<>();
      runs.forEach(run -> checkStop(run, victims));
    }
    checkMissingTasks();
    expectations.parallelStream()
        .filter(waiting -> waiting.isSuperseded() && waiting.tasks.isEmpty() && !waiting.blocked)
        .forEach(waiting -> waiting.blocked = blockedSlots.wasAlwaysBlocked(waiting));
    expectations.forEach(this::inheritPreemptedTask);
    new StarvationCheck(history, stopCauses, runsByWorker, violations)
        .checkExpectations(expectations);
  }

  long getPreemptedCount() {
    return preemptedCount;
  }

  /** A task that survived its removal and was later preempted ended no wait by its restart. */
  private void inheritPreemptedTask(Expectation expectation) {
    Run old = expectation.predecessor;
    expectation.inherited |=
        old != null
            && !old.task().isRunning()
            && SurvivingTasks.overlapsExpectation(old, expectation)
            && wasPreempted(old);
  }

  private void checkCapacity(WorkerRecord worker, List<Run> runs) {
    var running = new PriorityQueue<Run>(Comparator.comparingLong(run -> run.task().stopUs));
    Usage usage = Usage.NONE;
    for (Run run : runs) {
      while (!running.isEmpty() && running.element().task().stopUs <= run.task().startUs) {
        usage = usage.addTasks(running.remove().cause().job, -1);
      }
      running.add(run);
      usage = usage.addTasks(run.cause().job, 1);
      if (!usage.fitsWorker(worker)) {
        violations.accept(
            new Violation(
                CAPACITY_EXCEEDED, "%s after the start of %s".formatted(usage, run.task())));
      }
    }
  }

  /** An expired lease needs a fault as its cause, even if the task was about to be replaced. */
  private void checkStop(Run run, List<Run> victims) {
    TaskRecord task = run.task();
    boolean expired = task.reason == StopReason.LEASE_EXPIRED;
    if (task.isRunning()
        || task.hasExited()
        || (!expired
            && (run.cause().extra
                || run.cause().supersededUs <= task.stopUs + history.clockErrorUs))
        || stopCauses.explainsStop(task, run.cause().job)) {
      return;
    }
    if (!expired && wasPreempted(run) && !isSurplusVictim(run, victims) && !hasLowerSurvivor(run)) {
      victims.add(run);
      preemptedCount++;
    } else {
      violations.accept(new Violation(HEALTHY_TASK_STOPPED, task.toString()));
    }
  }

  /**
   * Whether a task of higher priority fitted nowhere, and could free capacity on the victim's
   * worker. Each such task explains the stops of one worker.
   */
  boolean wasPreempted(Run victim) {
    TaskRecord task = victim.task();
    PreemptionWindow window = getWindow(victim);
    List<Expectation> preemptors = preemptorsByWindow.computeIfAbsent(window, this::findPreemptors);
    if (preemptors.stream().noneMatch(blocked -> fitsAfterPreemption(blocked, task))) {
      return false;
    }
    victimWorkersByWindow.put(window, task.worker.index());
    return victimWorkersByWindow.get(window).size() <= preemptors.size();
  }

  private PreemptionWindow getWindow(Run victim) {
    return new PreemptionWindow(
        stopCauses.findEarliestOrderUs(victim.task(), SECOND_US) / SECOND_US,
        victim.task().stopUs / SECOND_US,
        victim.cause().job.priority());
  }

  /**
   * Whether the worker's other victims of that time made room for every task that may have
   * preempted there, all at once.
   */
  private boolean isSurplusVictim(Run victim, List<Run> otherVictims) {
    TaskRecord task = victim.task();
    PreemptionWindow window = getWindow(victim);
    List<Expectation> preemptors =
        preemptorsByWindow.computeIfAbsent(window, this::findPreemptors).stream()
            .filter(blocked -> fitsAfterPreemption(blocked, task))
            .toList();
    Usage usage = Usage.NONE;
    for (Expectation preemptor : preemptors) {
      if (preemptor.job.hasLimits()) {
        return false;
      }
      usage = usage.addTasks(preemptor.job, 1);
    }
    boolean hasOtherVictim = false;
    for (Run run : runsByWorker.get(task.worker.index())) {
      if (Math.abs(run.task().stopUs - task.stopUs) <= SECOND_US && otherVictims.contains(run)) {
        hasOtherVictim = true;
      } else if (run.task().placedUs <= task.stopUs + StopCauses.REACTION_US
          && run.task().releasedUs >= window.firstSecond() * SECOND_US
          && (run.task().placedUs <= task.stopUs
              || (run.cause().job.priority() > window.victimPriority()
                  && !preemptors.contains(run.cause())))) {
        usage = usage.addTasks(run.cause().job, 1);
      }
    }
    return hasOtherVictim && usage.fitsWorker(task.worker);
  }

  /** Whether a task of lower priority, which holds all that the victim held, ran on beside it. */
  private boolean hasLowerSurvivor(Run victim) {
    TaskRecord task = victim.task();
    TraceJob job = victim.cause().job;
    long orderUs = stopCauses.findEarliestOrderUs(task, StopCauses.REACTION_US);
    return !job.hasLimits()
        && !job.gang()
        && runsByWorker.get(task.worker.index()).stream()
            .filter(run -> run.task().startUs < orderUs)
            .filter(run ->
                Math.min(run.task().stopUs, run.cause().supersededUs)
                    > task.stopUs + StopCauses.REACTION_US)
            .map(run -> run.cause().job)
            .anyMatch(other ->
                other.priority() < job.priority()
                    && !other.gang()
                    && other.cpu() >= job.cpu()
                    && other.memoryMb() >= job.memoryMb()
                    && other.ports().size() >= job.ports().size());
  }

  private List<Expectation> findPreemptors(PreemptionWindow window) {
    return LongStream.rangeClosed(window.firstSecond(), window.lastSecond())
        .boxed()
        .flatMap(second -> blockedBySecond.computeIfAbsent(second, this::findBlocked).stream())
        .filter(blocked -> blocked.job.priority() > window.victimPriority())
        .distinct()
        .toList();
  }

  /** Counts only the tasks that it cannot preempt and that ran for a second around the stop. */
  private boolean fitsAfterPreemption(Expectation blocked, TaskRecord victim) {
    TraceJob job = blocked.job;
    if (!history.findEligibleWorkers(job).get(victim.worker.index())
        || (job.type() == JobType.SYSTEM && blocked.slot != victim.worker.index())) {
      return false;
    }
    Usage usage = Usage.NONE.addTasks(job, 1);
    for (Run run : runsByWorker.get(victim.worker.index())) {
      if (run.cause().job.priority() >= job.priority()
          && run.task().startUs < victim.stopUs - SECOND_US
          && run.task().stopUs > victim.stopUs + SECOND_US) {
        if (job.requiresDistinctHosts() && run.task().jobId.equals(job.id())) {
          return false;
        }
        usage = usage.addTasks(run.cause().job, 1);
      }
    }
    return usage.fitsWorker(victim.worker);
  }

  /** Returns the slots that waited in that second and fitted nowhere. */
  private List<Expectation> findBlocked(long second) {
    long fromUs = second * SECOND_US;
    long toUs = fromUs + SECOND_US;
    var capacity =
        new FreeCapacity(history, runsByWorker, fromUs, toUs).includeDisconnectedWorkers();
    return expectations.parallelStream()
        .filter(waiting -> waiting.wasWaiting(fromUs, toUs))
        .filter(waiting -> capacity.findHost(waiting).isEmpty())
        .toList();
  }

  /**
   * Reports each missing task that fits somewhere, and marks those that no preemption would help.
   */
  private void checkMissingTasks() {
    var capacity = new FreeCapacity(history, runsByWorker, History.NEVER, History.NEVER);

    int reportedCount = 0;
    for (Expectation expectation : expectations) {
      if (!expectation.lacksTask()) {
        continue;
      }
      Optional<WorkerRecord> host = capacity.findHost(expectation);
      if (host.isEmpty()) {
        expectation.blocked = blockedSlots.isBlockedAtEnd(expectation);
      } else if (reportedCount++ < MAX_REPORTED_MISSING_COUNT) {
        violations.accept(
            new Violation(
                TASK_MISSING,
                "%s has no task, but fits on worker=%s".formatted(expectation, host.get().name())));
      }
    }
  }
}
