package dev.tiller.core.controller.commands;

import dev.tiller.core.controller.queue.JobQueue;
import dev.tiller.core.controller.queue.Lane;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.DownloadReport;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.JobState;

/** Records what workers report of the downloads for slots' next tasks. */
public final class DownloadReports {
  private DownloadReports() {}

  public static void recordReport(ProposedState proposed, JobQueue queue, DownloadReport report) {
    JobState job = proposed.getState().findJob(report.getJobName());
    Slot slot = job == null ? null : job.slots().get(report.getSlotIndex());
    if (slot == null || !Downloads.isChangedBy(slot.getDownload(), report.getDownload())) {
      return;
    }
    Slot.Builder updated = slot.toBuilder();
    updated
        .getDownloadBuilder()
        .setStatusValue(report.getDownload().getStatusValue())
        .setDetail(report.getDownload().getDetail());
    proposed.commitTransaction(
        JobWrite.newBuilder()
            .setName(report.getJobName())
            .addPutSlots(updated)
            .addUnreportedSlotIndexes(slot.getIndex()));
    queue.markDirty(report.getJobName(), Lane.CHANGES);
  }
}
