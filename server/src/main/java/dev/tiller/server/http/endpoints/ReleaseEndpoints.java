package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.DEPLOY;
import static dev.tiller.core.model.Token.Role.READ;
import static dev.tiller.server.http.routing.Route.defineRoute;

import com.google.common.collect.Streams;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.ApplyRequest;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleasePlan;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.client.model.RevertReleaseRequest;
import dev.tiller.client.model.UploadRequest;
import dev.tiller.client.model.UploadResponse;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseCommand;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.releases.ChangeSetState;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.ReleaseViews;
import dev.tiller.server.jobspec.Fields;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The routes of releases. */
public final class ReleaseEndpoints {
  private static final String PATH = "/v1/releases/{name}";
  private static final Parameter<String> UPLOAD_ID =
      new Parameter<>("upload_id", String.class, "The upload_id of the upload's parts.");
  private static final Parameter<Long> EXPECTED_NUMBER =
      new Parameter<>(
          "expected_number",
          Long.class,
          "Fails with 409 unless the release's latest apply or revert has this number.");
  private static final ReleaseCommand.Empty EMPTY = ReleaseCommand.Empty.getDefaultInstance();

  private ReleaseEndpoints() {}

  public static List<Route> createRoutes(ImageResolver images) {
    return List.of(
        defineRoute("GET", "/v1/releases", READ, "listReleases", "List releases by name")
            .buildPaged(ReleaseSummary.class, ReleaseEndpoints::listReleases),
        defineRoute("GET", PATH, READ, "getRelease", "Get the progress of a release")
            .buildJson(ReleaseSummary.class, ReleaseEndpoints::getRelease),
        defineRoute(
                "GET",
                PATH + "/changes",
                READ,
                "listReleaseChanges",
                "List the changes of the latest apply or revert, failed ones first")
            .buildPaged(ReleaseChangeInfo.class, ReleaseEndpoints::listChanges),
        // A fingerprint would confirm a guess of a value that a read token does not see.
        defineRoute(
                "GET",
                PATH + "/jobs",
                DEPLOY,
                "listReleaseJobs",
                "List the jobs that a release owns, with their fingerprints")
            .buildPaged(OwnedJob.class, ReleaseEndpoints::listJobs),
        defineRoute(
                "POST",
                PATH + "/upload",
                DEPLOY,
                "uploadChanges",
                "Check and store a part of the changes for an apply")
            .withParameters(ImageResolver.KEEP_DIGESTS)
            .withBody(UploadRequest.class)
            .buildJson(
                UploadResponse.class, exchange -> ReleaseUploads.uploadChanges(exchange, images)),
        defineRoute("DELETE", PATH + "/upload", DEPLOY, "discardUpload", "Delete an upload")
            .withParameters(UPLOAD_ID)
            .buildJson(Acknowledgement.class, ReleaseEndpoints::discardUpload),
        defineRoute(
                "POST",
                PATH + "/plan",
                DEPLOY,
                "planApply",
                "Show what applying an upload would do")
            .withBody(ApplyRequest.class)
            .buildJson(ReleasePlan.class, ReleaseStarts::planApply),
        defineRoute("POST", PATH + "/apply", DEPLOY, "applyRelease", "Start to roll an upload")
            .withBody(ApplyRequest.class)
            .buildJson(ReleaseStart.class, ReleaseStarts::applyRelease),
        defineRoute("GET", PATH + "/revert", DEPLOY, "planRevert", "Show what a revert would do")
            .buildJson(ReleasePlan.class, ReleaseStarts::planRevert),
        defineRoute(
                "POST",
                PATH + "/revert",
                DEPLOY,
                "revertRelease",
                "Return a release's jobs to what they were")
            .withParameters(EXPECTED_NUMBER)
            .withBody(RevertReleaseRequest.class)
            .buildJson(ReleaseStart.class, ReleaseStarts::revertRelease),
        defineRoute("POST", PATH + "/halt", DEPLOY, "haltRelease", "Submit no further change")
            .withParameters(EXPECTED_NUMBER)
            .buildJson(
                Acknowledgement.class,
                exchange ->
                    submitCommand(
                        exchange, "halt_release", ReleaseCommand.newBuilder().setHalt(EMPTY))),
        defineRoute(
                "POST",
                PATH + "/promote",
                DEPLOY,
                "promoteRelease",
                "Promote the canaries of the present apply")
            .withParameters(EXPECTED_NUMBER)
            .buildJson(
                Acknowledgement.class,
                exchange ->
                    submitCommand(
                        exchange,
                        "promote_release",
                        ReleaseCommand.newBuilder().setPromote(EMPTY))),
        defineRoute(
                "DELETE",
                PATH,
                DEPLOY,
                "deleteRelease",
                "Delete a release, and leave its jobs running")
            .buildJson(
                Acknowledgement.class,
                exchange ->
                    submitCommand(
                        exchange, "delete_release", ReleaseCommand.newBuilder().setDelete(EMPTY))));
  }

  /** Returns the state's name for the release of the route's path. */
  static String getReleaseName(Exchange exchange) {
    return exchange.getScope().qualifyName(Fields.parseName("release", exchange.getPathName()));
  }

  static Release requireRelease(Exchange exchange, ClusterState state) {
    Release release = state.getReleases().findRelease(getReleaseName(exchange));
    if (release == null) {
      throw ProblemException.createNotFound("release", getReleaseName(exchange));
    }
    return release;
  }

  static Command.Builder createCommand(
      Exchange exchange, String auditAction, ReleaseCommand.Builder command) {
    Optional.ofNullable(exchange.findParameter(EXPECTED_NUMBER))
        .ifPresent(command::setExpectedNumber);
    return Command.newBuilder()
        .setRelease(command.setName(getReleaseName(exchange)))
        .setAudit(AuditRecord.newBuilder().setAction(auditAction));
  }

  private static CompletableFuture<Acknowledgement> submitCommand(
      Exchange exchange, String auditAction, ReleaseCommand.Builder command) {
    return Results.submitAndAcknowledge(exchange, createCommand(exchange, auditAction, command));
  }

  private static CompletableFuture<Acknowledgement> discardUpload(Exchange exchange) {
    String setId = ReleaseUploads.computeSetId(exchange, exchange.findParameter(UPLOAD_ID));
    return submitCommand(
        exchange, "discard_upload", ReleaseCommand.newBuilder().setDiscardUpload(setId));
  }

  private static CompletableFuture<Page<ReleaseSummary>> listReleases(Exchange exchange) {
    var paging = new Paging(exchange);
    Predicate<String> inScope = exchange.getScope().createListFilter();
    return exchange.readState(
        state -> state.getReleases().releases().size(),
        state ->
            paging.selectByName(
                Streams.stream(state.getReleases().releases())
                    .filter(release -> inScope.test(release.getName())),
                Release::getName,
                release -> ReleaseViews.renderSummary(release, exchange.getScope()::isPermitted)));
  }

  private static CompletableFuture<ReleaseSummary> getRelease(Exchange exchange) {
    return exchange.readState(state ->
        ReleaseViews.renderSummary(
            requireRelease(exchange, state), exchange.getScope()::isPermitted));
  }

  private static CompletableFuture<Page<ReleaseChangeInfo>> listChanges(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        state -> {
          ChangeSetState set =
              state
                  .getReleases()
                  .findChangeSet(requireRelease(exchange, state).getParameters().getChangeSetId());
          return set == null ? 0 : set.changes().size();
        },
        state -> {
          Release release = requireRelease(exchange, state);
          return paging.selectByNumberAndName(
              Streams.stream(
                      state.getReleases().getChanges(release.getParameters().getChangeSetId()))
                  .filter(change -> exchange.getScope().isJobPermitted(change.getJobName()))
                  // The set of a revert also has the changes that an earlier attempt submitted.
                  .filter(change ->
                      change.getReleaseNumber() == release.getNumber()
                          || Releases.isPending(change, release.getNumber())),
              change -> ReleaseViews.getSortIndex(release, change),
              ReleaseChange::getJobName,
              change -> ReleaseViews.renderChange(state, release, change));
        });
  }

  private static CompletableFuture<Page<OwnedJob>> listJobs(Exchange exchange) {
    var paging = new Paging(exchange);
    String name = getReleaseName(exchange);
    return exchange.readState(
        state -> state.getReleases().jobs().size(),
        state -> {
          // A shorter list would hide from the client the jobs that it should prune.
          Release release = state.getReleases().findRelease(name);
          if (release != null) {
            release
                .getParameters()
                .getNamespacesList()
                .forEach(exchange.getScope()::checkNamespace);
          }
          return paging.selectByName(
              Streams.stream(state.getReleases().getJobs(name)),
              ReleaseJob::getJobName,
              job -> ReleaseViews.renderJob(state, job));
        });
  }
}
