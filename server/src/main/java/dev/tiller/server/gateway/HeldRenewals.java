package dev.tiller.server.gateway;

import dev.tiller.core.model.HistoryPosition;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Histories;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Refusal;
import dev.tiller.server.admission.Acceptance;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The renewals of workers that have seen a position that this server's state lacks. Usually the
 * state is a few entries behind. If it still lacks the position after an entry that was proposed
 * later has applied, the history has forked.
 */
final class HeldRenewals {
  /** Most holds end before this, and need no barrier. */
  private static final long BARRIER_INTERVAL_NANOS = 200_000_000;

  private static final long INCIDENT_INTERVAL_NANOS = 60_000_000_000L;

  /** {@code position} is the renewal's own; later ones may follow the barrier. */
  private static final String FORK_REASON =
      "the worker has followed another history than this server's; one of the two was rolled"
          + " back, or cut by `cluster recover`. If this server's is the right one, restart the"
          + " worker once with --reset-history";

  private record Hold(Renewal renewal, HistoryPosition position, long sinceNanos) {}

  /** The entry {@code sequence} was proposed after {@code startNanos}. */
  private record Barrier(long startNanos, long sequence) {}

  private final GatewayHost host;
  private final Map<Session, Hold> holds = new LinkedHashMap<>();
  private long nextIncidentNanos;
  private volatile @Nullable Barrier passedBarrier;
  private volatile boolean barrierPending;

  HeldRenewals(GatewayHost host) {
    this.host = host;
    this.nextIncidentNanos = host.readNanos();
  }

  void holdRenewal(Renewal renewal, HistoryPosition position) {
    holds.put(renewal.session(), new Hold(renewal, position, host.readNanos()));
  }

  void dropRenewal(Session session) {
    if (!holds.isEmpty()) {
      holds.remove(session);
    }
  }

  /** Passes on the renewals that {@code state} has caught up with, and refuses those of a fork. */
  void checkRenewals(ClusterState state, Consumer<Renewal> release) {
    Barrier barrier = passedBarrier;
    for (var iterator = holds.values().iterator(); iterator.hasNext(); ) {
      Hold hold = iterator.next();
      if (Histories.containsPosition(state, hold.position())) {
        iterator.remove();
        release.accept(hold.renewal());
      } else if (barrier != null
          && barrier.startNanos() - hold.sinceNanos() > 0
          && state.getSequence() >= barrier.sequence()) {
        iterator.remove();
        Session session = hold.renewal().session();
        refuseWorker(session, state);
        // A forced recovery gives up earlier entries on purpose.
        if (hold.position().getSequence() >= state.getClusterInfo().getEpochSequence()) {
          reportFork(session.connection.getWorkerName());
        }
      } else if (!barrierPending && host.readNanos() - hold.sinceNanos() > BARRIER_INTERVAL_NANOS) {
        startBarrier(state);
      }
    }
  }

  private void startBarrier(ClusterState state) {
    barrierPending = true;
    long startNanos = host.readNanos();
    host.submitBatch(
        WorkerBatch.getDefaultInstance(),
        new Acceptance(state.getSequence(), startNanos),
        (sequence, _) -> {
          passedBarrier = sequence == 0 ? null : new Barrier(startNanos, sequence);
          barrierPending = false;
        });
  }

  private void refuseWorker(Session session, ClusterState state) {
    session.reports.clear();
    session.sendMessage(
        GatewayMessage.newBuilder()
            .setRefusal(
                Refusal.newBuilder()
                    .setReason(FORK_REASON)
                    .setPosition(Histories.getPosition(state))));
  }

  private void reportFork(String workerName) {
    if (host.readNanos() - nextIncidentNanos >= 0) {
      nextIncidentNanos = host.readNanos() + INCIDENT_INTERVAL_NANOS;
      host.reportIncident(Incident.Kind.HISTORY_FORKED, "worker:" + workerName, FORK_REASON);
    }
    host.reportMissingEntries(workerName);
  }
}
