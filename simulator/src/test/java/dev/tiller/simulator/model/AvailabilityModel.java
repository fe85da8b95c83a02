package dev.tiller.simulator.model;

import static dev.tiller.simulator.model.AvailabilityModel.Field.*;

/**
 * A healthy worker with one task, whose messages take a bounded time. In each tick the log may make
 * progress or stall, and any one of three voters may be silent. The invariant is that the task does
 * not stop before {@code maxLease} has passed since its last grant.
 *
 * <p>Durations are in ticks. A lease is what remains of it after the margins of the signals.
 *
 * @param interval the time between renewals
 * @param latency the round trip of a request, which is charged before the request is handled
 * @param stallTimeout how long the log must have stalled before a voter promises
 * @param maxStall the longest stall, or {@link #UNBOUNDED}
 * @param promise the duration of a promise, or 0 without promises
 * @param startLease the lease until the start is confirmed
 * @param headroom how much of {@code startLease} a start needs
 */
record AvailabilityModel(
    Design design,
    int interval,
    int latency,
    int stallTimeout,
    int maxStall,
    int promise,
    int lease,
    int startLease,
    int headroom,
    int maxLease)
    implements StateSearch.Model<AvailabilityModel.Field> {

  enum Design {
    FINAL,
    /** The rejected design of {@link ChainModel}. */
    CHAINS,
    /** A request that gets neither a grant nor promises at its arrival is dropped. */
    NO_RETRY,
    /** The worker sends no request when it starts the task. */
    NO_REQUEST_AT_START
  }

  enum Field {
    STALL_TICKS,
    RENEWAL_TIMER,
    GRANT_AGE,
    PHASE,
    REPORT_AGE,

    /** The age plus one of each unanswered request, newest first, or 0. */
    REQUESTS,

    /** For each voter. In the final design, all have the same value. */
    PROMISED_TICKS
  }

  static final int UNBOUNDED = -1;
  private static final int VOTER_COUNT = 3;
  private static final int REQUEST_COUNT = 3;

  // Values of PHASE.
  private static final int WAITING = 0;
  private static final int UNCONFIRMED = 1;
  private static final int CONFIRMED = 2;
  private static final int STOPPED_AT_MAX_LEASE = 3;
  private static final int STOPPED_EARLY = 4;

  @Override
  public ModelState<Field> createInitialState() {
    return new ModelState<>(Field.class);
  }

  @Override
  public boolean violatesInvariant(ModelState<Field> state) {
    return state.get(PHASE) == STOPPED_EARLY;
  }

  @Override
  public void addSteps(ModelState<Field> state, StateSearch<Field> search) {
    if (state.get(PHASE) == STOPPED_AT_MAX_LEASE) {
      search.addStep("stay stopped", state);
      return;
    }
    if (state.get(PHASE) == WAITING && startLease - state.get(GRANT_AGE) >= headroom) {
      ModelState<Field> next = state.copyState().set(PHASE, UNCONFIRMED);
      search.addStep("start", design == Design.NO_REQUEST_AT_START ? next : sendRequest(next));
    }
    search.addStep("progress", handleRequests(advanceTime(state).set(STALL_TICKS, 0), 0));
    if (maxStall == UNBOUNDED || state.get(STALL_TICKS) < maxStall) {
      for (int silentVoter = 0; silentVoter < VOTER_COUNT; silentVoter++) {
        ModelState<Field> next = advanceTime(state);
        next.incrementField(STALL_TICKS, 1, Math.max(maxStall, stallTimeout + 1));
        search.addStep("stall without", silentVoter, handleRequests(next, silentVoter));
      }
    }
  }

  /** A deadline takes effect before a message of the same tick. */
  private ModelState<Field> advanceTime(ModelState<Field> state) {
    ModelState<Field> next = state.copyState();
    next.incrementField(GRANT_AGE, 1, maxLease);
    next.incrementField(RENEWAL_TIMER, 1, interval);
    next.decrementField(PROMISED_TICKS, VOTER_COUNT);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      if (next.get(REQUESTS, index) != 0) {
        next.set(REQUESTS, index, Math.min(maxLease, next.get(REQUESTS, index)) + 1);
      }
    }
    if (next.get(PHASE) == UNCONFIRMED) {
      next.incrementField(REPORT_AGE, 1, latency);
    }
    int coveringCount = 0;
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      coveringCount += isCovered(next, voter) ? 1 : 0;
    }
    if (next.get(PHASE) != WAITING && 2 * coveringCount < VOTER_COUNT) {
      next.set(PHASE, next.get(GRANT_AGE) < maxLease ? STOPPED_EARLY : STOPPED_AT_MAX_LEASE);
    }
    return next.get(RENEWAL_TIMER) == interval ? sendRequest(next.set(RENEWAL_TIMER, 0)) : next;
  }

  private boolean isCovered(ModelState<Field> state, int voter) {
    return state.get(GRANT_AGE) < (state.get(PHASE) == CONFIRMED ? lease : startLease)
        || state.get(PROMISED_TICKS, voter) > 0;
  }

  private static ModelState<Field> sendRequest(ModelState<Field> next) {
    for (int index = REQUEST_COUNT - 1; index > 0; index--) {
      next.set(REQUESTS, index, next.get(REQUESTS, index - 1));
    }
    return next.set(REQUESTS, 1);
  }

  private ModelState<Field> handleRequests(ModelState<Field> next, int silentVoter) {
    boolean hasProgress = next.get(STALL_TICKS) == 0;
    boolean isPromising = promise > 0 && next.get(STALL_TICKS) > stallTimeout;
    if (hasProgress && next.get(PHASE) == UNCONFIRMED && next.get(REPORT_AGE) == latency) {
      next.set(PHASE, CONFIRMED);
    }
    for (int index = 0; index < REQUEST_COUNT; index++) {
      int age = next.get(REQUESTS, index) - 1;
      if (age >= latency && (hasProgress || isPromising || design == Design.NO_RETRY)) {
        next.set(REQUESTS, index, 0);
        if (hasProgress) {
          next.set(GRANT_AGE, Math.min(age, next.get(GRANT_AGE)));
        } else if (isPromising) {
          extendPromises(
              next, Math.min(promise - age, maxLease - next.get(GRANT_AGE)), silentVoter);
        }
      }
    }
    return next;
  }

  private void extendPromises(ModelState<Field> next, int ticks, int silentVoter) {
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      if (design != Design.CHAINS || (voter != silentVoter && isCovered(next, voter))) {
        next.set(PROMISED_TICKS, voter, Math.max(ticks, next.get(PROMISED_TICKS, voter)));
      }
    }
  }
}
