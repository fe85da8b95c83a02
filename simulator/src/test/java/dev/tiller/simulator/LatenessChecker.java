package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that no write is decided once all its attempts have expired. An entry may commit long
 * after its decision, so the proof of a late decision is an earlier write in the log that was first
 * sent after that expiry.
 */
final class LatenessChecker {
  /** The documented 4 s, on a clock that is 2% slow. */
  private static final long MAX_ACCEPTED_NANOS = 4_100 * MILLISECOND;

  /** A server that was paused for more than 1 s accepts nothing that waited meanwhile. */
  private static final long MAX_SENT_NANOS = MAX_ACCEPTED_NANOS + 1_050 * MILLISECOND;

  /** One request to one server. */
  final class Attempt {
    private final long sentNanos = events.getNowNanos();
    private long expiryNanos = sentNanos + MAX_SENT_NANOS;
    private long answerNanos = Long.MAX_VALUE;

    void recordAcceptance() {
      expiryNanos = Math.min(expiryNanos, events.getNowNanos() + MAX_ACCEPTED_NANOS);
    }

    /** A server whose clock is too fast gives up too early. */
    void recordAnswer(Server server) {
      if (!server.clock.hasRunFast()) {
        answerNanos = Math.min(answerNanos, events.getNowNanos());
      }
    }
  }

  private final EventQueue events;
  private final Map<Long, List<Attempt>> attemptsByKey = new HashMap<>();

  /** No further write of the log can have been decided before this time. */
  private long minDecisionNanos;

  LatenessChecker(EventQueue events) {
    this.events = events;
  }

  Attempt recordAttempt(long key) {
    var attempt = new Attempt();
    attemptsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(attempt);
    return attempt;
  }

  /** Takes the writes in the order of the log. */
  void checkDecision(long key) {
    List<Attempt> attempts = attemptsByKey.getOrDefault(key, List.of());
    if (attempts.isEmpty()) {
      return;
    }
    if (attempts.stream()
        .allMatch(
            attempt -> Math.min(attempt.expiryNanos, attempt.answerNanos) < minDecisionNanos)) {
      throw new Violation(
          "key=%d was decided after a write that began at %d ms, when all its attempts had expired",
          key, minDecisionNanos / MILLISECOND);
    }
    minDecisionNanos = Math.max(minDecisionNanos, attempts.getFirst().sentNanos);
  }

  /** The writes of a lost part of the history precede no others. */
  void forgetDecisions() {
    minDecisionNanos = 0;
  }

  /**
   * The history that answered {@code key} is lost. A survivor may have decided another copy of an
   * attempt, within its age limit.
   */
  void forgetAnswers(long key) {
    attemptsByKey
        .getOrDefault(key, List.of())
        .forEach(attempt -> attempt.answerNanos = Long.MAX_VALUE);
  }
}
