package dev.tiller.server.leader;

import dev.tiller.core.model.Evaluation;
import dev.tiller.core.placement.search.PlannerPool;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.health.PeerTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The lag gate: a server gets evaluations only if it has applied what the leader had just now. */
final class CaughtUpPlanners implements PlannerPool {
  private static final long MAX_LAG_NANOS = 20_000_000;

  private record Applied(long sequence, long nanos) {}

  private final NodeContext context;
  private final PeerTable peers;
  private final long term;
  private final Runnable onResult;
  private final ArrayDeque<Applied> recentlyApplied = new ArrayDeque<>();
  private long requiredSequence;

  /** {@code onResult} runs after each result of {@link #runLocally}. */
  CaughtUpPlanners(
      NodeContext context, PeerTable peers, long term, long appliedSequence, Runnable onResult) {
    this.onResult = onResult;
    this.context = context;
    this.peers = peers;
    this.term = term;
    this.requiredSequence = appliedSequence;
  }

  void recordAppliedSequence(long sequence, long nowNanos) {
    recentlyApplied.add(new Applied(sequence, nowNanos));
    advanceRequiredSequence(nowNanos);
  }

  private void advanceRequiredSequence(long nowNanos) {
    while (!recentlyApplied.isEmpty()
        && nowNanos - recentlyApplied.element().nanos() > MAX_LAG_NANOS) {
      requiredSequence = recentlyApplied.remove().sequence();
    }
  }

  @Override
  public List<Integer> getCaughtUpServerIds() {
    long nowNanos = context.readNanos();
    advanceRequiredSequence(nowNanos);
    List<Integer> serverIds = new ArrayList<>();
    serverIds.add(context.serverId());
    for (PeerTable.Peer peer : peers.getPeers()) {
      if (peer.isServing()
          && !peers.isSuspected(peer)
          && peer.head.getSequence() >= requiredSequence) {
        serverIds.add(peer.id);
      }
    }
    return serverIds;
  }

  @Override
  public void sendEvaluations(int serverId, List<Evaluation> evaluations) {
    context.sendMessage(
        serverId,
        PeerMessage.newBuilder()
            .setEvaluations(Evaluations.newBuilder().setTerm(term).addAllEvaluations(evaluations)));
  }

  @Override
  public <T> void runLocally(Supplier<T> task, Consumer<T> onDone) {
    context
        .environment()
        .getExecutor(Component.MATCHER)
        .execute(() -> {
          T result = task.get();
          context.runOnReplica(() -> {
            onDone.accept(result);
            onResult.run();
          });
        });
  }
}
