package dev.tiller.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditRecordList;
import dev.tiller.core.model.AuditWrite;
import io.lacuna.bifurcan.IList;
import io.lacuna.bifurcan.List;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * The changes by users, oldest first: compressed chunks, and then the records that are in none yet.
 * See journal/audit-log.md.
 *
 * @param openBytes the serialized size of {@code openRecords}
 * @param chunkDigest with {@code openDigest}, the share of the state's digest
 */
public record AuditLog(
    IList<AuditChunk> chunks,
    long chunkBytes,
    long chunkDigest,
    IList<AuditRecord> openRecords,
    int openBytes,
    long openDigest) {
  static final AuditLog EMPTY = new AuditLog(List.empty(), 0, 0, List.empty(), 0, 0);

  private static final int BUFFER_BYTES = 8192;

  /** Returns the number of the first open record. */
  public long getFirstOpenNumber() {
    return chunks.size() == 0 ? 0 : chunks.last().getFirstNumber() + chunks.last().getRecordCount();
  }

  /** Only the leader compresses, because two versions of zlib may produce different bytes. */
  public AuditChunk compressOpenRecords() {
    ByteString.Output data = ByteString.newOutput(BUFFER_BYTES);
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(data, deflater, BUFFER_BYTES)) {
      AuditRecordList.newBuilder().addAllRecords(openRecords).build().writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return AuditChunk.newBuilder()
        .setFirstNumber(getFirstOpenNumber())
        .setRecordCount((int) openRecords.size())
        .setLastRecordedAtMs(openRecords.last().getRecordedAtMs())
        .setData(data.toByteString())
        .build();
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

  long getDigest() {
    return chunkDigest + openDigest;
  }

  /** Computes {@link #getDigest} from the records. */
  long computeDigest() {
    return chunks.stream().mapToLong(AuditLog::hashRecord).sum()
        + openRecords.stream().mapToLong(AuditLog::hashRecord).sum();
  }

  AuditLog applyWrite(AuditWrite write) {
    AuditLog log = write.hasSealedChunk() ? addChunk(write.getSealedChunk()) : this;
    log = write.getDropOldestChunk() ? log.dropOldestChunk() : log;
    for (AuditRecord record : write.getRecordsList()) {
      log = log.addRecord(record);
    }
    return log;
  }

  private AuditLog addChunk(AuditChunk chunk) {
    return new AuditLog(
        chunks.addLast(chunk),
        chunkBytes + chunk.getData().size(),
        chunkDigest + hashRecord(chunk),
        List.empty(),
        0,
        0);
  }

  private AuditLog dropOldestChunk() {
    AuditChunk oldest = chunks.first();
    return new AuditLog(
        chunks.removeFirst(),
        chunkBytes - oldest.getData().size(),
        chunkDigest - hashRecord(oldest),
        openRecords,
        openBytes,
        openDigest);
  }

  private AuditLog addRecord(AuditRecord record) {
    return new AuditLog(
        chunks,
        chunkBytes,
        chunkDigest,
        openRecords.addLast(record),
        openBytes + record.getSerializedSize(),
        openDigest + hashRecord(record));
  }

  private static long hashRecord(MessageLite record) {
    return Digests.hashRecord(Digests.AUDIT_SEED, record);
  }
}
