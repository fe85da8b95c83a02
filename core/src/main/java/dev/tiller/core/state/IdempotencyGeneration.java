package dev.tiller.core.state;

import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.state.collections.HashTrie;

/**
 * The idempotency records written since {@code firstSequence}, which are dropped together.
 *
 * @param digest their share of the state's digest
 * @param byteCount an estimate of their heap
 */
public record IdempotencyGeneration(
    long firstSequence,
    HashTrie<IdempotencyKey, IdempotencyRecord> records,
    long digest,
    long byteCount) {

  public static IdempotencyGeneration createEmpty(long firstSequence) {
    return new IdempotencyGeneration(
        firstSequence,
        HashTrie.createEmpty(IdempotencyRecord::getKey, key -> key.getLow() ^ key.getHigh()),
        0,
        0);
  }

  public boolean containsKey(IdempotencyKey key) {
    return records.get(key) != null;
  }

  /** Ends the loading of a generation that began at {@code sequence}. */
  public IdempotencyGeneration freeze(long sequence) {
    return new IdempotencyGeneration(sequence, records.freeze(), digest, byteCount);
  }
}
