package dev.tiller.core.controller.queue;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.model.WorkerReports;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Flow control of bulk work, from end to end: only so many of its starts and stops may await their
 * worker's report. Whichever of the log, the followers, the gateways and the workers is slowest, a
 * small change then finds a short queue there. journal/bulk-work.md has the figures.
 */
public final class BulkWindow {
  /** A task may take long to start or exit, which is no sign of a queue. */
  private static final long ORDER_TIMEOUT_NANOS = 50_000_000;

  private final ProposedState proposed;
  private final Long2LongLinkedOpenHashMap orderNanosByTask = new Long2LongLinkedOpenHashMap();
  private int maxOrderCount = Integer.MAX_VALUE;
  private boolean recording;

  public BulkWindow(ProposedState proposed) {
    this.proposed = proposed;
  }

  public void setMaxOrderCount(int count) {
    maxOrderCount = count;
  }

  /** While it records, orders count as bulk work. */
  public void setRecording(boolean newRecording) {
    recording = newRecording && maxOrderCount != Integer.MAX_VALUE;
  }

  /** Records that the task was told to start or to stop. */
  public void recordOrder(long taskId) {
    if (recording) {
      orderNanosByTask.putAndMoveToLast(taskId, proposed.getNowNanos());
    }
  }

  public void recordReports(WorkerBatch batch) {
    for (WorkerReports reports : batch.getReportsList()) {
      for (int index = 0; index < reports.getReportsCount(); index++) {
        orderNanosByTask.remove(reports.getReports(index).getTaskId());
      }
    }
  }

  public boolean isOpen() {
    while (!orderNanosByTask.isEmpty()
        && proposed.getNowNanos() - orderNanosByTask.get(orderNanosByTask.firstLongKey())
            >= ORDER_TIMEOUT_NANOS) {
      orderNanosByTask.removeFirstLong();
    }
    return orderNanosByTask.size() < maxOrderCount;
  }
}
