package dev.tiller.worker.agent;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.TaskReport;
import dev.tiller.protocol.wire.TaskReports;
import dev.tiller.worker.driver.Driver;
import java.util.List;

/**
 * Reports the results that earlier supervisors have stored. No assignment lists their tasks, so
 * they are sent until a gateway confirms them.
 */
final class EarlierResults {
  private final Driver driver;
  private final RequestHedger hedger;
  private long requestId;
  private int sentCount;

  EarlierResults(Driver driver, RequestHedger hedger) {
    this.driver = driver;
    this.hedger = hedger;
  }

  void sendResults(HistoryPosition position) {
    List<TaskReport> results = driver.listEarlierResults();
    sentCount = Math.min(results.size(), TaskTable.MAX_REPORTS_PER_MESSAGE);
    if (sentCount > 0) {
      TaskReports.Builder reports =
          TaskReports.newBuilder()
              .setPosition(position)
              .addAllReports(results.subList(0, sentCount));
      hedger.sendReports(reports);
      requestId = reports.getRequestId();
    }
  }

  /** A later id confirms only its own connection's reports. */
  void recordReportsApplied(long appliedRequestId) {
    if (appliedRequestId == requestId) {
      driver.releaseEarlierResults(sentCount);
      sentCount = 0;
    }
  }
}
