package dev.tiller.raft;

import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RecoveryAnswer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The latest answer of each server to this server's recovery queries, and what they establish. */
final class RecoveryAnswers {
  private static final int MAX_ANSWER_COUNT = 256;

  /** The answer of {@code sender}, which was in {@code term}. */
  record Answer(Peer sender, long term, RecoveryAnswer body) {
    Position getLastPosition() {
      return body.getLastPosition();
    }

    boolean isUndamaged() {
      return !body.getIsFounding() && !body.getIsDamaged();
    }

    /** Returns whether the position covers every entry that the sender has helped to commit. */
    boolean isVerified() {
      return isUndamaged() && !body.getIsUnverified();
    }

    /** A damaged sender can report a position of a later term than its own. */
    long getHighestTerm() {
      return Math.max(term, getLastPosition().getTerm());
    }
  }

  /** A set of voters from which {@code missingCount} more answers are required. */
  record Shortfall(List<Peer> voters, int missingCount) {}

  private final Node node;
  private final boolean isDamaged;
  private final List<Answer> answers = new ArrayList<>();

  RecoveryAnswers(Node node, boolean isDamaged) {
    this.node = node;
    this.isDamaged = isDamaged;
  }

  void addAnswer(Answer answer) {
    answers.removeIf(earlier -> Memberships.isSameServer(earlier.sender(), answer.sender()));
    if (answers.size() < MAX_ANSWER_COUNT) {
      answers.add(answer);
    }
  }

  List<Answer> listAll() {
    return answers;
  }

  /** Returns the answers of the servers that are not known to lack what they have acknowledged. */
  List<Answer> listUndamaged() {
    return answers.stream().filter(Answer::isUndamaged).toList();
  }

  /**
   * Returns the shortest sufficient prefix of {@code candidates} in {@code order}. Any sufficient
   * subset would do, so no single server's higher term or position needs to be reached.
   */
  Optional<List<Answer>> findLeastSubset(List<Answer> candidates, Comparator<Answer> order) {
    List<Answer> sorted = candidates.stream().sorted(order).toList();
    for (int count = 0; count <= sorted.size(); count++) {
      if (findShortfall(sorted.subList(0, count)).isEmpty()) {
        return Optional.of(sorted.subList(0, count));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns nothing if, for each membership that can matter, {@code subset} has a verified member
   * of every quorum, or all other voters with enough undamaged ones among them.
   */
  Optional<Shortfall> findShortfall(List<Answer> subset) {
    List<Membership> memberships = listMemberships(subset);
    if (memberships.isEmpty()) {
      return Optional.of(new Shortfall(List.of(), 1));
    }
    for (Membership membership : memberships) {
      // The old voters of a joint membership are the voters of the committed one.
      List<Peer> voters = membership.getVotersList();
      int requiredCount = isTrustedSoleVoter(voters) ? 0 : voters.size() - voters.size() / 2;
      int verifiedCount = countVoters(voters, subset, Answer::isVerified);
      if (verifiedCount >= requiredCount) {
        continue;
      }
      // Any unverified disk may be an old copy, so any silent voter may hold the last of an entry.
      int silentCount = (int) voters.stream().filter(voter -> isSilent(voter, subset)).count();
      int undamagedCount = countVoters(voters, subset, Answer::isUndamaged);
      boolean countsSelf =
          !isDamaged && voters.size() > 1 && Memberships.containsServer(voters, node.getSelf());
      int missingCount =
          Math.max(silentCount, (countsSelf ? voters.size() / 2 : requiredCount) - undamagedCount);
      if (missingCount > 0) {
        return Optional.of(
            new Shortfall(voters, Math.min(missingCount, requiredCount - verifiedCount)));
      }
    }
    return Optional.empty();
  }

  private static int countVoters(List<Peer> voters, List<Answer> subset, Predicate<Answer> filter) {
    List<Peer> senders = subset.stream().filter(filter).map(Answer::sender).toList();
    return (int)
        voters.stream().filter(voter -> Memberships.containsServer(senders, voter)).count();
  }

  /** A voter whose directory has been replaced holds nothing, like one with an empty disk. */
  private boolean isSilent(Peer voter, List<Answer> subset) {
    return !voter.getAddress().equals(node.getSelf().getAddress())
        && subset.stream().noneMatch(answer -> Memberships.isSameServer(answer.sender(), voter))
        && answers.stream()
            .map(Answer::sender)
            .noneMatch(sender ->
                sender.getAddress().equals(voter.getAddress())
                    && !Memberships.isSameServer(sender, voter));
  }

  /**
   * A sole voter has no one to ask. That is acceptable only if its files show no damage, and if
   * they too name it as the sole voter: otherwise they may be older than what it committed alone.
   */
  private boolean isTrustedSoleVoter(List<Peer> voters) {
    return !isDamaged
        && voters.size() == 1
        && node.isSelf(voters.getFirst())
        && node.listMemberships().stream().anyMatch(own -> own.getVotersList().equals(voters));
  }

  /**
   * Returns the newest committed membership that {@code subset} or this server names, and then
   * every later membership.
   */
  List<Membership> listMemberships(List<Answer> subset) {
    List<List<Membership>> histories =
        Stream.concat(
                Stream.of(
                    node.isAwaitingSurvivors() ? List.<Membership>of() : node.listMemberships()),
                subset.stream().map(answer -> answer.body().getMembershipsList()))
            .filter(history -> !history.isEmpty())
            .toList();
    if (histories.isEmpty()) {
      return List.of();
    }
    Membership committed =
        histories.stream()
            .map(List::getFirst)
            .max(Comparator.comparing(Membership::getPosition, Positions.ORDER))
            .orElseThrow();
    Stream<Membership> later =
        histories.stream()
            .flatMap(List::stream)
            .filter(other -> Positions.isOlder(committed.getPosition(), other.getPosition()));
    return Stream.concat(Stream.of(committed), later).distinct().toList();
  }
}
