package dev.tiller.core.controller;

import dev.tiller.core.controller.queue.StepListener;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.Command;
import dev.tiller.core.placement.search.InlinePlanners;
import dev.tiller.core.state.ClusterState;
import java.util.List;
import java.util.Random;

/**
 * A new leader on a given state, without the second replica that makes {@link ControllerFixture}
 * slower.
 */
final class SearchedLeader {
  private static final int MAX_ROUND_COUNT = 200;
  private static final int PLANNING_MILLIS = 100;

  private final ProposedState proposed;
  private final Controller controller;
  private long nowMillis;

  SearchedLeader(ClusterState state, long nowMillis) {
    this.nowMillis = nowMillis;
    proposed = new ProposedState(state, 1, 1);
    proposed.setTime(nowMillis * 1_000_000, nowMillis);
    var planners = new InlinePlanners(proposed, new Random(1));
    controller =
        new Controller(
            proposed, planners, new Random(1), new ControllerCounters(_ -> {}), StepListener.NONE);
    planners.setPlanReceiver(controller::addPlan);
    runUntilSettled();
  }

  ClusterState getState() {
    return proposed.getState();
  }

  long getNowMillis() {
    return nowMillis;
  }

  /** Leaves the job's pass to {@link #runUntilPlanned}. */
  void decideCommand(Command command) {
    advanceClock(1);
    controller.decideCommand(command, 1, proposed.getState().getSequence());
  }

  void advanceClock(long millis) {
    nowMillis += millis;
    proposed.setTime(nowMillis * 1_000_000, nowMillis);
    controller.handleTimers(List::of);
  }

  /** A decision may wait this long for the placer's answer. */
  void runUntilPlanned() {
    runUntilSettled();
    advanceClock(PLANNING_MILLIS);
    runUntilSettled();
  }

  private void runUntilSettled() {
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      if (!controller.scheduleJobs() && !proposed.hasTransactions()) {
        return;
      }
      var _ = proposed.sealEntry();
    }
    throw new AssertionError("the leader still decides after %d rounds".formatted(MAX_ROUND_COUNT));
  }
}
