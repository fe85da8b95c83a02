package dev.tiller.core.leases;

import dev.tiller.core.model.Incident;
import dev.tiller.core.state.ClusterState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers that connect during a hold, but have no record. One that enrolled in the entries that
 * a forced recovery has lost keeps its tasks until their leases end.
 */
public final class UnknownWorkers {
  /** A refused worker connects again well within this time, less the interval of the reports. */
  static final long RETENTION_MILLIS = 60_000;

  private static final long REPORT_INTERVAL_MILLIS = 20_000;
  private static final int MAX_REPORT_COUNT_PER_INTERVAL = 16;
  private static final String SUBJECT_PREFIX = "worker:";

  private UnknownWorkers() {}

  /** Returns the incident to record for a refused connection of {@code workerName}, if any. */
  public static @Nullable Incident createIncident(
      ClusterState state, String workerName, long wallMillis) {
    if (state.getClusterInfo().getHoldMs() == 0 || state.findWorker(workerName) != null) {
      return null;
    }
    List<String> reportedNames = listReportedNames(state, wallMillis - REPORT_INTERVAL_MILLIS);
    if (reportedNames.contains(workerName)
        || reportedNames.size() >= MAX_REPORT_COUNT_PER_INTERVAL) {
      return null;
    }
    return Incident.newBuilder()
        .setKind(Incident.Kind.HISTORY_FORKED)
        .setSubject(SUBJECT_PREFIX + workerName)
        .setDetail(
            "the worker is not a member, and may run tasks that `cluster recover` has forgotten;"
                + " restart it with a join token, or stop it")
        .build();
  }

  /** Returns those that were reported after {@code sinceMillis}, and still have no record. */
  static List<String> listReportedNames(ClusterState state, long sinceMillis) {
    return state.getIncidents().stream()
        .filter(incident ->
            incident.getKind() == Incident.Kind.HISTORY_FORKED
                && incident.getRecordedAtMs() > sinceMillis
                && incident.getSubject().startsWith(SUBJECT_PREFIX))
        .map(incident -> incident.getSubject().substring(SUBJECT_PREFIX.length()))
        .filter(name -> state.findWorker(name) == null)
        .toList();
  }
}
