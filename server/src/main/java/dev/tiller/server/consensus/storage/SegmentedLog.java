package dev.tiller.server.consensus.storage;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.Membership;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log, as a sequence of segments. One thread appends and truncates, and any thread may
 * read. A background thread prepares the next segment and deletes compacted ones.
 */
public final class SegmentedLog implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SegmentedLog.class);

  /** JRaft checks an index against the first index, and reads it after releasing its lock. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(1);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Disk disk;
  private final HighWaterMark mark;
  private final int segmentBytes;
  private final ConcurrentNavigableMap<Long, Segment> segmentsByFirstIndex =
      new ConcurrentSkipListMap<>();
  private final ConcurrentNavigableMap<Long, Configuration> configurationsByIndex =
      new ConcurrentSkipListMap<>();
  private final TailCache cache = new TailCache();
  private final ByteBuffer scratch = ByteBuffer.allocateDirect(512 << 10);
  private final ScheduledThreadPoolExecutor background =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("raft-segments").daemon().factory());

  private long lastFileNumber;
  private Future<Segment> spareSegment;
  private volatile LogPosition lastPosition;
  private volatile long writeStartNanos;

  private record Configuration(long term, Membership membership) {}

  SegmentedLog(
      Disk disk, HighWaterMark mark, int segmentBytes, LogPosition snapshot, List<Segment> segments)
      throws IOException {
    this.disk = disk;
    this.mark = mark;
    this.segmentBytes = segmentBytes;
    lastPosition = snapshot;
    for (Segment segment : segments) {
      segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
      segment.getScannedConfigurations().forEach(this::addConfiguration);
    }
    if (!segments.isEmpty()) {
      Segment last = segments.getLast();
      lastPosition = toPosition(last.readEntry(last.getLastIndex()));
      lastFileNumber = parseFileNumber(last.getFile());
    }
    background.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    spareSegment = prepareSegment();
  }

  public long getFirstIndex() {
    Map.Entry<Long, Segment> first = segmentsByFirstIndex.firstEntry();
    return first == null ? lastPosition.getIndex() + 1 : first.getKey();
  }

  /** Returns the last durable entry. The term is 0 if {@link #resetToIndex} has emptied the log. */
  public LogPosition getLastPosition() {
    return lastPosition;
  }

  /** Returns null if the log does not hold {@code index}. */
  public @Nullable LogEntry readEntry(long index) throws IOException {
    LogEntry cached = cache.getEntry(index);
    if (cached != null) {
      return cached;
    }
    Map.Entry<Long, Segment> holder = segmentsByFirstIndex.floorEntry(index);
    return holder == null || index > holder.getValue().getLastIndex()
        ? null
        : holder.getValue().readEntry(index);
  }

  public List<ConfigurationEntry> listConfigurations() {
    return configurationsByIndex.entrySet().stream()
        .map(entry ->
            Memberships.toConfigurationEntry(
                new LogId(entry.getKey(), entry.getValue().term()), entry.getValue().membership()))
        .toList();
  }

  /** Returns the size of the records after {@code index}. */
  public long countBytesAfter(long index) {
    return segmentsByFirstIndex.values().stream()
        .mapToLong(segment -> segment.countBytesAfter(index))
        .sum();
  }

  /** Returns how long the current append has taken, or 0. */
  public long getStallMillis() {
    long startNanos = writeStartNanos;
    return startNanos == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Appends durably, with one sync for each segment that it touches. */
  public void appendEntries(List<LogEntry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    long firstIndex = entries.getFirst().getId().getIndex();
    if (firstIndex != lastPosition.getIndex() + 1) {
      throw new IllegalArgumentException(
          "index %d does not follow index %d".formatted(firstIndex, lastPosition.getIndex()));
    }
    writeStartNanos = System.nanoTime();
    try {
      disk.beginWrite(Target.LOG);
      writeEntries(entries);
    } finally {
      writeStartNanos = 0;
    }
    for (LogEntry entry : entries) {
      cache.addEntry(entry);
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        addConfiguration(entry);
      }
    }
    setLastPosition(toPosition(entries.getLast()));
  }

  /** Deletes whole segments before {@code firstIndexKept}, which a durable snapshot must cover. */
  public void truncatePrefix(long firstIndexKept) throws IOException {
    if (firstIndexKept > lastPosition.getIndex()) {
      resetToIndex(firstIndexKept);
      return;
    }
    var _ =
        background.schedule(
            () -> deleteSegmentsBefore(firstIndexKept),
            DELETION_DELAY.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  public void truncateSuffix(long lastIndexKept) throws IOException {
    if (lastIndexKept >= lastPosition.getIndex()) {
      return;
    }
    LogEntry lastKept = readEntry(lastIndexKept);
    // The mark is lowered first, so that a crash does not look like lost entries.
    setLastPosition(lastKept == null ? Positions.of(0, lastIndexKept) : toPosition(lastKept));
    deleteEntriesAfter(lastIndexKept);
  }

  /** Deletes all entries. A durable snapshot must cover the indexes before {@code nextIndex}. */
  public void resetToIndex(long nextIndex) throws IOException {
    setLastPosition(Positions.of(0, nextIndex - 1));
    deleteEntriesAfter(0);
  }

  /** Throws if the next segment could not be written, for example because the disk is full. */
  public void checkWritable() throws IOException {
    awaitSpareSegment();
  }

  @Override
  public void close() throws IOException {
    background.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(background, CLOSE_TIMEOUT);
    background.shutdownNow();
    if (spareSegment.state() == Future.State.SUCCESS) {
      spareSegment.resultNow().close();
    }
    for (Segment segment : segmentsByFirstIndex.values()) {
      segment.close();
    }
  }

  /** Returns the membership of the last configuration entry after {@code index}, if any. */
  @Nullable Membership findMembershipAfter(long index) {
    Map.Entry<Long, Configuration> last = configurationsByIndex.lastEntry();
    return last == null || last.getKey() <= index ? null : last.getValue().membership();
  }

  private Segment awaitSpareSegment() throws IOException {
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(spareSegment));
    } catch (ExecutionException e) {
      throw new IOException("cannot allocate a log segment: " + e.getCause(), e);
    }
  }

  private void writeEntries(List<LogEntry> entries) throws IOException {
    Map.Entry<Long, Segment> last = segmentsByFirstIndex.lastEntry();
    int writtenCount = last == null ? 0 : last.getValue().appendEntries(entries, scratch);
    while (writtenCount < entries.size()) {
      Segment segment = awaitSpareSegment();
      writtenCount += segment.appendEntries(entries.subList(writtenCount, entries.size()), scratch);
      segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
      spareSegment = prepareSegment();
    }
  }

  private Future<Segment> prepareSegment() {
    long fileNumber = ++lastFileNumber;
    return background.submit(() -> Segment.create(disk, fileNumber, segmentBytes));
  }

  /** Proceeds from the newest segment, so that a crash leaves a prefix of the log. */
  private void deleteEntriesAfter(long index) throws IOException {
    disk.beginWrite(Target.LOG);
    cache.clear();
    configurationsByIndex.tailMap(index, false).clear();
    Map<Long, Segment> deleted = segmentsByFirstIndex.tailMap(index, false).descendingMap();
    for (long firstIndex : List.copyOf(deleted.keySet())) {
      deleteSegment(firstIndex);
    }
    Map.Entry<Long, Segment> last = segmentsByFirstIndex.lastEntry();
    if (last != null) {
      last.getValue().sealAtIndex(index);
    }
  }

  private void deleteSegmentsBefore(long index) {
    Long firstKept = segmentsByFirstIndex.floorKey(index);
    if (firstKept == null) {
      return;
    }
    configurationsByIndex.headMap(firstKept).clear();
    try {
      for (long firstIndex : List.copyOf(segmentsByFirstIndex.headMap(firstKept).keySet())) {
        deleteSegment(firstIndex);
      }
    } catch (IOException e) {
      logger.warn("cannot delete a compacted segment: firstIndexKept={}", index, e);
    }
  }

  private void deleteSegment(long firstIndex) throws IOException {
    Segment segment = segmentsByFirstIndex.remove(firstIndex);
    if (segment != null) {
      segment.close();
      disk.deleteDurably(segment.getFile());
    }
  }

  private void setLastPosition(LogPosition position) {
    mark.setLogPosition(position.getTerm(), position.getIndex());
    lastPosition = position;
  }

  private void addConfiguration(LogEntry entry) {
    configurationsByIndex.put(
        entry.getId().getIndex(),
        new Configuration(entry.getId().getTerm(), Memberships.fromEntry(entry)));
  }

  private static LogPosition toPosition(LogEntry entry) {
    return Positions.of(entry.getId().getTerm(), entry.getId().getIndex());
  }

  private static long parseFileNumber(Path file) {
    return Long.parseLong(String.valueOf(file.getFileName()).replace(Segment.SUFFIX, ""));
  }
}
