package dev.tiller.core.state.apply;

import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.AuditLog;
import dev.tiller.core.state.Digests;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Servers of 0.3.0 and 0.4.0 may omit the rewrite of an audit chunk from the digest. Whether they
 * did depends on their memory, so their entries are valid with either digest.
 */
final class LegacyAuditDigests {
  /** A server that has omitted a rewrite repeats it instead of making others. */
  private static final int MAX_OMITTED_COUNT = 12;

  private LegacyAuditDigests() {}

  static boolean hasRewrite(Entry entry) {
    return entry.getFeatureLevel() < 5
        && entry.getTransactionsList().stream().anyMatch(LegacyAuditDigests::hasRewrite);
  }

  private static boolean hasRewrite(Transaction transaction) {
    return !transaction.getAudit().getRewrittenChunk().getData().isEmpty();
  }

  /** Returns whether {@code entry}, which applies to {@code log}, has several valid digests. */
  static boolean isAmbiguous(AuditLog log, Entry entry) {
    return hasRewrite(entry) && !listDigestChanges(log, entry).isEmpty();
  }

  /** Returns whether omitting rewrites of {@code entry} lowers its digest by {@code omittedSum}. */
  static boolean explainsDifference(AuditLog log, Entry entry, long omittedSum) {
    if (!hasRewrite(entry)) {
      return false;
    }
    LongList sums = LongArrayList.of(0);
    for (long change :
        listDigestChanges(log, entry).reversed().stream().limit(MAX_OMITTED_COUNT).toList()) {
      for (int index = sums.size() - 1; index >= 0; index--) {
        sums.add(sums.getLong(index) + change);
      }
    }
    return sums.contains(omittedSum);
  }

  /** Returns what each rewrite that changes its chunk adds to the digest. */
  private static LongList listDigestChanges(AuditLog initialLog, Entry entry) {
    LongList changes = new LongArrayList();
    AuditLog log = initialLog;
    for (Transaction transaction : entry.getTransactionsList()) {
      if (hasRewrite(transaction)) {
        AuditChunk chunk = transaction.getAudit().getRewrittenChunk();
        AuditChunk old =
            log.applyWrite(transaction.getAudit().toBuilder().clearRewrittenChunk().build())
                .getChunk(chunk.getFirstNumber());
        if (!chunk.equals(old)) {
          changes.add(
              Digests.hashRecord(Digests.AUDIT_SEED, chunk)
                  - Digests.hashRecord(Digests.AUDIT_SEED, old));
        }
      }
      log = log.applyWrite(transaction.getAudit());
    }
    return changes;
  }
}
