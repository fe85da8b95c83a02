package dev.tiller.raft;

import dev.tiller.raft.RaftStatus.RecoveryStage;
import dev.tiller.raft.RaftStatus.RecoveryStatus;
import dev.tiller.raft.RecoveryAnswers.Answer;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.LogLineage;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.RaftMessage;
import dev.tiller.raft.model.RecoveryAnswer;
import dev.tiller.raft.model.RecoveryQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Establishes from the other servers two bounds on what this server may have promised and lost: the
 * <i>term bound</i>, up to which it may have voted or acknowledged, and the <i>floor</i>, which
 * covers every entry that its acknowledgements can commit. Until it has both, it neither votes nor
 * acknowledges. Recovery is complete once its durable log reaches the floor.
 *
 * <p>Neither bound is stored. docs/storage.md has the rules, and RecoveryModel checks them.
 */
final class Recovery {
  private static final int MAX_CONTACT_COUNT = 64;
  private static final long NO_TERM_BOUND = -1;

  private final Node node;
  private final DiskStatus diskStatus;
  private final RecoveryAnswers answers;
  private final Set<Peer> contacts = new LinkedHashSet<>();
  private long termBound = NO_TERM_BOUND;
  private @Nullable Position floor;
  private List<Answer> floorAnswers = List.of();
  private long nextQueryMillis;
  private long leaderKnownUntilMillis;

  Recovery(Node node, DiskStatus diskStatus, List<Peer> contacts) {
    this.node = node;
    this.diskStatus = diskStatus;
    answers = new RecoveryAnswers(node, diskStatus != DiskStatus.UNVERIFIED);
    contacts.forEach(this::addContact);
  }

  DiskStatus getDiskStatus() {
    return diskStatus;
  }

  /** Returns null while this server must neither vote nor acknowledge. */
  @Nullable Position getFloor() {
    return floor;
  }

  /**
   * Returns the memberships that a log at the floor might name. A later one must not be reported
   * with the floor: it would excuse the receiver from asking the voters who hold the entries in
   * between.
   */
  List<Membership> listMemberships() {
    return answers.listMemberships(floorAnswers);
  }

  long getTermBound() {
    return termBound;
  }

  void copyBounds(Recovery earlier) {
    if (floor == null && earlier.floor != null) {
      termBound = earlier.termBound;
      lowerFloor(earlier.floor, earlier.floorAnswers);
    }
  }

  /** Returns whether this server holds nothing of any history, so that it may join any epoch. */
  boolean isBlank() {
    return diskStatus != DiskStatus.UNVERIFIED && isPristine(node.getLog().getLastPosition());
  }

  boolean hasReachedFloor() {
    EntryLog log = node.getLog();
    return floor != null && !Positions.isOlder(log.getPosition(log.getDurableIndex()), floor);
  }

  /** The configured servers may all have been removed, so any sender is worth asking. */
  void addContact(Peer peer) {
    contacts.add(peer.toBuilder().clearIncarnation().build());
    if (contacts.size() > MAX_CONTACT_COUNT) {
      contacts.remove(contacts.iterator().next());
    }
  }

  void handleAnswer(RaftMessage message) {
    RecoveryAnswer body = message.getRecoveryAnswer();
    if (body.getBootId() != node.getBootId()) {
      return;
    }
    answers.addAnswer(new Answer(message.getFrom(), message.getTerm(), body));
    evaluateAnswers();
    if (body.getHasLeader() && message.getTerm() >= termBound) {
      leaderKnownUntilMillis = node.getMillis() + node.getTiming().getMinElectionTimeoutMillis();
    }
  }

  /** Later answers can lower the floor, which frees it from a server that has since failed. */
  void evaluateAnswers() {
    if (isFoundingPossible()) {
      // No leader has existed, but this server may have voted.
      boundByAll(answers.listAll(), Positions.ZERO);
    } else if (isForced()) {
      List<Answer> survivors = listSurvivorAnswers();
      if (findSurvivorProblem(survivors) == null) {
        resolveSurvivors(survivors);
        boundByAll(
            survivors,
            survivors.stream()
                .map(answer -> answer.body().getLastPosition())
                .reduce(Positions.ZERO, Positions::selectNewer));
      }
    } else {
      boundByQuorums(answers.listAll());
    }
  }

  void sendQueries() {
    if (node.getMillis() < nextQueryMillis) {
      return;
    }
    nextQueryMillis = node.getMillis() + node.getTiming().heartbeatMillis();
    RecoveryQuery.Builder query =
        RecoveryQuery.newBuilder()
            .setBootId(node.getBootId())
            .setAcceptsDamagedAnswer(true)
            .setRequiredTerm(mustAdvanceTerm() ? termBound + 1 : 0);
    for (Peer target : listTargets()) {
      RaftMessage.Builder message = node.createMessage(target).setRecoveryQuery(query);
      node.sendMessage(isBlank() ? message.clearEpoch() : message);
    }
  }

  RecoveryStatus describeProgress() {
    if (floor != null) {
      return new RecoveryStatus(diskStatus, RecoveryStage.LOG, 0, List.of());
    }
    RecoveryStatus survivorProblem = isForced() ? findSurvivorProblem(listSurvivorAnswers()) : null;
    if (survivorProblem != null) {
      return survivorProblem;
    }
    if (isPristineFounder()) {
      return describeSilentVoters(RecoveryStage.FOUNDERS);
    }
    RecoveryAnswers.Shortfall shortfall = answers.findShortfall(answers.listAll()).orElse(null);
    if (shortfall == null) {
      return new RecoveryStatus(diskStatus, RecoveryStage.LOG, 0, List.of());
    }
    List<Integer> silentIds = listSilentIds(shortfall.voters());
    RecoveryStage stage = RecoveryStage.ANSWERS;
    if (shortfall.voters().isEmpty()) {
      stage = RecoveryStage.MEMBERSHIP;
    } else if (shortfall.voters().stream()
        .allMatch(voter -> voter.getId() == node.getSelf().getId())) {
      stage = RecoveryStage.OPERATOR;
    }
    return new RecoveryStatus(diskStatus, stage, shortfall.missingCount(), silentIds);
  }

  /**
   * A leader's own answer gives a floor without an election. Like a pre-vote, this asks for a later
   * term only once enough voters have lost the leader, because silence may be this server's fault.
   */
  private boolean mustAdvanceTerm() {
    List<Answer> leaderless =
        answers.listAll().stream()
            .filter(answer -> !answer.body().getHasLeader() || answer.term() != termBound)
            .toList();
    return termBound != NO_TERM_BOUND
        && node.getMillis() >= leaderKnownUntilMillis
        && !isForced()
        && answers.findShortfall(leaderless).isEmpty();
  }

  private void boundByQuorums(List<Answer> all) {
    if (termBound == NO_TERM_BOUND) {
      termBound =
          answers
              .findLeastSubset(all, Comparator.comparingLong(Answer::getHighestTerm))
              .map(subset -> subset.isEmpty() ? 0 : subset.getLast().getHighestTerm())
              .orElse(NO_TERM_BOUND);
      if (termBound == NO_TERM_BOUND) {
        return;
      }
      boolean isLeaderKnown =
          all.stream()
              .anyMatch(answer -> answer.body().getHasLeader() && answer.term() >= termBound);
      if (!isLeaderKnown) {
        leaderKnownUntilMillis = 0;
        nextQueryMillis = 0;
      }
    }
    // A leader that answers has discarded this server's earlier acknowledgements.
    for (Answer answer : all) {
      if (answer.body().hasLeaderFloor() && answer.term() >= termBound) {
        lowerFloor(answer.body().getLeaderFloor(), List.of(answer));
      }
    }
    // Any other leader cannot complete a quorum once these servers have left its term.
    List<Answer> advanced = all.stream().filter(answer -> answer.term() > termBound).toList();
    answers
        .findLeastSubset(advanced, Comparator.comparing(Answer::getLastPosition, Positions.ORDER))
        .ifPresent(subset ->
            lowerFloor(
                subset.isEmpty() ? Positions.ZERO : subset.getLast().getLastPosition(), subset));
  }

  private void boundByAll(List<Answer> all, Position bound) {
    if (floor == null) {
      termBound = all.stream().mapToLong(Answer::term).reduce(node.getTerm(), Math::max);
    }
    lowerFloor(bound, all);
  }

  private void lowerFloor(Position bound, List<Answer> evidence) {
    if (floor == null || Positions.isOlder(bound, floor)) {
      floor = bound;
      floorAnswers = List.copyOf(evidence);
    }
  }

  private boolean isPristineFounder() {
    return diskStatus == DiskStatus.FOUNDING
        && isBlank()
        && node.getCommittedMembership().getVotersCount() > 0
        && answers.listAll().stream()
            .allMatch(answer -> isPristine(answer.body().getLastPosition()));
  }

  private boolean isFoundingPossible() {
    List<Peer> senders =
        answers.listAll().stream()
            .filter(answer -> !answer.body().getIsDamaged())
            .map(Answer::sender)
            .toList();
    return isPristineFounder()
        && node.getCommittedMembership().getVotersList().stream()
            .allMatch(voter -> node.isSelf(voter) || Memberships.containsServer(senders, voter));
  }

  /** Until this log has the epoch's first entry, any survivor may hold entries that it lacks. */
  private boolean isForced() {
    Membership committed = node.getCommittedMembership();
    return committed.getVotersCount() > 0
        && committed.equals(node.getHardState().getForcedMembership())
        && !node.getMembership().hasPosition()
        && diskStatus == DiskStatus.UNVERIFIED
        && answers.listAll().stream()
            .flatMap(answer -> answer.body().getMembershipsList().stream().limit(1))
            .noneMatch(Membership::hasPosition);
  }

  private List<Answer> listSurvivorAnswers() {
    List<Answer> survivors = new ArrayList<>();
    for (Peer survivor : node.getCommittedMembership().getVotersList()) {
      answers.listUndamaged().stream()
          .filter(answer -> answer.sender().getId() == survivor.getId())
          .reduce((_, later) -> later)
          .ifPresent(survivors::add);
    }
    return survivors;
  }

  /**
   * Returns null if the epoch can begin with the newest log of this server and {@code survivors}.
   */
  private @Nullable RecoveryStatus findSurvivorProblem(List<Answer> survivors) {
    if (survivors.size() != node.getCommittedMembership().getVotersCount() - 1) {
      return describeSilentVoters(RecoveryStage.SURVIVORS);
    }
    if (node.getLog().getLastIndex() == 0
        && survivors.stream().allMatch(answer -> answer.getLastPosition().getIndex() == 0)) {
      return new RecoveryStatus(diskStatus, RecoveryStage.STATE, 0, List.of());
    }
    Map<Integer, LogLineage> lineagesById = new TreeMap<>();
    LogLineage ownLineage = Lineages.describeLog(node);
    if (ownLineage != null) {
      lineagesById.put(node.getSelf().getId(), ownLineage);
    }
    survivors.stream()
        .filter(answer -> answer.body().hasLineage())
        .forEach(answer -> lineagesById.put(answer.sender().getId(), answer.body().getLineage()));
    List<Integer> divergedIds = new ArrayList<>();
    lineagesById.forEach((id, lineage) -> {
      if (!lineagesById.values().stream()
          .allMatch(other -> Lineages.areComparable(lineage, other))) {
        divergedIds.add(id);
      }
    });
    return divergedIds.isEmpty()
        ? null
        : new RecoveryStatus(diskStatus, RecoveryStage.COMMON_HISTORY, 0, divergedIds);
  }

  private RecoveryStatus describeSilentVoters(RecoveryStage stage) {
    List<Integer> silentIds = listSilentIds(node.getCommittedMembership().getVotersList());
    return new RecoveryStatus(diskStatus, stage, silentIds.size(), silentIds);
  }

  /** The survivors' own answers give their incarnations, which an old log may not know. */
  private void resolveSurvivors(List<Answer> survivors) {
    if (node.isAwaitingSurvivors()) {
      HardState.Builder state = node.getHardState().toBuilder();
      state
          .getForcedMembershipBuilder()
          .clearVoters()
          .addAllVoters(
              Stream.concat(survivors.stream().map(Answer::sender), Stream.of(node.getSelf()))
                  .sorted(Comparator.comparingInt(Peer::getId))
                  .toList());
      node.saveHardState(state);
    }
  }

  private List<Peer> listTargets() {
    Stream<Membership> memberships =
        Stream.concat(
            node.listMemberships().stream(),
            answers.listAll().stream()
                .flatMap(answer -> answer.body().getMembershipsList().stream()));
    return Stream.concat(
            memberships.flatMap(membership -> Memberships.listVoters(membership).stream()),
            contacts.stream())
        .filter(peer -> peer.getId() != node.getSelf().getId() && !peer.getAddress().isEmpty())
        .map(peer -> peer.toBuilder().clearIncarnation().build())
        .distinct()
        .toList();
  }

  private List<Integer> listSilentIds(List<Peer> voters) {
    return voters.stream()
        .map(Peer::getId)
        .filter(id -> id != node.getSelf().getId())
        .filter(id ->
            answers.listAll().stream()
                .noneMatch(
                    answer -> answer.sender().getId() == id && !answer.body().getIsDamaged()))
        .toList();
  }

  private static boolean isPristine(Position lastPosition) {
    return lastPosition.getIndex() <= StoredState.FOUNDING_INDEX;
  }
}
