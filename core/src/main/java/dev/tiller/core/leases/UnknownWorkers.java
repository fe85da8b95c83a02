package dev.tiller.core.leases;

import com.google.protobuf.ByteString;
import dev.tiller.core.decision.Tip;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers that have connected during a hold with a key that no record has. One that enrolled in
 * the entries that a forced recovery has lost keeps its tasks until their leases end, even if its
 * agent stops. So it counts until it renews as a member, or an operator declares its machine off. A
 * member that had its name at the time of the report is another machine, and resolves nothing.
 */
public final class UnknownWorkers {
  /** Further ones are reported once some of these are resolved. */
  private static final int MAX_REPORTED_COUNT = 64;

  private static final int MAX_SHOWN_HASH_BYTES = 8;
  private static final String SUBJECT_PREFIX = "worker:";
  private static final String UNKNOWN_DETAIL =
      "the worker is not a member, and may run tasks that `cluster recover` has forgotten";
  private static final String OFF_DETAIL =
      "an operator has declared the unknown worker's machine off";

  private UnknownWorkers() {}

  /** Returns the incident to record for a refused connection of {@code workerName}, if any. */
  public static @Nullable Incident createIncident(
      ClusterState state, String workerName, ByteString keyHash, long wallMillis) {
    WorkerState worker = state.findWorker(workerName);
    if (worker != null && worker.worker().getKeyHash().equals(keyHash)) {
      return null;
    }
    List<String> names = listNames(state, wallMillis);
    if (state.getClusterInfo().getHoldMs() == 0
        || names.contains(workerName)
        || names.size() >= MAX_REPORTED_COUNT) {
      return null;
    }
    return Incident.newBuilder()
        .setKind(Incident.Kind.HISTORY_FORKED)
        .setSubject(SUBJECT_PREFIX + workerName)
        .setDetail(worker == null ? UNKNOWN_DETAIL : formatDetail(worker))
        .build();
  }

  /** Returns false if {@code workerName} is not an unknown worker. */
  public static boolean declareOff(Tip tip, String workerName) {
    boolean isUnknown = listNames(tip.getState(), tip.getWallMillis()).contains(workerName);
    if (isUnknown) {
      tip.recordIncident(Incident.Kind.HISTORY_FORKED, SUBJECT_PREFIX + workerName, OFF_DETAIL);
    }
    return isUnknown;
  }

  /** No lease outlasts the length of the hold, so earlier reports do not count. */
  static List<String> listNames(ClusterState state, long wallMillis) {
    int holdMillis = state.getClusterInfo().getHoldMs();
    List<String> names = new ArrayList<>();
    for (Incident incident : holdMillis == 0 ? List.<Incident>of() : state.getIncidents()) {
      if (incident.getKind() != Incident.Kind.HISTORY_FORKED
          || !incident.getSubject().startsWith(SUBJECT_PREFIX)
          || incident.getRecordedAtMs() <= wallMillis - holdMillis) {
        continue;
      }
      String name = incident.getSubject().substring(SUBJECT_PREFIX.length());
      if (incident.getDetail().equals(OFF_DETAIL)) {
        names.removeIf(name::equals);
      } else if (incident.getDetail().startsWith(UNKNOWN_DETAIL)
          && !hasRejoined(state, name, incident.getDetail())) {
        names.add(name);
      }
    }
    return names;
  }

  private static boolean hasRejoined(ClusterState state, String name, String detail) {
    WorkerState worker = state.findWorker(name);
    if (worker == null
        || worker.incarnation() == 0
        || state.getRenewalSequence(worker.id()) < state.getClusterInfo().getEpochSequence()) {
      return false;
    }
    // A record keeps the earlier key's renewal through a revocation, but not its READY status.
    return detail.equals(UNKNOWN_DETAIL)
        || (worker.status() == Worker.Status.READY && !detail.equals(formatDetail(worker)));
  }

  /** Returns the detail for an unknown worker that has the name of {@code member}. */
  private static String formatDetail(WorkerState member) {
    byte[] keyHash = member.worker().getKeyHash().toByteArray();
    return UNKNOWN_DETAIL
        + "; the member of that name has keyHash="
        + HexFormat.of().formatHex(keyHash, 0, Math.min(keyHash.length, MAX_SHOWN_HASH_BYTES));
  }
}
