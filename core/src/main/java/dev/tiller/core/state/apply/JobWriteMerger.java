package dev.tiller.core.state.apply;

import dev.tiller.core.model.Content;
import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.state.JobState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges consecutive writes of one job into one, which has the last value of each record. */
final class JobWriteMerger {
  private final String name;
  private final @Nullable JobState base;
  // In both maps, null deletes the record.
  private final Long2ObjectMap<@Nullable JobVersion> versions = new Long2ObjectArrayMap<>();
  private final Int2ObjectMap<@Nullable Slot> slots = new Int2ObjectOpenHashMap<>();
  private final List<Content> contents = new ArrayList<>();
  private @Nullable Job record;
  private boolean isDeleted;

  /** {@code base} is the job before the first write, or null if there is none. */
  JobWriteMerger(String name, @Nullable JobState base) {
    this.name = name;
    this.base = base;
  }

  /** Follows the order in which {@link JobWriter} applies the fields. */
  void addWrite(JobWrite write) {
    isDeleted = write.getDeleteJob();
    if (isDeleted) {
      deleteRecords();
      return;
    }
    record = write.hasJob() ? write.getJob() : record;
    for (int index = 0; index < write.getDeletedVersionsCount(); index++) {
      versions.put(write.getDeletedVersions(index), null);
    }
    for (int index = 0; index < write.getPutVersionsCount(); index++) {
      versions.put(write.getPutVersions(index).getVersion(), write.getPutVersions(index));
    }
    for (int index = 0; index < write.getPutSlotsCount(); index++) {
      slots.put(write.getPutSlots(index).getIndex(), write.getPutSlots(index));
    }
    for (int index = 0; index < write.getDeletedSlotIndexesCount(); index++) {
      slots.put(write.getDeletedSlotIndexes(index), null);
    }
    if (write.getPutContentsCount() > 0) {
      contents.addAll(write.getPutContentsList());
    }
  }

  /** A later write may create the job again, so this lists every record of the base. */
  private void deleteRecords() {
    record = Job.getDefaultInstance();
    versions.clear();
    slots.clear();
    if (base != null) {
      base.versions().forEach(version -> versions.put(version.getVersion(), null));
      base.slots().forEach(slot -> slots.put(slot.getIndex(), null));
    }
  }

  JobWrite buildWrite() {
    JobWrite.Builder write = JobWrite.newBuilder().setName(name);
    if (isDeleted) {
      return write.setDeleteJob(true).build();
    }
    if (record != null) {
      write.setJob(record);
    }
    for (var version : versions.long2ObjectEntrySet()) {
      if (version.getValue() == null) {
        write.addDeletedVersions(version.getLongKey());
      } else {
        write.addPutVersions(version.getValue());
      }
    }
    for (var slot : slots.int2ObjectEntrySet()) {
      if (slot.getValue() == null) {
        write.addDeletedSlotIndexes(slot.getIntKey());
      } else {
        write.addPutSlots(slot.getValue());
      }
    }
    return write.addAllPutContents(contents).build();
  }
}
