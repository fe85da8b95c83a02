package dev.tiller.server.log.storage;

import dev.tiller.raft.Positions;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Position;
import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log, as a sequence of segments. One thread appends and removes suffixes. Any thread may
 * read, and delete a prefix.
 */
public final class SegmentedLog implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SegmentedLog.class);

  private static final int MAX_SCRATCH_BYTES = 512 << 10;

  private final DurableFiles directory;
  private final HighWaterMark mark;
  private final MetadataFile metadata;
  private final int segmentBytes;
  private final Executor allocationExecutor;
  private final ConcurrentNavigableMap<Long, Segment> segmentsByFirstIndex =
      new ConcurrentSkipListMap<>();

  /** Keeps reads apart from the removal of records. An append never waits for it. */
  private final Object removalLock = new Object();

  // Guarded by this.
  private long lastFileNumber;
  private @Nullable Segment spareSegment;
  private boolean isClosed;

  private Position lastPosition;

  SegmentedLog(
      DurableFiles directory,
      HighWaterMark mark,
      MetadataFile metadata,
      DataDirectory.Options options,
      Position snapshot,
      List<Segment> segments)
      throws IOException {
    this.directory = directory;
    this.mark = mark;
    this.metadata = metadata;
    segmentBytes = options.segmentBytes();
    allocationExecutor = options.allocationExecutor();
    lastPosition = snapshot;
    for (Segment segment : segments) {
      segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
      lastPosition = Positions.of(segment.getTerm(segment.getLastIndex()), segment.getLastIndex());
    }
    for (String name : directory.listFiles(Segment.SUFFIX)) {
      lastFileNumber = Segment.parseFileNumber(name);
    }
  }

  /** Returns the last durable entry, or the position after which an empty log continues. */
  public Position getLastPosition() {
    return lastPosition;
  }

  /**
   * Returns consecutive entries from {@code firstIndex} to at most {@code lastIndex}, or none if
   * the log lacks the first. It stops once they exceed {@code maxBytes}, and may stop earlier.
   */
  public List<Entry> readEntries(long firstIndex, long lastIndex, int maxBytes) throws IOException {
    synchronized (removalLock) {
      Map.Entry<Long, Segment> holder = segmentsByFirstIndex.floorEntry(firstIndex);
      return holder == null
          ? List.of()
          : holder.getValue().readEntries(firstIndex, lastIndex, maxBytes);
    }
  }

  /** Returns the size of the records after {@code index}. */
  public long countBytesAfter(long index) {
    return segmentsByFirstIndex.values().stream()
        .mapToLong(segment -> segment.countBytesAfter(index))
        .sum();
  }

  /**
   * Replaces the stored entries from the index of the first of {@code entries}, durably, with one
   * sync for each segment that it touches.
   */
  public void appendEntries(List<Entry> entries) throws IOException {
    long firstIndex = entries.getFirst().getIndex();
    truncateSuffix(firstIndex - 1);
    if (firstIndex != lastPosition.getIndex() + 1) {
      throw new IllegalArgumentException(
          "index %d does not follow index %d".formatted(firstIndex, lastPosition.getIndex()));
    }
    directory.beginWrite(Target.LOG);
    Map.Entry<Long, Segment> last = segmentsByFirstIndex.lastEntry();
    ByteBuffer scratch = DirectBuffers.borrowBuffer(Math.min(segmentBytes, MAX_SCRATCH_BYTES));
    int writtenCount = last == null ? 0 : last.getValue().appendEntries(entries, scratch);
    while (writtenCount < entries.size()) {
      Segment segment = takeSpareSegment();
      try {
        writtenCount +=
            segment.appendEntries(entries.subList(writtenCount, entries.size()), scratch);
      } catch (IOException e) {
        segment.close();
        throw e;
      }
      segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
      allocationExecutor.execute(this::tryAllocateSpareSegment);
    }
    setLastPosition(Positions.of(entries.getLast().getTerm(), entries.getLast().getIndex()));
    recordLastSegment(lastPosition.getIndex());
  }

  /** Deletes whole segments before {@code firstIndexKept}, which a durable snapshot must cover. */
  public void truncatePrefix(long firstIndexKept) throws IOException {
    synchronized (removalLock) {
      Long firstKept = segmentsByFirstIndex.floorKey(firstIndexKept);
      if (firstKept != null) {
        deleteSegments(segmentsByFirstIndex.headMap(firstKept));
      }
    }
  }

  /** Deletes all entries. The log continues after {@code snapshot}, which must be durable. */
  public void resetToPosition(Position snapshot) throws IOException {
    setLastPosition(snapshot);
    deleteEntriesAfter(0);
  }

  /** Throws if the next segment cannot be written, for example because the disk is full. */
  public void checkWritable() throws IOException {
    allocateSpareSegment();
  }

  private synchronized Segment allocateSpareSegment() throws IOException {
    if (isClosed) {
      throw new IOException("the log is closed");
    }
    if (spareSegment == null) {
      spareSegment = Segment.create(directory, ++lastFileNumber, segmentBytes);
    }
    return spareSegment;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (spareSegment != null) {
      spareSegment.close();
    }
    synchronized (removalLock) {
      for (Segment segment : segmentsByFirstIndex.values()) {
        segment.close();
      }
      segmentsByFirstIndex.clear();
    }
  }

  /** Returns 0 if the log lacks {@code index}. */
  long findTerm(long index) {
    Map.Entry<Long, Segment> holder = segmentsByFirstIndex.floorEntry(index);
    return holder == null || index > holder.getValue().getLastIndex()
        ? 0
        : holder.getValue().getTerm(index);
  }

  /**
   * Returns, for the first index of each segment up to {@code maxIndex}, when the segment before it
   * was last written.
   */
  NavigableMap<Long, Long> readPrefixWallMillis(long maxIndex) throws IOException {
    NavigableMap<Long, Long> wallMillisByIndex = new TreeMap<>();
    for (Segment segment : segmentsByFirstIndex.values()) {
      long nextIndex = segment.getLastIndex() + 1;
      if (nextIndex <= maxIndex) {
        wallMillisByIndex.put(
            nextIndex, directory.getDisk().getModifiedWallMillis(segment.getName()));
      }
    }
    return wallMillisByIndex;
  }

  List<Position> listTermStarts() {
    var starts = new ArrayList<Position>();
    for (Segment segment : segmentsByFirstIndex.values()) {
      segment
          .getTermsByFirstIndex()
          .forEach((index, term) -> {
            if (starts.isEmpty() || starts.getLast().getTerm() != term) {
              starts.add(Positions.of(term, index));
            }
          });
    }
    return starts;
  }

  List<Membership> listMemberships() {
    return segmentsByFirstIndex.values().stream()
        .flatMap(segment -> segment.listMemberships().stream())
        .toList();
  }

  void truncateSuffix(long lastIndexKept) throws IOException {
    if (lastIndexKept < lastPosition.getIndex()) {
      // The mark is lowered first, so that a crash does not look like lost entries.
      setLastPosition(Positions.of(findTerm(lastIndexKept), lastIndexKept));
      deleteEntriesAfter(lastIndexKept);
    }
  }

  /** Makes the last batch durable, even if it is only in the page cache after a failed sync. */
  void rewriteLastSegment() throws IOException {
    Map.Entry<Long, Segment> last = segmentsByFirstIndex.lastEntry();
    if (last != null) {
      last.getValue().rewriteRecords();
    }
  }

  private synchronized Segment takeSpareSegment() throws IOException {
    Segment segment = allocateSpareSegment();
    spareSegment = null;
    return segment;
  }

  private void tryAllocateSpareSegment() {
    try {
      allocateSpareSegment();
    } catch (IOException e) {
      logger.debug("the append that needs the next segment allocates it: {}", e.toString());
    }
  }

  /** Proceeds from the newest segment, so that a crash leaves a prefix of the log. */
  private void deleteEntriesAfter(long index) throws IOException {
    directory.beginWrite(Target.LOG);
    recordLastSegment(index);
    synchronized (removalLock) {
      deleteSegments(segmentsByFirstIndex.tailMap(index, false).descendingMap());
      Map.Entry<Long, Segment> last = segmentsByFirstIndex.lastEntry();
      if (last != null) {
        last.getValue().sealAtIndex(index);
      }
    }
  }

  private void recordLastSegment(long lastIndex) throws IOException {
    Map.Entry<Long, Segment> holder = segmentsByFirstIndex.floorEntry(lastIndex);
    metadata.recordLastSegment(holder == null ? 0 : holder.getValue().getFileNumber());
  }

  private void deleteSegments(Map<Long, Segment> segments) throws IOException {
    for (Segment segment : List.copyOf(segments.values())) {
      segments.remove(segment.getFirstIndex());
      segment.close();
      directory.deleteFile(segment.getName());
    }
  }

  private void setLastPosition(Position position) {
    mark.setLogPosition(position);
    lastPosition = position;
  }
}
