package dev.tiller.core.placement.search;

import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pushes evaluations to caught-up servers, against credits, until one answers. A server that does
 * not answer in time is backed off; the job never is. This server takes whatever no other can.
 */
public final class EvaluationDispatcher {
  /** For a plan, or for the notice that it is deferred. */
  private static final long TIMEOUT_NANOS = 30_000_000;

  /** Deferred evaluations wait while their server keeps finishing others. */
  private static final long PROGRESS_TIMEOUT_NANOS = 250_000_000;

  private static final long DEFERRED_TIMEOUT_NANOS = 10_000_000_000L;
  private static final long MIN_BACKOFF_NANOS = 100_000_000;
  private static final long MAX_BACKOFF_NANOS = 2_000_000_000;
  private static final int CREDITS_PER_SERVER = 256;
  private static final int MAX_SKIPPED_TURN_COUNT = 16;
  private static final int MAX_EXPIRIES_PER_SERVER_AND_TICK = 256;

  /** An evaluation that awaits its plan. It keeps its id when it moves, so a late plan counts. */
  private static final class Outstanding {
    final Evaluation evaluation;
    final Consumer<Plan> onPlan;
    Server server;
    long sinceNanos;
    boolean hasMoved;

    Outstanding(Evaluation evaluation, Consumer<Plan> onPlan, Server server) {
      this.evaluation = evaluation;
      this.onPlan = onPlan;
      this.server = server;
    }
  }

  private static final class Server {
    final List<Evaluation> unsent = new ArrayList<>();
    final SequencedSet<Outstanding> unanswered = new LinkedHashSet<>();
    final SequencedSet<Outstanding> deferred = new LinkedHashSet<>();
    // The turns that it skips, because it has made as many early plans.
    int skippedTurnCount;
    long progressNanos;
    long backoffNanos;
    long timeoutNanos;
    // The evaluations that it got until then are lost.
    long disconnectionNanos = Long.MIN_VALUE;
  }

  private final ProposedState proposed;
  private final PlannerPool pool;
  private final ControllerCounters counters;
  private final Map<Integer, Server> servers = new TreeMap<>();
  private final Long2ObjectMap<Outstanding> outstandingById = new Long2ObjectOpenHashMap<>();
  private @Nullable List<Integer> caughtUpServerIds;
  private long lastId;
  private int turn;

  public EvaluationDispatcher(
      ProposedState proposed, PlannerPool pool, ControllerCounters counters) {
    this.proposed = proposed;
    this.pool = pool;
    this.counters = counters;
  }

  public int size() {
    return outstandingById.size();
  }

  /**
   * Returns the evaluation's id, which is not 0.
   *
   * @param prefersLocal saves a round trip, for a job that has already spent one
   */
  long dispatchEvaluation(
      Evaluation.Builder evaluation, boolean prefersLocal, Consumer<Plan> onPlan) {
    Server server = chooseServer(prefersLocal);
    Outstanding outstanding = new Outstanding(evaluation.setId(++lastId).build(), onPlan, server);
    outstandingById.put(lastId, outstanding);
    assignEvaluation(outstanding, server);
    return lastId;
  }

  /** Returns an id for an evaluation that needs no planner. */
  long createEvaluationId() {
    return ++lastId;
  }

  /**
   * Counts an early plan of {@code serverId} as its turn, which keeps the servers' shares equal.
   */
  public void recordEarlyPlan(int serverId) {
    Server server = getServer(serverId);
    server.skippedTurnCount = Math.min(server.skippedTurnCount + 1, MAX_SKIPPED_TURN_COUNT);
  }

  private Server chooseServer(boolean prefersLocal) {
    if (caughtUpServerIds == null) {
      caughtUpServerIds = pool.getCaughtUpServerIds();
    }
    Server local = getServer(caughtUpServerIds.getFirst());
    if (prefersLocal && isAvailable(local)) {
      return local;
    }
    for (int attempt = 0; attempt < caughtUpServerIds.size(); attempt++) {
      turn = (turn + 1) % caughtUpServerIds.size();
      Server server = getServer(caughtUpServerIds.get(turn));
      if (server.skippedTurnCount > 0 && isAvailable(local)) {
        server.skippedTurnCount--;
      } else if (isAvailable(server)) {
        return server;
      }
    }
    return local;
  }

  private boolean isAvailable(Server server) {
    return server.unanswered.size() < CREDITS_PER_SERVER
        && (server.backoffNanos == 0
            || proposed.getNowNanos() - server.timeoutNanos >= server.backoffNanos);
  }

  private void assignEvaluation(Outstanding outstanding, Server server) {
    outstanding.server = server;
    outstanding.sinceNanos = proposed.getNowNanos();
    server.unanswered.add(outstanding);
    server.unsent.add(outstanding.evaluation);
  }

  /** Sends what was dispatched since the last call, in one message for each server. */
  public void flush() {
    caughtUpServerIds = null;
    servers.forEach((serverId, server) -> {
      if (!server.unsent.isEmpty()) {
        List<Evaluation> evaluations = List.copyOf(server.unsent);
        server.unsent.clear();
        pool.sendEvaluations(serverId, evaluations);
      }
    });
  }

  /** Ignores an id that is not outstanding. */
  void cancelEvaluation(long evaluationId) {
    Outstanding outstanding = outstandingById.remove(evaluationId);
    if (outstanding != null && !outstanding.server.unanswered.remove(outstanding)) {
      outstanding.server.deferred.remove(outstanding);
    }
  }

  /** Passes {@code plan} to the one who asked for it, unless it is repeated or was cancelled. */
  public void acceptPlan(Plan plan) {
    Outstanding outstanding = outstandingById.get(plan.getEvaluationId());
    if (outstanding == null) {
      return;
    }
    Server server = outstanding.server;
    if (!plan.getDeferred()) {
      if (server.deferred.contains(outstanding)) {
        server.progressNanos = proposed.getNowNanos();
      }
      if (!outstanding.hasMoved) {
        server.backoffNanos = 0;
      }
      cancelEvaluation(plan.getEvaluationId());
      outstanding.onPlan.accept(plan);
    } else if (server.unanswered.remove(outstanding)) {
      if (server.deferred.isEmpty()) {
        server.progressNanos = proposed.getNowNanos();
      }
      outstanding.sinceNanos = proposed.getNowNanos();
      server.deferred.add(outstanding);
    }
  }

  /** Moves the evaluations that have timed out to other servers. */
  public void expireEvaluations() {
    for (Server server : List.copyOf(servers.values())) {
      expireEvaluations(server, server.unanswered, TIMEOUT_NANOS);
      boolean stalled = proposed.getNowNanos() - server.progressNanos >= PROGRESS_TIMEOUT_NANOS;
      expireEvaluations(
          server, server.deferred, stalled ? PROGRESS_TIMEOUT_NANOS : DEFERRED_TIMEOUT_NANOS);
    }
  }

  private void expireEvaluations(
      Server server, SequencedSet<Outstanding> evaluations, long timeoutNanos) {
    long nowNanos = proposed.getNowNanos();
    for (int count = Math.min(evaluations.size(), MAX_EXPIRIES_PER_SERVER_AND_TICK);
        count > 0;
        count--) {
      Outstanding oldest = evaluations.getFirst();
      boolean isLost = oldest.sinceNanos <= server.disconnectionNanos;
      if (!isLost && nowNanos - oldest.sinceNanos < timeoutNanos) {
        return;
      }
      if (server.backoffNanos == 0 || oldest.sinceNanos - server.timeoutNanos > 0) {
        server.backoffNanos =
            Math.clamp(2 * server.backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        server.timeoutNanos = nowNanos;
      }
      evaluations.removeFirst();
      proposed.addWork(10);
      Server target = chooseServer(/* prefersLocal= */ true);
      counters.evaluationTimeouts.add(isLost ? 0 : 1);
      oldest.hasMoved = true;
      if (target == server && timeoutNanos == TIMEOUT_NANOS) {
        // A copy would only wait behind the first in the same queue.
        oldest.sinceNanos = nowNanos;
        server.deferred.add(oldest);
      } else {
        counters.repeatedEvaluations.increment();
        assignEvaluation(oldest, target);
      }
    }
  }

  /** Moves the evaluations of {@code serverId} to other servers without waiting for a timeout. */
  public void abandonEvaluations(int serverId) {
    getServer(serverId).disconnectionNanos = proposed.getNowNanos();
    expireEvaluations();
  }

  private Server getServer(int serverId) {
    return servers.computeIfAbsent(serverId, _ -> new Server());
  }
}
