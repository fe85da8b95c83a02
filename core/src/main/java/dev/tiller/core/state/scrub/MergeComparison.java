package dev.tiller.core.state.scrub;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.apply.ParallelApplier;
import dev.tiller.core.state.apply.PartitionedEntry;
import dev.tiller.core.state.collections.ListMapper;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks merged runs of varying lengths against serial apply, for the tests of several modules. The
 * derived records of the states must be undamaged.
 */
public final class MergeComparison {
  private static final int MAX_RUN_LENGTH = 64;

  private final List<PartitionedEntry> run = new ArrayList<>();
  private ClusterState base = ClusterState.EMPTY;
  private ClusterState latest = ClusterState.EMPTY;
  private int runLength = 1;

  /** Describes the first difference if {@code entry} ends a run, or returns null. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable String addEntry(ClusterState before, Entry entry, ClusterState after) {
    var partitioned = new PartitionedEntry(entry);
    if (run.isEmpty() || before != latest) {
      run.clear();
      base = before;
    }
    latest = after;
    if (!partitioned.isMergeable()) {
      run.clear();
      return null;
    }
    run.add(partitioned);
    if (run.size() < runLength) {
      return null;
    }
    runLength = runLength % MAX_RUN_LENGTH * 2 + 1;
    String difference = findDifference(base, run, after);
    run.clear();
    return difference;
  }

  /** {@code expected} is the state after the serial apply of {@code entries}. */
  public static @Nullable String findDifference(
      ClusterState base, List<PartitionedEntry> entries, ClusterState expected) {
    ClusterState merged = new ParallelApplier(ListMapper.SEQUENTIAL, 0).tryMerge(base, entries);
    if (merged == null) {
      return "the merge up to sequence=%d failed".formatted(expected.getSequence());
    }
    IntSet workerIds = new IntRBTreeSet();
    expected.getWorkers().forEachChangedKey(merged.getWorkers(), workerIds::add);
    ClusterState normalized = expected;
    for (int workerId : workerIds) {
      WorkerState serial = expected.findWorker(workerId);
      WorkerState actual = merged.findWorker(workerId);
      if (serial == null
          || actual == null
          || actual.assignmentVersion() < serial.assignmentVersion()
          || actual.assignmentVersion() > merged.getSequence()
          || !actual.isUsageCurrent(null)) {
        return "workerId=%d has another version or usage after sequence=%d"
            .formatted(workerId, merged.getSequence());
      }
      // The shape of an index of tasks depends on how large it has been.
      normalized =
          normalized.withWorker(
              serial.rebuildUsage().withAssignmentVersion(actual.assignmentVersion()));
      merged = merged.withWorker(actual.rebuildUsage());
    }
    String difference = StateComparison.findDifference(normalized, merged);
    return difference == null
        ? null
        : "after the merge up to sequence=%d, state%s".formatted(merged.getSequence(), difference);
  }
}
