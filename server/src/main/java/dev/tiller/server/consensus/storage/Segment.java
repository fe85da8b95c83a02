package dev.tiller.server.consensus.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path file;
  private final FileChannel channel;
  private final RecordCodec codec;
  private final List<LogEntry> scannedConfigurations = new ArrayList<>();

  /** Record {@code i} occupies {@code offsets[i]} up to {@code offsets[i + 1]}. */
  private int[] offsets = {FIRST_RECORD_OFFSET};

  private int recordCount;
  private long firstIndex;
  private int capacityBytes;
  private long lastStrandedBatchIndex;

  private Segment(Path file, FileChannel channel, byte[] salt, int capacityBytes) {
    this.file = file;
    this.channel = channel;
    this.codec = new RecordCodec(salt);
    this.capacityBytes = capacityBytes;
  }

  /** Files are numbered in order of creation, which precedes knowledge of their first index. */
  static Segment create(Disk disk, long fileNumber, int capacityBytes) throws IOException {
    byte[] salt = new byte[SALT_BYTES];
    RANDOM.nextBytes(salt);
    Path temporaryFile =
        disk.writeTemporaryFile(
            Target.LOG,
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
    Path file = disk.publishFile(temporaryFile, "%016d%s".formatted(fileNumber, SUFFIX));
    return new Segment(file, FileChannel.open(file, READ, WRITE), salt, capacityBytes);
  }

  /** Opens {@code file} for reading, up to its first invalid record. */
  static Segment scanFile(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, READ, WRITE);
    try {
      var segment = new Segment(file, channel, FileHeader.SEGMENT.readPayload(channel, file), 0);
      segment.scanRecords(
          Disk.readBytes(channel, 0, (int) Math.min(channel.size(), MAX_FILE_BYTES)));
      return segment;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  Path getFile() {
    return file;
  }

  List<LogEntry> getScannedConfigurations() {
    return scannedConfigurations;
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
  int appendEntries(List<LogEntry> entries, ByteBuffer scratch) throws IOException {
    int startOffset = getEndOffset();
    var payloads = new ArrayList<ByteBuffer>(entries.size());
    int batchBytes = 0;
    for (LogEntry entry : entries) {
      ByteBuffer payload = RecordCodec.encodePayload(entry);
      int recordBytes = RecordCodec.HEADER_BYTES + payload.remaining();
      int recordOffset = startOffset + batchBytes;
      if (recordOffset + recordBytes > capacityBytes && recordOffset > FIRST_RECORD_OFFSET) {
        break;
      }
      payloads.add(payload);
      batchBytes += recordBytes;
    }
    if (payloads.isEmpty()) {
      return 0;
    }
    ByteBuffer batch =
        batchBytes <= scratch.capacity() ? scratch.clear() : ByteBuffer.allocate(batchBytes);
    int[] endOffsets = new int[payloads.size()];
    for (int position = 0; position < payloads.size(); position++) {
      codec.encodeRecord(batch, entries.get(position), payloads.get(position), position);
      endOffsets[position] = startOffset + batch.position();
    }
    batch.flip();
    while (batch.hasRemaining()) {
      channel.write(batch, startOffset + batch.position());
    }
    channel.force(false);
    for (int position = 0; position < endOffsets.length; position++) {
      addRecord(entries.get(position).getId().getIndex(), endOffsets[position]);
    }
    return endOffsets.length;
  }

  LogEntry readEntry(long index) throws IOException {
    int offset;
    int recordBytes;
    synchronized (this) {
      if (index < firstIndex || index > getLastIndex()) {
        throw new IOException("%s does not hold index %d".formatted(file, index));
      }
      int position = (int) (index - firstIndex);
      offset = offsets[position];
      recordBytes = offsets[position + 1] - offset;
    }
    ByteBuffer record = Disk.readBytes(channel, offset, recordBytes);
    if (codec.measureRecord(record, 0) != recordBytes || RecordCodec.getIndex(record, 0) != index) {
      throw new CorruptionException(
          "index %d at offset %d of %s fails its checksum".formatted(index, offset, file));
    }
    return RecordCodec.decodeRecord(record, 0);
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
    channel.truncate(getEndOffset());
    channel.force(true);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void scanRecords(ByteBuffer content) throws IOException {
    int offset = FIRST_RECORD_OFFSET;
    while (true) {
      int recordBytes = codec.measureRecord(content, offset);
      if (recordBytes == 0
          || (!isEmpty() && RecordCodec.getIndex(content, offset) != getLastIndex() + 1)) {
        break;
      }
      if (RecordCodec.isConfiguration(content, offset)) {
        scannedConfigurations.add(RecordCodec.decodeRecord(content, offset));
      }
      addRecord(RecordCodec.getIndex(content, offset), offset + recordBytes);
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

  private synchronized void addRecord(long index, int endOffset) {
    if (recordCount == 0) {
      firstIndex = index;
    }
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[++recordCount] = endOffset;
  }
}
