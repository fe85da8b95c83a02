package dev.tiller.simulator.model;

import static dev.tiller.simulator.model.ChainModel.Field.*;
import static dev.tiller.simulator.model.StateSearch.containsServer;
import static dev.tiller.simulator.model.StateSearch.isMajority;

import dev.tiller.simulator.model.LeaseBounds.Transition;

/**
 * The first, rejected design of promises: a voter times its promise on its own clock, and the
 * worker keeps an unbroken chain of promises for each voter. One task runs from one grant, at time
 * 0.
 */
final class ChainModel implements StateSearch.Model<ChainModel.Field> {
  enum Field {
    TIME,
    GENERATION,
    HAS_STOPPED,
    IS_LOST,
    REQUEST_TICKS,

    // For each server.
    MEASURED_AGE,
    PROMISE_TIMER,
    HAS_ATTESTED,
    HAS_ANSWERED,
    CHAIN_TICKS
  }

  private final LeaseBounds bounds;
  private final int serverCount;
  private final int lease;

  private ChainModel(LeaseBounds bounds) {
    this.bounds = bounds;
    serverCount = bounds.getServerCount();
    lease = bounds.leases().getFirst();
  }

  static StateSearch.Result checkBounds(String bounds) {
    return StateSearch.checkModel(new ChainModel(LeaseBounds.parseBounds(bounds)));
  }

  @Override
  public ModelState<Field> createInitialState() {
    return new ModelState<>(Field.class).fillField(CHAIN_TICKS, serverCount, lease);
  }

  @Override
  public boolean violatesInvariant(ModelState<Field> state) {
    return state.get(IS_LOST) != 0 && state.get(HAS_STOPPED) == 0;
  }

  @Override
  public void addSteps(ModelState<Field> state, StateSearch<Field> search) {
    search.addStep("tick", advanceTime(state.copyState()));
    search.addStep(
        "request",
        state
            .copyState()
            .set(REQUEST_TICKS, bounds.promise())
            .fillField(HAS_ANSWERED, serverCount, 0));
    for (int server = 0; server < serverCount; server++) {
      addVoterSteps(state, server, search);
    }
    if (bounds.transition() == Transition.CHANGE) {
      search.addStep("change", state.copyState().set(GENERATION, 1));
    }
    if (isMajority(collectServers(state, HAS_ATTESTED), bounds.getVoters(state.get(GENERATION)))) {
      search.addStep("commit loss", state.copyState().set(IS_LOST, 1));
    }
  }

  private ModelState<Field> advanceTime(ModelState<Field> next) {
    next.incrementField(TIME, 1, bounds.maxLease());
    next.incrementField(MEASURED_AGE, serverCount, lease);
    next.decrementField(PROMISE_TIMER, serverCount);
    next.decrementField(CHAIN_TICKS, serverCount);
    next.decrementField(REQUEST_TICKS, 1);
    boolean isCovered =
        next.get(TIME) < bounds.maxLease()
            && isMajority(collectServers(next, CHAIN_TICKS), bounds.voters());
    return isCovered ? next : next.set(HAS_STOPPED, 1);
  }

  private void addVoterSteps(ModelState<Field> state, int server, StateSearch<Field> search) {
    search.addStep(
        "restart",
        server,
        state.copyState().set(MEASURED_AGE, server, 0).set(PROMISE_TIMER, server, 0));
    if (containsServer(bounds.fastClocks(), server)) {
      search.addStep(
          "jump clock",
          server,
          state.copyState().set(MEASURED_AGE, server, lease).set(PROMISE_TIMER, server, 0));
    }
    if (state.get(MEASURED_AGE, server) == lease && state.get(PROMISE_TIMER, server) == 0) {
      search.addStep("attest", server, state.copyState().set(HAS_ATTESTED, server, 1));
    }
    int ticks = state.get(REQUEST_TICKS);
    int chainTicks = state.get(CHAIN_TICKS, server);
    if (ticks > 0 && state.get(HAS_ANSWERED, server) == 0) {
      search.addStep(
          "promise",
          server,
          state
              .copyState()
              .set(HAS_ANSWERED, server, 1)
              .set(PROMISE_TIMER, server, bounds.promise()));
    } else if (chainTicks > 0 && ticks > chainTicks) {
      search.addStep("extend", server, state.copyState().set(CHAIN_TICKS, server, ticks));
    }
  }

  /** Returns the servers whose value of {@code field} is positive. */
  private int collectServers(ModelState<Field> state, Field field) {
    int servers = 0;
    for (int server = 0; server < serverCount; server++) {
      servers |= state.get(field, server) > 0 ? 1 << server : 0;
    }
    return servers;
  }
}
