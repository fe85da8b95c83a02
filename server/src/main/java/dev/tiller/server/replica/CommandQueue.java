package dev.tiller.server.replica;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tiller.core.controller.CommandConditions;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.ForwardedCommand;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The commands that wait for the controller. One that its server sends again is queued once. One
 * that arrives before its predecessor waits briefly for it.
 */
final class CommandQueue {
  private static final int MAX_SIZE = 16_384;

  /** A server sends a command again each second while it still waits for the answer. */
  private static final long ABANDONED_NANOS = 2_500_000_000L;

  private static final long PREDECESSOR_TIMEOUT_NANOS = 500_000_000;

  record Queued(int originId, ForwardedCommand message, long receivedNanos) {}

  private record Deferred(Queued queued, long deadlineNanos) {}

  private final SequencedMap<Long, Queued> queuedById = new LinkedHashMap<>();
  // Its values are in the order of their deadlines.
  private final ListMultimap<IdempotencyKey, Deferred> deferredByPredecessor =
      LinkedListMultimap.create();

  void addCommand(int originId, ForwardedCommand message, long nowNanos) {
    if (queuedById.size() + deferredByPredecessor.size() < MAX_SIZE) {
      queuedById.put(message.getRequestId(), new Queued(originId, message, nowNanos));
    }
  }

  /** Returns whether no command is ready. */
  boolean isEmpty() {
    return queuedById.isEmpty();
  }

  /** Returns the next command, which the caller must decide on {@code state} at once. */
  @Nullable Queued pollCommand(ClusterState state, long nowNanos) {
    Queued next = pollExpired(nowNanos);
    next = next == null ? pollReady(state, nowNanos) : next;
    if (next != null && !deferredByPredecessor.isEmpty()) {
      IdempotencyKey key = next.message().getCommand().getIdempotencyKey();
      for (Deferred successor : deferredByPredecessor.removeAll(key)) {
        queuedById.putFirst(successor.queued().message().getRequestId(), successor.queued());
      }
    }
    return next;
  }

  private @Nullable Queued pollExpired(long nowNanos) {
    if (deferredByPredecessor.isEmpty()) {
      return null;
    }
    Iterator<Deferred> deferred = deferredByPredecessor.values().iterator();
    Deferred oldest = deferred.next();
    if (nowNanos - oldest.deadlineNanos() < 0) {
      return null;
    }
    deferred.remove();
    return oldest.queued();
  }

  /** Skips the commands whose server has stopped asking for them. */
  private @Nullable Queued pollReady(ClusterState state, long nowNanos) {
    while (!queuedById.isEmpty()) {
      Queued first = queuedById.pollFirstEntry().getValue();
      Command command = first.message().getCommand();
      if (nowNanos - first.receivedNanos() >= ABANDONED_NANOS) {
        continue;
      }
      if (!CommandConditions.awaitsPredecessor(state, command)) {
        return first;
      }
      deferredByPredecessor.put(
          command.getPredecessorKey(), new Deferred(first, nowNanos + PREDECESSOR_TIMEOUT_NANOS));
    }
    return null;
  }
}
