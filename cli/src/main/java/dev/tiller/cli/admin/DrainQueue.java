package dev.tiller.cli.admin;

import dev.tiller.cli.support.ClientOptions;
import dev.tiller.cli.support.CommandException;
import dev.tiller.cli.support.Output;
import dev.tiller.cli.support.ProgressReader;
import dev.tiller.client.Api;
import dev.tiller.client.model.DrainState;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drains the selected workers, a few at a time. The workers' records hold all its progress, so a
 * repeated command continues an interrupted one.
 */
final class DrainQueue {
  /** Each costs a request in every poll. */
  private static final int MAX_EXPLAINED_WORKER_COUNT = 4;

  private final WorkerSelection selection;
  private final ClientOptions client;
  private final @Nullable String deadline;
  private final int maxParallel;
  private final Set<String> startedNames = new HashSet<>();
  private final Set<String> drainedNames = new HashSet<>();
  private final Set<WorkerDetail.BlockingTask> reportedTasks = new HashSet<>();

  DrainQueue(
      WorkerSelection selection, ClientOptions client, @Nullable String deadline, int maxParallel) {
    this.selection = selection;
    this.client = client;
    this.deadline = deadline;
    this.maxParallel = maxParallel;
  }

  /** Cordons all of {@code workers} first, so that no task moves to one that is drained later. */
  void drainWorkers(List<WorkerSummary> workers) throws InterruptedException {
    WorkerSelection.changeWorkers(workers, Api::cordonWorker, client);
    Set<String> names = workers.stream().map(WorkerSummary::name).collect(Collectors.toSet());
    ProgressReader.waitUntil(() ->
        advanceDrains(
            selection.listWorkers(client).stream()
                .filter(worker -> names.contains(worker.name()))
                .toList(),
            names));
  }

  /** Returns whether all are drained. */
  private boolean advanceDrains(List<WorkerSummary> workers, Set<String> names) {
    if (workers.size() < names.size()) {
      throw new CommandException(
          "%d of the workers were removed or no longer match; repeat the command for the others"
              .formatted(names.size() - workers.size()));
    }
    List<WorkerSummary> waiting = new ArrayList<>();
    List<WorkerSummary> draining = new ArrayList<>();
    for (WorkerSummary worker : workers) {
      if (worker.drain() == DrainState.NONE) {
        if (startedNames.contains(worker.name()) || !worker.cordoned()) {
          throw createCancellation(worker.name());
        }
        waiting.add(worker);
        continue;
      }
      startedNames.add(worker.name());
      if (worker.drain() != DrainState.DRAINED) {
        draining.add(worker);
      } else if (drainedNames.add(worker.name())) {
        Output.printProgress(
            "Drained %d of %d: %s".formatted(drainedNames.size(), names.size(), worker.name()));
      }
    }
    List<WorkerSummary> next =
        waiting.subList(0, Math.clamp(maxParallel - draining.size(), 0, waiting.size()));
    WorkerSelection.changeWorkers(next, name -> Api.drainWorker(name, deadline), client);
    next.forEach(worker -> startedNames.add(worker.name()));
    draining.stream()
        .limit(MAX_EXPLAINED_WORKER_COUNT)
        .forEach(
            worker -> reportTasks(client.execute(Api.getWorker(worker.name())), reportedTasks));
    return waiting.isEmpty() && draining.isEmpty();
  }

  /** Waits for the drain of one worker, which has begun. */
  static void waitUntilDrained(ClientOptions client, String name) throws InterruptedException {
    Set<WorkerDetail.BlockingTask> reportedTasks = new HashSet<>();
    ProgressReader.waitUntil(() -> {
      WorkerDetail worker = client.execute(Api.getWorker(name));
      if (worker.summary().drain() == DrainState.NONE) {
        throw createCancellation(name);
      } else if (worker.summary().drain() == DrainState.DRAINED) {
        return true;
      }
      reportTasks(worker, reportedTasks);
      return false;
    });
  }

  private static void reportTasks(WorkerDetail worker, Set<WorkerDetail.BlockingTask> reported) {
    for (WorkerDetail.BlockingTask task : worker.blockingTasks()) {
      if (reported.add(task)) {
        Output.printProgress(WorkerViews.describeBlockingTask(task));
      }
    }
  }

  private static CommandException createCancellation(String name) {
    return new CommandException("the drain of worker %s was cancelled".formatted(name));
  }
}
