package dev.tiller.raft;

import static dev.tiller.raft.ModelState.NONE;
import static dev.tiller.raft.ModelState.createLog;
import static dev.tiller.raft.ModelState.getCountedField;
import static dev.tiller.raft.ModelState.getStage;

import dev.tiller.raft.ModelState.Campaign;
import dev.tiller.raft.ModelState.Round;
import dev.tiller.raft.ModelState.Server;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An exhaustive model of elections, replication and membership changes, with disk loss and
 * recovery.
 *
 * <p>Any message may be delayed or lost: every step is optional, and a candidate or leader
 * continues to count what a server sent before that server lost its disk. Any number of servers may
 * await recovery, and one of them collects answers at a time. The invariants are that a term has
 * one leader, and that a leader holds every entry that commits in an earlier term.
 *
 * <p>A search can begin after a forced recovery. Campaign 1 is then the former epoch, and only
 * server 0 holds its entry.
 */
final class RecoveryModel {
  /** The rules of the protocol. A mutation omits one of them. */
  enum Rule {
    RECOVER_BEFORE_PARTICIPATING,
    REQUIRE_ANSWER_QUORUM,
    IGNORE_DAMAGED_ANSWERS,
    REQUIRE_ALL_IF_UNVERIFIED,
    REPORT_FLOOR_IF_UNVERIFIED,
    ADVANCE_TERM_WITHOUT_LEADER,
    IGNORE_DEPOSED_LEADER,
    DISCARD_ACKNOWLEDGEMENTS,
    ADOPT_TERM_BOUND,
    SPEND_VOTE,
    VOTE_ONLY_ABOVE_FLOOR,
    COMPLETE_ONLY_ABOVE_FLOOR,
    REPORT_FLOOR,
    CONFIRM_VOTES,
    CONFIRM_WITHIN_ONE_BOOT,
    JOINT_CONSENSUS,
    SUFFICE_FOR_LATER_MEMBERSHIPS
  }

  /**
   * The size of a search. Campaigns have terms up to {@code campaignCount}.
   *
   * @param voterSets up to three successive sets of voters, with a bit for each server
   * @param wipeCount disk losses that the server detects
   * @param rollbackCount disk losses that look like a reboot
   * @param rebootCount reboots that lose nothing
   * @param isForced whether the voters start as the survivors of a forced recovery
   */
  record Bounds(
      List<Integer> voterSets,
      int campaignCount,
      int wipeCount,
      int rollbackCount,
      int rebootCount,
      boolean isForced) {}

  /** The outcome of a search. {@code violation} is empty, or the steps that break an invariant. */
  record Result(
      int stateCount,
      boolean hasRecovered,
      boolean hasLoweredFloor,
      int lastCommittedStage,
      String violation) {}

  // Values of STATUS.
  private static final int INTACT = 0;
  private static final int UNVERIFIED = 1;
  private static final int DAMAGED = 2;

  // Values of PHASE.
  private static final int VOTING = 1;
  private static final int CONFIRMING = 2;
  private static final int ELECTED = 3;

  // Values of COUNTED before ELECTED.
  private static final int GRANTED_BEFORE_RESTART = 1;
  private static final int GRANTED = 2;
  private static final int CONFIRMED = 3;

  // Values of ANSWERED.
  private static final int DAMAGED_ANSWER = 1;
  private static final int UNVERIFIED_ANSWER = 2;
  private static final int VERIFIED_ANSWER = 3;
  private static final int COLLECTOR = 4;

  // The value of STEP in which a survivor asks all others.
  private static final int SURVIVOR_STEP = 3;

  private static final int FORMER_EPOCH_LOG = createLog(1, 0);

  private final Bounds bounds;
  private final Set<Rule> rules;
  private final int[] serverClasses;
  private final LongOpenHashSet visited = new LongOpenHashSet();
  private final Deque<ModelState> frontier = new ArrayDeque<>();
  private boolean hasRecovered;
  private boolean hasLoweredFloor;
  private int lastCommittedStage = NONE;
  private String violation = "";

  private RecoveryModel(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
    int allServers = bounds.voterSets().stream().reduce(0, (first, second) -> first | second);
    serverClasses = new int[Integer.bitCount(allServers)];
    for (int voters : bounds.voterSets()) {
      Arrays.setAll(serverClasses, server -> 2 * serverClasses[server] + ((voters >> server) & 1));
    }
  }

  static Result checkModel(Bounds bounds, Set<Rule> rules) {
    return new RecoveryModel(bounds, rules).searchStates();
  }

  private ModelState createInitialState() {
    var state = new ModelState(serverClasses.length);
    if (bounds.isForced()) {
      state.set(Round.CAMPAIGNS, 1);
      state.set(1, Campaign.TERM, 1);
      state.set(1, Campaign.PHASE, ELECTED);
      state.set(1, Campaign.COMMITTED, 1);
      state.set(0, Server.TERM, 1);
      state.set(0, Server.LOG, FORMER_EPOCH_LOG);
      state.set(0, Server.IMAGE_LOG, FORMER_EPOCH_LOG);
      for (int server = 0; server < serverClasses.length; server++) {
        state.set(server, Server.STATUS, UNVERIFIED);
        state.set(server, Server.FLOOR, NONE);
      }
    }
    return state;
  }

  private Result searchStates() {
    frontier.add(createInitialState());
    while (!frontier.isEmpty() && violation.isEmpty()) {
      ModelState state = frontier.removeLast();
      for (int server = 0; server < serverClasses.length; server++) {
        addFaults(state, server);
        if (state.get(server, Server.STATUS) == INTACT) {
          addCampaignSteps(state, server);
        } else {
          addRecoverySteps(state, server);
        }
      }
    }
    return new Result(visited.size(), hasRecovered, hasLoweredFloor, lastCommittedStage, violation);
  }

  private void addFaults(ModelState state, int server) {
    // The former epoch's entry is guaranteed only while a survivor holds it.
    boolean isLastHolder = state.get(server, Server.IMAGE_LOG) != 0 && !hasEpochBegun(state);
    if (state.get(Round.WIPES) < bounds.wipeCount() && !isLastHolder) {
      addStep(state, "wipe", server, server, next -> restartServer(next, server, Round.WIPES));
    }
    if (state.get(Round.ROLLBACKS) < bounds.rollbackCount()) {
      addStep(
          state, "roll back", server, server, next -> restartServer(next, server, Round.ROLLBACKS));
    }
    if (state.get(Round.REBOOTS) < bounds.rebootCount()) {
      addStep(state, "reboot", server, server, next -> restartServer(next, server, Round.REBOOTS));
    }
  }

  private void restartServer(ModelState state, int server, Round fault) {
    state.set(fault, state.get(fault) + 1);
    endCampaign(state, server);
    state.set(server, Server.FORMER_CAMPAIGN, 0);
    endOwnRound(state, server);
    int status = fault == Round.WIPES ? DAMAGED : UNVERIFIED;
    state.set(
        server,
        Server.STATUS,
        Math.max(status, fault == Round.REBOOTS ? state.get(server, Server.STATUS) : 0));
    forgetRecovery(state, server, NONE);
    if (fault != Round.REBOOTS) {
      int log = fault == Round.WIPES ? 0 : state.get(server, Server.IMAGE_LOG);
      state.set(server, Server.TERM, log == 0 ? 0 : 1);
      state.set(server, Server.VOTE, 0);
      state.set(server, Server.LOG, log);
    }
    for (int campaign = 1; campaign <= state.get(Round.CAMPAIGNS); campaign++) {
      if (state.get(campaign, Campaign.PHASE) < ELECTED
          && state.get(server, getCountedField(campaign)) == GRANTED) {
        state.set(server, getCountedField(campaign), GRANTED_BEFORE_RESTART);
      }
    }
  }

  private void addCampaignSteps(ModelState state, int server) {
    if (state.get(Round.CAMPAIGNS) < bounds.campaignCount()) {
      for (int term = state.get(server, Server.TERM) + 1; term <= bounds.campaignCount(); term++) {
        int newTerm = term;
        addStep(state, "campaign", server, server, next -> startCampaign(next, server, newTerm));
      }
    }
    int campaign = state.get(server, Server.CAMPAIGN);
    if (campaign == 0) {
      return;
    }
    int phase = state.get(campaign, Campaign.PHASE);
    addStep(state, "count", server, server, next -> countResponses(next, server, campaign));
    int stage = getStage(state.get(server, Server.LOG));
    if (state.get(campaign, Campaign.COMMITTED) > stage
        && stage < 2 * bounds.voterSets().size() - 2) {
      int log = createLog(campaign, stage + getStageStep());
      addStep(state, "change membership", server, server, next -> appendEntry(next, server, log));
    }
    for (int index = 0; index < serverClasses.length; index++) {
      int peer = index;
      if (peer == server
          || state.get(peer, Server.FLOOR) == NONE
          || state.get(peer, Server.TERM) > state.get(server, Server.TERM)) {
        continue;
      }
      if (phase == ELECTED) {
        // A request in transit may hold any entry of the campaign.
        for (int sent = getStage(state.get(campaign, Campaign.BASE));
            sent <= stage;
            sent += getStageStep()) {
          int log = createLog(campaign, sent);
          addStep(state, "replicate to", server, peer, next -> appendEntry(next, peer, log));
        }
      } else {
        addStep(
            state, "request the vote of", server, peer, next -> requestVote(next, campaign, peer));
      }
    }
  }

  private void startCampaign(ModelState state, int server, int term) {
    int campaign = state.get(Round.CAMPAIGNS) + 1;
    state.set(Round.CAMPAIGNS, campaign);
    raiseTerm(state, server, term);
    state.set(campaign, Campaign.TERM, term);
    state.set(campaign, Campaign.PHASE, VOTING);
    state.set(campaign, Campaign.BASE, state.get(server, Server.LOG));
    state.set(server, Server.CAMPAIGN, campaign);
    state.set(server, Server.VOTE, campaign);
    state.set(server, getCountedField(campaign), CONFIRMED);
  }

  private void requestVote(ModelState state, int campaign, int voter) {
    raiseTerm(state, voter, state.get(campaign, Campaign.TERM));
    int log = state.get(campaign, Campaign.BASE);
    int vote = state.get(voter, Server.VOTE);
    if ((vote != 0 && vote != campaign)
        || state.isOlder(log, state.get(voter, Server.LOG))
        || (rules.contains(Rule.VOTE_ONLY_ABOVE_FLOOR)
            && state.isOlder(log, state.get(voter, Server.FLOOR)))) {
      return;
    }
    state.set(voter, Server.VOTE, campaign);
    Server counted = getCountedField(campaign);
    int minGrant = rules.contains(Rule.CONFIRM_WITHIN_ONE_BOOT) ? GRANTED : GRANTED_BEFORE_RESTART;
    if (state.get(campaign, Campaign.PHASE) == VOTING) {
      state.set(voter, counted, GRANTED);
    } else if (state.get(voter, counted) >= minGrant) {
      state.set(voter, counted, CONFIRMED);
    }
  }

  private void countResponses(ModelState state, int server, int campaign) {
    Server counted = getCountedField(campaign);
    int phase = state.get(campaign, Campaign.PHASE);
    int stage = getStage(state.get(server, Server.LOG));
    int minCount =
        phase == ELECTED ? stage + 1 : phase == VOTING ? GRANTED_BEFORE_RESTART : CONFIRMED;
    int supporters = state.selectServers(counted, minCount);
    if (!isQuorum(stage, supporters)) {
      return;
    }
    if (phase == ELECTED) {
      state.set(campaign, Campaign.COMMITTED, stage + 1);
      lastCommittedStage = Math.max(lastCommittedStage, stage);
      state.clearField(counted);
    } else if (phase == VOTING
        && rules.contains(Rule.CONFIRM_VOTES)
        && Integer.bitCount(supporters) > 2) {
      state.set(campaign, Campaign.PHASE, CONFIRMING);
    } else {
      state.set(campaign, Campaign.PHASE, ELECTED);
      state.clearField(counted);
      appendEntry(state, server, createLog(campaign, stage));
    }
  }

  private void appendEntry(ModelState state, int server, int log) {
    int campaign = log / ModelState.STAGE_COUNT;
    raiseTerm(state, server, state.get(campaign, Campaign.TERM));
    if (state.get(server, Server.CAMPAIGN) != campaign) {
      endCampaign(state, server);
    }
    if (!state.containsEntry(state.get(server, Server.LOG), log)) {
      state.set(server, Server.LOG, log);
      state.set(server, Server.FORMER_CAMPAIGN, 0);
    }
    if (getStage(log) >= state.get(campaign, Campaign.COMMITTED)) {
      state.set(server, getCountedField(campaign), getStage(log) + 1);
    }
  }

  private void addRecoverySteps(ModelState state, int server) {
    int floor = state.get(server, Server.FLOOR);
    boolean mayComplete =
        floor == NONE
            ? !rules.contains(Rule.RECOVER_BEFORE_PARTICIPATING)
            : !rules.contains(Rule.COMPLETE_ONLY_ABOVE_FLOOR)
                || !state.isOlder(state.get(server, Server.LOG), floor);
    if (mayComplete) {
      hasRecovered = true;
      addStep(
          state,
          "complete recovery",
          server,
          server,
          next -> {
            next.set(server, Server.STATUS, INTACT);
            endOwnRound(next, server);
            forgetRecovery(next, server, 0);
          });
    }
    if (floor != NONE && !state.isOlder(state.get(server, Server.LOG), floor)) {
      return;
    }
    if (state.get(Round.STEP) == 0) {
      boolean isSurvivor = isWaitingSurvivor(state, server);
      if (isSurvivor) {
        addStep(
            state,
            "ask all survivors",
            server,
            server,
            next -> startRecovery(next, server, SURVIVOR_STEP));
      }
      if (!isSurvivor || hasEpochBegun(state)) {
        int step = floor == NONE ? 1 : 2;
        addStep(state, "start recovery", server, server, next -> startRecovery(next, server, step));
      }
    } else if (state.get(server, Server.ANSWERED) == COLLECTOR) {
      for (int index = 0; index < serverClasses.length; index++) {
        int peer = index;
        if (state.get(peer, Server.ANSWERED) == 0) {
          addQueries(state, server, peer);
        }
        if (state.get(Round.STEP) == 2
            && isLeader(state, peer)
            && state.get(peer, Server.TERM) >= state.get(Round.TERM_BOUND)) {
          addStep(
              state,
              "query the leader,",
              server,
              peer,
              next -> adoptBounds(next, server, queryLeader(next, server, peer)));
        }
      }
      addStep(state, "evaluate answers", server, server, next -> evaluateAnswers(next, server));
    }
  }

  /** A recovering server that has a floor answers both with and without it. */
  private void addQueries(ModelState state, int server, int peer) {
    if (state.get(peer, Server.FLOOR) != NONE) {
      addStep(
          state,
          "query",
          server,
          peer,
          next -> queryPeer(next, server, peer, VERIFIED_ANSWER, true));
    }
    if (state.get(peer, Server.STATUS) != INTACT) {
      int kind = classifyDiskAnswer(state, peer);
      addStep(
          state,
          "query the disk of",
          server,
          peer,
          next -> queryPeer(next, server, peer, kind, false));
    }
  }

  /** Returns whether {@code server} was forced, and lacks the first entry of the new epoch. */
  private boolean isWaitingSurvivor(ModelState state, int server) {
    return bounds.isForced()
        && state.get(server, Server.STATUS) == UNVERIFIED
        && state.get(server, Server.LOG) <= FORMER_EPOCH_LOG;
  }

  private static boolean hasEpochBegun(ModelState state) {
    return IntStream.rangeClosed(2, state.get(Round.CAMPAIGNS))
        .anyMatch(campaign -> state.get(campaign, Campaign.COMMITTED) > 0);
  }

  private int classifyDiskAnswer(ModelState state, int server) {
    if (state.get(server, Server.STATUS) == DAMAGED
        && rules.contains(Rule.IGNORE_DAMAGED_ANSWERS)) {
      return DAMAGED_ANSWER;
    }
    return rules.contains(Rule.REQUIRE_ALL_IF_UNVERIFIED) ? UNVERIFIED_ANSWER : VERIFIED_ANSWER;
  }

  /** A server that has a floor keeps its term bound, and can only lower the floor. */
  private void startRecovery(ModelState state, int server, int step) {
    state.set(Round.TERM_BOUND, state.get(server, Server.TERM_BOUND));
    startRound(state, server, step);
  }

  private static void endOwnRound(ModelState state, int server) {
    if (state.get(server, Server.ANSWERED) == COLLECTOR) {
      clearRound(state, Round.STEP);
    }
  }

  private void startRound(ModelState state, int server, int step) {
    state.clearField(Server.ANSWERED);
    state.set(server, Server.ANSWERED, COLLECTOR);
    state.set(Round.STEP, step);
    state.set(Round.COMMITTED_MEMBERSHIP, 0);
    state.set(Round.LATER_MEMBERSHIPS, 0);
    addMemberships(state, state.get(server, Server.LOG));
  }

  private void queryPeer(ModelState state, int server, int peer, int kind, boolean includesFloor) {
    state.set(peer, Server.ANSWERED, kind);
    int log = state.get(peer, Server.LOG);
    boolean reportsFloor =
        includesFloor
            && rules.contains(Rule.REPORT_FLOOR)
            && state.get(peer, Server.STATUS)
                >= (rules.contains(Rule.REPORT_FLOOR_IF_UNVERIFIED) ? UNVERIFIED : DAMAGED);
    if (kind != DAMAGED_ANSWER && !reportsFloor) {
      addMemberships(state, log);
    }
    if (state.get(peer, Server.FORMER_CAMPAIGN) != 0) {
      log = getLeaderFloor(state, state.get(peer, Server.FORMER_CAMPAIGN));
    }
    if (reportsFloor) {
      log = state.selectNewer(log, state.get(peer, Server.FLOOR));
      addMemberships(
          state,
          state.get(peer, Server.COMMITTED_MEMBERSHIP),
          state.get(peer, Server.LATER_MEMBERSHIPS));
    }
    int step = state.get(Round.STEP);
    if (step != 1) {
      state.set(Round.NEWEST_LOG, state.selectNewer(state.get(Round.NEWEST_LOG), log));
    }
    if (step == 2 && rules.contains(Rule.ADVANCE_TERM_WITHOUT_LEADER)) {
      raiseTerm(state, peer, state.get(Round.TERM_BOUND) + 1);
    }
    int term = state.get(peer, Server.TERM);
    if (step != 2 && state.get(server, Server.FLOOR) == NONE) {
      state.set(Round.TERM_BOUND, Math.max(state.get(Round.TERM_BOUND), term));
    }
    if (step == 1 && isLeader(state, peer)) {
      state.set(Round.LEADER_TERM, term);
      state.set(Round.LEADER_FLOOR, queryLeader(state, server, peer));
    }
  }

  /** Returns the floor that {@code leader} gives. */
  private int queryLeader(ModelState state, int server, int leader) {
    int campaign = state.get(leader, Server.CAMPAIGN);
    if (rules.contains(Rule.DISCARD_ACKNOWLEDGEMENTS)) {
      state.set(server, getCountedField(campaign), 0);
    }
    addMemberships(state, state.get(leader, Server.LOG));
    return getLeaderFloor(state, campaign);
  }

  private static int getLeaderFloor(ModelState state, int campaign) {
    int committed = state.get(campaign, Campaign.COMMITTED);
    return committed == 0 ? state.get(campaign, Campaign.BASE) : createLog(campaign, committed - 1);
  }

  private static boolean isLeader(ModelState state, int server) {
    int campaign = state.get(server, Server.CAMPAIGN);
    return campaign != 0 && state.get(campaign, Campaign.PHASE) == ELECTED;
  }

  /**
   * Assumes the knowledge that requires the fewest answers: that of every commit, or, if later
   * memberships are disregarded, that of none.
   */
  private void addMemberships(ModelState state, int log) {
    int last = state.findMembership(log);
    if (rules.contains(Rule.SUFFICE_FOR_LATER_MEMBERSHIPS) ? state.isCommitted(last) : last == 0) {
      addMemberships(state, last, 0);
    } else {
      addMemberships(state, state.findMembership(last - getStageStep()), 1 << last);
    }
  }

  private static void addMemberships(ModelState state, int committed, int later) {
    int newest = state.selectNewer(state.get(Round.COMMITTED_MEMBERSHIP), committed);
    int remaining = state.get(Round.LATER_MEMBERSHIPS) | later;
    for (int entry = 0; entry < Integer.SIZE; entry++) {
      if (((remaining >> entry) & 1) != 0 && !state.isOlder(newest, entry)) {
        remaining &= ~(1 << entry);
      }
    }
    state.set(Round.COMMITTED_MEMBERSHIP, newest);
    state.set(Round.LATER_MEMBERSHIPS, remaining);
  }

  private void evaluateAnswers(ModelState state, int server) {
    if (state.get(Round.STEP) == SURVIVOR_STEP) {
      if (state.selectServers(Server.ANSWERED, UNVERIFIED_ANSWER) == getVoters(0)) {
        adoptBounds(state, server, state.get(Round.NEWEST_LOG));
      }
      return;
    }
    int later =
        rules.contains(Rule.SUFFICE_FOR_LATER_MEMBERSHIPS) ? state.get(Round.LATER_MEMBERSHIPS) : 0;
    int memberships = later | (1 << state.get(Round.COMMITTED_MEMBERSHIP));
    for (; memberships != 0; memberships &= memberships - 1) {
      int voters = getVoters(getStage(Integer.numberOfTrailingZeros(memberships)) + 1);
      if (!areAnswersSufficient(state, server, voters)) {
        return;
      }
    }
    int leaderTerm = state.get(Round.LEADER_TERM);
    if (state.get(Round.STEP) == 2) {
      adoptBounds(state, server, state.get(Round.NEWEST_LOG));
    } else if (leaderTerm > 0
        && (leaderTerm >= state.get(Round.TERM_BOUND)
            || !rules.contains(Rule.IGNORE_DEPOSED_LEADER))) {
      adoptBounds(state, server, state.get(Round.LEADER_FLOOR));
    } else {
      clearRound(state, Round.NEWEST_LOG);
      startRound(state, server, 2);
    }
  }

  private boolean areAnswersSufficient(ModelState state, int server, int voters) {
    int others = voters & ~(1 << server);
    int requiredCount =
        (Integer.bitCount(voters) + 1) / 2 - (rules.contains(Rule.REQUIRE_ANSWER_QUORUM) ? 0 : 1);
    if (Integer.bitCount(others & state.selectServers(Server.ANSWERED, VERIFIED_ANSWER))
        >= requiredCount) {
      return true;
    }
    int undamaged = others & state.selectServers(Server.ANSWERED, UNVERIFIED_ANSWER);
    int self = state.get(server, Server.STATUS) == UNVERIFIED ? 1 << server : 0;
    return others != 0
        && (others & ~state.selectServers(Server.ANSWERED, DAMAGED_ANSWER)) == 0
        && (Integer.bitCount(undamaged) >= requiredCount || isMajority(voters, undamaged | self));
  }

  private void adoptBounds(ModelState state, int server, int floor) {
    int earlierFloor = state.get(server, Server.FLOOR);
    if (earlierFloor == NONE) {
      adoptTermBound(state, server);
    }
    if (earlierFloor == NONE || state.isOlder(floor, earlierFloor)) {
      hasLoweredFloor |= earlierFloor != NONE;
      state.set(server, Server.FLOOR, floor);
      state.set(server, Server.COMMITTED_MEMBERSHIP, state.get(Round.COMMITTED_MEMBERSHIP));
      state.set(server, Server.LATER_MEMBERSHIPS, state.get(Round.LATER_MEMBERSHIPS));
    }
    clearRound(state, Round.STEP);
  }

  private void adoptTermBound(ModelState state, int server) {
    int termBound = state.get(Round.TERM_BOUND);
    state.set(server, Server.TERM_BOUND, termBound);
    if (rules.contains(Rule.ADOPT_TERM_BOUND)) {
      raiseTerm(state, server, termBound);
    }
    if (rules.contains(Rule.SPEND_VOTE) && state.get(server, Server.TERM) <= termBound) {
      state.set(server, Server.VOTE, NONE);
    }
  }

  private static void clearRound(ModelState state, Round firstField) {
    state.clearField(Server.ANSWERED);
    EnumSet.range(firstField, Round.LATER_MEMBERSHIPS).forEach(field -> state.set(field, 0));
  }

  private static void forgetRecovery(ModelState state, int server, int floor) {
    state.set(server, Server.FLOOR, floor);
    state.set(server, Server.TERM_BOUND, 0);
    state.set(server, Server.COMMITTED_MEMBERSHIP, 0);
    state.set(server, Server.LATER_MEMBERSHIPS, 0);
  }

  private static void raiseTerm(ModelState state, int server, int term) {
    if (term > state.get(server, Server.TERM)) {
      endCampaign(state, server);
      state.set(server, Server.TERM, term);
      state.set(server, Server.VOTE, 0);
    }
  }

  private static void endCampaign(ModelState state, int server) {
    int campaign = state.get(server, Server.CAMPAIGN);
    if (campaign != 0) {
      if (isLeader(state, server)) {
        state.set(server, Server.FORMER_CAMPAIGN, campaign);
      }
      state.set(server, Server.CAMPAIGN, 0);
      state.clearField(getCountedField(campaign));
    }
  }

  private int getStageStep() {
    return rules.contains(Rule.JOINT_CONSENSUS) ? 1 : 2;
  }

  /** Returns the voters of an even stage, or the old voters of an odd one. */
  private int getVoters(int stage) {
    return bounds.voterSets().get(stage / 2);
  }

  private boolean isQuorum(int stage, int servers) {
    return isMajority(getVoters(stage), servers) && isMajority(getVoters(stage + 1), servers);
  }

  private static boolean isMajority(int voters, int servers) {
    return 2 * Integer.bitCount(voters & servers) > Integer.bitCount(voters);
  }

  private void addStep(
      ModelState state, String step, int server, int peer, Consumer<ModelState> change) {
    ModelState next = state.createSuccessor(step, server, peer);
    change.accept(next);
    if (visited.add(next.computeFingerprint(serverClasses))) {
      frontier.add(next);
      if (!isSafe(next)) {
        violation = next.describeSteps();
      }
    }
  }

  private static boolean isSafe(ModelState state) {
    for (int first = 1; first <= state.get(Round.CAMPAIGNS); first++) {
      for (int second = 1; second <= state.get(Round.CAMPAIGNS); second++) {
        if (first == second
            || state.get(first, Campaign.PHASE) < ELECTED
            || state.get(second, Campaign.PHASE) < ELECTED) {
          continue;
        }
        int termOrder = state.get(second, Campaign.TERM) - state.get(first, Campaign.TERM);
        int committed = state.get(first, Campaign.COMMITTED);
        if (termOrder == 0
            || (termOrder > 0
                && committed > 0
                && !state.containsEntry(
                    state.get(second, Campaign.BASE), createLog(first, committed - 1)))) {
          return false;
        }
      }
    }
    return true;
  }
}
