package dev.tiller.server.promises;

import dev.tiller.core.leases.ClearedAttestations;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Clearance;
import dev.tiller.core.model.ClearanceRound;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * The sets of attestations that this server has fixed as leader. Each status begins a round. A
 * voter's answer to one round was given after all earlier rounds began, so it counts for them too.
 */
public final class ClearanceRounds {
  /** Five seconds of statuses, which bounds the round trip to a voter. */
  private static final int MAX_ROUND_COUNT = 128;

  /** A clearance that was read after the round {@code roundId} had begun. */
  public record Answer(long roundId, Clearance clearance) {}

  private record Round(long id, long sequence, List<Attestation> attestations) {}

  private final Deque<Round> rounds = new ArrayDeque<>();
  private long lastRoundId;

  /** {@code initialRoundId} must be random, so that no answer to another process matches. */
  public ClearanceRounds(long initialRoundId) {
    this.lastRoundId = initialRoundId;
  }

  /** Returns the id of the new round. {@code sequence} is the applied one. */
  public long beginRound(long sequence, List<Attestation> attestations) {
    if (rounds.size() == MAX_ROUND_COUNT) {
      rounds.removeFirst();
    }
    rounds.add(new Round(++lastRoundId, sequence, attestations));
    return lastRoundId;
  }

  public long getLastRoundId() {
    return lastRoundId;
  }

  /**
   * Returns the newest round of each of {@code answers}, with all clearances that count for it. The
   * newest is first, and has the fewest.
   */
  public List<ClearedAttestations> listAnsweredRounds(List<Answer> answers) {
    List<ClearedAttestations> answered = new ArrayList<>();
    List<Answer> newestFirst =
        answers.stream()
            .filter(answer -> answer.roundId() <= lastRoundId)
            .sorted(Comparator.comparingLong(Answer::roundId).reversed())
            .toList();
    ClearanceRound.Builder clearances = ClearanceRound.newBuilder();
    int answerCount = 0;
    for (Round round : rounds.reversed()) {
      int previousCount = answerCount;
      while (answerCount < newestFirst.size()
          && newestFirst.get(answerCount).roundId() >= round.id()) {
        clearances.addClearances(newestFirst.get(answerCount++).clearance());
      }
      if (answerCount > previousCount) {
        answered.add(
            new ClearedAttestations(
                round.attestations(), clearances.setSequence(round.sequence()).build()));
      }
    }
    return answered;
  }
}
