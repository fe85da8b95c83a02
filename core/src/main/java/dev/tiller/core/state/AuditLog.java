package dev.tiller.core.state;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditRecordList;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.state.collections.StringMap;
import io.lacuna.bifurcan.IList;
import io.lacuna.bifurcan.ISortedMap;
import io.lacuna.bifurcan.ISortedSet;
import io.lacuna.bifurcan.List;
import io.lacuna.bifurcan.SortedMap;
import io.lacuna.bifurcan.SortedSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The changes by users, oldest first: compressed chunks, and then the records that are in none yet.
 * See journal/audit-log.md.
 *
 * @param chunksByNumber not a list, because {@code List.set} of Bifurcan changes earlier versions
 * @param openBytes the serialized size of {@code openRecords}
 * @param chunkDigest with {@code openDigest}, the share of the state's digest
 */
public record AuditLog(
    ISortedMap<Long, AuditChunk> chunksByNumber,
    StringMap<Ownership> ownerships,
    long chunkBytes,
    long chunkDigest,
    IList<AuditRecord> openRecords,
    int openBytes,
    long openDigest) {
  /** Derived: the chunks that one namespace is charged for. */
  public record Ownership(String owner, long byteCount, ISortedSet<Long> firstNumbers) {
    private static final Ownership NONE = new Ownership("", 0, new SortedSet<>());
  }

  static final AuditLog EMPTY =
      new AuditLog(new SortedMap<>(), StringMap.createEmpty(), 0, 0, List.empty(), 0, 0);

  /** Of the chunks from before feature level 3. No namespace has this name. */
  private static final String UNKNOWN_OWNER = "?";

  private static final int BUFFER_BYTES = 8192;

  /** Returns a view of the chunks, oldest first. */
  public IList<AuditChunk> chunks() {
    return chunksByNumber.values();
  }

  /** Returns the number of the first open record. */
  public long getFirstOpenNumber() {
    AuditChunk last = chunks().size() == 0 ? AuditChunk.getDefaultInstance() : chunks().last();
    return last.getFirstNumber() + last.getRecordCount();
  }

  /** Returns the owner that is charged the most. The log must have a chunk. */
  public Ownership findLargestOwnership() {
    return Collections.max(
        ImmutableList.copyOf(ownerships.getValues()),
        Comparator.comparingLong(Ownership::byteCount));
  }

  public long getOwnedBytes(String namespace) {
    return ownerships.getOrDefault(namespace, Ownership.NONE).byteCount();
  }

  public AuditChunk getChunk(long firstNumber) {
    return chunksByNumber
        .get(firstNumber)
        .orElseThrow(() ->
            new InvariantViolationException("no audit chunk has firstNumber=%d", firstNumber));
  }

  /** Only the leader compresses, because two versions of zlib may produce different bytes. */
  public static ByteString compressRecords(Iterable<AuditRecord> records) {
    ByteString.Output data = ByteString.newOutput(BUFFER_BYTES);
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(data, deflater, BUFFER_BYTES)) {
      AuditRecordList.newBuilder().addAllRecords(records).build().writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return data.toByteString();
  }

  public static AuditRecordList decompressChunk(AuditChunk chunk) {
    try (InputStream input = new InflaterInputStream(chunk.getData().newInput())) {
      return AuditRecordList.parseFrom(input.readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "the audit chunk with firstNumber=%d is damaged".formatted(chunk.getFirstNumber()),
          failure);
    }
  }

  public long getDigest() {
    return chunkDigest + openDigest;
  }

  /** Computes {@link #getDigest} from the records. */
  public long computeDigest() {
    return chunks().stream().mapToLong(AuditLog::hashRecord).sum() + computeOpenDigest();
  }

  public long computeOpenDigest() {
    return openRecords.stream().mapToLong(AuditLog::hashRecord).sum();
  }

  public AuditLog applyWrite(AuditWrite write) {
    AuditLog log = this;
    if (write.hasSealedChunk()) {
      log = withOpenRecords(List.empty(), 0, 0).addChunk(write.getSealedChunk());
    }
    if (write.getDropOldestChunk()) {
      log = log.removeChunk(log.chunks().first());
    }
    for (AuditRecord record : write.getRecordsList()) {
      log =
          log.withOpenRecords(
              log.openRecords.addLast(record),
              log.openBytes + record.getSerializedSize(),
              log.openDigest + hashRecord(record));
    }
    return write.hasRewrittenChunk() ? log.rewriteChunk(write.getRewrittenChunk()) : log;
  }

  private AuditLog rewriteChunk(AuditChunk chunk) {
    AuditLog remaining = removeChunk(getChunk(chunk.getFirstNumber()));
    return chunk.getData().isEmpty() ? remaining : remaining.addChunk(chunk);
  }

  private AuditLog addChunk(AuditChunk chunk) {
    if (chunksByNumber.contains(chunk.getFirstNumber())) {
      throw new InvariantViolationException(
          "two audit chunks have firstNumber=%d", chunk.getFirstNumber());
    }
    return countChunk(chunksByNumber.put(chunk.getFirstNumber(), chunk), chunk, 1);
  }

  private AuditLog removeChunk(AuditChunk chunk) {
    return countChunk(chunksByNumber.remove(chunk.getFirstNumber()), chunk, -1);
  }

  /** Returns the log with {@code newChunks}, and with {@code chunk} counted {@code sign} times. */
  private AuditLog countChunk(ISortedMap<Long, AuditChunk> newChunks, AuditChunk chunk, int sign) {
    String owner = chunk.hasOwner() ? chunk.getOwner() : UNKNOWN_OWNER;
    Ownership old = ownerships.getOrDefault(owner, Ownership.NONE);
    long addedBytes = sign * (long) chunk.getData().size();
    var ownership =
        new Ownership(
            owner,
            old.byteCount() + addedBytes,
            sign > 0
                ? old.firstNumbers().add(chunk.getFirstNumber())
                : old.firstNumbers().remove(chunk.getFirstNumber()));
    return new AuditLog(
        newChunks,
        ownerships.with(owner, ownership.firstNumbers().size() == 0 ? null : ownership),
        chunkBytes + addedBytes,
        chunkDigest + sign * hashRecord(chunk),
        openRecords,
        openBytes,
        openDigest);
  }

  private AuditLog withOpenRecords(IList<AuditRecord> records, int byteCount, long digest) {
    return new AuditLog(
        chunksByNumber, ownerships, chunkBytes, chunkDigest, records, byteCount, digest);
  }

  private static long hashRecord(MessageLite record) {
    return Digests.hashRecord(Digests.AUDIT_SEED, record);
  }
}
