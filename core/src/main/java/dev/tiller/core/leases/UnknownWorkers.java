package dev.tiller.core.leases;

import com.google.protobuf.ByteString;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.KeyReplacement;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The workers that have connected during a hold with a key that no record has. One that enrolled in
 * the entries that a forced recovery has lost, or in the cluster before a restore, keeps its tasks
 * until their leases end, even if its agent stops. So it counts until its machine renews as a
 * member, or an operator declares it off. Several machines can have had one name, so a machine is
 * identified by its key and incarnation.
 */
public final class UnknownWorkers {
  /** Further ones are reported once some of these are resolved. */
  private static final int MAX_REPORTED_COUNT = 64;

  private static final int MAX_SHOWN_HASH_BYTES = 8;
  private static final String SUBJECT_PREFIX = "worker:";
  private static final String UNKNOWN_DETAIL =
      "the worker is not a member, and may run tasks that a restore or recovery has forgotten";
  private static final String OFF_DETAIL =
      "an operator has declared the unknown worker's machine off";
  private static final Pattern DETAIL_PATTERN =
      Pattern.compile(".*; keyHash=([0-9a-f]*) incarnation=([0-9a-f]{1,16})");

  private record Report(String workerName, String keyHash, long incarnation) {
    Incident createIncident(String description) {
      return Incident.newBuilder()
          .setKind(Incident.Kind.HISTORY_FORKED)
          .setSubject(SUBJECT_PREFIX + workerName)
          .setDetail("%s; keyHash=%s incarnation=%x".formatted(description, keyHash, incarnation))
          .build();
    }

    boolean isSameMachine(Report other) {
      return workerName.equals(other.workerName) && keyHash.equals(other.keyHash);
    }
  }

  private UnknownWorkers() {}

  /**
   * Returns the incident to record for a refused connection or an announcement of {@code
   * workerName}, if any.
   *
   * @param incarnation 0 if it is unknown
   */
  public static @Nullable Incident createIncident(
      ClusterState state,
      String workerName,
      ByteString keyHash,
      long incarnation,
      long wallMillis) {
    WorkerState worker = state.findWorker(workerName);
    if (state.getClusterInfo().getHoldMs() == 0
        || (worker != null && worker.worker().getKeyHash().equals(keyHash))) {
      return null;
    }
    var report = new Report(workerName, formatKeyHash(keyHash), incarnation);
    Incident incident = report.createIncident(UNKNOWN_DETAIL);
    return isRedundant(state, incident, wallMillis) ? null : incident;
  }

  /**
   * Returns whether {@code incident} reports a worker that is listed, has rejoined or exceeds the
   * limit. The leader checks it too, because a server's state lacks the reports in flight.
   */
  public static boolean isRedundant(ClusterState state, Incident incident, long wallMillis) {
    Report report = parseReport(incident);
    if (report == null) {
      return false;
    }
    SequencedSet<Report> reports = listReports(state, wallMillis);
    return hasRejoined(state, report)
        || reports.contains(report)
        || reports.size() >= MAX_REPORTED_COUNT;
  }

  /** Returns null if {@code incident} is not about an unknown worker. */
  private static @Nullable Report parseReport(Incident incident) {
    if (incident.getKind() != Incident.Kind.HISTORY_FORKED
        || !incident.getSubject().startsWith(SUBJECT_PREFIX)) {
      return null;
    }
    Matcher detail = DETAIL_PATTERN.matcher(incident.getDetail());
    return detail.matches()
        ? new Report(
            incident.getSubject().substring(SUBJECT_PREFIX.length()),
            detail.group(1),
            Long.parseUnsignedLong(detail.group(2), 16))
        : null;
  }

  /** Declares one machine off. Returns false if {@code workerName} is not an unknown worker. */
  public static boolean declareOff(ProposedState proposed, String workerName) {
    for (Report report : listReports(proposed.getState(), proposed.getWallMillis())) {
      if (report.workerName().equals(workerName)) {
        Incident incident = report.createIncident(OFF_DETAIL);
        proposed.recordIncident(incident.getKind(), incident.getSubject(), incident.getDetail());
        return true;
      }
    }
    return false;
  }

  static List<String> listNames(ClusterState state, long wallMillis) {
    return listReports(state, wallMillis).stream().map(Report::workerName).toList();
  }

  /** No lease outlasts the length of the hold, so earlier reports do not count. */
  private static SequencedSet<Report> listReports(ClusterState state, long wallMillis) {
    int holdMillis = state.getClusterInfo().getHoldMs();
    SequencedSet<Report> reports = new LinkedHashSet<>();
    for (Incident incident : holdMillis == 0 ? List.<Incident>of() : state.getIncidents()) {
      Report report =
          incident.getRecordedAtMs() > wallMillis - holdMillis ? parseReport(incident) : null;
      if (report == null) {
        continue;
      }
      if (incident.getDetail().startsWith(OFF_DETAIL)) {
        reports.removeIf(report::isSameMachine);
      } else if (!hasRejoined(state, report)) {
        reports.add(report);
      }
    }
    return reports;
  }

  /**
   * Returns whether the reported incarnation has renewed in this epoch, or the key that the
   * reported machine has enrolled during the hold has. Only the latter identifies a machine that
   * has a new supervisor.
   */
  private static boolean hasRejoined(ClusterState state, Report report) {
    WorkerState worker = state.findWorker(report.workerName());
    if (worker == null || worker.incarnation() == 0) {
      return false;
    }
    long epochSequence = state.getClusterInfo().getEpochSequence();
    long renewalSequence = state.getRenewalSequence(worker.id());
    KeyReplacement replacement = worker.worker().getKeyReplacement();
    boolean isCurrent =
        worker.incarnation() == report.incarnation()
            || (formatKeyHash(replacement.getPreviousKeyHash()).equals(report.keyHash())
                && renewalSequence > replacement.getSequence());
    return (isCurrent && renewalSequence >= epochSequence)
        || worker.worker().getRetiredIncarnationsList().stream()
            .anyMatch(retired ->
                retired.getIncarnation() == report.incarnation()
                    && retired.getRenewalSequence() >= epochSequence);
  }

  private static String formatKeyHash(ByteString keyHash) {
    return HexFormat.of()
        .formatHex(keyHash.toByteArray(), 0, Math.min(keyHash.size(), MAX_SHOWN_HASH_BYTES));
  }
}
