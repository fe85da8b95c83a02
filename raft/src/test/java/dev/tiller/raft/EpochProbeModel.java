package dev.tiller.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * An exhaustive model of the servers that a forced recovery has left out, as they stop, start and
 * probe. It decides only who may elect; {@link RecoveryModel} checks the elections themselves.
 *
 * <p>The safety invariant: after an intended recovery, a first leader needs a majority of servers
 * that each could not reach a survivor, or have an unused {@code --keep-epoch}. The liveness
 * invariant: after a mistaken one, every state can reach one in which all servers have a leader.
 */
final class EpochProbeModel {
  /** The rules of the protocol. A mutation omits one of them. */
  enum Rule {
    WAIT_FOR_ANSWERS,
    WITHHOLD_VOTE,
    WITHHOLD_CAMPAIGN,
    HEED_PENDING_EPOCH,
    IGNORE_IMPOSSIBLE_EPOCH,
    FOLLOW_OWN_EPOCH,
    END_PROBE_WITH_LEADER,
    HONOR_OVERRIDE,
    CLEAR_OVERRIDE
  }

  /** What the operator does besides {@code cluster recover --survivors}. */
  enum Scenario {
    /** Stops all servers before an intended recovery, then stops and starts them in any order. */
    INTENDED,
    /** The same, but leaves the leader running. */
    INTENDED_WITH_RUNNING_LEADER,
    /** As INTENDED, but a survivor is always reachable, and its epoch has not begun. */
    INTENDED_WITH_PENDING_EPOCH,
    /** After a mistake, restarts one server at a time, each once all have a leader. */
    ROLLING_RESTART,
    /**
     * After a mistake that awaits server 0 as a survivor, stops and starts servers in any order.
     */
    RESTARTS_BESIDE_PENDING_EPOCH,
    /** After a mistake, stops and starts servers in any order. */
    RESTARTS,
    /** The same with {@code --keep-epoch}, and an intended recovery may follow. */
    RESTARTS_WITH_OVERRIDE
  }

  /** The outcome of a search. {@code violation} is empty, or the steps that break an invariant. */
  record Result(int stateCount, String violation) {}

  private enum Phase {
    STOPPED,
    PROBING,
    TIMED_OUT,
    SUPERSEDED,
    /** Has had a leader since its start. */
    JOINED
  }

  /** {@code isOverrideUnused} is what the operator expects, and {@code hasOverride} is stored. */
  private record Server(Phase phase, boolean hasOverride, boolean isOverrideUnused) {
    Server withPhase(Phase next) {
      return new Server(next, hasOverride, isOverrideUnused);
    }
  }

  private record State(List<Server> servers, int leader, boolean isIntended) {
    State withServer(int index, UnaryOperator<Server> change) {
      var changed = new ArrayList<>(servers);
      changed.set(index, change.apply(servers.get(index)));
      return new State(changed, leader, isIntended);
    }

    State withPhase(int index, Phase phase) {
      return withServer(index, server -> server.withPhase(phase));
    }

    State withLeader(int index) {
      return new State(servers, index, isIntended);
    }

    long countServers(Predicate<Server> condition) {
      return servers.stream().filter(condition).count();
    }

    boolean isServing() {
      return leader != NONE && countServers(server -> server.phase != Phase.JOINED) == 0;
    }
  }

  private record Step(State previous, String description) {}

  private static final int NONE = -1;

  private final int quorumSize;
  private final Scenario scenario;
  private final Set<Rule> rules;
  private final State initial;
  private final Map<State, List<Step>> incomingSteps = new HashMap<>();
  private final Deque<State> frontier = new ArrayDeque<>();
  private String violation = "";

  private EpochProbeModel(int voterCount, int survivorCount, Scenario scenario, Set<Rule> rules) {
    quorumSize = voterCount / 2 + 1;
    this.scenario = scenario;
    this.rules = rules;
    var joined = new Server(Phase.JOINED, false, false);
    var serving =
        new State(
            IntStream.range(survivorCount, voterCount).mapToObj(_ -> joined).toList(), 0, false);
    initial =
        switch (scenario) {
          case INTENDED, INTENDED_WITH_PENDING_EPOCH -> recoverIntentionally(serving);
          case INTENDED_WITH_RUNNING_LEADER ->
              recoverIntentionally(serving).withPhase(0, Phase.JOINED).withLeader(0);
          default -> serving;
        };
  }

  static Result checkModel(int voterCount, int survivorCount, Scenario scenario, Set<Rule> rules) {
    return new EpochProbeModel(voterCount, survivorCount, scenario, rules).searchStates();
  }

  private Result searchStates() {
    incomingSteps.put(initial, new ArrayList<>());
    frontier.add(initial);
    while (!frontier.isEmpty() && violation.isEmpty()) {
      State state = frontier.remove();
      for (int index = 0; index < state.servers.size(); index++) {
        addOperatorSteps(state, index);
        addProtocolSteps(state, index);
      }
    }
    if (violation.isEmpty()) {
      checkLiveness();
    }
    return new Result(incomingSteps.size(), violation);
  }

  private void addOperatorSteps(State state, int index) {
    Server server = state.servers.get(index);
    if (server.phase == Phase.STOPPED) {
      boolean skipsProbe = server.hasOverride && rules.contains(Rule.HONOR_OVERRIDE);
      addStep(
          state,
          "start",
          index,
          state.withPhase(index, skipsProbe ? Phase.TIMED_OUT : Phase.PROBING));
      if (skipsProbe && state.isIntended && !server.isOverrideUnused) {
        violation = describePath(state) + "; start " + index + " with a used override";
      }
      if (scenario == Scenario.RESTARTS_WITH_OVERRIDE && !state.isIntended) {
        addStep(
            state,
            "--keep-epoch",
            index,
            state.withServer(index, _ -> new Server(Phase.STOPPED, true, true)));
      }
    } else if (scenario != Scenario.ROLLING_RESTART || state.isServing()) {
      State stopped = state.withPhase(index, Phase.STOPPED);
      addStep(state, "stop", index, state.leader == index ? stopped.withLeader(NONE) : stopped);
    }
    if (scenario == Scenario.RESTARTS_WITH_OVERRIDE && state.isServing()) {
      addStep(state, "recover intentionally", index, recoverIntentionally(state));
    }
  }

  private void addProtocolSteps(State state, int index) {
    Server server = state.servers.get(index);
    if (server.phase == Phase.STOPPED) {
      return;
    }
    boolean isPending = scenario == Scenario.INTENDED_WITH_PENDING_EPOCH;
    if (server.phase == Phase.PROBING) {
      boolean isAnswerIgnored = isPending && !rules.contains(Rule.HEED_PENDING_EPOCH);
      if (!isAnswerIgnored) {
        addStep(state, "answer", index, state.withPhase(index, Phase.SUPERSEDED));
      }
      // Safety must allow for unreachable survivors, and liveness must not depend on them.
      if (isAnswerIgnored || (state.isIntended && !isPending)) {
        addStep(state, "time out", index, state.withPhase(index, Phase.TIMED_OUT));
      }
    }
    if (server.phase == Phase.SUPERSEDED
        && scenario == Scenario.RESTARTS_BESIDE_PENDING_EPOCH
        && rules.contains(Rule.IGNORE_IMPOSSIBLE_EPOCH)
        && state.servers.getFirst().phase != Phase.STOPPED) {
      addStep(state, "answer of server 0", index, state.withPhase(index, Phase.TIMED_OUT));
    }
    if (state.leader == index) {
      addStep(state, "step down", index, state.withLeader(NONE));
    } else if (state.leader != NONE) {
      addFollowStep(state, index);
    } else {
      addElection(state, index);
    }
  }

  private void addFollowStep(State state, int index) {
    Server server = state.servers.get(index);
    if (server.phase == Phase.SUPERSEDED && !rules.contains(Rule.FOLLOW_OWN_EPOCH)) {
      return;
    }
    // An answer may always arrive before the first heartbeat, so only that order counts as live.
    if (server.phase == Phase.PROBING && !state.isIntended) {
      return;
    }
    State next = state.withServer(index, this::recordLeader);
    addStep(state, "follow", index, next);
    if (state.isIntended
        && initial.leader != NONE
        && initial.isIntended
        && next.countServers(other -> other.phase == Phase.JOINED) >= quorumSize) {
      violation = describePath(next) + ": the former leader has a quorum again";
    }
  }

  private void addElection(State state, int index) {
    Server candidate = state.servers.get(index);
    long otherVoteCount =
        IntStream.range(0, state.servers.size())
            .filter(voter -> voter != index)
            .filter(voter -> mayElect(state.servers.get(voter), Rule.WITHHOLD_VOTE))
            .count();
    if (!mayElect(candidate, Rule.WITHHOLD_CAMPAIGN) || otherVoteCount + 1 < quorumSize) {
      return;
    }
    if (!state.isIntended) {
      addStep(state, "elect", index, state.withServer(index, this::recordLeader).withLeader(index));
    } else if (scenario == Scenario.INTENDED_WITH_PENDING_EPOCH
        || state.countServers(EpochProbeModel::isUnaware) < quorumSize) {
      violation = describePath(state) + "; elect " + index;
    }
  }

  private static boolean isUnaware(Server server) {
    return server.phase == Phase.TIMED_OUT || server.phase == Phase.JOINED;
  }

  private boolean mayElect(Server server, Rule rule) {
    return switch (server.phase) {
      case STOPPED -> false;
      case PROBING -> !rules.contains(Rule.WAIT_FOR_ANSWERS);
      case SUPERSEDED -> !rules.contains(rule);
      case TIMED_OUT, JOINED -> true;
    };
  }

  private Server recordLeader(Server server) {
    boolean staysSuperseded =
        server.phase == Phase.SUPERSEDED && !rules.contains(Rule.END_PROBE_WITH_LEADER);
    return new Server(
        staysSuperseded ? Phase.SUPERSEDED : Phase.JOINED,
        server.hasOverride && !rules.contains(Rule.CLEAR_OVERRIDE),
        false);
  }

  private static State recoverIntentionally(State state) {
    return new State(
        state.servers.stream().map(server -> server.withPhase(Phase.STOPPED)).toList(), NONE, true);
  }

  /** Searches backwards from the serving states. */
  private void checkLiveness() {
    var stuckStates = new HashMap<>(incomingSteps);
    stuckStates.keySet().removeIf(State::isIntended);
    Deque<State> liveStates =
        new ArrayDeque<>(stuckStates.keySet().stream().filter(State::isServing).toList());
    while (!liveStates.isEmpty()) {
      List<Step> steps = stuckStates.remove(liveStates.remove());
      if (steps != null) {
        steps.forEach(step -> liveStates.add(step.previous));
      }
    }
    violation =
        stuckStates.keySet().stream()
            .map(state -> describePath(state) + ": the servers never all serve again")
            .min(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .orElse("");
  }

  private void addStep(State state, String action, int index, State next) {
    if (!incomingSteps.containsKey(next)) {
      incomingSteps.put(next, new ArrayList<>());
      frontier.add(next);
    }
    incomingSteps.get(next).add(new Step(state, action + " " + index));
  }

  private String describePath(State state) {
    if (state.equals(initial)) {
      return "recover";
    }
    Step first = incomingSteps.get(state).getFirst();
    return describePath(first.previous) + "; " + first.description;
  }
}
