package dev.tiller.simulator.model;

import static dev.tiller.simulator.model.LeaseModel.Field.*;
import static dev.tiller.simulator.model.LeaseRule.*;
import static dev.tiller.simulator.model.StateSearch.containsServer;
import static dev.tiller.simulator.model.StateSearch.isMajority;

import com.google.common.primitives.Ints;
import dev.tiller.simulator.model.LeaseBounds.Transition;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * One worker's leases, with promises (journal/lease-promises.md), deferred leases
 * (journal/deferred-leases.md), both or neither. The invariant is that no task runs while its slot
 * may be refilled.
 *
 * <p>Every step but the kill at a deadline is optional, which covers pauses and the delay or loss
 * of any message. Times are saturating ages, so a run has no bound on its length or its faults.
 *
 * <p>The log is one atomic object, and a sequence is represented by the age of its commit. A voter
 * that lags, restarts or has lost its timeline attests a smaller age than the true one, which
 * permits fewer losses, so the model lets every correct clock attest the true age. The leader's
 * round may be applied after any delay, which covers a change of leader.
 */
final class LeaseModel implements StateSearch.Model<LeaseModel.Field> {
  enum Field {
    // The replicated state. RECORD has a value for each task.
    RENEWAL_AGE,
    GENERATION,
    TRANSITION_AGE,
    HAS_FORMER_VOTERS,
    RECORD,

    /** Whether a renewal has said that the worker counts no promise under the former terms. */
    IS_RELEASED,

    /** With {@link LeaseBounds#isRaised}: whether every member has stored the higher max_lease. */
    IS_MAX_LEASE_STORED,

    /** With {@link LeaseBounds#isRaised}: whether the terms have the higher limit. */
    IS_LIMIT_RAISED,

    /** For each task, whether it is placed, and whether a renewal has followed that. */
    LEASE_RECORD,

    /** For each server, the age of the first entry after its last promise or start. */
    FLOOR_AGE,

    // The leader's round: what its attestations prove for each task, and each server's answer.
    HAS_ROUND,
    PROOF,
    CLEARANCE,

    // The worker. Its ages are on its own clock.
    GRANT_AGE,
    GRANT_GENERATION,
    PROMISED_TICKS,
    OMITTED_TICKS,
    PHASE,

    /** A bit for each task whose placement precedes the renewal of the last honored grant. */
    GRANT_LEASED_TASKS,

    // For each renewal in flight.
    MESSAGE_STAGE,
    MESSAGE_AGE,
    MESSAGE_GENERATION,
    MESSAGE_ABSENT_TASKS,
    MESSAGE_LEASED_TASKS,
    MESSAGE_RELEASES,

    /** For each request for promises, the ticks until its promises end, or 0 if there is none. */
    REQUEST_TICKS,

    /** For each server, a bit for each request that it has answered. */
    PROMISED_REQUESTS
  }

  // Values of RECORD.
  private static final int ASSIGNED = 0;
  private static final int FORGOTTEN = 1;
  private static final int REPLACEABLE = 2;

  // Values of LEASE_RECORD. Without deferred leases, a task stays UNPLACED and starts at any time.
  private static final int UNPLACED = 0;
  private static final int DEFERRED = 1;
  private static final int BEGUN = 2;

  // Values of PROOF.
  private static final int LEASE_EXPIRED = 1;

  // Values of CLEARANCE.
  private static final int FLOOR_ATTESTED = 1;
  private static final int CLEARED = 2;

  // Values of PHASE. OVERDUE occurs only without NEVER_EXTEND_PAST_DEADLINE.
  private static final int WAITING = 0;
  private static final int RUNNING = 1;
  private static final int OVERDUE = 2;
  private static final int ENDED = 3;

  // Values of MESSAGE_STAGE.
  private static final int SENT = 1;
  private static final int COMMITTED = 2;

  private static final List<Field> SERVER_FIELDS = List.of(FLOOR_AGE, CLEARANCE, PROMISED_REQUESTS);

  private final LeaseBounds bounds;
  private final Set<LeaseRule> rules;
  private final int[] serverClasses;
  private final int serverCount;
  private final int taskCount;
  private final int longestLease;

  private LeaseModel(LeaseBounds bounds, Set<LeaseRule> rules) {
    this.bounds = bounds;
    this.rules = rules;
    serverClasses = bounds.classifyServers();
    serverCount = bounds.getServerCount();
    taskCount = bounds.leases().size();
    longestLease = Collections.max(bounds.leases());
  }

  static StateSearch.Result checkBounds(String bounds, LeaseRule... omittedRules) {
    Set<LeaseRule> rules = EnumSet.allOf(LeaseRule.class);
    rules.removeAll(List.of(omittedRules));
    return StateSearch.checkModel(new LeaseModel(LeaseBounds.parseBounds(bounds), rules));
  }

  @Override
  public ModelState<Field> createInitialState() {
    return new ModelState<>(Field.class).fillField(FLOOR_AGE, serverCount, getPromiseExpiry());
  }

  @Override
  public long computeFingerprint(ModelState<Field> state) {
    return state.computeFingerprint(SERVER_FIELDS, serverClasses);
  }

  @Override
  public boolean violatesInvariant(ModelState<Field> state) {
    for (int task = 0; task < taskCount; task++) {
      if (isRunning(state, task) && state.get(RECORD, task) == REPLACEABLE) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void addSteps(ModelState<Field> state, StateSearch<Field> search) {
    search.addStep("tick", advanceWorkerClock(advanceRealTime(state)));
    if (state.get(OMITTED_TICKS) < bounds.drift()) {
      search.addStep(
          "slow tick", advanceRealTime(state).set(OMITTED_TICKS, state.get(OMITTED_TICKS) + 1));
    }
    for (int message = 0; message < bounds.renewals(); message++) {
      addRenewalSteps(state, message, search);
    }
    for (int task = 0; task < taskCount; task++) {
      addTaskSteps(state, task, search);
      addLossSteps(state, task, search);
    }
    if (bounds.promise() > 0) {
      for (int request = 0; request < bounds.requests(); request++) {
        addPromiseSteps(state, request, search);
      }
      for (int server = 0; server < serverCount; server++) {
        addVoterSteps(state, server, search);
      }
    }
    // Only the round that is applied matters, so none replaces another.
    if (state.get(HAS_ROUND) == 0) {
      addRound(state, search);
    }
    addTransitionSteps(state, search);
  }

  private ModelState<Field> advanceRealTime(ModelState<Field> state) {
    ModelState<Field> next = state.copyState();
    next.incrementField(RENEWAL_AGE, 1, longestLease + bounds.drift());
    next.incrementField(FLOOR_AGE, serverCount, getPromiseExpiry());
    if (next.get(HAS_FORMER_VOTERS) != 0) {
      next.incrementField(TRANSITION_AGE, 1, bounds.maxLease() + bounds.drift());
    }
    return next;
  }

  private ModelState<Field> advanceWorkerClock(ModelState<Field> next) {
    int maxAge = Ints.max(longestLease, bounds.maxLease(), bounds.nextMaxLease());
    next.incrementField(GRANT_AGE, 1, maxAge);
    next.decrementField(PROMISED_TICKS, 1);
    for (int message = 0; message < bounds.renewals(); message++) {
      if (next.get(MESSAGE_STAGE, message) != 0) {
        next.set(MESSAGE_AGE, message, Math.min(maxAge, next.get(MESSAGE_AGE, message) + 1));
      }
    }
    for (int request = 0; request < bounds.requests(); request++) {
      setRequestTicks(next, request, Math.max(0, next.get(REQUEST_TICKS, request) - 1));
    }
    for (int task = 0; task < taskCount; task++) {
      int lease = bounds.leases().get(task);
      if (isRunning(next, task) && next.get(GRANT_AGE) >= lease && next.get(PROMISED_TICKS) == 0) {
        next.set(PHASE, task, rules.contains(NEVER_EXTEND_PAST_DEADLINE) ? ENDED : OVERDUE);
      }
    }
    return next;
  }

  private void addRenewalSteps(ModelState<Field> state, int message, StateSearch<Field> search) {
    // This loses the renewal or the grant that had the same index.
    ModelState<Field> removed = removeMessage(state, message);
    int releases = hasLeftFormerTerms(removed) ? 1 : 0;
    search.addStep(
        "renew",
        message,
        removed.set(MESSAGE_STAGE, message, SENT).set(MESSAGE_RELEASES, message, releases));
    if (state.get(MESSAGE_STAGE, message) == SENT) {
      ModelState<Field> next = state.copyState().set(RENEWAL_AGE, 0);
      next.set(IS_RELEASED, state.get(IS_RELEASED) | state.get(MESSAGE_RELEASES, message))
          .set(MESSAGE_RELEASES, message, 0);
      int absentTasks = 0;
      int leasedTasks = 0;
      for (int task = 0; task < taskCount; task++) {
        absentTasks |= state.get(RECORD, task) == ASSIGNED ? 0 : 1 << task;
        if (state.get(LEASE_RECORD, task) != UNPLACED) {
          leasedTasks |= 1 << task;
          next.set(LEASE_RECORD, task, BEGUN);
        }
      }
      next.set(MESSAGE_STAGE, message, COMMITTED)
          .set(MESSAGE_GENERATION, message, state.get(GENERATION))
          .set(MESSAGE_LEASED_TASKS, message, leasedTasks)
          .set(MESSAGE_ABSENT_TASKS, message, absentTasks);
      search.addStep(
          "commit renewal",
          message,
          rules.contains(REJECT_LOSS_AFTER_RENEWAL) ? discardRound(next) : next);
    } else if (state.get(MESSAGE_STAGE, message) == COMMITTED
        && state.get(MESSAGE_AGE, message) <= state.get(GRANT_AGE)) {
      search.addStep(
          "grant", message, honorGrant(state, message, state.get(MESSAGE_GENERATION, message)));
      // The gateway's state can be newer than the renewal, but not of another history.
      if (bounds.transition() != Transition.RECOVERY
          && state.get(MESSAGE_GENERATION, message) != state.get(GENERATION)) {
        search.addStep("grant from newer state", message, honorGrant(state, message, 1));
      }
    }
  }

  /** Returns the worker's opinion. */
  private boolean hasLeftFormerTerms(ModelState<Field> state) {
    boolean isGrantPending = false;
    for (int message = 0; message < bounds.renewals(); message++) {
      isGrantPending |=
          state.get(MESSAGE_STAGE, message) != 0
              && state.get(MESSAGE_AGE, message) <= state.get(GRANT_AGE);
    }
    return bounds.promise() > 0
        && state.get(HAS_FORMER_VOTERS) != 0
        && (state.get(GRANT_GENERATION) == 1 || !rules.contains(RELEASE_ONLY_UNDER_NEW_TERMS))
        && !(isGrantPending && rules.contains(RELEASE_ONLY_WITHOUT_PENDING_GRANT))
        && !(state.get(PROMISED_TICKS) > 0 && rules.contains(RELEASE_ONLY_AFTER_PROMISES));
  }

  private ModelState<Field> honorGrant(ModelState<Field> state, int message, int generation) {
    ModelState<Field> next =
        removeMessage(state, message).set(GRANT_AGE, state.get(MESSAGE_AGE, message));
    next.set(GRANT_LEASED_TASKS, state.get(MESSAGE_LEASED_TASKS, message));
    if (rules.contains(TAKE_VOTERS_FROM_EACH_GRANT)) {
      next.set(GRANT_GENERATION, generation);
    }
    for (int task = 0; task < taskCount; task++) {
      if (rules.contains(APPLY_ASSIGNMENT_BEFORE_GRANT)
          && (state.get(MESSAGE_ABSENT_TASKS, message) >> task & 1) != 0) {
        next.set(PHASE, task, ENDED);
      }
    }
    return next;
  }

  private static ModelState<Field> removeMessage(ModelState<Field> state, int message) {
    return state
        .copyState()
        .set(MESSAGE_STAGE, message, 0)
        .set(MESSAGE_RELEASES, message, 0)
        .set(MESSAGE_AGE, message, 0)
        .set(MESSAGE_GENERATION, message, 0)
        .set(MESSAGE_LEASED_TASKS, message, 0)
        .set(MESSAGE_ABSENT_TASKS, message, 0);
  }

  /**
   * A launch can arrive at any time, so a waiting task also stands for one that is assigned later.
   */
  private void addTaskSteps(ModelState<Field> state, int task, StateSearch<Field> search) {
    if (bounds.isDeferred()
        && state.get(LEASE_RECORD, task) == UNPLACED
        && state.get(GENERATION) == 0) {
      search.addStep("place", task, state.copyState().set(LEASE_RECORD, task, DEFERRED));
    }
    int phase = state.get(PHASE, task);
    boolean isPromised = state.get(PROMISED_TICKS) > 0;
    if (phase == WAITING
        && hasLeaseBegun(state, task)
        && (state.get(GRANT_AGE) < bounds.leases().get(task)
            || (isPromised && !rules.contains(START_ONLY_UNDER_GRANT)))) {
      search.addStep("start", task, state.copyState().set(PHASE, task, RUNNING));
    } else if (phase == OVERDUE && isPromised) {
      search.addStep("extend overdue task", task, state.copyState().set(PHASE, task, RUNNING));
    }
  }

  /** Returns the worker's opinion. */
  private boolean hasLeaseBegun(ModelState<Field> state, int task) {
    return !bounds.isDeferred()
        || ((bounds.isOldWorker() || !rules.contains(START_ONLY_UNDER_LATER_RENEWAL))
            ? state.get(LEASE_RECORD, task) != UNPLACED
            : (state.get(GRANT_LEASED_TASKS) >> task & 1) != 0);
  }

  /** A voter may promise at any time: when it does so affects only availability. */
  private void addPromiseSteps(ModelState<Field> state, int request, StateSearch<Field> search) {
    ModelState<Field> withoutRequest = setRequestTicks(state.copyState(), request, 0);
    search.addStep(
        "request",
        request,
        withoutRequest.copyState().set(REQUEST_TICKS, request, bounds.promise()));
    if (state.get(REQUEST_TICKS, request) == 0) {
      return;
    }
    int promisers = 0;
    for (int server = 0; server < serverCount; server++) {
      int answered = state.get(PROMISED_REQUESTS, server);
      if ((answered >> request & 1) != 0) {
        promisers |= 1 << server;
        continue;
      }
      ModelState<Field> next =
          state.copyState().set(PROMISED_REQUESTS, server, answered | 1 << request);
      if (!rules.contains(COLLECT_PROMISES_AFTER_REQUEST)
          && state.get(FLOOR_AGE, server) < bounds.promise()) {
        search.addStep("reuse promise", server, next.copyState());
      }
      search.addStep("promise", server, raiseFloor(next, server));
    }
    int generation = state.get(GRANT_GENERATION);
    int voters = bounds.getVoters(generation);
    if (!rules.contains(DISTINGUISH_REPLACED_VOTER) && (promisers & ~voters) != 0) {
      // The added server has the id of the removed one, which still runs.
      promisers |= voters & ~bounds.voters();
    }
    int quorumSize =
        rules.contains(REQUIRE_PROMISING_MAJORITY)
            ? Integer.bitCount(voters) / 2 + 1 + bounds.extraPromises()
            : 1;
    if (Integer.bitCount(promisers & voters) >= quorumSize
        && (hasLevel4(generation) || !rules.contains(OFFER_PROMISES_FROM_LEVEL_4))) {
      int ticks =
          rules.contains(COUNT_PROMISE_FROM_REQUEST)
              ? state.get(REQUEST_TICKS, request)
              : bounds.promise();
      if (rules.contains(LIMIT_PROMISES_TO_MAX_LEASE)) {
        ticks = Math.min(ticks, getLimit(state, generation) - state.get(GRANT_AGE));
      }
      if (ticks > state.get(PROMISED_TICKS)) {
        search.addStep("extend", request, withoutRequest.set(PROMISED_TICKS, ticks));
      }
    }
  }

  /** The worst case is that every grant carries a raised limit. */
  private int getLimit(ModelState<Field> state, int generation) {
    boolean awaitsRaise = bounds.isRaised() && state.get(IS_LIMIT_RAISED) == 0;
    return bounds.getMaxLease(awaitsRaise ? 1 : generation);
  }

  private ModelState<Field> setRequestTicks(ModelState<Field> next, int request, int ticks) {
    for (int server = 0; ticks == 0 && server < serverCount; server++) {
      next.set(PROMISED_REQUESTS, server, next.get(PROMISED_REQUESTS, server) & ~(1 << request));
    }
    return next.set(REQUEST_TICKS, request, ticks);
  }

  private void addVoterSteps(ModelState<Field> state, int server, StateSearch<Field> search) {
    // The floor is only in memory, so the state of the disk makes no difference.
    search.addStep(
        "restart",
        server,
        rules.contains(RAISE_FLOOR_AT_START)
            ? raiseFloor(state.copyState(), server)
            : state.copyState().set(FLOOR_AGE, server, getPromiseExpiry()));
    // A restored memory can have any earlier floor, but none of its connections survives.
    search.addStep(
        "restore memory",
        server,
        rules.contains(RAISE_FLOOR_AT_CONNECTION)
            ? raiseFloor(state.copyState(), server)
            : state.copyState().set(FLOOR_AGE, server, getPromiseExpiry()));
    if (state.get(CLEARANCE, server) == FLOOR_ATTESTED
        && !containsServer(bounds.blockers(), server)) {
      search.addStep("clear", server, state.copyState().set(CLEARANCE, server, CLEARED));
    }
  }

  /** The earliest barrier is the worst case. Without one, the last entry may be the renewal. */
  private ModelState<Field> raiseFloor(ModelState<Field> next, int server) {
    int age = rules.contains(TAKE_FLOOR_FROM_BARRIER) ? 0 : next.get(RENEWAL_AGE);
    if (next.get(CLEARANCE, server) == FLOOR_ATTESTED) {
      next.set(CLEARANCE, server, 0);
    }
    return next.set(FLOOR_AGE, server, Math.min(age, getPromiseExpiry()));
  }

  private void addRound(ModelState<Field> state, StateSearch<Field> search) {
    ModelState<Field> next = state.copyState().set(HAS_ROUND, 1);
    boolean isUseful = !rules.contains(CLEAR_AFTER_ATTESTATIONS);
    for (int task = 0; task < taskCount; task++) {
      next.set(PROOF, task, findProof(state, task));
      isUseful |= next.get(PROOF, task) != 0;
    }
    for (int server = 0; bounds.promise() > 0 && server < serverCount; server++) {
      int margin = rules.contains(ADD_MARGIN_TO_PROMISE) ? bounds.drift() : 0;
      if (containsServer(bounds.liars(), server)) {
        next.set(CLEARANCE, server, CLEARED);
      } else if (isAttested(state, state.get(FLOOR_AGE, server), bounds.promise() + margin)
          || (!rules.contains(ATTEST_AGE_OF_FLOOR)
              && containsServer(bounds.fastClocks(), server))) {
        next.set(CLEARANCE, server, FLOOR_ATTESTED);
      }
    }
    if (isUseful) {
      search.addStep("begin round", next);
    }
  }

  private ModelState<Field> discardRound(ModelState<Field> next) {
    return next.set(HAS_ROUND, 0)
        .fillField(PROOF, taskCount, 0)
        .fillField(CLEARANCE, serverCount, 0);
  }

  private int findProof(ModelState<Field> state, int task) {
    int age = state.get(RENEWAL_AGE);
    return state.get(RECORD, task) == ASSIGNED
            && isAttested(state, age, bounds.leases().get(task) + bounds.drift())
        ? LEASE_EXPIRED
        : 0;
  }

  private void addLossSteps(ModelState<Field> state, int task, StateSearch<Field> search) {
    if (isRevocable(state, task)) {
      search.addStep("commit refill", task, state.copyState().set(RECORD, task, REPLACEABLE));
    }
    if (state.get(HAS_ROUND) == 0 || state.get(RECORD, task) != ASSIGNED) {
      return;
    }
    int proof =
        rules.contains(CLEAR_AFTER_ATTESTATIONS) ? state.get(PROOF, task) : findProof(state, task);
    if (proof == LEASE_EXPIRED && isCleared(state)) {
      search.addStep("commit loss", task, state.copyState().set(RECORD, task, REPLACEABLE));
    }
  }

  /** A refill needs neither attestations nor clearances. */
  private boolean isRevocable(ModelState<Field> state, int task) {
    int leaseRecord = state.get(LEASE_RECORD, task);
    return state.get(RECORD, task) == ASSIGNED
        && (leaseRecord == DEFERRED
            || (leaseRecord == BEGUN && !rules.contains(REJECT_REFILL_AFTER_RENEWAL)))
        && !(bounds.isOldWorker() && rules.contains(REQUIRE_WORKER_CAPABILITY))
        && !(isNewEpoch(state) && rules.contains(EXEMPT_TASKS_OF_EARLIER_EPOCH));
  }

  private boolean isCleared(ModelState<Field> state) {
    int generation = state.get(GENERATION);
    if (bounds.promise() == 0 || !hasLevel4(generation)) {
      return true;
    }
    int cleared = 0;
    for (int server = 0; server < serverCount; server++) {
      cleared |= state.get(CLEARANCE, server) == CLEARED ? 1 << server : 0;
    }
    if (state.get(HAS_FORMER_VOTERS) != 0 && state.get(IS_RELEASED) == 0) {
      // The voters of a lost history are unknown.
      boolean isBlocked =
          isNewEpoch(state)
              ? rules.contains(RECORD_NO_LOSS_EARLY_IN_EPOCH)
              : rules.contains(REQUIRE_FORMER_VOTERS) && !isMajority(cleared, bounds.voters());
      if (isBlocked) {
        return false;
      }
    }
    return rules.contains(REQUIRE_CLEARING_MAJORITY)
        ? isMajority(cleared, bounds.getVoters(generation))
        : cleared != 0;
  }

  private void addTransitionSteps(ModelState<Field> state, StateSearch<Field> search) {
    if (state.get(GENERATION) == 0) {
      if (bounds.isRaised()) {
        search.addStep("store max_lease", state.copyState().set(IS_MAX_LEASE_STORED, 1));
        if (state.get(IS_MAX_LEASE_STORED) != 0
            || !rules.contains(RAISE_LIMIT_ONCE_STORED_BY_ALL)) {
          search.addStep("raise limit", state.copyState().set(IS_LIMIT_RAISED, 1));
        }
      }
      ModelState<Field> next = state.copyState().set(GENERATION, 1);
      switch (bounds.transition()) {
        case NONE -> {}
        case UPGRADE -> search.addStep("upgrade", next);
        case CHANGE -> search.addStep("change", next.set(HAS_FORMER_VOTERS, 1));
        case RECOVERY ->
            addRecoveries(
                discardRound(next).set(HAS_FORMER_VOTERS, 1).set(RENEWAL_AGE, 0), 0, search);
      }
      return;
    }
    boolean isMaxLeaseKnown = !bounds.isRaised() || state.get(IS_MAX_LEASE_STORED) != 0;
    int maxLease =
        bounds.getMaxLease(isMaxLeaseKnown && rules.contains(KEEP_FORMER_MAX_LEASE) ? 0 : 1);
    if (state.get(HAS_FORMER_VOTERS) != 0
        && isAttested(state, state.get(TRANSITION_AGE), maxLease + bounds.drift())) {
      // After a recovery, this is also the end of the hold.
      ModelState<Field> next =
          state.copyState().set(HAS_FORMER_VOTERS, 0).set(TRANSITION_AGE, 0).set(IS_RELEASED, 0);
      for (int task = 0; task < taskCount; task++) {
        if (next.get(RECORD, task) == FORGOTTEN) {
          next.set(RECORD, task, REPLACEABLE);
        }
      }
      search.addStep(
          "retire former voters",
          rules.contains(DISCARD_ROUND_AT_RETIREMENT) ? discardRound(next) : next);
    }
  }

  /** Adds each combination of lost records for the tasks from index {@code task} on. */
  private void addRecoveries(ModelState<Field> next, int task, StateSearch<Field> search) {
    if (task == taskCount) {
      search.addStep("recover", next);
      return;
    }
    addRecoveries(next, task + 1, search);
    // The hold for a lease above the limit of promises is longer, and is not modelled.
    if (next.get(RECORD, task) == ASSIGNED && bounds.leases().get(task) <= bounds.maxLease()) {
      addRecoveries(next.copyState().set(RECORD, task, FORGOTTEN), task + 1, search);
    }
    if (next.get(LEASE_RECORD, task) == BEGUN) {
      addRecoveries(next.copyState().set(LEASE_RECORD, task, DEFERRED), task + 1, search);
    }
  }

  private boolean isAttested(ModelState<Field> state, int trueAge, int requiredAge) {
    int voters = bounds.getVoters(state.get(GENERATION));
    int attesters = trueAge >= requiredAge ? voters : bounds.fastClocks() | bounds.liars();
    return rules.contains(REQUIRE_ATTESTING_MAJORITY)
        ? isMajority(attesters, voters)
        : attesters != 0;
  }

  private int getPromiseExpiry() {
    return bounds.promise() == 0 ? 0 : bounds.promise() + bounds.drift();
  }

  private boolean hasLevel4(int generation) {
    return bounds.transition() != Transition.UPGRADE || generation == 1;
  }

  private boolean isNewEpoch(ModelState<Field> state) {
    return bounds.transition() == Transition.RECOVERY && state.get(GENERATION) == 1;
  }

  private static boolean isRunning(ModelState<Field> state, int task) {
    return state.get(PHASE, task) == RUNNING;
  }
}
