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
 * @param promise the duration of a promise
 */
record AvailabilityModel(
    Design design,
    int interval,
    int latency,
    int stallTimeout,
    int promise,
    int lease,
    int maxLease)
    implements StateSearch.Model<AvailabilityModel.Field> {

  enum Design {
    FINAL,
    /** The rejected design of {@link ChainModel}. */
    CHAINS,
    /** A request that gets neither a grant nor promises at its arrival is dropped. */
    NO_RETRY
  }

  enum Field {
    STALL_TICKS,
    RENEWAL_TIMER,
    GRANT_AGE,
    PHASE,

    /** The age plus one of each unanswered request, newest first, or 0. */
    REQUESTS,

    /** For each voter. In the final design, all have the same value. */
    PROMISED_TICKS
  }

  private static final int VOTER_COUNT = 3;
  private static final int REQUEST_COUNT = 3;

  // Values of PHASE, which is 0 while the task runs.
  private static final int STOPPED_AT_MAX_LEASE = 1;
  private static final int STOPPED_EARLY = 2;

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
    search.addStep("progress", handleRequests(advanceTime(state).set(STALL_TICKS, 0), 0));
    for (int silentVoter = 0; silentVoter < VOTER_COUNT; silentVoter++) {
      ModelState<Field> next = advanceTime(state);
      next.incrementField(STALL_TICKS, 1, stallTimeout + 1);
      search.addStep("stall without", silentVoter, handleRequests(next, silentVoter));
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
    int coveringCount = 0;
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      coveringCount += isCovered(next, voter) ? 1 : 0;
    }
    if (2 * coveringCount < VOTER_COUNT) {
      next.set(PHASE, next.get(GRANT_AGE) < maxLease ? STOPPED_EARLY : STOPPED_AT_MAX_LEASE);
    }
    return next.get(RENEWAL_TIMER) == interval ? sendRequest(next.set(RENEWAL_TIMER, 0)) : next;
  }

  private boolean isCovered(ModelState<Field> state, int voter) {
    return state.get(GRANT_AGE) < lease || state.get(PROMISED_TICKS, voter) > 0;
  }

  private static ModelState<Field> sendRequest(ModelState<Field> next) {
    for (int index = REQUEST_COUNT - 1; index > 0; index--) {
      next.set(REQUESTS, index, next.get(REQUESTS, index - 1));
    }
    return next.set(REQUESTS, 1);
  }

  private ModelState<Field> handleRequests(ModelState<Field> next, int silentVoter) {
    boolean hasProgress = next.get(STALL_TICKS) == 0;
    boolean isPromising = next.get(STALL_TICKS) > stallTimeout;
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
