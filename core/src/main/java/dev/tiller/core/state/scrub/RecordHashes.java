package dev.tiller.core.state.scrub;

import com.google.common.collect.Sets;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.Entry;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.apply.EntryInputs;
import dev.tiller.core.state.collections.IntTrie;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hashes that the records without a checksum of their own had when they were written. {@link
 * EntryInputs} verifies the others. Confined to one thread.
 */
public final class RecordHashes {
  private final LongSet hashes = new LongOpenHashSet();
  private LongSet previousIdempotencyHashes;
  private LongSet currentIdempotencyHashes;
  private ClusterState state = ClusterState.EMPTY;
  private boolean hasMismatch;

  /** Trusts the records of {@code initialState}. */
  public RecordHashes(ClusterState initialState) {
    previousIdempotencyHashes = hashGeneration(initialState.previousGeneration);
    currentIdempotencyHashes = hashGeneration(initialState.currentGeneration);
    replaceState(initialState);
  }

  /**
   * Advances to {@code nextState}, which is the result of {@code entry}. Returns false if a record
   * that the entry replaces, deletes or copies has changed since it was written.
   */
  public boolean verifyEntry(Entry entry, ClusterState nextState) {
    hasMismatch = false;
    entry.getTransactionsList().forEach(this::verifyCopies);
    replaceState(nextState);
    return !hasMismatch;
  }

  private void verifyCopies(Transaction transaction) {
    if (transaction.getAudit().hasSealedChunk()) {
      hasMismatch |= state.auditLog.computeOpenDigest() != state.auditLog.openDigest();
    }
    if (transaction.getRotateIdempotencyRecords()) {
      previousIdempotencyHashes = currentIdempotencyHashes;
      currentIdempotencyHashes = new LongOpenHashSet();
    }
    for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
      IdempotencyRecord original = state.findIdempotencyRecord(record.getKey());
      hasMismatch |=
          original != null
              && !previousIdempotencyHashes.contains(Digests.hashIdempotencyRecord(original));
      currentIdempotencyHashes.add(Digests.hashIdempotencyRecord(record));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void replaceState(ClusterState next) {
    next.forEachChangedJob(state, this::replaceSlots);
    next.renewalSequences.forEachChangedKey(
        state.renewalSequences,
        workerId ->
            replaceHash(
                Digests.hashRenewal(workerId, state.getRenewalSequence(workerId)),
                Digests.hashRenewal(workerId, next.getRenewalSequence(workerId))));
    if (next.clusterInfo != state.clusterInfo) {
      replaceRecord(Digests.CLUSTER_SEED, state.clusterInfo, next.clusterInfo);
    }
    if (next.tokens != state.tokens) {
      replaceRecords(Digests.TOKEN_SEED, state.getStoredTokens(), next.getStoredTokens());
    }
    if (next.namespaces.records != state.namespaces.records) {
      replaceRecords(
          Digests.NAMESPACE_SEED,
          state.namespaces.records.getValues(),
          next.namespaces.records.getValues());
    }
    next.releases.forEachChangedHash(state.releases, this::replaceHash);
    if (next.secrets != state.secrets) {
      replaceRecords(Digests.SECRET_SEED, state.secrets, next.secrets);
    }
    if (next.auditLog.chunksByNumber() != state.auditLog.chunksByNumber()) {
      replaceRecords(Digests.AUDIT_SEED, state.auditLog.chunks(), next.auditLog.chunks());
    }
    // Two incidents can be equal, so the list has one hash.
    if (next.incidents != state.incidents) {
      replaceHash(Digests.hashIncidents(state.incidents), Digests.hashIncidents(next.incidents));
    }
    state = next;
  }

  private void replaceSlots(@Nullable JobState oldJob, @Nullable JobState newJob) {
    String name = Objects.requireNonNull(newJob == null ? oldJob : newJob).name();
    long seed = Digests.hashName(name) + Digests.SLOT_SEED;
    IntTrie<Slot> oldSlots = oldJob == null ? IntTrie.empty() : oldJob.slots();
    IntTrie<Slot> newSlots = newJob == null ? IntTrie.empty() : newJob.slots();
    newSlots.forEachChangedKey(
        oldSlots, index -> replaceRecord(seed, oldSlots.get(index), newSlots.get(index)));
  }

  /** Hashes only the records that are not the same object in both collections. */
  private void replaceRecords(
      long seed,
      Iterable<? extends MessageLite> oldRecords,
      Iterable<? extends MessageLite> newRecords) {
    Set<MessageLite> removedRecords = Sets.newIdentityHashSet();
    oldRecords.forEach(removedRecords::add);
    List<MessageLite> addedRecords = new ArrayList<>();
    for (MessageLite record : newRecords) {
      if (!removedRecords.remove(record)) {
        addedRecords.add(record);
      }
    }
    removedRecords.forEach(record -> replaceRecord(seed, record, null));
    addedRecords.forEach(record -> replaceRecord(seed, null, record));
  }

  private void replaceRecord(
      long seed, @Nullable MessageLite oldRecord, @Nullable MessageLite newRecord) {
    replaceHash(Digests.hashRecord(seed, oldRecord), Digests.hashRecord(seed, newRecord));
  }

  /** An absent record has the hash 0. */
  private void replaceHash(long oldHash, long newHash) {
    hasMismatch |= oldHash != 0 && !hashes.remove(oldHash);
    hashes.add(newHash);
  }

  private static LongSet hashGeneration(IdempotencyGeneration generation) {
    LongSet generationHashes = new LongOpenHashSet();
    generation
        .records()
        .forEach(record -> generationHashes.add(Digests.hashIdempotencyRecord(record)));
    return generationHashes;
  }
}
