package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.BatchDeleteRequest;
import dev.tiller.client.model.BatchResponse;
import dev.tiller.client.model.BatchSubmitRequest;
import dev.tiller.client.model.DispatchRequest;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.RevertRequest;
import dev.tiller.client.model.ScaleRequest;
import dev.tiller.client.model.Selection;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.DispatchJob;
import dev.tiller.core.model.PromoteJob;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.RebalanceJob;
import dev.tiller.core.model.RestartJob;
import dev.tiller.core.model.RevertJob;
import dev.tiller.core.model.ScaleJob;
import dev.tiller.core.model.StopJob;
import dev.tiller.core.model.Token;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.jobspec.TaskTemplateParser;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The routes that change jobs. */
public final class JobWriteEndpoints {
  private static final Parameter<Long> EXPECTED_VERSION =
      new Parameter<>(
          "expected_version",
          Long.class,
          "Fails with 409 unless the job has this version; 0 means that it must not exist.");
  private static final Parameter<Boolean> PURGE =
      new Parameter<>("purge", Boolean.class, "Also removes the job and its history.");

  private static final Parameter<Boolean> FAILED =
      new Parameter<>("failed", Boolean.class, "Run only the failed slots of a batch job again.");
  static final Parameter<Boolean> FORCE =
      new Parameter<>(
          "force",
          Boolean.class,
          "Limits shutdown_delay to 10 s and stop_timeout to 30 s, also for tasks that are stopping already.");

  private final ImageResolver images;

  public JobWriteEndpoints(ImageResolver images) {
    this.images = images;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute("PUT", "/v1/jobs/{name}", DEPLOY, "putJob", "Create or update a job")
            .withParameters(EXPECTED_VERSION, ImageResolver.KEEP_DIGESTS)
            .withBody(JobDefinition.class)
            .buildJson(JobChange.class, this::putJob),
        Route.defineRoute("DELETE", "/v1/jobs/{name}", DEPLOY, "stopJob", "Stop a job's tasks")
            .withParameters(PURGE, FORCE, EXPECTED_VERSION)
            .buildJson(JobChange.class, JobWriteEndpoints::stopJob),
        Route.defineRoute("POST", "/v1/jobs/{name}/scale", DEPLOY, "scaleJob", "Set a job's count")
            .withPermission(Token.Permission.SCALE)
            .withParameters(EXPECTED_VERSION)
            .withBody(ScaleRequest.class)
            .buildJson(JobChange.class, JobWriteEndpoints::scaleJob),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/revert",
                DEPLOY,
                "revertJob",
                "Restore an earlier version of a job")
            .withParameters(EXPECTED_VERSION)
            .withBody(RevertRequest.class)
            .buildJson(JobChange.class, JobWriteEndpoints::revertJob),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/restart",
                DEPLOY,
                "restartJob",
                "Replace a job's tasks by a rollout")
            .withParameters(EXPECTED_VERSION, FAILED)
            .buildJson(JobChange.class, JobWriteEndpoints::restartJob),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/promote",
                DEPLOY,
                "promoteJob",
                "Continue a rollout past its canaries")
            .withParameters(EXPECTED_VERSION)
            .buildJson(JobChange.class, JobWriteEndpoints::promoteJob),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/rebalance",
                DEPLOY,
                "rebalanceJob",
                "Move a service's tasks until they are evenly spread")
            .buildJson(JobChange.class, JobWriteEndpoints::rebalanceJob),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/dispatch",
                DEPLOY,
                "dispatchJob",
                "Launch a child of a parameterized or scheduled job")
            .withBody(DispatchRequest.class)
            .buildJson(JobChange.class, JobWriteEndpoints::dispatchJob),
        Route.defineRoute(
                "POST",
                "/v1/batch/submit",
                DEPLOY,
                "putJobs",
                "Create or update several jobs, with a result for each")
            .withParameters(ImageResolver.KEEP_DIGESTS)
            .withBody(BatchSubmitRequest.class)
            .buildJson(BatchResponse.class, this::putJobs),
        Route.defineRoute(
                "POST",
                "/v1/batch/delete",
                DEPLOY,
                "stopJobs",
                "Stop several jobs, with a result for each")
            .withBody(BatchDeleteRequest.class)
            .buildJson(BatchResponse.class, JobWriteEndpoints::stopJobs),
        Route.defineRoute(
                "POST",
                "/v1/selections",
                DEPLOY,
                "recordSelection",
                "Get the names of the first request with this Idempotency-Key")
            .withBody(Selection.class)
            .buildJson(Selection.class, Selections::recordSelection));
  }

  private CompletableFuture<JobChange> putJob(Exchange exchange) {
    JobDefinition job = exchange.parseBody(JobDefinition.class);
    return exchange.runValidation(JobSubmissions.hasRegexp(job), () -> submitJob(exchange, job));
  }

  private CompletableFuture<JobChange> submitJob(Exchange exchange, JobDefinition job) {
    PutJob.Builder command;
    try {
      command = JobSubmissions.parseRequest(exchange, job);
    } catch (InvalidFieldException | ProblemException invalid) {
      // An earlier attempt may have met another max_lease, or a token with more namespaces.
      return exchange
          .getSubmitter()
          .recoverEarlierResult(0, invalid)
          .thenApply(earlier ->
              Results.renderRepeatedChange(
                  exchange, job.namespace(), exchange.getPathName(), earlier));
    }
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return JobSubmissions.prepareChange(exchange, images, command, 0)
        .thenCompose(change -> change.submitChange(exchange, 0));
  }

  private static CompletableFuture<JobChange> stopJob(Exchange exchange) {
    StopJob.Builder command =
        StopJob.newBuilder()
            .setName(exchange.getJobName())
            .setPurge(exchange.getParameter(PURGE, false))
            .setForce(exchange.getParameter(FORCE, false));
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return submitChange(exchange, Command.newBuilder().setStopJob(command));
  }

  private static CompletableFuture<JobChange> scaleJob(Exchange exchange) {
    int count =
        Fields.requireRange(
            "count",
            Fields.requirePresent("count", exchange.parseBody(ScaleRequest.class).count()),
            0,
            JobSpecParser.MAX_TASK_COUNT);
    ScaleJob.Builder command = ScaleJob.newBuilder().setName(exchange.getJobName()).setCount(count);
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return submitChange(exchange, Command.newBuilder().setScaleJob(command));
  }

  private static CompletableFuture<JobChange> revertJob(Exchange exchange) {
    RevertJob.Builder command =
        RevertJob.newBuilder()
            .setName(exchange.getJobName())
            .setVersion(
                Fields.requirePresent(
                    "version", exchange.parseBody(RevertRequest.class).version()));
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return submitChange(exchange, Command.newBuilder().setRevertJob(command));
  }

  private static CompletableFuture<JobChange> restartJob(Exchange exchange) {
    RestartJob.Builder command =
        RestartJob.newBuilder()
            .setName(exchange.getJobName())
            .setOnlyFailed(exchange.getParameter(FAILED, false));
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return submitChange(exchange, Command.newBuilder().setRestartJob(command));
  }

  private static CompletableFuture<JobChange> promoteJob(Exchange exchange) {
    PromoteJob.Builder command = PromoteJob.newBuilder().setName(exchange.getJobName());
    copyExpectedVersion(exchange, command::setExpectedVersion);
    return submitChange(exchange, Command.newBuilder().setPromoteJob(command));
  }

  private static CompletableFuture<JobChange> rebalanceJob(Exchange exchange) {
    return submitChange(
        exchange,
        Command.newBuilder()
            .setRebalanceJob(RebalanceJob.newBuilder().setName(exchange.getJobName())));
  }

  private static CompletableFuture<JobChange> dispatchJob(Exchange exchange) {
    DispatchJob command =
        DispatchJob.newBuilder()
            .setName(exchange.getJobName())
            .addAllParameters(
                TaskTemplateParser.parseVariables(
                    "parameters", exchange.parseBody(DispatchRequest.class).parameters()))
            .build();
    JobSpecParser.checkSize("parameters", command);
    return submitChange(exchange, Command.newBuilder().setDispatchJob(command));
  }

  private CompletableFuture<BatchResponse> putJobs(Exchange exchange) {
    List<JobDefinition> jobs = exchange.parseBody(BatchSubmitRequest.class).jobs();
    return exchange.runValidation(
        jobs != null && jobs.stream().anyMatch(JobSubmissions::hasRegexp),
        () -> submitJobs(exchange, jobs));
  }

  private CompletableFuture<BatchResponse> submitJobs(
      Exchange exchange, @Nullable List<JobDefinition> jobs) {
    return BatchSubmission.submitBatch(
        exchange,
        "jobs",
        jobs,
        JobDefinition::namespace,
        job -> Objects.requireNonNullElse(job.name(), ""),
        (job, itemNumber) ->
            JobSubmissions.prepareChange(
                exchange,
                images,
                JobSubmissions.parseSubmission(exchange, job.name(), job),
                itemNumber));
  }

  private static CompletableFuture<BatchResponse> stopJobs(Exchange exchange) {
    BatchDeleteRequest request = exchange.parseBody(BatchDeleteRequest.class);
    boolean purge = Objects.requireNonNullElse(request.purge(), false);
    return BatchSubmission.submitBatch(
        exchange,
        "names",
        request.names(),
        _ -> null,
        name -> name,
        (name, _) ->
            CompletableFuture.completedFuture(
                new PreparedChange(
                    Command.newBuilder()
                        .setStopJob(
                            StopJob.newBuilder()
                                .setName(
                                    exchange
                                        .getScope()
                                        .qualifyName(Fields.parseText("name", name, 256)))
                                .setPurge(purge)))));
  }

  private static CompletableFuture<JobChange> submitChange(
      Exchange exchange, Command.Builder command) {
    return new PreparedChange(command).submitChange(exchange, 0);
  }

  private static void copyExpectedVersion(Exchange exchange, LongConsumer setter) {
    Long version = exchange.findParameter(EXPECTED_VERSION);
    if (version != null && version < 0) {
      throw new InvalidFieldException(EXPECTED_VERSION.name(), "must not be negative");
    } else if (version != null) {
      setter.accept(version);
    }
  }
}
