package dev.tiller.server.inputs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.tiller.core.model.Downloads;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SlotDownload;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The slots that have a download, by its worker. It follows the state by comparison. */
final class DownloadIndex {
  record SlotKey(String jobName, int index) {}

  private final Table<Integer, SlotKey, SlotDownload> downloadsByWorker =
      Tables.newCustomTable(new HashMap<>(), LinkedHashMap::new);
  private final Multiset<String> indexedJobNames = HashMultiset.create();
  private ClusterState state = ClusterState.EMPTY;

  Map<SlotKey, SlotDownload> getDownloads(int workerId) {
    return downloadsByWorker.row(workerId);
  }

  Set<Integer> getWorkerIds() {
    return downloadsByWorker.rowKeySet();
  }

  void clear() {
    downloadsByWorker.clear();
    indexedJobNames.clear();
    state = ClusterState.EMPTY;
  }

  /** Passes the id of each worker whose downloads have changed to {@code onChange}. */
  void advanceState(ClusterState newState, IntConsumer onChange) {
    newState.forEachChangedJob(
        state,
        (old, job) -> {
          String name = Objects.requireNonNull(job == null ? old : job).name();
          if (indexedJobNames.contains(name) || (job != null && hasDownloads(job))) {
            IntTrie<Slot> oldSlots = old == null ? IntTrie.empty() : old.slots();
            IntTrie<Slot> slots = job == null ? IntTrie.empty() : job.slots();
            slots.forEachChangedKey(
                oldSlots,
                index ->
                    replaceDownload(
                        new SlotKey(name, index),
                        findDownload(oldSlots.get(index)),
                        findDownload(slots.get(index)),
                        onChange));
          }
        });
    state = newState;
  }

  private static boolean hasDownloads(JobState job) {
    return job.versions().stream()
        .anyMatch(version -> Downloads.hasDownloads(version.getSpec().getTask()));
  }

  /** The slot of a stopped job keeps its record, but has no task. */
  private static @Nullable SlotDownload findDownload(@Nullable Slot slot) {
    return slot != null && slot.hasTask() && slot.getDownload().hasWorkerId()
        ? slot.getDownload()
        : null;
  }

  private void replaceDownload(
      SlotKey key,
      @Nullable SlotDownload old,
      @Nullable SlotDownload updated,
      IntConsumer onChange) {
    if (Objects.equals(old, updated)) {
      return;
    }
    if (old != null && downloadsByWorker.remove(old.getWorkerId(), key) != null) {
      indexedJobNames.remove(key.jobName());
      onChange.accept(old.getWorkerId());
    }
    if (updated != null) {
      downloadsByWorker.put(updated.getWorkerId(), key, updated);
      indexedJobNames.add(key.jobName());
      onChange.accept(updated.getWorkerId());
    }
  }
}
