package dev.tiller.server.gateway;

import dev.tiller.core.model.Incident;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The renewals of workers that have seen a position that this server's state lacks. Usually the
 * state is a few entries behind. If it stays so while it advances, the history has forked.
 */
final class HeldRenewals {
  /** Several times the lag at which a server stops serving. */
  private static final long FORK_TIMEOUT_NANOS = 700_000_000;

  private static final long INCIDENT_INTERVAL_NANOS = 60_000_000_000L;

  private record Hold(Renewal renewal, long sinceNanos, long sinceSequence) {}

  private final GatewayHost host;
  private final Map<Session, Hold> holds = new LinkedHashMap<>();
  private long nextIncidentNanos;

  HeldRenewals(GatewayHost host) {
    this.host = host;
    this.nextIncidentNanos = host.readNanos();
  }

  void holdRenewal(Renewal renewal, ClusterState state) {
    holds.merge(
        renewal.session(),
        new Hold(renewal, host.readNanos(), state.getSequence()),
        (old, _) -> new Hold(renewal, old.sinceNanos(), old.sinceSequence()));
  }

  void dropRenewal(Session session) {
    if (!holds.isEmpty()) {
      holds.remove(session);
    }
  }

  /** Passes on the renewals that {@code state} has caught up with, and refuses those of a fork. */
  void checkRenewals(ClusterState state, boolean serving, Consumer<Renewal> release) {
    for (var iterator = holds.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      Hold hold = entry.getValue();
      if (entry.getKey().assignments.isWorkerInHistory(state)) {
        iterator.remove();
        release.accept(hold.renewal());
      } else if (!serving) {
        entry.setValue(new Hold(hold.renewal(), host.readNanos(), state.getSequence()));
      } else if (host.readNanos() - hold.sinceNanos() > FORK_TIMEOUT_NANOS
          && state.getSequence() > hold.sinceSequence()) {
        iterator.remove();
        refuseWorker(hold.renewal().session(), state);
      }
    }
  }

  private void refuseWorker(Session session, ClusterState state) {
    String reason =
        "the worker has followed another history than this server's; one of the two was rolled"
            + " back, or cut by `cluster recover`";
    session.reports.clear();
    session.sendMessage(
        GatewayMessage.newBuilder()
            .setRefusal(
                Refusal.newBuilder().setReason(reason).setPosition(Histories.getPosition(state))));
    if (host.readNanos() - nextIncidentNanos >= 0) {
      nextIncidentNanos = host.readNanos() + INCIDENT_INTERVAL_NANOS;
      host.reportIncident(
          Incident.Kind.HISTORY_FORKED, "worker:" + session.connection.getWorkerName(), reason);
    }
  }
}
