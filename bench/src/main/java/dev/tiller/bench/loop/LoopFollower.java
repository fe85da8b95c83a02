package dev.tiller.bench.loop;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.apply.EntryApplier;
import dev.tiller.core.state.apply.ParallelApplier;
import dev.tiller.core.state.apply.PartitionedEntry;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.server.jvm.CallerRunsListMapper;
import java.io.UncheckedIOException;
import java.util.List;

/** A follower's state, which shares no object with the leader's. */
final class LoopFollower {
  /** This many entries of the default size fill one call of a server's log listener. */
  private static final int ENTRIES_PER_CALL = 6;

  private final ListMapper mapper = CallerRunsListMapper.createForProcessors("partition");
  private final ParallelApplier applier =
      new ParallelApplier(mapper, ParallelApplier.MIN_WRITE_COUNT);
  private ClusterState state = ClusterState.EMPTY;

  /** Parses and applies {@code entries}. An entry applies only if it yields the leader's digest. */
  ClusterState applyEntries(List<byte[]> entries) {
    for (List<byte[]> group : Lists.partition(entries, ENTRIES_PER_CALL)) {
      for (var batch :
          applier.applyEntries(state, mapper.mapAll(group, LoopFollower::parseEntry))) {
        checkState(
            batch.outcome() instanceof EntryApplier.Applied,
            "the entry after sequence=%s did not apply: %s",
            state.getSequence(),
            batch.outcome());
        state = batch.outcome().state();
      }
    }
    return state;
  }

  private static PartitionedEntry parseEntry(byte[] bytes) {
    try {
      return PartitionedEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
