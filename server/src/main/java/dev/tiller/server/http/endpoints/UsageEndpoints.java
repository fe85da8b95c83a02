package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tiller.client.model.PrometheusTargetGroup;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.client.model.TaskUsagePage;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.UsageViews;
import dev.tiller.server.http.views.WorkerMetrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The routes that ask workers what their tasks use. A worker sends only task ids and numbers; the
 * state says whose tasks they are. Nothing is stored; see journal/task-usage.md.
 */
public final class UsageEndpoints {
  /** They are asked at once, so a page takes one round trip, or one timeout. */
  private static final int MAX_PAGE_WORKER_COUNT = 128;

  private static final Parameter<String> JOB =
      new Parameter<>("job", String.class, "Only this job's tasks.");

  /** The live {@code tasks} of {@code worker} that a request may see, without their usage. */
  private record Selection(WorkerState worker, List<TaskUsage> tasks) {}

  private final TaskEndpoints taskEndpoints;

  public UsageEndpoints(TaskEndpoints taskEndpoints) {
    this.taskEndpoints = taskEndpoints;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/tasks/{id}/usage",
                READ,
                "getTaskUsage",
                "Get a task's use of CPU and memory, with five minutes of samples")
            .buildJson(TaskUsage.class, this::getTaskUsage),
        Route.defineRoute(
                "GET",
                "/v1/usage",
                READ,
                "listTaskUsage",
                "List the live tasks' use of CPU and memory, by worker")
            .withParameters(JOB, TaskEndpoints.WORKER, LabelFilter.SELECTOR, Paging.PAGE_TOKEN)
            .buildJson(TaskUsagePage.class, this::listTaskUsage),
        Route.defineRoute(
                "GET",
                "/v1/workers/{name}/metrics",
                READ,
                "getWorkerMetrics",
                "Get the Prometheus metrics of a worker and its tasks")
            .buildContent(Content.TEXT, this::getWorkerMetrics),
        Route.defineRoute(
                "GET",
                "/v1/discovery/prometheus/workers",
                READ,
                "listPrometheusWorkers",
                "List the workers' metrics for Prometheus's HTTP service discovery")
            .buildArray(PrometheusTargetGroup.class, UsageEndpoints::listPrometheusWorkers));
  }

  private CompletableFuture<TaskUsage> getTaskUsage(Exchange exchange) {
    return taskEndpoints
        .locateTask(exchange)
        .thenCompose(task ->
            exchange
                .readState(state -> findObstacle(state.findWorker(task.worker())))
                .thenCompose(obstacle -> askWorker(exchange, task.worker(), task.id(), obstacle))
                .thenApply(reply -> {
                  var row =
                      new TaskUsage(
                          task.id(),
                          task.namespace(),
                          task.job(),
                          task.slot(),
                          task.worker(),
                          null,
                          null);
                  return UsageViews.addUsage(List.of(row), reply, /* hasSamples= */ true)
                      .getFirst();
                }));
  }

  private CompletableFuture<TaskUsagePage> listTaskUsage(Exchange exchange) {
    return exchange
        .scanState(state -> selectPage(exchange, state))
        .thenCompose(selections -> {
          exchange.releasePermit();
          boolean hasNextPage = selections.size() > MAX_PAGE_WORKER_COUNT;
          List<Selection> page =
              hasNextPage ? selections.subList(0, MAX_PAGE_WORKER_COUNT) : selections;
          List<CompletableFuture<List<TaskUsage>>> results =
              page.stream()
                  .map(selection ->
                      askForLiveTasks(exchange, selection.worker())
                          .thenApply(reply ->
                              UsageViews.addUsage(
                                  selection.tasks(), reply, /* hasSamples= */ false)))
                  .toList();
          return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
              .thenApply(_ ->
                  new TaskUsagePage(
                      results.stream().flatMap(result -> result.join().stream()).toList(),
                      hasNextPage ? "" + page.getLast().worker().id() : null));
        });
  }

  /** Returns one worker more than the page holds, if there is a next page. */
  private static List<Selection> selectPage(Exchange exchange, ClusterState state) {
    String jobName = exchange.findJobName(JOB);
    String workerName = exchange.findParameter(TaskEndpoints.WORKER);
    Long lastWorkerId = Paging.findLastNumber(exchange);
    LabelFilter labels = LabelFilter.parse(exchange);
    Predicate<String> inScope = exchange.getScope().createListFilter();
    Predicate<String> isSelected =
        name ->
            (jobName == null ? inScope.test(name) : jobName.equals(name))
                && (labels.selector() == null || labels.matchesJob(state.findJob(name)));
    Stream<WorkerState> workers =
        workerName == null
            ? state.getWorkers().toList().stream()
            : Stream.of(WorkerEndpoints.requireWorker(state, workerName));
    if (jobName != null) {
      Set<Integer> workerIds = new HashSet<>();
      JobReadEndpoints.requireJob(state, jobName)
          .slots()
          .forEach(
              slot -> Slots.getLiveTasks(slot).forEach(task -> workerIds.add(task.getWorkerId())));
      workers = workers.filter(worker -> workerIds.contains(worker.id()));
    }
    return workers
        .filter(worker -> lastWorkerId == null || worker.id() > lastWorkerId)
        .sorted(Comparator.comparingInt(WorkerState::id))
        .map(worker -> selectTasks(exchange, state, worker, isSelected))
        .filter(selection -> !selection.tasks().isEmpty())
        .limit(MAX_PAGE_WORKER_COUNT + 1)
        .toList();
  }

  private static Selection selectTasks(
      Exchange exchange, ClusterState state, WorkerState worker, Predicate<String> isJobSelected) {
    List<TaskUsage> tasks = new ArrayList<>();
    for (AssignedSlot assigned : worker.slots()) {
      String jobName = assigned.jobName();
      for (Task task :
          isJobSelected.test(jobName) ? Slots.getLiveTasks(assigned.slot()) : List.<Task>of()) {
        if (task.getWorkerId() == worker.id()
            && exchange.getScope().isTaskPermitted(state, jobName, task.getId())) {
          tasks.add(
              new TaskUsage(
                  task.getId(),
                  Namespaces.getNamespace(jobName),
                  Namespaces.getLocalName(jobName),
                  assigned.slot().getIndex(),
                  worker.info().getName(),
                  null,
                  null));
        }
      }
    }
    return new Selection(worker, tasks);
  }

  /** Fails if the worker does not answer, so that Prometheus's series "up" shows that. */
  private CompletableFuture<Content> getWorkerMetrics(Exchange exchange) {
    return exchange
        .readState(state ->
            selectTasks(
                exchange,
                state,
                WorkerEndpoints.requireWorker(state, exchange.getPathName()),
                jobName -> exchange.getScope().isCovered(Namespaces.getNamespace(jobName))))
        .thenCompose(selection ->
            askForLiveTasks(exchange, selection.worker())
                .thenApply(reply -> {
                  if (!reply.getError().isEmpty()) {
                    throw new ProblemException(502, reply.getError());
                  }
                  List<TaskUsage> tasks =
                      UsageViews.addUsage(selection.tasks(), reply, /* hasSamples= */ false);
                  return new Content(
                      MonitoringEndpoints.PROMETHEUS_TEXT,
                      WorkerMetrics.renderMetrics(selection.worker(), tasks).getBytes(UTF_8));
                }));
  }

  /** Each target is this server, at the address by which Prometheus has reached it. */
  private static CompletableFuture<Supplier<Stream<PrometheusTargetGroup>>> listPrometheusWorkers(
      Exchange exchange) {
    List<String> targets = List.of(exchange.getAuthority());
    String namespace = exchange.getScope().findRequested();
    return exchange.scanState(state ->
        () ->
            state.getWorkers().toList().stream()
                .filter(UsageEndpoints::reportsUsage)
                .map(worker -> {
                  String name = worker.info().getName();
                  Map<String, String> labels = new HashMap<>();
                  labels.put("instance", name);
                  labels.put("__metrics_path__", "/v1/workers/" + name + "/metrics");
                  labels.put("__meta_tiller_worker", name);
                  labels.put("__meta_tiller_datacenter", worker.datacenter());
                  if (namespace != null) {
                    labels.put("__param_namespace", namespace);
                  }
                  return new PrometheusTargetGroup(targets, labels);
                }));
  }

  private CompletableFuture<LogChunk> askForLiveTasks(Exchange exchange, WorkerState worker) {
    return askWorker(exchange, worker.info().getName(), 0, findObstacle(worker));
  }

  private CompletableFuture<LogChunk> askWorker(
      Exchange exchange, String workerName, long taskId, String obstacle) {
    if (!obstacle.isEmpty()) {
      return completedFuture(LogChunk.newBuilder().setError(obstacle).build());
    }
    return taskEndpoints.askWorker(
        exchange,
        LogRequest.newBuilder()
            .setUsage(true)
            .setTaskId(taskId)
            .setWorkerName(workerName)
            .setNamespace(exchange.getFlow().namespace())
            .build());
  }

  /** Returns why {@code worker} cannot be asked, or "". */
  private static String findObstacle(@Nullable WorkerState worker) {
    if (worker == null || worker.status() == Worker.Status.DOWN) {
      return "the worker is down";
    }
    return reportsUsage(worker)
        ? ""
        : "the worker is simulated, or its supervisor is older than 0.4.0";
  }

  private static boolean reportsUsage(WorkerState worker) {
    return worker.findAttribute(Capabilities.ATTRIBUTE_PREFIX + Capabilities.USAGE) != null;
  }
}
