package dev.tiller.core.controller;

import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.state.AuditLog;
import dev.tiller.core.state.ClusterState;
import java.util.concurrent.TimeUnit;

/** Appends to the audit log, and bounds it. */
final class AuditPolicy {
  /** Compressing this much takes a fraction of a millisecond. */
  private static final int CHUNK_BYTES = 16 << 10;

  private static final long RETENTION_MILLIS = TimeUnit.DAYS.toMillis(90);
  private static final long MAX_BYTES = 32 << 20;

  /** On servers with a small heap, the log is limited to this share of the state's budget. */
  private static final int BUDGET_DIVISOR = 16;

  private AuditPolicy() {}

  /** Returns the write that records {@code request}, whose command was applied. */
  static AuditWrite createWrite(Tip tip, AuditRecord request, CommandResult result) {
    AuditRecord.Builder record =
        request.toBuilder()
            .setRecordedAtMs(tip.getWallMillis())
            .setJobVersion(result.getJobVersion());
    if (!result.getJobName().isEmpty()) {
      record.clearJobVersion().setDetail("child=" + Namespaces.getLocalName(result.getJobName()));
    }
    AuditWrite.Builder write = AuditWrite.newBuilder().addRecords(record);
    AuditLog log = tip.getState().getAuditLog();
    if (log.openBytes() >= CHUNK_BYTES) {
      write.setSealedChunk(log.compressOpenRecords());
    }
    // The last chunk stays, because the numbers of the open records continue from it.
    return write
        .setDropOldestChunk(
            log.chunks().size() > 1
                && (log.chunkBytes() > getMaxBytes(tip.getState())
                    || tip.getWallMillis() - log.chunks().first().getLastRecordedAtMs()
                        > RETENTION_MILLIS))
        .build();
  }

  private static long getMaxBytes(ClusterState state) {
    long budgetBytes = state.getClusterInfo().getStateBudgetBytes();
    return budgetBytes == 0 ? MAX_BYTES : Math.min(MAX_BYTES, budgetBytes / BUDGET_DIVISOR);
  }
}
