package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.model.RecoveryAnswer;
import dev.tiller.server.consensus.storage.Positions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The answers to one round of recovery queries, and what follows from them. */
final class RecoveryRound {
  private final int selfId;
  private final boolean isForced;
  private final Map<Integer, RecoveryAnswer> answers = new TreeMap<>();
  private LogPosition newestPosition;
  private Membership membership;
  private long highestTerm;

  /**
   * Starts from this server's own state.
   *
   * @param isForced an operator imposed {@code own}'s membership, and all its voters must answer
   */
  RecoveryRound(int selfId, RecoveryAnswer own, boolean isForced) {
    this.selfId = selfId;
    this.isForced = isForced;
    newestPosition = own.getPosition();
    membership = own.getMembership();
    highestTerm = own.getTerm();
  }

  void addAnswer(int serverId, RecoveryAnswer answer) {
    if (isForced && !answer.getMembership().equals(membership)) {
      return;
    }
    answers.put(serverId, answer);
    highestTerm = Math.max(highestTerm, answer.getTerm());
    if (Positions.isOlder(newestPosition, answer.getPosition())) {
      newestPosition = answer.getPosition();
      membership = answer.getMembership();
    }
  }

  long getHighestTerm() {
    return highestTerm;
  }

  LogPosition getNewestPosition() {
    return newestPosition;
  }

  /** Returns the membership of the newest log. */
  Membership getMembership() {
    return membership;
  }

  boolean hasAnswers() {
    return !answers.isEmpty();
  }

  /** Returns whether every quorum that includes this server has another member that answered. */
  boolean isSufficient() {
    return countMissingAnswers(membership.getVotersList()) <= 0
        && countMissingAnswers(membership.getOldVotersList()) <= 0;
  }

  /** Returns whether the leader of the highest term answered. */
  boolean includesLeader() {
    return answers.values().stream()
        .anyMatch(answer -> answer.getIsLeader() && answer.getTerm() == highestTerm);
  }

  boolean mentionsLeader() {
    return answers.values().stream().anyMatch(RecoveryAnswer::getFollowsLeader);
  }

  String describeMissingAnswers() {
    List<String> voters =
        countMissingAnswers(membership.getVotersList()) > 0
            ? membership.getVotersList()
            : membership.getOldVotersList();
    return "needs %d more of the undamaged servers %s"
        .formatted(
            countMissingAnswers(voters),
            listOtherIds(voters).stream().filter(id -> !answers.containsKey(id)).toList());
  }

  private long countMissingAnswers(List<String> voters) {
    List<Integer> otherIds = listOtherIds(voters);
    int quorum = voters.size() / 2 + 1;
    int requiredCount =
        isForced ? otherIds.size() : Math.min(otherIds.size(), voters.size() - quorum + 1);
    return requiredCount - otherIds.stream().filter(answers::containsKey).count();
  }

  private List<Integer> listOtherIds(List<String> voters) {
    return voters.stream()
        .map(voter -> RaftMembers.getServerId(PeerId.parsePeer(voter)))
        .filter(id -> id != selfId)
        .toList();
  }
}
