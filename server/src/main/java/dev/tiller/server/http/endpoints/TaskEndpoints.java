package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.TaskState;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.LostTask;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.StopTask;
import dev.tiller.core.model.TaskEnd;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.LeaseEnds;
import dev.tiller.server.http.views.TaskEntry;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.network.TaskLogSource;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.replica.EncodedEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes of tasks and their output. */
public final class TaskEndpoints {
  private static final int MAX_WORKER_REQUEST_COUNT = 1024;

  private enum OutputStreamName {
    STDOUT,
    STDERR
  }

  private static final Parameter<String> JOB =
      new Parameter<>(
          "job", String.class, "Only this job's tasks, also while they stop after a purge.");
  static final Parameter<String> WORKER =
      new Parameter<>("worker", String.class, "Only this worker's tasks.");
  private static final Parameter<TaskState> STATE =
      new Parameter<>("state", TaskState.class, "Only tasks in this state.");
  private static final Parameter<Boolean> FAILED =
      new Parameter<>(
          "failed", Boolean.class, "Only failed tasks whose slot has had no task since.");
  private static final Parameter<Boolean> NEWEST_FIRST =
      new Parameter<>("newest_first", Boolean.class, "Order by descending id.");
  private static final Parameter<OutputStreamName> STREAM =
      new Parameter<>("stream", OutputStreamName.class, "stdout by default.");
  private static final Parameter<Long> OFFSET =
      new Parameter<>(
          "offset",
          Long.class,
          "The first byte; negative counts from the end. Continue from the Tiller-Next-Offset header.");

  /** Searching this many bytes of the change log costs about as much as rendering a task. */
  private static final int SEARCHED_BYTES_PER_RECORD = 8192;

  private final ServerNode node;
  private final TaskLogSource logs;
  private final PermitPool workerRequestPermits;

  /** A task never moves, so following it or its output searches the cluster only once. */
  private final Cache<Long, TaskInfo> foundTasksById =
      CacheBuilder.newBuilder().maximumSize(1024).build();

  public TaskEndpoints(ServerNode node, TaskLogSource logs) {
    this.node = node;
    this.logs = logs;
    this.workerRequestPermits =
        new PermitPool(
            node.getShares(),
            Resource.WORKER_REQUESTS,
            MAX_WORKER_REQUEST_COUNT,
            "log and exec requests in progress");
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/jobs/{name}/tasks",
                READ,
                "listJobTasks",
                "List a job's live and recently stopped tasks, by id")
            .withParameters(STATE, NEWEST_FIRST, FAILED)
            .buildPaged(
                TaskInfo.class,
                exchange -> listTasks(exchange, exchange.getJobName(), /* includePurged= */ false)),
        Route.defineRoute(
                "GET",
                "/v1/tasks",
                READ,
                "listTasks",
                "List live and recently stopped tasks, by id")
            .withParameters(JOB, WORKER, STATE, NEWEST_FIRST, LabelFilter.SELECTOR, FAILED)
            .buildPaged(
                TaskInfo.class,
                exchange ->
                    listTasks(exchange, exchange.findJobName(JOB), /* includePurged= */ true)),
        Route.defineRoute("GET", "/v1/tasks/{id}", READ, "getTask", "Get a task")
            .buildJson(TaskInfo.class, this::getTask),
        Route.defineRoute(
                "POST",
                "/v1/tasks/{id}/stop",
                DEPLOY,
                "stopTask",
                "Stop a task, which its job replaces")
            .withParameters(JobWriteEndpoints.FORCE)
            .buildJson(Acknowledgement.class, this::stopTask),
        Route.defineRoute(
                "GET", "/v1/tasks/{id}/logs", READ, "readTaskLog", "Read a part of a task's output")
            .withParameters(STREAM, OFFSET)
            .buildContent(Content.TEXT, this::readLog));
  }

  private CompletableFuture<Page<TaskInfo>> listTasks(
      Exchange exchange, @Nullable String jobName, boolean includePurged) {
    var paging = new Paging(exchange);
    String workerName = exchange.findParameter(WORKER);
    TaskState taskState = exchange.findParameter(STATE);
    boolean onlyFailed = exchange.getParameter(FAILED, false);
    LabelFilter labels = LabelFilter.parse(exchange);
    int sign = exchange.getParameter(NEWEST_FIRST, false) ? -1 : 1;
    Visibility visibility = exchange.getVisibility();
    Predicate<String> inScope = exchange.getScope().createListFilter();
    return exchange.readState(
        state -> countRecords(state, jobName),
        state -> {
          JobState job = jobName != null && includePurged ? state.findJob(jobName) : null;
          if (job == null && jobName != null) {
            job = JobReadEndpoints.requireJob(state, jobName);
          }
          WorkerState worker =
              workerName == null ? null : WorkerEndpoints.requireWorker(state, workerName);
          Stream<TaskEntry> tasks =
              streamTasks(
                  state,
                  job,
                  selectWorkers(state, job, worker),
                  includePurged,
                  task ->
                      inScope.test(task.jobName())
                          && exchange
                              .getScope()
                              .isTaskPermitted(state, task.jobName(), task.getId())
                          && (includePurged || !isOfPurgedJob(state, task))
                          && (worker == null || task.isOnWorker(worker))
                          && (taskState == null || task.getState() == taskState)
                          && (!onlyFailed
                              || (task instanceof TaskEntry.Ended ended
                                  && ended.isUnresolvedFailure(state)))
                          && (labels.selector() == null
                              || labels.matchesJob(state.findJob(task.jobName()))));
          Set<String> verifiedJobNames = new HashSet<>();
          if (jobName != null) {
            JobVerifier.verifyJob(state, jobName, verifiedJobNames);
          }
          LeaseEnds leaseEnds = exchange.createLeaseEnds();
          return paging.selectByNumber(
              tasks,
              task -> sign * task.getId(),
              task -> {
                JobVerifier.verifyJob(state, task.jobName(), verifiedJobNames);
                return task.renderTask(state, visibility, leaseEnds);
              });
        });
  }

  private static boolean isOfPurgedJob(ClusterState state, TaskEntry task) {
    return task instanceof TaskEntry.Ended ended
        && ended.precedesJob(JobReadEndpoints.requireJob(state, task.jobName()));
  }

  private CompletableFuture<TaskInfo> getTask(Exchange exchange) {
    long taskId = exchange.getPathId();
    TaskInfo known = foundTasksById.getIfPresent(taskId);
    String jobName = known == null ? null : getJobName(known);
    return exchange.readState(
        state -> countRecords(state, jobName),
        state -> {
          JobState job = jobName == null ? null : state.findJob(jobName);
          TaskInfo found =
              streamTasks(
                      state,
                      job,
                      selectWorkers(
                          state, job, known == null ? null : state.findWorker(known.worker())),
                      /* includePurged= */ true,
                      task ->
                          task.getId() == taskId
                              && exchange.getScope().isTaskPermitted(state, task.jobName(), taskId))
                  .findAny()
                  .orElseThrow(() -> createNotFound(taskId))
                  .renderTask(state, exchange.getVisibility(), exchange.createLeaseEnds());
          JobVerifier.verifyJob(state, getJobName(found), new HashSet<>());
          foundTasksById.put(taskId, found);
          return found;
        });
  }

  /** Returns the cost of {@link #streamTasks}. */
  private long countRecords(ClusterState state, @Nullable String jobName) {
    JobState job = jobName == null ? null : state.findJob(jobName);
    return job == null
        ? Long.MAX_VALUE
        : job.slots().size() + node.getChangeLog().countBytesAfter(0) / SEARCHED_BYTES_PER_RECORD;
  }

  private CompletableFuture<Content> readLog(Exchange exchange) {
    LogRequest.Builder request =
        LogRequest.newBuilder()
            .setStderr(exchange.findParameter(STREAM) == OutputStreamName.STDERR)
            .setOffset(exchange.getParameter(OFFSET, 0L));
    return locateTask(exchange)
        .thenCompose(task -> askWorker(exchange, task, request))
        .thenApply(TaskEndpoints::renderLog);
  }

  /** Relays a log, exec or usage request to its worker, within the share of the exchange's flow. */
  CompletableFuture<LogChunk> askWorker(
      Exchange exchange, TaskInfo task, LogRequest.Builder request) {
    return askWorker(
        exchange,
        request
            .setTaskId(task.id())
            .setWorkerName(task.worker())
            .setNamespace(task.namespace())
            .build());
  }

  CompletableFuture<LogChunk> askWorker(Exchange exchange, LogRequest complete) {
    PermitPool.Permit permit = workerRequestPermits.takePermit(exchange.getFlow(), 1);
    CompletableFuture<LogChunk> reply =
        complete.hasExec() || complete.getUsage()
            ? logs.readLog(complete)
            : exchange.runLogRead(complete.getWorkerName(), () -> logs.readLog(complete));
    return reply
        .whenComplete((_, _) -> permit.release())
        .thenApply(chunk -> requireWithinShare(exchange.getFlow(), chunk));
  }

  private LogChunk requireWithinShare(Flow flow, LogChunk chunk) {
    if (chunk.getExceedsShare()) {
      node.getShares().meters().getMeter(Resource.WORKER_REQUESTS, flow).refusedCount.increment();
      throw new ProblemException(429, chunk.getError());
    }
    return chunk;
  }

  private CompletableFuture<Acknowledgement> stopTask(Exchange exchange) {
    CompletableFuture<TaskInfo> located = locateTask(exchange);
    return located
        .thenCompose(task ->
            Results.submitAndAcknowledge(
                exchange,
                Command.newBuilder()
                    .setStopTask(
                        StopTask.newBuilder()
                            .setJobName(getJobName(task))
                            .setSlotIndex(task.slot())
                            .setTaskId(task.id())
                            .setForce(exchange.getParameter(JobWriteEndpoints.FORCE, false)))))
        .exceptionallyCompose(failure ->
            located.isCompletedExceptionally()
                ? Results.acknowledgeRepeat(exchange, failure)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns the task of the request's path. Only its job, slot and worker are current. */
  CompletableFuture<TaskInfo> locateTask(Exchange exchange) {
    TaskInfo known = foundTasksById.getIfPresent(exchange.getPathId());
    return known != null && exchange.getScope().isPermitted(known.namespace())
        ? exchange.readState(state -> {
          if (!exchange.getScope().isTaskPermitted(state, getJobName(known), known.id())) {
            throw createNotFound(known.id());
          }
          return known;
        })
        : getTask(exchange).whenComplete((_, _) -> exchange.releasePermit());
  }

  private static ProblemException createNotFound(long taskId) {
    return new ProblemException(
        404, "task %d does not exist, or stopped too long ago".formatted(taskId));
  }

  private static String getJobName(TaskInfo task) {
    return Namespaces.qualifyName(task.namespace(), task.job());
  }

  private static Content renderLog(LogChunk chunk) {
    if (!chunk.getError().isEmpty()) {
      throw new ProblemException(chunk.getNotFound() ? 404 : 502, chunk.getError());
    }
    return new Content(
        Content.TEXT,
        chunk.getData().toByteArray(),
        Map.of(
            ApiHeaders.LOG_NEXT_OFFSET,
            Long.toString(chunk.getNextOffset()),
            ApiHeaders.LOG_COMPLETE,
            Boolean.toString(chunk.getComplete())));
  }

  /** Returns whether the task ended before the job's current run, in no version that it retains. */
  private static boolean endedBeforeHistory(JobState job, EncodedEntry entry, TaskEnd end) {
    return entry.getSequence() + end.getTaskId() <= job.record().getRunId()
        && job.findRevision(end.getRevision()) == null;
  }

  /** Returns the workers whose lost tasks a read includes. A read of one job visits few records. */
  private static List<WorkerState> selectWorkers(
      ClusterState state, @Nullable JobState onlyJob, @Nullable WorkerState onlyWorker) {
    if (onlyWorker != null) {
      return List.of(onlyWorker);
    }
    return onlyJob == null ? state.getWorkers().toList() : List.of();
  }

  /**
   * A slot remembers its last ended task and a few failed ones, and a silent worker its lost ones;
   * the change log supplies other recent ones.
   */
  private Stream<TaskEntry> streamTasks(
      ClusterState state,
      @Nullable JobState onlyJob,
      List<WorkerState> workers,
      boolean includePurged,
      Predicate<TaskEntry> filter) {
    Iterable<JobState> jobs = onlyJob == null ? state.getJobs() : List.of(onlyJob);
    List<EncodedEntry> entries = node.getChangeLog().listEntries();
    Map<Long, TaskEntry.Ended> lostTasksById = new HashMap<>();
    for (WorkerState worker : workers) {
      for (LostTask lost : worker.worker().getLostTasksList()) {
        if (onlyJob == null || onlyJob.name().equals(lost.getJobName())) {
          lostTasksById.put(
              lost.getEnd().getTaskId(),
              new TaskEntry.Ended(lost.getJobName(), lost.getSlotIndex(), lost.getEnd(), 0));
        }
      }
    }
    Stream<TaskEntry.Ended> loggedTasks =
        entries.stream()
            .filter(entry -> entry.getSequence() <= state.getSequence())
            .<TaskEntry.Ended>mapMulti((entry, action) ->
                entry.forEachEndedTask(
                    onlyJob == null ? null : onlyJob.name(),
                    (jobName, ended) -> {
                      if (includePurged
                          || onlyJob == null
                          || !endedBeforeHistory(onlyJob, entry, ended.getEnd())) {
                        action.accept(
                            new TaskEntry.Ended(jobName, ended.getSlotIndex(), ended.getEnd(), 0));
                      }
                    }))
            .filter(task -> !lostTasksById.containsKey(task.getId()));
    return Stream.concat(
        Streams.stream(jobs).mapMulti(TaskEntry::forEachOfJob).filter(filter),
        Stream.concat(lostTasksById.values().stream(), loggedTasks)
            .filter(task -> filter.test(task) && !task.isRecordedIn(state)));
  }
}
