package dev.tiller.core.state.scrub;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.snapshot.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Checks replays of varying lengths, each from a snapshot, against the apply that never restarts.
 * For the tests of several modules. The derived records of the states must be undamaged.
 */
public final class ReplayComparison {
  private static final int MAX_RUN_LENGTH = 200;

  private ClusterState latest = ClusterState.EMPTY;
  private ClusterState replayed = ClusterState.EMPTY;
  private int runLength = 1;
  private int remainingCount;

  /** Describes the first difference, or returns null. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable String addEntry(ClusterState before, Entry entry, ClusterState after) {
    if (remainingCount == 0 || before != latest) {
      runLength = runLength % MAX_RUN_LENGTH * 2 + 1;
      remainingCount = runLength;
      try {
        replayed = reloadState(before);
      } catch (IOException failure) {
        return "the snapshot at sequence=%d fails: %s".formatted(before.getSequence(), failure);
      }
    }
    latest = after;
    EntryApplier.Outcome outcome = EntryApplier.applyEntry(replayed, entry);
    replayed = outcome.state();
    if (outcome instanceof EntryApplier.Rejected rejected) {
      return "sequence=%d is rejected: %s".formatted(entry.getSequence(), rejected.reason());
    }
    String difference = --remainingCount == 0 ? findDifference(after, replayed) : null;
    return difference == null
        ? null
        : "after sequence=%d, state%s".formatted(entry.getSequence(), difference);
  }

  private static @Nullable String findDifference(ClusterState expected, ClusterState actual) {
    return StateComparison.findDifference(normalizeWorkers(expected), normalizeWorkers(actual));
  }

  /** A snapshot raises assignment versions, and an index's shape depends on how large it was. */
  private static ClusterState normalizeWorkers(ClusterState state) {
    ClusterState normalized = state;
    for (WorkerState worker : state.getWorkers().toList()) {
      normalized = normalized.withWorker(worker.rebuildUsage().withAssignmentVersion(0));
    }
    return normalized;
  }

  private static ClusterState reloadState(ClusterState state) throws IOException {
    var bytes = new ByteArrayOutputStream();
    new Snapshot(state, 0).writeTo(bytes);
    return Snapshot.readFrom(new ByteArrayInputStream(bytes.toByteArray())).state();
  }
}
