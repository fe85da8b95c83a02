package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Streams;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.Page;
import dev.tiller.core.controller.JobPreview;
import dev.tiller.core.controller.commands.Submissions;
import dev.tiller.core.jobs.rollout.CrashLoops;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.TaskTemplate;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.JobViews;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.http.writes.EntityTags;
import dev.tiller.server.inputs.MissingSecrets;
import dev.tiller.server.jobspec.JobSpecFormatter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The routes that read jobs. */
public final class JobReadEndpoints {
  private static final Parameter<JobType> TYPE =
      new Parameter<>("type", JobType.class, "Only jobs of this type.");
  private static final Parameter<JobStatus> STATUS =
      new Parameter<>("status", JobStatus.class, "Only jobs with this status.");

  private final ImageResolver images;

  public JobReadEndpoints(ImageResolver images) {
    this.images = images;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute("GET", "/v1/jobs", READ, "listJobs", "List jobs by name")
            .withParameters(
                NameFilter.PREFIX, TYPE, STATUS, NameFilter.SEARCH, LabelFilter.SELECTOR)
            .buildPaged(JobSummary.class, JobReadEndpoints::listJobs),
        Route.defineRoute(
                "GET", "/v1/jobs/{name}", READ, "getJob", "Get a job's state and definition")
            .buildJson(JobDetail.class, JobReadEndpoints::getJob),
        Route.defineRoute(
                "GET",
                "/v1/jobs/{name}/versions",
                READ,
                "listJobVersions",
                "List a job's retained versions, newest first")
            .buildPaged(JobRevision.class, JobReadEndpoints::listVersions),
        Route.defineRoute(
                "POST",
                "/v1/jobs/{name}/plan",
                READ,
                "planJob",
                "Show what submitting a definition would do")
            .withParameters(ImageResolver.KEEP_DIGESTS)
            .withBody(JobDefinition.class)
            .buildJson(JobPlan.class, this::planJob));
  }

  static JobState requireJob(ClusterState state, String name) {
    JobState job = state.findVisibleJob(name);
    if (job == null) {
      Optional.ofNullable(state.findJob(name)).ifPresent(JobVerifier::verifyDefinition);
      throw ProblemException.createNotFound("job", name);
    }
    return job;
  }

  private static CompletableFuture<Page<JobSummary>> listJobs(Exchange exchange) {
    var paging = new Paging(exchange);
    NameFilter names = NameFilter.parse(exchange);
    LabelFilter labels = LabelFilter.parse(exchange);
    Predicate<String> inScope = exchange.getScope().createListFilter();
    JobType type = exchange.findParameter(TYPE);
    JobStatus status = exchange.findParameter(STATUS);
    return exchange.scanState(state -> {
      Stream<JobState> jobs =
          Streams.stream(state.getJobs())
              .filter(job -> inScope.test(job.name()) && job.isVisible())
              .filter(job -> names.matchesJobName(job.name()) && labels.matchesJob(job))
              .filter(job -> type == null || JobSpecFormatter.formatType(job.getSpec()) == type)
              .filter(job -> status == null || matchesStatus(state, job, status));
      return paging.selectByName(
          jobs,
          JobState::name,
          job ->
              JobViews.renderSummary(
                  state, JobVerifier.verifyCounts(job), exchange.getVisibility()));
    });
  }

  /** A crash-looping job shows another status while it is blocked or its rollout has failed. */
  private static boolean matchesStatus(ClusterState state, JobState job, JobStatus status) {
    return status == JobStatus.CRASH_LOOPING
        ? CrashLoops.isCrashLooping(job)
        : JobViews.hasStatus(state, job, status);
  }

  private static CompletableFuture<JobDetail> getJob(Exchange exchange) {
    return exchange.readState(
        state -> estimateDetailCost(requireJob(state, exchange.getJobName())),
        state -> {
          JobState job = JobVerifier.verifyCounts(requireJob(state, exchange.getJobName()));
          exchange.setEntityTag(EntityTags.formatTag(state, job.record()));
          return JobViews.renderDetail(
              state, job, exchange.getVisibility(), System.currentTimeMillis());
        });
  }

  private static long estimateDetailCost(JobState job) {
    return Math.max(
        JobViews.estimateDetailCost(job),
        JobViews.mayMatchRegexps(job) ? Exchange.MAX_LOOKUP_RECORD_COUNT : 0);
  }

  private static CompletableFuture<Page<JobRevision>> listVersions(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        _ -> Exchange.MAX_LOOKUP_RECORD_COUNT,
        state -> {
          JobState job = JobVerifier.verifyDefinition(requireJob(state, exchange.getJobName()));
          return paging.selectByNumber(
              job.getHistory().stream(),
              version -> -version.getVersion(),
              version -> JobViews.renderVersion(state, job, version, exchange.getVisibility()));
        });
  }

  private CompletableFuture<JobPlan> planJob(Exchange exchange) {
    JobDefinition job = exchange.parseBody(JobDefinition.class);
    return exchange.runValidation(
        JobSubmissions.hasRegexp(job),
        () -> planCommand(exchange, JobSubmissions.parseRequest(exchange, job)));
  }

  private CompletableFuture<JobPlan> planCommand(Exchange exchange, PutJob.Builder command) {
    // A read token must not make the server contact a host of its choice.
    if (exchange.getVisibility() == Visibility.REDACTED) {
      return previewJob(exchange, command.build());
    }
    exchange.releasePermit();
    return images
        .resolveImages(exchange, command.getSpec())
        .thenCompose(resolution ->
            previewJob(exchange, command.setSpec(resolution.spec()).build())
                .thenApply(plan -> plan.withWarnings(resolution.warnings())));
  }

  private static CompletableFuture<JobPlan> previewJob(Exchange exchange, PutJob command) {
    return exchange.scanState(state -> {
      Visibility visibility = exchange.getVisibility();
      JobSpec spec = visibility.filterPlannedSpec(Submissions.getEffectiveSpec(state, command));
      JobState stored = state.findJob(spec.getName());
      if (stored != null) {
        TaskTemplate task = ImageResolver.copyDigests(spec.getTask(), stored.getSpec().getTask());
        spec = spec.toBuilder().setTask(task).build();
      }
      JobPreview preview =
          JobPreview.previewJob(
              state, spec, System.currentTimeMillis(), exchange::checkRequestIsOpen);
      ProblemException.requireSuccess(preview.result());
      return JobViews.renderPlan(state, spec, preview, visibility)
          .withWarnings(MissingSecrets.listWarnings(state, command.getSpec()));
    });
  }
}
