package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The changes that standby connections send only if the worker has not acted on them in time. Such
 * an assignment has no launch, and the worker would request that only after a timeout. See
 * journal/deferred-standby-assignments.md.
 */
final class DeferredChanges {
  /** The change of a primary connection has been sent, and only measures the delay. */
  private record Deferral(Session session, WorkerChange change, boolean isSent, long sinceNanos) {}

  private final Queue<Deferral> deferrals = new ArrayDeque<>();
  private final StandbyDelay delay = new StandbyDelay();

  void addChange(Session session, WorkerChange change, long nowNanos) {
    if (!session.primary || change.promptTaskId() != 0) {
      deferrals.add(new Deferral(session, change, session.primary, nowNanos));
    }
  }

  /** {@code onChecked} gets each open standby session whose delay has passed. */
  void sendLateChanges(ClusterState state, long nowNanos, Consumer<Session> onChecked) {
    long delayNanos = delay.updateDelay(nowNanos);
    while (!deferrals.isEmpty() && nowNanos - deferrals.element().sinceNanos() >= delayNanos) {
      Deferral deferral = deferrals.remove();
      Session session = deferral.session();
      WorkerState worker = session.closed ? null : session.findWorker(state);
      if (worker == null || !session.assignments.isSubscribed()) {
        continue;
      }
      long taskId = deferral.change().promptTaskId();
      if (taskId != 0) {
        delay.recordStart(session.primaryServerId, WorkerProbes.isUnreported(worker, taskId));
      }
      if (!deferral.isSent()) {
        session.assignments.sendIfUnconfirmed(
            state, worker, deferral.change().old(), nowNanos - deferral.sinceNanos());
        onChecked.accept(session);
      }
    }
  }
}
