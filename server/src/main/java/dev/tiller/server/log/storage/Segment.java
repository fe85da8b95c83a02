package dev.tiller.server.log.storage;

import com.google.common.primitives.Longs;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.Membership;
import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * One file of consecutive log records. It is filled with zeros beforehand, so that a sync after an
 * append writes no file-system metadata. One thread writes, and any thread may read.
 */
final class Segment implements Closeable {
  static final String SUFFIX = ".log";

  private static final int SALT_BYTES = 8;
  private static final int FIRST_RECORD_OFFSET = FileHeader.computeSize(SALT_BYTES);
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int PAGE_BYTES = 4096;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final String name;
  private final long fileNumber;
  private final Disk.File file;
  private final RecordCodec codec;

  // Only the writing thread uses these two.
  private final NavigableMap<Long, Long> termsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Membership> membershipsByIndex = new TreeMap<>();

  /** Record {@code i} occupies {@code offsets[i]} up to {@code offsets[i + 1]}. */
  private int[] offsets = {FIRST_RECORD_OFFSET};

  private int recordCount;
  private long firstIndex;
  private int capacityBytes;
  private long lastStrandedBatchIndex;

  private Segment(String name, Disk.File file, byte[] salt, int capacityBytes) {
    this.name = name;
    fileNumber = parseFileNumber(name);
    this.file = file;
    this.codec = new RecordCodec(salt);
    this.capacityBytes = capacityBytes;
  }

  /** Files are numbered in order of creation, which precedes knowledge of their first index. */
  static Segment create(DurableFiles directory, long fileNumber, int capacityBytes)
      throws IOException {
    byte[] salt = Longs.toByteArray(directory.drawSalt());
    String name = formatName(fileNumber);
    directory.writeFile(
        name,
        Target.SEGMENT,
        output -> {
          output.write(FileHeader.SEGMENT.encodeHeader(salt).array());
          // Larger writes create large folios, which each append would then dirty as a whole.
          int offset = FIRST_RECORD_OFFSET;
          while (offset < capacityBytes) {
            int length = Math.min(PAGE_BYTES - offset % PAGE_BYTES, capacityBytes - offset);
            output.write(ZERO_PAGE, 0, length);
            offset += length;
          }
        });
    return new Segment(name, directory.getDisk().openFile(name), salt, capacityBytes);
  }

  /**
   * Opens a file for reading, up to its first invalid record. {@code getBuffer} lends an empty
   * buffer whose limit is its argument.
   */
  static Segment scanFile(Disk disk, String name, IntFunction<ByteBuffer> getBuffer)
      throws IOException {
    Disk.File file = disk.openFile(name);
    try {
      var segment = new Segment(name, file, FileHeader.SEGMENT.readPayload(file, name), 0);
      ByteBuffer content = getBuffer.apply((int) Math.min(file.getSize(), MAX_FILE_BYTES));
      file.fillBuffer(0, content);
      segment.scanRecords(content.flip());
      return segment;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  static String formatName(long fileNumber) {
    return "%016d%s".formatted(fileNumber, SUFFIX);
  }

  static long parseFileNumber(String name) {
    return Long.parseLong(name.replace(SUFFIX, ""));
  }

  String getName() {
    return name;
  }

  long getFileNumber() {
    return fileNumber;
  }

  NavigableMap<Long, Long> getTermsByFirstIndex() {
    return termsByFirstIndex;
  }

  /** Returns the term of a record that this segment holds. */
  long getTerm(long index) {
    return Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
  }

  List<Membership> listMemberships() {
    return List.copyOf(membershipsByIndex.values());
  }

  /**
   * Returns the start index of the latest batch that has a valid record after the first invalid
   * one, or 0. Every earlier index was synced before that batch was written.
   */
  long getLastStrandedBatchIndex() {
    return lastStrandedBatchIndex;
  }

  synchronized boolean isEmpty() {
    return recordCount == 0;
  }

  synchronized long getFirstIndex() {
    return firstIndex;
  }

  synchronized long getLastIndex() {
    return firstIndex + recordCount - 1;
  }

  /** Returns the size of the records after {@code index}. */
  synchronized int countBytesAfter(long index) {
    return offsets[recordCount] - offsets[Math.clamp(index + 1 - firstIndex, 0, recordCount)];
  }

  /**
   * Writes and syncs as many of {@code entries} as fit, and returns their number. An empty segment
   * grows to fit one entry.
   */
  int appendEntries(List<Entry> entries, ByteBuffer scratch) throws IOException {
    int startOffset = getEndOffset();
    int endOffset = startOffset;
    int count = 0;
    for (Entry entry : entries) {
      int recordBytes = RecordCodec.computeSize(entry);
      if (endOffset + recordBytes > capacityBytes && endOffset > FIRST_RECORD_OFFSET) {
        break;
      }
      endOffset += recordBytes;
      count++;
    }
    if (count == 0) {
      return 0;
    }
    int batchBytes = endOffset - startOffset;
    ByteBuffer batch =
        batchBytes <= scratch.capacity() ? scratch.clear() : ByteBuffer.allocate(batchBytes);
    for (int position = 0; position < count; position++) {
      codec.encodeRecord(batch, entries.get(position), position);
    }
    file.writeBytes(startOffset, batch.flip());
    file.sync();
    for (Entry entry : entries.subList(0, count)) {
      addRecord(entry.getTerm(), entry.getIndex(), RecordCodec.computeSize(entry));
      addMembership(entry);
    }
    return count;
  }

  /**
   * Reads from {@code fromIndex} to at most {@code toIndex} with one system call, and stops once
   * the records exceed {@code maxBytes}.
   */
  List<Entry> readEntries(long fromIndex, long toIndex, int maxBytes) throws IOException {
    int startOffset;
    int endOffset;
    synchronized (this) {
      if (fromIndex < firstIndex || fromIndex > getLastIndex()) {
        return List.of();
      }
      int position = (int) (fromIndex - firstIndex);
      startOffset = offsets[position];
      do {
        endOffset = offsets[++position];
      } while (position < recordCount
          && firstIndex + position <= toIndex
          && endOffset - startOffset <= maxBytes);
    }
    ByteBuffer records = file.readBytes(startOffset, endOffset - startOffset);
    var entries = new ArrayList<Entry>();
    for (int offset = 0; offset < records.limit(); ) {
      long index = fromIndex + entries.size();
      int recordBytes = codec.measureRecord(records, offset);
      if (recordBytes == 0 || RecordCodec.getIndex(records, offset) != index) {
        throw new CorruptionException("index %d in %s fails its checksum".formatted(index, name));
      }
      entries.add(RecordCodec.decodeRecord(records, offset));
      offset += recordBytes;
    }
    return entries;
  }

  /**
   * Cuts the file after {@code lastIndexKept}, durably, and accepts no further appends. Overwriting
   * the tail instead could, after a crash, leave old records behind a gap.
   */
  void sealAtIndex(long lastIndexKept) throws IOException {
    synchronized (this) {
      recordCount = Math.clamp(lastIndexKept + 1 - firstIndex, 0, recordCount);
    }
    capacityBytes = 0;
    termsByFirstIndex.tailMap(lastIndexKept, false).clear();
    membershipsByIndex.tailMap(lastIndexKept, false).clear();
    file.truncate(getEndOffset());
    file.sync();
  }

  /** Writes the records again, unchanged, and syncs them. */
  void rewriteRecords() throws IOException {
    file.writeBytes(0, file.readBytes(0, getEndOffset()));
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void scanRecords(ByteBuffer content) throws IOException {
    int offset = FIRST_RECORD_OFFSET;
    while (true) {
      int recordBytes = codec.measureRecord(content, offset);
      if (recordBytes == 0
          || (!isEmpty() && RecordCodec.getIndex(content, offset) != getLastIndex() + 1)) {
        break;
      }
      if (!RecordCodec.isData(content, offset)) {
        addMembership(RecordCodec.decodeRecord(content, offset));
      }
      addRecord(
          RecordCodec.getTerm(content, offset), RecordCodec.getIndex(content, offset), recordBytes);
      offset += recordBytes;
    }
    int endOffset = findEndOfNonZeroBytes(content, offset);
    while (offset < endOffset) {
      int recordBytes = codec.measureRecord(content, offset);
      if (recordBytes > 0) {
        lastStrandedBatchIndex =
            Math.max(lastStrandedBatchIndex, RecordCodec.getBatchStartIndex(content, offset));
      }
      offset += Math.max(recordBytes, 1);
    }
  }

  private static int findEndOfNonZeroBytes(ByteBuffer content, int startOffset) {
    int endOffset = content.limit();
    while (endOffset - PAGE_BYTES >= startOffset
        && content.slice(endOffset - PAGE_BYTES, PAGE_BYTES).equals(ByteBuffer.wrap(ZERO_PAGE))) {
      endOffset -= PAGE_BYTES;
    }
    return endOffset;
  }

  private synchronized int getEndOffset() {
    return offsets[recordCount];
  }

  private void addMembership(Entry entry) {
    if (entry.hasMembership()) {
      membershipsByIndex.put(entry.getIndex(), entry.getMembership());
    }
  }

  private synchronized void addRecord(long term, long index, int recordBytes) {
    if (recordCount == 0) {
      firstIndex = index;
    }
    if (recordCount == 0 || getTerm(index) != term) {
      termsByFirstIndex.put(index, term);
    }
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[recordCount + 1] = offsets[recordCount] + recordBytes;
    recordCount++;
  }
}
