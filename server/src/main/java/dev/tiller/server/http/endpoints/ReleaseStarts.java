package dev.tiller.server.http.endpoints;

import com.google.common.collect.ImmutableList;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.ReleasePlan;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.RevertReleaseRequest;
import dev.tiller.core.controller.releases.ReleaseCommands;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.releases.CapacityPreview;
import dev.tiller.core.releases.ReleaseCheck;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.views.ReleaseViews;
import dev.tiller.server.inputs.MissingSecrets;
import dev.tiller.server.jobspec.Fields;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks an apply or a revert as a whole, and then plans or starts it. */
final class ReleaseStarts {
  private static final int MAX_MISSING_SECRET_COUNT = 20;
  private static final int MAX_DIFF_COUNT = 1_000;

  /** {@code generation} is the release's in the checked state. */
  private record CheckedStart(ReleaseCheck check, long generation) {}

  private ReleaseStarts() {}

  static CompletableFuture<ReleasePlan> planApply(Exchange exchange) {
    ApplyRequest request = exchange.parseBody(ApplyRequest.class);
    return exchange.scanState(
        state -> renderPlan(exchange, state, checkUpload(exchange, state, request)));
  }

  static CompletableFuture<ReleasePlan> planRevert(Exchange exchange) {
    return exchange.scanState(
        state -> renderPlan(exchange, state, checkRevert(exchange, state).check()));
  }

  static CompletableFuture<ReleaseStart> applyRelease(Exchange exchange) {
    ApplyRequest request =
        exchange.parseBody(
            ApplyRequest.class,
            body ->
                body.contentHash() == null
                    ? body
                    : new ApplyRequest(
                        null, null, null, body.maxParallelJobs(), body.contentHash()));
    int maxParallelJobs = parseMaxParallelJobs(request.maxParallelJobs());
    long generation = Fields.requirePresent("expected_generation", request.expectedGeneration());
    return startRelease(
        exchange,
        state -> new CheckedStart(checkUpload(exchange, state, request), generation),
        maxParallelJobs);
  }

  static CompletableFuture<ReleaseStart> revertRelease(Exchange exchange) {
    int maxParallelJobs =
        parseMaxParallelJobs(exchange.parseBody(RevertReleaseRequest.class).maxParallelJobs());
    return startRelease(exchange, state -> checkRevert(exchange, state), maxParallelJobs);
  }

  /** Submits one command, so a refusal has had no effect. */
  private static CompletableFuture<ReleaseStart> startRelease(
      Exchange exchange, Function<ClusterState, CheckedStart> checkStart, int maxParallelJobs) {
    CompletableFuture<CheckedStart> checked =
        exchange
            .getSubmitter()
            .awaitPredecessor()
            .thenCompose(_ -> exchange.prepareWrite(checkStart))
            .thenApply(ReleaseStarts::requireNoProblem);
    // An earlier attempt of this request may be what fails the check. A failure of the command is
    // passed on as it is, because a failed search for that attempt would make it a refusal.
    return checked
        .handle((_, _) -> true)
        .thenCompose(_ ->
            checked.isCompletedExceptionally()
                ? exchange
                    .getSubmitter()
                    .recoverEarlierResult(0, checked.exceptionNow())
                    .thenApply(ProblemException::requireSuccess)
                    .thenApply(result -> renderStart(result, List.of()))
                : submitStart(exchange, checked.join(), maxParallelJobs));
  }

  private static CheckedStart requireNoProblem(CheckedStart start) {
    if (!start.check().problems().isEmpty()) {
      throw new ProblemException(409, String.join("; ", start.check().problems()));
    }
    return start;
  }

  private static CompletableFuture<ReleaseStart> submitStart(
      Exchange exchange, CheckedStart start, int maxParallelJobs) {
    ReleaseParameters parameters = start.check().parameters();
    Command.Builder command =
        ReleaseEndpoints.createCommand(
            exchange,
            parameters.getRevert() ? "revert_release" : "apply_release",
            ReleaseCommand.newBuilder()
                .setStart(
                    ReleaseCommand.Start.newBuilder()
                        .setExpectedGeneration(start.generation())
                        .setParameters(
                            parameters.toBuilder().setMaxParallelJobs(maxParallelJobs))));
    command
        .getAuditBuilder()
        .setDetail(
            "create=%d update=%d prune=%d"
                .formatted(
                    parameters.getCreateCount(),
                    parameters.getUpdateCount(),
                    parameters.getPruneCount()));
    return exchange
        .submitCommand(command)
        .thenApply(result -> renderStart(result, start.check().warnings()));
  }

  private static ReleaseStart renderStart(CommandResult result, List<String> warnings) {
    return new ReleaseStart(
        result.getJobVersion(), Results.renderAcknowledgement(result).outcome(), warnings);
  }

  private static ReleaseCheck checkUpload(
      Exchange exchange, ClusterState state, ApplyRequest request) {
    String name = ReleaseEndpoints.getReleaseName(exchange);
    String setId = ReleaseUploads.computeSetId(exchange, request.uploadId());
    CommandResult conflict =
        ReleaseCommands.findUploadConflict(
            state.getReleases(),
            setId,
            Fields.requirePresent("change_count", request.changeCount()));
    if (conflict != null) {
      throw new ProblemException(409, conflict.getMessage());
    }
    return requireAccess(exchange, ReleaseCheck.checkChanges(state, name, setId, false));
  }

  private static CheckedStart checkRevert(Exchange exchange, ClusterState state) {
    Release release = ReleaseEndpoints.requireRelease(exchange, state);
    ReleaseCheck check =
        ReleaseCheck.checkChanges(state, release.getName(), release.getUndoSetId(), true);
    requireAccess(exchange, check);
    // An upload checks its jobs' secrets, but those of the earlier specs may be deleted by now.
    Stream<String> missingSecrets =
        check.changes().stream()
            .filter(ReleaseChange::hasInput)
            .flatMap(change ->
                MissingSecrets.listWarnings(state, createPut(state, check, change).getSpec())
                    .stream()
                    .map(warning -> "job %s: %s".formatted(change.getJobName(), warning)))
            .limit(MAX_MISSING_SECRET_COUNT);
    // A revert that has begun continues, so its repeat is not refused.
    List<String> problems =
        Releases.isReverting(release)
            ? List.of()
            : Stream.concat(check.problems().stream(), missingSecrets).toList();
    return new CheckedStart(
        new ReleaseCheck(check.changes(), check.parameters(), problems, check.warnings()),
        release.getGeneration());
  }

  private static PutJob createPut(ClusterState state, ReleaseCheck check, ReleaseChange change) {
    return Releases.createPut(state, check.parameters().getChangeSetId(), change.getInput());
  }

  /** The problems and the plan name jobs and quotas of each namespace. */
  private static ReleaseCheck requireAccess(Exchange exchange, ReleaseCheck check) {
    check.parameters().getNamespacesList().forEach(exchange.getScope()::checkNamespace);
    return check;
  }

  private static ReleasePlan renderPlan(Exchange exchange, ClusterState state, ReleaseCheck check) {
    Map<String, String> blockedReasons =
        CapacityPreview.findBlockedJobs(
            state, check, exchange.readWallMillis(), exchange::checkRequestIsOpen);
    return new ReleasePlan(
        ReleaseViews.renderCounts(check.parameters()),
        check.problems(),
        check.warnings(),
        check.changes().stream()
            .filter(change ->
                change.getAction() != ReleaseChange.Action.KEEP
                    || blockedReasons.containsKey(change.getJobName()))
            .sorted(Comparator.comparing(ReleaseChange::getJobName))
            .map(change ->
                ReleaseViews.renderPlannedChange(
                    change, blockedReasons.getOrDefault(change.getJobName(), "")))
            .toList(),
        check.parameters().getRevert() ? listDiffs(exchange, state, check) : Map.of());
  }

  private static Map<String, List<FieldChange>> listDiffs(
      Exchange exchange, ClusterState state, ReleaseCheck check) {
    Map<String, List<FieldChange>> diffs = new TreeMap<>();
    var boundedDiffs = new BoundedDiffs();
    for (ReleaseChange change :
        ImmutableList.sortedCopyOf(
            Comparator.comparing(ReleaseChange::getJobName), check.changes())) {
      JobState job = state.findVisibleJob(change.getJobName());
      if (job != null && change.hasInput() && diffs.size() < MAX_DIFF_COUNT) {
        diffs.put(
            job.name(),
            boundedDiffs.listChanges(exchange, state, job, createPut(state, check, change)));
      }
    }
    return diffs;
  }

  /** Returns 0 for the default. */
  private static int parseMaxParallelJobs(@Nullable Integer value) {
    return value == null
        ? 0
        : Fields.requireRange("max_parallel_jobs", value, 1, Integer.MAX_VALUE);
  }
}
