package dev.tiller.raft;

import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Position;
import dev.tiller.raft.model.SnapshotInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The log as the core sees it: every term and membership, the last payloads, and its progress. */
final class EntryLog {
  private record PendingWrite(long sequence, long lastIndex, long sizeBytes) {}

  private final Outbox outbox;
  private final long cacheBytes;
  private final EntryCache cache;

  /** Maps the first index of each term to that term. The first key is the start index. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  /** The snapshot's membership, then those of the later entries. */
  private final List<Membership> memberships = new ArrayList<>();

  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private long unsyncedBytes;
  private long snapshotIndex;
  private long commitIndex;
  private long durableIndex;

  /** The last index that has been passed to the disk. */
  private long writtenIndex;

  EntryLog(StoredState stored, Outbox outbox, long cacheBytes) {
    this.outbox = outbox;
    this.cacheBytes = cacheBytes;
    Position snapshot = stored.snapshot().getPosition();
    snapshotIndex = snapshot.getIndex();
    commitIndex = snapshotIndex;
    terms.put(snapshotIndex, snapshot.getTerm());
    stored.termStarts().forEach(start -> terms.put(start.getIndex(), start.getTerm()));
    durableIndex = stored.termStarts().isEmpty() ? snapshotIndex : stored.lastIndex();
    writtenIndex = durableIndex;
    cache = new EntryCache(durableIndex + 1);
    memberships.addAll(stored.memberships());
    setSnapshotMembership(stored.snapshot());
  }

  /** Returns the index before the first entry that can be read. Its term is still known. */
  long getStartIndex() {
    return terms.firstKey();
  }

  long getLastIndex() {
    return cache.getLastIndex();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the size of the entries that the disk has been given but has not confirmed. */
  long getUnsyncedBytes() {
    return unsyncedBytes;
  }

  EntryCache getCache() {
    return cache;
  }

  /** Returns the term at {@code index}, or -1 if it is before the start or after the end. */
  long getTerm(long index) {
    Map.Entry<Long, Long> start = terms.floorEntry(index);
    return start == null || index > getLastIndex() ? -1 : start.getValue();
  }

  Position getPosition(long index) {
    return Positions.of(getTerm(index), index);
  }

  Position getLastPosition() {
    return getPosition(getLastIndex());
  }

  boolean containsPosition(Position position) {
    return getTerm(position.getIndex()) == position.getTerm();
  }

  /**
   * Returns the last index that can match a log which contains {@code position}. The result is
   * before the start if no entry can.
   */
  long findLastPossibleMatch(Position position) {
    long index = Math.min(position.getIndex(), getLastIndex());
    while (getTerm(index) > position.getTerm()) {
      index = Objects.requireNonNull(terms.floorKey(index)) - 1;
    }
    return index;
  }

  Membership getLastMembership() {
    return memberships.getLast();
  }

  /** A leader appends a membership only after the previous one has committed. */
  Membership getCommittedMembership() {
    Membership last = memberships.getLast();
    return memberships.size() == 1 || last.getPosition().getIndex() <= commitIndex
        ? last
        : memberships.get(memberships.size() - 2);
  }

  SnapshotInfo describeSnapshot(long index) {
    if (index < snapshotIndex || index > commitIndex) {
      throw new IllegalArgumentException(
          "index=%d is outside snapshotIndex=%d to commitIndex=%d"
              .formatted(index, snapshotIndex, commitIndex));
    }
    Membership membership = memberships.getFirst();
    for (Membership later : memberships) {
      membership = later.getPosition().getIndex() <= index ? later : membership;
    }
    return SnapshotInfo.newBuilder()
        .setPosition(getPosition(index))
        .setMembership(membership)
        .build();
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Appends {@code entry}, after removing any entries from its index. */
  void appendEntry(Entry entry) {
    long index = entry.getIndex();
    if (index <= getLastIndex()) {
      cache.truncateFrom(index);
      terms.tailMap(index, true).clear();
      memberships.removeIf(membership -> membership.getPosition().getIndex() >= index);
      limitDurability(index - 1);
    }
    if (terms.lastEntry().getValue() != entry.getTerm()) {
      terms.put(index, entry.getTerm());
    }
    if (entry.hasMembership()) {
      memberships.add(entry.getMembership());
    }
    cache.addEntry(entry);
  }

  /** Passes the entries that were appended since the last call to the disk, as one write. */
  void writeEntries() {
    if (writtenIndex < getLastIndex()) {
      List<Entry> entries = cache.listEntries(writtenIndex + 1, getLastIndex(), Long.MAX_VALUE);
      writtenIndex = getLastIndex();
      long sequence = outbox.addWrite(next -> new Action.AppendEntries(next, entries));
      pendingWrites.add(new PendingWrite(sequence, writtenIndex, countBytes(entries)));
      unsyncedBytes += pendingWrites.getLast().sizeBytes();
    }
  }

  void completeWrites(long sequence) {
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence() <= sequence) {
      PendingWrite write = pendingWrites.removeFirst();
      unsyncedBytes -= write.sizeBytes();
      durableIndex = Math.max(durableIndex, write.lastIndex());
    }
    cache.evictEntries(durableIndex, cacheBytes);
  }

  /** Keeps the log if it contains the snapshot's position, and otherwise replaces it. */
  void adoptSnapshot(SnapshotInfo snapshot) {
    Position position = snapshot.getPosition();
    if (position.getIndex() <= snapshotIndex) {
      return;
    }
    if (!containsPosition(position)) {
      limitDurability(commitIndex);
      terms.clear();
      terms.put(position.getIndex(), position.getTerm());
      memberships.clear();
      cache.restartAt(position.getIndex() + 1);
      writtenIndex = position.getIndex();
      long sequence = outbox.addWrite(next -> new Action.ResetLog(next, position));
      pendingWrites.add(new PendingWrite(sequence, writtenIndex, 0));
    }
    snapshotIndex = position.getIndex();
    setSnapshotMembership(snapshot);
    advanceCommitIndex(snapshotIndex);
  }

  void compactTo(long index) {
    long startIndex = Math.min(index, Math.min(snapshotIndex, durableIndex));
    if (startIndex > getStartIndex()) {
      terms.put(startIndex, getTerm(startIndex));
      terms.headMap(startIndex, false).clear();
      cache.evictEntries(startIndex, 0);
    }
  }

  static long countBytes(List<Entry> entries) {
    long sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes += entry.getSerializedSize();
    }
    return sizeBytes;
  }

  private void setSnapshotMembership(SnapshotInfo snapshot) {
    memberships.removeIf(membership -> membership.getPosition().getIndex() <= snapshotIndex);
    memberships.addFirst(snapshot.getMembership());
  }

  /** A write in progress confirms nothing after {@code index}, because a later one replaces it. */
  private void limitDurability(long index) {
    durableIndex = Math.min(durableIndex, index);
    writtenIndex = Math.min(writtenIndex, index);
    for (int count = pendingWrites.size(); count > 0; count--) {
      PendingWrite write = pendingWrites.removeFirst();
      pendingWrites.add(
          new PendingWrite(
              write.sequence(), Math.min(write.lastIndex(), index), write.sizeBytes()));
    }
  }
}
