package dev.tiller.server.http.endpoints;

import com.google.common.hash.Hashing;
import dev.tiller.client.Api;
import dev.tiller.client.model.FieldChange;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.client.model.Problem;
import dev.tiller.client.model.ReleaseAction;
import dev.tiller.client.model.UploadRequest;
import dev.tiller.client.model.UploadRequest.UploadedJob;
import dev.tiller.client.model.UploadResponse;
import dev.tiller.client.model.UploadResponse.CheckedJob;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.PutJob;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.releases.ChangePreparer;
import dev.tiller.core.releases.ChangePreparer.Prepared;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.NamespaceScope;
import dev.tiller.server.inputs.MissingSecrets;
import dev.tiller.server.jobspec.Fields;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks one part of an upload, and stores it in commands of bounded size. */
final class ReleaseUploads {
  private static final int MAX_COMMAND_BYTES = 64 << 10;
  private static final int MAX_CHANGES_PER_COMMAND = 256;
  private static final int MAX_TEXT_BYTES = 128;

  /** {@code requestBytes} depends on the request alone, so a repeat has the same commands. */
  private record ParsedJob(PutJob put, String fingerprint, boolean hasImageTag, int requestBytes) {}

  private record ParsedPart(List<CompletableFuture<ParsedJob>> jobs, List<String> prunedNames) {}

  private final Exchange exchange;
  private final String releaseName;
  private final UploadRequest request;
  private final String setId;
  private final List<CheckedJob> results = new ArrayList<>();
  private final List<ReleaseCommand.Stage.Builder> stages = new ArrayList<>();
  private int stageBytes;
  private int storedChangeCount;

  private ReleaseUploads(Exchange exchange, UploadRequest request) {
    this.exchange = exchange;
    this.releaseName = ReleaseEndpoints.getReleaseName(exchange);
    this.request = request;
    this.setId = computeSetId(exchange, request.uploadId());
  }

  /** Includes the token, so that no other one can add to the upload or apply it. */
  static String computeSetId(Exchange exchange, @Nullable String uploadId) {
    String text =
        exchange.getToken().getHash()
            + Fields.parseText(
                "upload_id", Fields.requirePresent("upload_id", uploadId), MAX_TEXT_BYTES);
    return ReleaseEndpoints.getReleaseName(exchange)
        + ":"
        + Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString().substring(0, 32);
  }

  static CompletableFuture<UploadResponse> uploadChanges(Exchange exchange, ImageResolver images) {
    var uploads = new ReleaseUploads(exchange, exchange.parseBody(UploadRequest.class));
    return exchange
        .getSubmitter()
        .awaitPredecessor()
        .thenCompose(_ -> exchange.prepareWrite(_ -> uploads.parsePart(images)))
        .thenCompose(part -> uploads.checkAndStore(part.jobs(), part.prunedNames()));
  }

  private ParsedPart parsePart(ImageResolver images) {
    return new ParsedPart(
        Fields.parseList(
            "jobs",
            request.jobs(),
            Api.MAX_BATCH_SIZE,
            (_, job) ->
                CompletableFuture.completedFuture(job).thenCompose(_ -> parseJob(images, job))),
        Fields.parseList("prune", request.prune(), Api.MAX_BATCH_SIZE, this::qualifyPrunedJob));
  }

  private CompletableFuture<UploadResponse> checkAndStore(
      List<CompletableFuture<ParsedJob>> jobs, List<String> prunedNames) {
    return CompletableFuture.allOf(jobs.toArray(CompletableFuture[]::new))
        .handle((_, _) -> true)
        .thenCompose(_ -> exchange.prepareWrite(state -> checkChanges(state, jobs, prunedNames)))
        .thenCompose(isValid ->
            submitStages(isValid && !exchange.getSubmitter().isKeyReused() ? 0 : stages.size()))
        .thenCompose(_ ->
            Boolean.TRUE.equals(request.listChanges())
                ? exchange.prepareWrite(state -> listChanges(state, jobs))
                : CompletableFuture.completedFuture(results))
        .thenApply(UploadResponse::new)
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeFailure(failure)));
  }

  /** Once a stage is stored, the request has had an effect, so it is not refused. */
  private Throwable describeFailure(Throwable failure) {
    if (storedChangeCount == 0) {
      return failure;
    }
    Problem problem = ProblemException.describeFailure(failure);
    return new ProblemException(
        problem.status(),
        "%s; the upload has at least %d of this part's %d changes"
            .formatted(problem.detail(), storedChangeCount, results.size()),
        /* outcomeUnknown= */ true);
  }

  /** Runs last, so that no request holds the old values while it waits for the log. */
  private List<CheckedJob> listChanges(
      ClusterState state, List<CompletableFuture<ParsedJob>> jobs) {
    var diffs = new BoundedDiffs();
    for (int index = 0; index < jobs.size(); index++) {
      CheckedJob result = results.get(index);
      PutJob put = result.problem() == null ? jobs.get(index).join().put() : null;
      JobState stored = put == null ? null : state.findVisibleJob(put.getSpec().getName());
      if (put != null && stored != null) {
        List<FieldChange> changes = diffs.listChanges(exchange, state, stored, put);
        results.set(index, new CheckedJob(result.action(), null, result.warnings(), changes));
      }
    }
    return results;
  }

  private CompletableFuture<ParsedJob> parseJob(ImageResolver images, UploadedJob job) {
    exchange.checkRequestIsOpen();
    JobDefinition definition = Fields.requirePresent("definition", job.definition());
    String fingerprint =
        Fields.parseText(
            "fingerprint", Objects.requireNonNullElse(job.fingerprint(), ""), MAX_TEXT_BYTES);
    PutJob.Builder put = JobSubmissions.parseSubmission(exchange, definition.name(), definition);
    JobSpec spec = put.getSpec();
    return images
        .resolveImages(exchange, spec)
        .thenApply(resolution ->
            new ParsedJob(
                put.setSpec(resolution.spec()).build(),
                fingerprint,
                ImageResolver.needsRegistry(spec.getTask()),
                spec.getSerializedSize()));
  }

  private String qualifyPrunedJob(String path, UploadRequest.PrunedJob job) {
    NamespaceScope scope = exchange.getScope();
    return Namespaces.qualifyName(
        job.namespace() == null ? scope.getNamespace() : scope.checkNamespace(job.namespace()),
        Fields.parseName(path + ".name", job.name()));
  }

  /** Returns whether no job has a problem. */
  private boolean checkChanges(
      ClusterState state, List<CompletableFuture<ParsedJob>> jobs, List<String> prunedNames) {
    var preparer = new ChangePreparer(state, releaseName, exchange.readWallMillis());
    for (CompletableFuture<ParsedJob> job : jobs) {
      if (job.isCompletedExceptionally()) {
        addProblem(job.exceptionNow());
      } else {
        checkJob(state, preparer, job.join());
      }
    }
    prunedNames.forEach(name -> addChange(preparer.preparePrune(name), name.length()));
    return results.stream().allMatch(result -> result.problem() == null);
  }

  private void checkJob(ClusterState state, ChangePreparer preparer, ParsedJob job) {
    List<String> missingSecrets = MissingSecrets.listWarnings(state, job.put().getSpec());
    if (!missingSecrets.isEmpty()) {
      addProblem(
          ProblemException.createForField(409, "secrets", String.join("; ", missingSecrets)));
      return;
    }
    Prepared prepared =
        preparer.preparePut(job.put(), Boolean.TRUE.equals(request.takeOwnership()));
    ReleaseChange.Builder change = prepared.change();
    change.getInputBuilder().setFingerprint(job.fingerprint()).setHasImageTag(job.hasImageTag());
    addChange(prepared, job.requestBytes());
  }

  private void addChange(Prepared prepared, int requestBytes) {
    if (prepared.problem() != null) {
      addProblem(new ProblemException(409, prepared.problem()));
      return;
    }
    if (stages.isEmpty()
        || stages.getLast().getChangesCount() == MAX_CHANGES_PER_COMMAND
        || stageBytes + requestBytes > MAX_COMMAND_BYTES) {
      stages.add(ReleaseCommand.Stage.newBuilder().setChangeSetId(setId));
      stageBytes = 0;
    }
    stages.getLast().addChanges(prepared.change());
    stageBytes += requestBytes;
    results.add(
        new CheckedJob(
            ReleaseAction.valueOf(prepared.change().getAction().name()),
            null,
            prepared.warnings().isEmpty() ? null : prepared.warnings(),
            null));
  }

  private void addProblem(Throwable failure) {
    Problem problem = ProblemException.describeFailure(failure);
    if (BatchSubmission.failsRequest(problem)) {
      throw new ProblemException(problem.status(), problem.detail());
    }
    results.add(new CheckedJob(null, problem, null, null));
  }

  /** The request's own key is recorded last, so that a successor follows every stage. */
  private CompletableFuture<?> submitStages(int index) {
    if (index == stages.size()) {
      return exchange.getSubmitter().hasKeyOrPredecessor()
          ? submitStage(ReleaseCommand.Stage.newBuilder().setChangeSetId(setId), 0)
          : CompletableFuture.completedFuture(true);
    }
    return submitStage(stages.get(index), index + 1)
        .thenCompose(_ -> {
          storedChangeCount += stages.get(index).getChangesCount();
          return submitStages(index + 1);
        });
  }

  private CompletableFuture<?> submitStage(ReleaseCommand.Stage.Builder stage, int itemNumber) {
    ReleaseCommand.Builder command =
        ReleaseCommand.newBuilder().setName(releaseName).setStage(stage);
    return exchange.getSubmitter().submitItem(Command.newBuilder().setRelease(command), itemNumber);
  }
}
