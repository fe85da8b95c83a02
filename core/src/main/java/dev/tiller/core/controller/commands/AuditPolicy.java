package dev.tiller.core.controller.commands;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Namespace;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.AuditLog;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.FeatureLevels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Appends to the audit log, and bounds it. */
public final class AuditPolicy {
  /** Compressing this much takes a fraction of a millisecond. */
  private static final int CHUNK_BYTES = 16 << 10;

  private static final int CHUNK_OVERHEAD_BYTES = 160;
  private static final long MAX_BYTES = 32 << 20;

  /** On servers with a small heap, the log is limited to this share of the state's budget. */
  private static final int BUDGET_DIVISOR = 16;

  private AuditPolicy() {}

  /** Returns the write that records {@code request}, whose command was applied. */
  public static AuditWrite createWrite(
      ProposedState proposed, AuditRecord request, CommandResult result) {
    return createChunkWrite(proposed).toBuilder()
        .addRecords(createRecord(proposed, request, result))
        .build();
  }

  /** Returns the record alone. Its writer must also commit {@link #createChunkWrite} soon. */
  static AuditRecord createRecord(
      ProposedState proposed, AuditRecord request, CommandResult result) {
    AuditRecord.Builder record =
        request.toBuilder()
            .setRecordedAtMs(proposed.getWallMillis())
            .setJobVersion(result.getJobVersion());
    if (!result.getJobName().isEmpty()) {
      record.clearJobVersion().setDetail("child=" + Namespaces.getLocalName(result.getJobName()));
    }
    ClusterState state = proposed.getState();
    Namespace namespace = state.getNamespaces().findNamespace(request.getNamespace());
    record.setNamespaceCreationId(namespace == null ? 0 : namespace.getCreationId());
    return record.build();
  }

  /** Returns the write that seals the open records and drops old ones, as far as that is due. */
  static AuditWrite createChunkWrite(ProposedState proposed) {
    ClusterState state = proposed.getState();
    AuditWrite.Builder write = AuditWrite.newBuilder();
    AuditLog log = state.getAuditLog();
    if (log.openBytes() >= CHUNK_BYTES) {
      AuditChunk.Builder chunk =
          AuditChunk.newBuilder()
              .setFirstNumber(log.getFirstOpenNumber())
              .setRecordCount((int) log.openRecords().size())
              .setLastRecordedAtMs(log.openRecords().last().getRecordedAtMs())
              .setData(AuditLog.compressRecords(log.openRecords()));
      write.setSealedChunk(chunk.setOwner(findOwner(log.openRecords())));
    }
    // The last chunk stays, because the numbers of the open records continue from it.
    if (log.chunks().size() <= 1) {
      return write.build();
    }
    if (proposed.getWallMillis() - log.chunks().first().getLastRecordedAtMs()
        > proposed.getBounds().auditMillis()) {
      return write.setDropOldestChunk(true).build();
    }
    long byteCount = log.chunkBytes() + log.chunks().size() * CHUNK_OVERHEAD_BYTES;
    if (!FeatureLevels.hasLevel5(state)) {
      // Earlier servers compute a wrong digest for a rewritten chunk, so evictions wait for level
      // 5.
      return write.setDropOldestChunk(byteCount > 2 * getMaxBytes(state)).build();
    }
    if (byteCount > getMaxBytes(state)) {
      AuditChunk rewritten = evictRecords(log);
      if (rewritten == null) {
        write.setDropOldestChunk(true);
      } else {
        write.setRewrittenChunk(rewritten);
      }
    }
    return write.build();
  }

  /**
   * Returns the oldest chunk of the largest owner, with only the records of the namespaces that own
   * less than half as much. Returns null if that is the last chunk.
   */
  private static @Nullable AuditChunk evictRecords(AuditLog log) {
    AuditLog.Ownership largest = log.findLargestOwnership();
    AuditChunk chunk = log.getChunk(largest.firstNumbers().nth(0));
    if (chunk.getFirstNumber() == log.chunks().last().getFirstNumber()) {
      return null;
    }
    List<AuditRecord> records = new ArrayList<>(AuditLog.decompressChunk(chunk).getRecordsList());
    records.replaceAll(record ->
        log.getOwnedBytes(record.getNamespace()) < largest.byteCount() / 2
            ? record
            : AuditRecord.getDefaultInstance());
    return records.stream().allMatch(record -> record.getAction().isEmpty())
        ? AuditChunk.newBuilder().setFirstNumber(chunk.getFirstNumber()).build()
        : chunk.toBuilder()
            .setData(AuditLog.compressRecords(records))
            .setOwner(findOwner(records))
            .build();
  }

  private static String findOwner(Iterable<AuditRecord> records) {
    Map<String, Integer> bytesByNamespace = new HashMap<>();
    records.forEach(record ->
        bytesByNamespace.merge(record.getNamespace(), record.getSerializedSize(), Integer::sum));
    return Collections.max(bytesByNamespace.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static long getMaxBytes(ClusterState state) {
    long budgetBytes = state.getClusterInfo().getStateBudgetBytes();
    return budgetBytes == 0 ? MAX_BYTES : Math.min(MAX_BYTES, budgetBytes / BUDGET_DIVISOR);
  }
}
