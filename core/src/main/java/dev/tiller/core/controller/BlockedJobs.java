package dev.tiller.core.controller;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.Placement;
import dev.tiller.core.model.Resources;
import dev.tiller.core.scheduler.Fit;
import dev.tiller.core.state.WorkerState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The jobs whose tasks fit nowhere, grouped so that equal requests are checked once. */
final class BlockedJobs {
  /**
   * What a job asks of a worker.
   *
   * @param exclusiveJobName the job's name if it allows one task per worker, or else empty
   */
  record Request(int priority, Resources resources, Placement placement, String exclusiveJobName) {

    static Request of(String jobName, JobSpec spec) {
      boolean exclusive =
          spec.getType() == JobType.SYSTEM || Fit.requiresDistinctHosts(spec.getPlacement());
      return new Request(
          spec.getPriority(),
          spec.getTask().getResources(),
          spec.getPlacement(),
          exclusive ? jobName : "");
    }

    boolean fitsWorker(WorkerState worker) {
      return Fit.hasCapacity(worker, resources, null)
          && Fit.isPlaceable(worker)
          && Fit.matchesPlacement(worker.info(), placement)
          && (exclusiveJobName.isEmpty() || !JobEdit.hasOtherSlot(worker, exclusiveJobName, -1));
    }
  }

  private final Tip tip;
  private final SequencedMap<String, Request> requestsByJob = new LinkedHashMap<>();
  private final TreeMap<Integer, Map<Request, SequencedSet<String>>> groupsByPriority =
      new TreeMap<>(Comparator.reverseOrder());

  BlockedJobs(Tip tip) {
    this.tip = tip;
  }

  int size() {
    return requestsByJob.size();
  }

  /** Returns whether the job is blocked, and with the request that {@code spec} makes. */
  boolean isBlocked(String jobName, JobSpec spec) {
    Request request = requestsByJob.get(jobName);
    return request != null && request.equals(Request.of(jobName, spec));
  }

  void addJob(String jobName, JobSpec spec) {
    removeJob(jobName);
    Request request = Request.of(jobName, spec);
    requestsByJob.put(jobName, request);
    groupsByPriority
        .computeIfAbsent(request.priority(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(request, _ -> new LinkedHashSet<>())
        .add(jobName);
  }

  void removeJob(String jobName) {
    Request request = requestsByJob.remove(jobName);
    if (request == null) {
      return;
    }
    groupsByPriority.computeIfPresent(
        request.priority(),
        (_, groups) -> {
          groups.computeIfPresent(
              request, (_, names) -> names.remove(jobName) && names.isEmpty() ? null : names);
          return groups.isEmpty() ? null : groups;
        });
  }

  /** Removes and returns the job that has gone longest without a check. */
  @Nullable String pollOldestJob() {
    if (requestsByJob.isEmpty()) {
      return null;
    }
    String jobName = requestsByJob.firstEntry().getKey();
    removeJob(jobName);
    return jobName;
  }

  /**
   * Removes and passes to {@code placeJob}, highest priority first, each job that fits one of
   * {@code workerIds}. That places the job at once, so that no other takes the capacity.
   *
   * @return false if the open entry filled up first
   */
  boolean wakeJobs(IntList workerIds, BiConsumer<String, Request> placeJob) {
    List<Map.Entry<Request, SequencedSet<String>>> candidates = new ArrayList<>();
    List<WorkerState> workers = findWorkers(workerIds);
    for (Map<Request, SequencedSet<String>> groups : groupsByPriority.values()) {
      for (Map.Entry<Request, SequencedSet<String>> group : groups.entrySet()) {
        if (fitsAny(group.getKey(), workers)) {
          candidates.add(Map.entry(group.getKey(), group.getValue()));
        }
      }
    }
    for (Map.Entry<Request, SequencedSet<String>> group : candidates) {
      SequencedSet<String> names = group.getValue();
      while (!names.isEmpty() && fitsAny(group.getKey(), findWorkers(workerIds))) {
        if (tip.isEntryFull()) {
          return false;
        }
        String jobName = names.getFirst();
        removeJob(jobName);
        placeJob.accept(jobName, group.getKey());
        if (group.getKey().equals(requestsByJob.get(jobName))) {
          break;
        }
      }
    }
    return true;
  }

  private List<WorkerState> findWorkers(IntList workerIds) {
    List<WorkerState> workers = new ArrayList<>(workerIds.size());
    for (int index = 0; index < workerIds.size(); index++) {
      WorkerState worker = tip.getState().findWorker(workerIds.getInt(index));
      if (worker != null) {
        workers.add(worker);
      }
    }
    return workers;
  }

  private static boolean fitsAny(Request request, List<WorkerState> workers) {
    for (WorkerState worker : workers) {
      if (request.fitsWorker(worker)) {
        return true;
      }
    }
    return false;
  }
}
