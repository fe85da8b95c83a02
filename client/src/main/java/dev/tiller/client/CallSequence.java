package dev.tiller.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The unfinished changes of one job, oldest first. Each names the one before it, and the cluster
 * checks that order; see journal/ordered-changes.md. Confined to the thread of its dispatcher.
 */
final class CallSequence {
  /** The calls that wait for a predecessor must not fill a server's limit of pending writes. */
  private static final int MAX_SENT_CALLS = 128;

  final String orderingKey;
  private final ArrayDeque<Call> calls = new ArrayDeque<>(2);
  private boolean sending;

  CallSequence(String orderingKey) {
    this.orderingKey = orderingKey;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  boolean isFirst(Call call) {
    return call.equals(calls.peekFirst());
  }

  void addCall(Call call) {
    call.sequence = this;
    calls.add(call);
    if (calls.size() <= MAX_SENT_CALLS) {
      sendReadyCalls();
    }
  }

  void removeCall(Call call, boolean outcomeUnknown) {
    List<Call> successors = new ArrayList<>();
    if (outcomeUnknown) {
      calls.reversed().stream().takeWhile(other -> !other.equals(call)).forEach(successors::add);
    }
    // Newest first, and while `call` still precedes them, so that none is sent meanwhile.
    successors.forEach(Call::markBehindUnknownOutcome);
    if (call.equals(calls.peekLast())) {
      calls.removeLast();
    } else {
      calls.remove(call);
      sendReadyCalls();
    }
  }

  /** Sends the first call if it has not been sent, and each later one after its predecessor. */
  void sendReadyCalls() {
    if (sending) {
      return;
    }
    sending = true;
    Call predecessor = null;
    int count = 0;
    for (Call call : calls) {
      if (predecessor == null && !call.isReleased()) {
        call.release(null);
      } else if (count >= MAX_SENT_CALLS
          || (predecessor != null && !call.followCall(predecessor))) {
        break;
      }
      predecessor = call;
      count++;
    }
    sending = false;
  }
}
