package dev.tiller.core.planner;

import dev.tiller.core.model.Slot;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the tasks of large jobs by worker. A job is placed by many evaluations in a row, and each
 * pays only for the slots that have changed since the previous one.
 */
final class OccupancyCache {
  private static final int UNITS_PER_SLOT = 8;
  private static final int MAX_JOB_COUNT = 256;

  /** An entry keeps old slots from being collected. */
  private static final long LIFETIME_NANOS = 5_000_000_000L;

  /** The numbers of a job's lasting and temporary tasks, for each worker that has any. */
  static final class Counts {
    final Int2IntOpenHashMap lasting = new Int2IntOpenHashMap();
    final Int2IntOpenHashMap temporary = new Int2IntOpenHashMap();
    private IntTrie<Slot> slots = IntTrie.empty();
    private int slotCount;
    private long usedAtNanos;

    private void addSlot(@Nullable Slot slot, int regularCount, int sign) {
      if (slot != null && slot.hasTask()) {
        var counts = Occupancies.hasLastingTask(slot, regularCount) ? lasting : temporary;
        int workerId = slot.getTask().getWorkerId();
        if (counts.addTo(workerId, sign) + sign == 0) {
          counts.remove(workerId);
        }
      }
    }
  }

  private final WorkMeter meter;
  private final LinkedHashMap<String, Counts> countsByJob = new LinkedHashMap<>();
  private long nowNanos;

  OccupancyCache(WorkMeter meter) {
    this.meter = meter;
  }

  void setTime(long newNowNanos) {
    nowNanos = newNowNanos;
    while (!countsByJob.isEmpty()
        && (countsByJob.size() > MAX_JOB_COUNT
            || nowNanos - countsByJob.firstEntry().getValue().usedAtNanos > LIFETIME_NANOS)) {
      countsByJob.pollFirstEntry();
    }
  }

  /** Slots from index {@code slotCount} up are temporary. */
  Counts countTasks(JobState job, int slotCount) {
    Counts counts = countsByJob.getOrDefault(job.name(), new Counts());
    IntTrie<Slot> oldSlots = counts.slots;
    int changedCount = oldSlots.size() == 0 ? 0 : Math.abs(slotCount - counts.slotCount);
    meter.addUnits(
        UNITS_PER_SLOT * ((long) Math.abs(job.slots().size() - oldSlots.size()) + changedCount));
    for (int offset = 0; offset < changedCount; offset++) {
      Slot slot = oldSlots.get(Math.min(slotCount, counts.slotCount) + offset);
      counts.addSlot(slot, counts.slotCount, -1);
      counts.addSlot(slot, slotCount, 1);
    }
    job.slots()
        .forEachChangedKey(
            oldSlots,
            index -> {
              counts.addSlot(oldSlots.get(index), slotCount, -1);
              counts.addSlot(job.slots().get(index), slotCount, 1);
            });
    counts.slots = job.slots();
    counts.slotCount = slotCount;
    counts.usedAtNanos = nowNanos;
    countsByJob.putLast(job.name(), counts);
    meter.addUnits(counts.lasting.size() + counts.temporary.size());
    return counts;
  }
}
