package dev.tiller.server.gateway;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes that standby connections send only if the worker has not acted on them in time. Such
 * an assignment has no launch, and the worker would request that only after a timeout. See
 * journal/deferred-standby-assignments.md.
 */
final class DeferredChanges {
  /** With a tick, this is the least timeout after which a worker requests a launch. */
  private static final long DELAY_NANOS = 40_000_000;

  private record Deferral(Session session, @Nullable WorkerState old, long sinceNanos) {}

  private final Queue<Deferral> deferrals = new ArrayDeque<>();

  void deferChange(Session session, WorkerChange change, long nowNanos) {
    deferrals.add(new Deferral(session, change.old(), nowNanos));
  }

  /** {@code onChecked} gets each open session whose delay has passed. */
  void sendLateChanges(ClusterState state, long nowNanos, Consumer<Session> onChecked) {
    while (!deferrals.isEmpty() && nowNanos - deferrals.element().sinceNanos() >= DELAY_NANOS) {
      Deferral deferral = deferrals.remove();
      Session session = deferral.session();
      WorkerState worker = session.closed ? null : session.findWorker(state);
      if (worker != null && session.assignments.isSubscribed()) {
        session.assignments.sendIfUnconfirmed(
            state, worker, deferral.old(), nowNanos - deferral.sinceNanos());
        onChecked.accept(session);
      }
    }
  }
}
