package dev.tiller.core.state.scrub;

import dev.tiller.core.model.Entry;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.ParallelApplier;
import dev.tiller.core.state.apply.PartitionedEntry;
import dev.tiller.core.state.collections.ListMapper;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@link ParallelApplier} against {@link EntryApplier}, for the tests of several modules.
 */
public final class ApplyComparison {
  /** The servers' mapper begins with the first element. */
  private static final ListMapper REVERSE_MAPPER =
      new ListMapper() {
        @Override
        public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
          return SEQUENTIAL.mapAll(inputs.reversed(), function).reversed();
        }
      };

  private ApplyComparison() {}

  /**
   * Applies {@code entries} in both ways, and describes the first difference, or returns null. It
   * merges none, which {@link MergeComparison} checks.
   */
  public static @Nullable String findDifference(ClusterState base, List<Entry> entries) {
    var applier = new ParallelApplier(REVERSE_MAPPER, 0);
    List<PartitionedEntry> remaining =
        entries.stream()
            .map(entry -> new PartitionedEntry(entry.toBuilder().clearConfirmedSequence().build()))
            .toList();
    ClusterState expected = base;
    for (ParallelApplier.Batch batch : applier.applyEntries(base, remaining)) {
      List<PartitionedEntry> group = remaining.subList(0, batch.entryCount());
      remaining = remaining.subList(batch.entryCount(), remaining.size());
      long sequence = group.getLast().getEntry().getSequence();
      // The fallback would hide an attempt that fails for a valid entry.
      boolean isAccepted = batch.entryCount() > 1 || applier.tryApply(expected, group) != null;
      for (PartitionedEntry entry : group) {
        EntryApplier.Outcome outcome = EntryApplier.applyEntry(expected, entry.getEntry());
        if (isAccepted != outcome instanceof EntryApplier.Applied) {
          return "sequence=%d has isAccepted=%b in parallel, and serially the outcome %s"
              .formatted(sequence, isAccepted, outcome);
        }
        expected = outcome.state();
      }
      String difference = StateComparison.findDifference(expected, batch.outcome().state());
      if (difference != null) {
        return "after sequence=%d, state%s".formatted(sequence, difference);
      }
    }
    return null;
  }
}
