package dev.tiller.client;

import static dev.tiller.client.Api.createDecoder;
import static dev.tiller.client.Api.createList;
import static dev.tiller.client.Api.createRead;
import static dev.tiller.client.Api.createWrite;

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
import java.time.Duration;

/**
 * Creates the requests on releases, for a {@link TillerClient}. An apply reads the release and its
 * jobs, uploads what differs in parts, and then starts the upload.
 *
 * {@snippet :
 * var job = new UploadRequest.UploadedJob(definition, null);
 * String id = UUID.randomUUID().toString();
 * client.execute(ReleaseApi.uploadChanges("shop", new UploadRequest(id, List.of(job), null, null, null)));
 * client.execute(ReleaseApi.applyRelease("shop", new ApplyRequest(id, 1, generation, null)));
 * }
 */
public final class ReleaseApi {
  /** Checking a part may take registries, and checking a release a scan. */
  private static final Duration CHECK_TIME = Duration.ofSeconds(5);

  /** A plan places every changed task. */
  private static final Duration PLAN_TIME = Duration.ofSeconds(60);

  private ReleaseApi() {}

  public static ApiRequest<Page<ReleaseSummary>> listReleases() {
    return createList("/v1/releases", ReleaseSummary.class);
  }

  public static ApiRequest<ReleaseSummary> getRelease(String name) {
    return createRead(getPath(name), createDecoder(ReleaseSummary.class));
  }

  /**
   * Lists the changes of the latest apply or revert: the failed ones first, the successful last.
   */
  public static ApiRequest<Page<ReleaseChangeInfo>> listChanges(String name) {
    return createList(getPath(name) + "/changes", ReleaseChangeInfo.class)
        .withServerTime(CHECK_TIME);
  }

  /** The list is empty if the release does not exist. */
  public static ApiRequest<Page<OwnedJob>> listJobs(String name) {
    return createList(getPath(name) + "/jobs", OwnedJob.class).withServerTime(CHECK_TIME);
  }

  /** Checks and stores up to {@link Api#MAX_BATCH_SIZE} jobs and as many prunes. No job changes. */
  public static ApiRequest<UploadResponse> uploadChanges(String name, UploadRequest part) {
    return createWrite("POST", getPath(name) + "/upload", part, UploadResponse.class)
        .withServerTime(CHECK_TIME);
  }

  /** Without this, an upload that is not applied is deleted 5 minutes after its last part. */
  public static ApiRequest<Acknowledgement> discardUpload(String name, String uploadId) {
    return createWrite("DELETE", getPath(name) + "/upload", null, Acknowledgement.class)
        .withParameter("upload_id", uploadId);
  }

  public static ApiRequest<ReleasePlan> planApply(String name, ApplyRequest request) {
    return createWrite("POST", getPath(name) + "/plan", request, ReleasePlan.class)
        .withServerTime(PLAN_TIME);
  }

  public static ApiRequest<ReleaseStart> applyRelease(String name, ApplyRequest request) {
    return createWrite("POST", getPath(name) + "/apply", request, ReleaseStart.class)
        .withServerTime(CHECK_TIME);
  }

  public static ApiRequest<ReleasePlan> planRevert(String name) {
    return createRead(getPath(name) + "/revert", createDecoder(ReleasePlan.class))
        .withServerTime(PLAN_TIME);
  }

  /** Halts an unfinished apply first. */
  public static ApiRequest<ReleaseStart> revertRelease(String name, RevertReleaseRequest request) {
    return createWrite("POST", getPath(name) + "/revert", request, ReleaseStart.class)
        .withServerTime(CHECK_TIME);
  }

  /** No further change is submitted. The rollouts that have begun continue. */
  public static ApiRequest<Acknowledgement> haltRelease(String name) {
    return createWrite("POST", getPath(name) + "/halt", null, Acknowledgement.class);
  }

  /** Promotes each canary of the present apply once it is healthy, within the limit of jobs. */
  public static ApiRequest<Acknowledgement> promoteRelease(String name) {
    return createWrite("POST", getPath(name) + "/promote", null, Acknowledgement.class);
  }

  /** Its jobs keep running, without an owner. */
  public static ApiRequest<Acknowledgement> deleteRelease(String name) {
    return createWrite("DELETE", getPath(name), null, Acknowledgement.class);
  }

  private static String getPath(String name) {
    return "/v1/releases/" + ApiRequest.encodeComponent(name);
  }
}
