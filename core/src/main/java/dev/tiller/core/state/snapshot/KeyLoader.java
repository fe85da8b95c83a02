package dev.tiller.core.state.snapshot;

import com.google.common.collect.Lists;
import dev.tiller.core.model.IdempotencyKey;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.collections.Partitioned;
import java.util.List;

/** Builds a generation of idempotency records by partition. */
final class KeyLoader {
  private static final HashTrie<IdempotencyKey, IdempotencyRecord> EMPTY =
      IdempotencyGeneration.createEmpty(0).records();

  private KeyLoader() {}

  static IdempotencyGeneration loadGeneration(
      List<StoredMessage> messages, long firstSequence, ListMapper mapper) {
    List<IdempotencyGeneration> partitions =
        Partitioned.mapPartitions(
            mapper, mapper.mapAll(messages, KeyLoader::decodeRecords), KeyLoader::buildPartition);
    return new IdempotencyGeneration(
        firstSequence,
        HashTrie.joinPartitions(Lists.transform(partitions, IdempotencyGeneration::records)),
        partitions.stream().mapToLong(IdempotencyGeneration::digest).sum(),
        partitions.stream().mapToLong(IdempotencyGeneration::byteCount).sum());
  }

  private static Partitioned<IdempotencyRecord> decodeRecords(StoredMessage message) {
    var records = new Partitioned<IdempotencyRecord>();
    Transaction transaction =
        new StoredMessage.Reader().parseMessage(message, Transaction.parser());
    for (IdempotencyRecord record : transaction.getIdempotencyRecordsList()) {
      records.addValue(EMPTY.getPartitionIndex(record.getKey()), record);
    }
    return records;
  }

  private static IdempotencyGeneration buildPartition(List<IdempotencyRecord> records) {
    HashTrie<IdempotencyKey, IdempotencyRecord> trie = EMPTY.createEditable();
    long digest = 0;
    long byteCount = 0;
    for (IdempotencyRecord record : records) {
      trie = trie.with(record.getKey(), record);
      digest += Digests.hashIdempotencyRecord(record);
      byteCount += StateBudget.chargeIdempotencyRecord(record);
    }
    return new IdempotencyGeneration(0, trie, digest, byteCount);
  }
}
