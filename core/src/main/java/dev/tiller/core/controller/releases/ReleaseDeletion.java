package dev.tiller.core.controller.releases;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.decision.Work;
import dev.tiller.core.model.Release;
import dev.tiller.core.model.ReleaseJob;
import dev.tiller.core.model.ReleaseWrite;
import java.util.Iterator;

/** Deletes the records of a release's jobs in bounded steps, and then the release. */
final class ReleaseDeletion implements ReleaseRoller.Procedure {
  private static final int SCANNED_JOBS_PER_STEP = 256;

  private final ProposedState proposed;
  private final Iterator<ReleaseJob> unscannedJobs;

  ReleaseDeletion(ProposedState proposed) {
    this.proposed = proposed;
    this.unscannedJobs = proposed.getState().getReleases().jobs().iterator();
  }

  @Override
  public long takeStep(Release release, long maxCost) {
    ReleaseWrite.Builder write = ReleaseWrite.newBuilder().setName(release.getName());
    for (int count = 0; count < SCANNED_JOBS_PER_STEP && unscannedJobs.hasNext(); count++) {
      // Another release may have taken the job since the scan began.
      ReleaseJob job =
          proposed.getState().getReleases().jobs().findRecord(unscannedJobs.next().getJobName());
      proposed.addWork(Work.SLOT_CLASSIFICATION);
      if (job != null && job.getReleaseName().equals(release.getName())) {
        write.addDeletedJobNames(job.getJobName());
      }
    }
    write.setDeleteRelease(!unscannedJobs.hasNext());
    if (write.getDeleteRelease() || write.getDeletedJobNamesCount() > 0) {
      ReleaseCommands.commitWrite(proposed, write);
    }
    return 0;
  }
}
