package dev.tiller.bench.loop;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import java.util.List;

/** A follower's state, which shares no object with the leader's. */
final class LoopFollower {
  private ClusterState state = ClusterState.EMPTY;

  /** Parses and applies {@code entries}. An entry applies only if it yields the leader's digest. */
  ClusterState applyEntries(List<byte[]> entries) {
    for (byte[] entry : entries) {
      EntryApplier.Outcome outcome = EntryApplier.applyEntry(state, entry);
      checkState(
          outcome instanceof EntryApplier.Applied,
          "the entry after sequence=%s did not apply: %s",
          state.getSequence(),
          outcome);
      state = outcome.state();
    }
    return state;
  }
}
