package dev.tiller.server.http.views;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.server.http.views.Values.toInstantOrNull;
import static dev.tiller.server.http.views.Values.zeroToNull;

import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.ReleaseAction;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleaseChangeStatus;
import dev.tiller.client.model.ReleaseCounts;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.core.controller.releases.Releases;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseChange;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseParameters;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;

/** Renders releases. */
public final class ReleaseViews {
  /** The order of a list of changes, which has first what needs a user. */
  private static final List<ReleaseChangeStatus> STATUS_ORDER =
      List.of(
          ReleaseChangeStatus.FAILED,
          ReleaseChangeStatus.REFUSED,
          ReleaseChangeStatus.BLOCKED,
          ReleaseChangeStatus.AWAITING_PROMOTION,
          ReleaseChangeStatus.ROLLING,
          ReleaseChangeStatus.PENDING,
          ReleaseChangeStatus.SUCCEEDED);

  private ReleaseViews() {}

  public static ReleaseSummary renderSummary(Release release, Predicate<String> isPermitted) {
    ReleaseParameters parameters = release.getParameters();
    return new ReleaseSummary(
        Namespaces.getLocalName(release.getName()),
        Namespaces.getNamespace(release.getName()),
        release.getNumber(),
        release.getGeneration(),
        parameters.getRevert(),
        ReleaseStatus.valueOf(release.getStatus().name()),
        emptyToNull(getDetail(release, isPermitted)),
        release.getTokenName(),
        Instant.ofEpochMilli(release.getStartedAtMs()),
        toInstantOrNull(release.getFinishedAtMs()),
        Releases.getMaxParallelJobs(release),
        renderCounts(parameters),
        new ReleaseSummary.ChangeCounts(
            parameters.getChangeCount(),
            parameters.getChangeCount() - release.getStartedCount(),
            Releases.countActiveChanges(release),
            release.getSucceededCount(),
            release.getFailedCount()),
        zeroToNull(release.getUndoNumber()),
        zeroToNull(release.getSucceededNumber()),
        release.getEarlierSucceededNumbersCount() == 0
            ? null
            : release.getEarlierSucceededNumbersList());
  }

  /** The detail may name a job of any of the release's namespaces. */
  private static String getDetail(Release release, Predicate<String> isPermitted) {
    return release.getParameters().getNamespacesList().stream().allMatch(isPermitted)
        ? release.getDetail()
        : "";
  }

  /** Returns the message of the event for a new status. */
  static String describeStatus(Release release, Predicate<String> isPermitted) {
    String detail = getDetail(release, isPermitted);
    return "%s %d: %d of %d changes have succeeded%s"
        .formatted(
            release.getParameters().getRevert() ? "revert" : "apply",
            release.getNumber(),
            release.getSucceededCount(),
            release.getParameters().getChangeCount(),
            detail.isEmpty() ? "" : "; " + detail);
  }

  public static ReleaseCounts renderCounts(ReleaseParameters parameters) {
    return new ReleaseCounts(
        parameters.getCreateCount(),
        parameters.getUpdateCount(),
        parameters.getPruneCount(),
        parameters.getUnchangedCount());
  }

  public static int getSortIndex(Release release, ReleaseChange change) {
    return STATUS_ORDER.indexOf(getStatus(release, change));
  }

  private static ReleaseChangeStatus getStatus(Release release, ReleaseChange change) {
    return Releases.isPending(change, release.getNumber())
        ? ReleaseChangeStatus.PENDING
        : ReleaseChangeStatus.valueOf(change.getStatus().name());
  }

  public static ReleaseChangeInfo renderChange(
      ClusterState state, Release release, ReleaseChange change) {
    ReleaseChangeStatus status = getStatus(release, change);
    JobState job = state.findJob(change.getJobName());
    return renderChange(
        change,
        status,
        status == ReleaseChangeStatus.PENDING || status == ReleaseChangeStatus.REFUSED
            ? 0
            : change.getJobVersion(),
        status == ReleaseChangeStatus.BLOCKED && job != null
            ? job.record().getBlockedReason()
            : change.getDetail());
  }

  /** {@code blockedReason} is empty if the job's tasks would fit. */
  public static ReleaseChangeInfo renderPlannedChange(ReleaseChange change, String blockedReason) {
    return renderChange(
        change,
        blockedReason.isEmpty() ? ReleaseChangeStatus.PENDING : ReleaseChangeStatus.BLOCKED,
        0,
        blockedReason);
  }

  private static ReleaseChangeInfo renderChange(
      ReleaseChange change, ReleaseChangeStatus status, long version, String detail) {
    return new ReleaseChangeInfo(
        Namespaces.getLocalName(change.getJobName()),
        Namespaces.getNamespace(change.getJobName()),
        ReleaseAction.valueOf(change.getAction().name()),
        status,
        zeroToNull(version),
        emptyToNull(detail));
  }

  public static OwnedJob renderJob(ClusterState state, ReleaseJob owned) {
    // A record of level 4 lacks the digest that a deleted job ran, so a moved tag would be a guess.
    boolean comparesDigest =
        owned.getTaskHash() != 0 || state.findVisibleJob(owned.getJobName()) != null;
    return new OwnedJob(
        Namespaces.getLocalName(owned.getJobName()),
        Namespaces.getNamespace(owned.getJobName()),
        Releases.isAsSubmitted(state, owned) ? emptyToNull(owned.getFingerprint()) : null,
        owned.getHasImageTag() && comparesDigest);
  }
}
