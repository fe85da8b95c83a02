package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The durable state of one server, as values. */
final class TestDisk {
  HardState hardState = HardState.getDefaultInstance();
  SnapshotInfo snapshot = SnapshotInfo.getDefaultInstance();
  final NavigableMap<Long, Entry> entries = new TreeMap<>();
  DiskStatus status = DiskStatus.DAMAGED;

  TestDisk copy() {
    var copy = new TestDisk();
    copy.hardState = hardState;
    copy.snapshot = snapshot;
    copy.entries.putAll(entries);
    copy.status = status;
    return copy;
  }

  /** Drops a log that does not continue the snapshot, as the real storage does. */
  StoredState openState() {
    Position position = snapshot.getPosition();
    Entry atSnapshot = entries.get(position.getIndex());
    boolean continuesSnapshot =
        atSnapshot == null
            ? entries.containsKey(position.getIndex() + 1)
            : atSnapshot.getTerm() == position.getTerm();
    if (!continuesSnapshot) {
      entries.clear();
    }
    List<Position> termStarts = new ArrayList<>();
    for (Entry entry : entries.values()) {
      if (termStarts.isEmpty() || termStarts.getLast().getTerm() != entry.getTerm()) {
        termStarts.add(Positions.of(entry.getTerm(), entry.getIndex()));
      }
    }
    return new StoredState(
        status,
        hardState,
        snapshot,
        termStarts,
        entries.isEmpty() ? 0 : entries.lastKey(),
        entries.values().stream().filter(Entry::hasMembership).map(Entry::getMembership).toList());
  }

  void executeWrite(Action.Write write) {
    switch (write) {
      case Action.SaveHardState(_, HardState saved) -> hardState = saved;
      case Action.AppendEntries(_, List<Entry> appended) -> {
        entries.tailMap(appended.getFirst().getIndex(), true).clear();
        appended.forEach(entry -> entries.put(entry.getIndex(), entry));
      }
      case Action.ResetLog _ -> entries.clear();
      case Action.CompleteRecovery _ -> status = DiskStatus.INTACT;
    }
  }

  List<Entry> readEntries(Action.ReadEntries read) {
    List<Entry> selected = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = read.firstIndex();
        index <= read.lastIndex() && sizeBytes < read.maxBytes() && entries.containsKey(index);
        index++) {
      selected.add(entries.get(index));
      sizeBytes += selected.getLast().getSerializedSize();
    }
    return selected;
  }
}
