package dev.tiller.client;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished changes of one job, oldest first, or one unordered request. Each change names the
 * one before it, and the cluster checks that order; see journal/ordered-changes.md.
 */
final class CallSequence {
  final @Nullable String orderingKey;

  /** The server that answered last, to which the first call is resent if it loses its own. */
  @Nullable ServerRoute answeredRoute;

  private final ArrayDeque<Call> calls = new ArrayDeque<>(2);

  /** Since when the first call has had no unanswered predecessor. */
  private long firstSinceNanos;

  CallSequence(@Nullable String orderingKey) {
    this.orderingKey = orderingKey;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  int size() {
    return calls.size();
  }

  boolean isFirst(Call call) {
    return call.equals(calls.peekFirst());
  }

  long getFirstSinceNanos() {
    return firstSinceNanos;
  }

  void addCall(Call call) {
    calls.add(call);
    if (calls.size() <= call.flow.getPipelineDepth()) {
      sendReadyCalls();
    }
  }

  /** Sends nothing: call {@link #sendReadyCalls} afterwards. */
  void removeCall(Call call, boolean outcomeUnknown, long nowNanos) {
    List<Call> successors =
        outcomeUnknown
            ? calls.reversed().stream().takeWhile(other -> !other.equals(call)).toList()
            : List.of();
    // Newest first, and while `call` still precedes them, so that none is sent meanwhile.
    successors.forEach(Call::markBehindUnknownOutcome);
    if (isFirst(call)) {
      firstSinceNanos = nowNanos;
    }
    if (call.equals(calls.peekLast())) {
      calls.removeLast();
    } else {
      calls.remove(call);
    }
  }

  /**
   * Sends the calls that have no live attempt, in order, until one has to wait. Each goes to its
   * predecessor's server, so that the two arrive in order.
   */
  void sendReadyCalls() {
    sendReadyCalls(null);
  }

  /** {@code admitted} has left the window's queue, and does not enter it again. */
  void sendReadyCalls(@Nullable Call admitted) {
    Call predecessor = null;
    int count = 0;
    for (Call call : calls) {
      if (count++ >= call.flow.getPipelineDepth()
          || (call.findLiveRoute() == null && !call.trySend(predecessor, call.equals(admitted)))) {
        return;
      }
      predecessor = call;
    }
  }

  /** Returns true if a later call is in flight, which the cluster defers until {@code call}. */
  boolean hasSuccessorInFlight(Call call) {
    boolean later = false;
    int count = 0;
    for (Call other : calls) {
      if (later && other.isInFlight()) {
        return true;
      } else if (++count == RequestFlow.MAX_PIPELINE_DEPTH) {
        break;
      }
      later |= other.equals(call);
    }
    return false;
  }

  /** Makes the calls that are in flight on {@code route} follow the first call to its server. */
  void abandonRoute(ServerRoute route) {
    calls.stream()
        .limit(RequestFlow.MAX_PIPELINE_DEPTH)
        .forEach(call -> call.abandonAttempt(route));
  }
}
