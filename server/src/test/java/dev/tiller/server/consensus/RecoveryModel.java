package dev.tiller.server.consensus;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An exhaustive model of Raft elections and replication with disk loss and recovery.
 *
 * <p>A campaign is one candidacy. If it wins, it appends one entry, so a log is named by the
 * campaign that wrote its last entry. Any message may be delayed or lost: every step is optional,
 * and a candidate or leader continues to count what a server sent before that server lost its disk.
 * Any number of servers may await recovery, and one of them collects answers at a time.
 *
 * <p>The invariants are that a term has one leader, and that a leader holds every entry that
 * commits in an earlier term.
 */
final class RecoveryModel {
  /** The rules of the protocol. A mutation omits one of them. */
  enum Rule {
    RECOVER_BEFORE_PARTICIPATING,
    REQUIRE_ANSWER_QUORUM,
    IGNORE_DAMAGED_ANSWERS,
    ADVANCE_TERM_WITHOUT_LEADER,
    ADOPT_HIGHEST_TERM,
    VOTE_ONLY_ABOVE_FLOOR,
    CAMPAIGN_ONLY_ABOVE_FLOOR,
    REPORT_FLOOR,
    CONFIRM_VOTES
  }

  /**
   * The size of a search.
   *
   * @param wipeCount disk losses that the server detects
   * @param rollbackCount disk losses that look like a reboot
   * @param rebootCount reboots that lose nothing
   */
  record Bounds(
      int serverCount,
      int campaignCount,
      int maxCampaignTerm,
      int wipeCount,
      int rollbackCount,
      int rebootCount) {}

  /** The outcome of a search. {@code violation} is empty, or the steps that break an invariant. */
  record Result(int stateCount, int recoveryCount, int commitCount, String violation) {}

  private static final int NONE = 0;

  // The fields of a server. CAMPAIGN, VOTE, LOG and FLOOR hold campaign numbers, from 1.
  private static final int TERM = 0;
  private static final int VOTE = 1;
  private static final int LOG = 2;
  private static final int FLOOR = 3;
  private static final int STATUS = 4;
  private static final int CAMPAIGN = 5;
  private static final int ANSWERED = 6;
  private static final int COUNTED = 6; // Plus a campaign number: what that campaign has counted.
  private static final int SERVER_FIELDS = 10;
  private static final int SPENT_VOTE = 7;

  private static final int ACTIVE = 0;
  private static final int UNVERIFIED = 1;
  private static final int DAMAGED = 2;

  // Values of COUNTED. A vote is FIRST; a confirmation or an acknowledgement is SECOND.
  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int COLLECTOR = 2; // A value of ANSWERED.

  // The fields of a campaign.
  private static final int PHASE = 1;
  private static final int ENTRIES = 2; // A bit per campaign whose entry is in the log.
  private static final int CAMPAIGN_FIELDS = 3;
  private static final int VOTING = 1;
  private static final int CONFIRMING = 2;
  private static final int ELECTED = 3;
  private static final int COMMITTED = 4;

  // The global fields.
  private static final int CAMPAIGNS = 0;
  private static final int WIPES = 1;
  private static final int ROLLBACKS = 2;
  private static final int REBOOTS = 3;
  private static final int HIGHEST_TERM = 4;
  private static final int NEWEST_LOG = 5;
  private static final int LEADER_TERM = 6;
  private static final int REQUIRED_TERM = 7;
  private static final int GLOBAL_FIELDS = 8;

  private static final int FIELD_BITS = 3;
  private static final int MAX_FIELD_VALUE = (1 << FIELD_BITS) - 1;
  private static final int SERVERS_OFFSET = GLOBAL_FIELDS + 3 * CAMPAIGN_FIELDS;

  private record Key(long global, long first, long second, long third) {}

  private final Bounds bounds;
  private final Set<Rule> rules;
  private final int quorum;
  private final Set<Key> visited = new HashSet<>();
  private final ArrayDeque<State> frontier = new ArrayDeque<>();
  private int recoveryCount;
  private int commitCount;
  private String violation = "";

  private RecoveryModel(Bounds bounds, Set<Rule> rules) {
    this.bounds = bounds;
    this.rules = rules;
    this.quorum = bounds.serverCount() / 2 + 1;
  }

  static Result checkModel(Bounds bounds, Set<Rule> rules) {
    return new RecoveryModel(bounds, rules).searchStates();
  }

  private Result searchStates() {
    frontier.add(
        new State(new byte[SERVERS_OFFSET + bounds.serverCount() * SERVER_FIELDS], null, "", 0, 0));
    while (!frontier.isEmpty() && violation.isEmpty()) {
      State state = frontier.poll();
      for (int server = 0; server < bounds.serverCount(); server++) {
        addFaults(state, server);
        if (state.get(server, STATUS) == ACTIVE) {
          addRaftSteps(state, server);
        } else {
          addRecoverySteps(state, server);
        }
      }
    }
    return new Result(visited.size(), recoveryCount, commitCount, violation);
  }

  private void addFaults(State state, int server) {
    if (state.fields[WIPES] < bounds.wipeCount()) {
      addStep(state, "wipe", server, server, next -> next.restartServer(server, WIPES, DAMAGED));
    }
    if (state.fields[ROLLBACKS] < bounds.rollbackCount()) {
      addStep(
          state,
          "roll back",
          server,
          server,
          next -> next.restartServer(server, ROLLBACKS, UNVERIFIED));
    }
    if (state.fields[REBOOTS] < bounds.rebootCount() && state.get(server, STATUS) == ACTIVE) {
      addStep(
          state, "reboot", server, server, next -> next.restartServer(server, REBOOTS, UNVERIFIED));
    }
  }

  private void addRaftSteps(State state, int server) {
    boolean mayCampaign =
        !rules.contains(Rule.CAMPAIGN_ONLY_ABOVE_FLOOR)
            || state.isAtLeast(state.get(server, LOG), state.get(server, FLOOR));
    if (mayCampaign && state.fields[CAMPAIGNS] < bounds.campaignCount()) {
      for (int term = state.get(server, TERM) + 1; term <= bounds.maxCampaignTerm(); term++) {
        int campaignTerm = term;
        addStep(
            state, "campaign", server, server, next -> next.startCampaign(server, campaignTerm));
      }
    }
    int campaign = state.get(server, CAMPAIGN);
    if (campaign == NONE) {
      return;
    }
    int phase = state.getCampaign(campaign, PHASE);
    if (state.countServers(COUNTED + campaign, phase == VOTING ? FIRST : SECOND) >= quorum) {
      addStep(state, "reach quorum", server, server, next -> next.reachQuorum(server, campaign));
    }
    for (int index = 0; index < bounds.serverCount(); index++) {
      int peer = index;
      if (peer == server
          || state.get(peer, STATUS) != ACTIVE
          || state.get(peer, TERM) > state.get(server, TERM)) {
        continue;
      }
      switch (phase) {
        case VOTING ->
            addStep(state, "request vote", server, peer, next -> next.grantVote(server, peer));
        case CONFIRMING -> {
          if (state.get(peer, COUNTED + campaign) == FIRST && state.get(peer, VOTE) == campaign) {
            addStep(
                state,
                "confirm",
                server,
                peer,
                next -> next.setField(peer, COUNTED + campaign, SECOND));
          }
        }
        default ->
            addStep(state, "replicate", server, peer, next -> next.appendEntry(peer, campaign));
      }
    }
  }

  private void addRecoverySteps(State state, int server) {
    if (!rules.contains(Rule.RECOVER_BEFORE_PARTICIPATING)) {
      addStep(
          state, "skip recovery", server, server, next -> next.setField(server, STATUS, ACTIVE));
      return;
    }
    if (state.get(server, ANSWERED) != COLLECTOR && state.countServers(ANSWERED, COLLECTOR) > 0) {
      return;
    }
    for (int index = 0; index < bounds.serverCount(); index++) {
      int peer = index;
      boolean isIgnored =
          state.get(peer, STATUS) == DAMAGED && rules.contains(Rule.IGNORE_DAMAGED_ANSWERS);
      if (peer != server && state.get(peer, ANSWERED) == NONE && !isIgnored) {
        addStep(state, "query", server, peer, next -> next.queryPeer(server, peer));
      }
    }
    int requiredAnswers =
        bounds.serverCount() - quorum + (rules.contains(Rule.REQUIRE_ANSWER_QUORUM) ? 1 : 0);
    if (state.countServers(ANSWERED, FIRST) < requiredAnswers) {
      return;
    }
    boolean hasAdvanced = state.fields[REQUIRED_TERM] != NONE;
    boolean hasLeader =
        state.fields[LEADER_TERM] != NONE
            && state.fields[LEADER_TERM] == state.fields[HIGHEST_TERM];
    if (hasAdvanced || hasLeader || !rules.contains(Rule.ADVANCE_TERM_WITHOUT_LEADER)) {
      recoveryCount++;
      addStep(state, "finish recovery", server, server, next -> next.finishRecovery(server));
    } else {
      addStep(state, "advance term", server, server, next -> next.startSecondRound(server));
    }
  }

  private void addStep(State state, String step, int server, int peer, Consumer<State> change) {
    var next = new State(state.fields.clone(), state, step, server, peer);
    change.accept(next);
    if (visited.add(next.computeKey())) {
      frontier.add(next);
      if (!next.isSafe()) {
        violation = next.describeSteps();
      }
    }
  }

  private final class State {
    final byte[] fields;
    final State previous;
    final String step;
    final int stepServer;
    final int stepPeer;

    State(byte[] fields, State previous, String step, int stepServer, int stepPeer) {
      this.fields = fields;
      this.previous = previous;
      this.step = step;
      this.stepServer = stepServer;
      this.stepPeer = stepPeer;
    }

    void startCampaign(int server, int term) {
      int campaign = ++fields[CAMPAIGNS];
      raiseTerm(server, term);
      setCampaign(campaign, TERM, term);
      setCampaign(campaign, PHASE, VOTING);
      setField(server, CAMPAIGN, campaign);
      setField(server, VOTE, campaign);
      setField(server, COUNTED + campaign, FIRST);
    }

    void grantVote(int candidate, int voter) {
      raiseTerm(voter, get(candidate, TERM));
      int log = get(candidate, LOG);
      if (get(voter, VOTE) == NONE
          && isAtLeast(log, get(voter, LOG))
          && (!rules.contains(Rule.VOTE_ONLY_ABOVE_FLOOR) || isAtLeast(log, get(voter, FLOOR)))) {
        setField(voter, VOTE, get(candidate, CAMPAIGN));
        setField(voter, COUNTED + get(candidate, CAMPAIGN), FIRST);
      }
    }

    void reachQuorum(int server, int campaign) {
      int phase = getCampaign(campaign, PHASE);
      if (phase == VOTING && rules.contains(Rule.CONFIRM_VOTES)) {
        setCampaign(campaign, PHASE, CONFIRMING);
        setField(server, COUNTED + campaign, SECOND);
        return;
      }
      clearField(COUNTED + campaign);
      if (phase == ELECTED) {
        commitCount++;
        setCampaign(campaign, PHASE, COMMITTED);
        return;
      }
      int log = get(server, LOG);
      int entries = log == NONE ? 0 : getCampaign(log, ENTRIES);
      setCampaign(campaign, ENTRIES, entries | 1 << (campaign - 1));
      setCampaign(campaign, PHASE, ELECTED);
      appendEntry(server, campaign);
    }

    void appendEntry(int server, int campaign) {
      raiseTerm(server, getCampaign(campaign, TERM));
      setField(server, LOG, campaign);
      if (getCampaign(campaign, PHASE) == ELECTED) {
        setField(server, COUNTED + campaign, SECOND);
      }
    }

    void restartServer(int server, int fault, int status) {
      fields[fault]++;
      resignLeadership(server);
      if (get(server, ANSWERED) == COLLECTOR) {
        clearAnswers();
      }
      setField(server, STATUS, status);
      if (fault != REBOOTS) {
        for (int field : new int[] {TERM, VOTE, LOG, FLOOR}) {
          setField(server, field, NONE);
        }
      }
    }

    void queryPeer(int server, int peer) {
      setField(server, ANSWERED, COLLECTOR);
      setField(peer, ANSWERED, FIRST);
      raiseTerm(peer, fields[REQUIRED_TERM]);
      fields[HIGHEST_TERM] = (byte) Math.max(fields[HIGHEST_TERM], get(peer, TERM));
      int log = get(peer, LOG);
      if (rules.contains(Rule.REPORT_FLOOR)) {
        log = selectNewer(log, get(peer, FLOOR));
      }
      fields[NEWEST_LOG] = (byte) selectNewer(fields[NEWEST_LOG], log);
      int campaign = get(peer, CAMPAIGN);
      if (campaign != NONE && getCampaign(campaign, PHASE) >= ELECTED) {
        fields[LEADER_TERM] = (byte) Math.max(fields[LEADER_TERM], get(peer, TERM));
      }
    }

    void startSecondRound(int server) {
      int requiredTerm = fields[HIGHEST_TERM] + 1;
      if (requiredTerm <= MAX_FIELD_VALUE) {
        clearAnswers();
        setField(server, ANSWERED, COLLECTOR);
        fields[REQUIRED_TERM] = (byte) requiredTerm;
      }
    }

    void finishRecovery(int server) {
      if (rules.contains(Rule.ADOPT_HIGHEST_TERM)) {
        raiseTerm(server, fields[HIGHEST_TERM]);
      }
      setField(server, VOTE, SPENT_VOTE);
      setField(server, FLOOR, selectNewer(get(server, FLOOR), fields[NEWEST_LOG]));
      setField(server, STATUS, ACTIVE);
      clearAnswers();
    }

    void clearAnswers() {
      clearField(ANSWERED);
      Arrays.fill(fields, HIGHEST_TERM, REQUIRED_TERM + 1, (byte) NONE);
    }

    void raiseTerm(int server, int term) {
      if (term > get(server, TERM)) {
        resignLeadership(server);
        setField(server, TERM, term);
        setField(server, VOTE, NONE);
      }
    }

    void resignLeadership(int server) {
      int campaign = get(server, CAMPAIGN);
      if (campaign != NONE) {
        setField(server, CAMPAIGN, NONE);
        clearField(COUNTED + campaign);
      }
    }

    boolean isSafe() {
      for (int first = 1; first <= fields[CAMPAIGNS]; first++) {
        for (int second = 1; second <= fields[CAMPAIGNS]; second++) {
          if (first == second
              || getCampaign(first, PHASE) < ELECTED
              || getCampaign(second, PHASE) < ELECTED) {
            continue;
          }
          int termOrder = getCampaign(second, TERM) - getCampaign(first, TERM);
          boolean lacksEntries = (getCampaign(first, ENTRIES) & ~getCampaign(second, ENTRIES)) != 0;
          if (termOrder == 0
              || (termOrder > 0 && getCampaign(first, PHASE) == COMMITTED && lacksEntries)) {
            return false;
          }
        }
      }
      return true;
    }

    boolean isAtLeast(int log, int otherLog) {
      return selectNewer(log, otherLog) == log;
    }

    int selectNewer(int log, int otherLog) {
      return getLastTerm(otherLog) > getLastTerm(log) ? otherLog : log;
    }

    int getLastTerm(int log) {
      return log == NONE ? 0 : getCampaign(log, TERM);
    }

    int countServers(int field, int value) {
      int count = 0;
      for (int server = 0; server < bounds.serverCount(); server++) {
        count += get(server, field) == value ? 1 : 0;
      }
      return count;
    }

    void clearField(int field) {
      for (int server = 0; server < bounds.serverCount(); server++) {
        setField(server, field, NONE);
      }
    }

    int get(int server, int field) {
      return fields[SERVERS_OFFSET + server * SERVER_FIELDS + field];
    }

    void setField(int server, int field, int value) {
      fields[SERVERS_OFFSET + server * SERVER_FIELDS + field] = (byte) value;
    }

    int getCampaign(int campaign, int field) {
      return fields[GLOBAL_FIELDS + (campaign - 1) * CAMPAIGN_FIELDS + field];
    }

    void setCampaign(int campaign, int field, int value) {
      fields[GLOBAL_FIELDS + (campaign - 1) * CAMPAIGN_FIELDS + field] = (byte) value;
    }

    /** No field names a server, so sorting the servers identifies symmetric states. */
    Key computeKey() {
      long[] servers = new long[5];
      for (int server = 0; server < bounds.serverCount(); server++) {
        servers[server] = packFields(SERVERS_OFFSET + server * SERVER_FIELDS, SERVER_FIELDS);
      }
      Arrays.sort(servers);
      // The multiplier is odd, hence invertible; it spreads the bits for the record's hashCode.
      long multiplier = 0x9E3779B97F4A7C15L;
      return new Key(
          packFields(0, SERVERS_OFFSET) * multiplier,
          (servers[0] << 32 | servers[1]) * multiplier,
          (servers[2] << 32 | servers[3]) * multiplier,
          servers[4] * multiplier);
    }

    long packFields(int offset, int count) {
      long packed = 0;
      for (int index = offset; index < offset + count; index++) {
        packed = packed << FIELD_BITS | fields[index];
      }
      return packed;
    }

    String describeSteps() {
      if (previous == null) {
        return "";
      }
      String peer = stepPeer == stepServer ? "" : " server " + stepPeer;
      return "%sserver %d (term %d): %s%s\n"
          .formatted(previous.describeSteps(), stepServer, get(stepServer, TERM), step, peer);
    }
  }
}
