package dev.tiller.core.state.releases;

import com.google.protobuf.MessageLite;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.collections.HashTrie;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Primary records of one type by name, with their share of the digest and the budget. Immutable.
 */
public final class RecordTable<T extends MessageLite> implements Iterable<T> {
  private final long seed;
  private final ToLongFunction<T> chargeRecord;
  private final HashTrie<String, T> records;
  private final long digest;
  private final long chargeBytes;

  private RecordTable(
      long seed,
      ToLongFunction<T> chargeRecord,
      HashTrie<String, T> records,
      long digest,
      long chargeBytes) {
    this.seed = seed;
    this.chargeRecord = chargeRecord;
    this.records = records;
    this.digest = digest;
    this.chargeBytes = chargeBytes;
  }

  static <T extends MessageLite> RecordTable<T> createEmpty(
      long seed, Function<T, String> getName, ToLongFunction<T> chargeRecord) {
    return new RecordTable<>(
        seed, chargeRecord, HashTrie.createEmpty(getName, Digests::hashName), 0, 0);
  }

  public @Nullable T findRecord(String name) {
    return records.get(name);
  }

  public int size() {
    return records.size();
  }

  @Override
  public Iterator<T> iterator() {
    return records.iterator();
  }

  /** Visits the old and the new record of each name that differs from {@code before}. */
  public void forEachChange(RecordTable<T> before, BiConsumer<@Nullable T, @Nullable T> action) {
    records.forEachChange(before.records, action);
  }

  /** Like {@link #forEachChange}, with hashes that are computed from the records. */
  void forEachChangedHash(RecordTable<T> before, ReleaseStore.HashVisitor visitor) {
    forEachChange(
        before,
        (old, updated) ->
            visitor.replaceHash(Digests.hashRecord(seed, old), Digests.hashRecord(seed, updated)));
  }

  long getDigest() {
    return digest;
  }

  long getChargeBytes() {
    return chargeBytes;
  }

  /** Deletes the record if {@code record} is null. */
  RecordTable<T> withRecord(String name, @Nullable T record) {
    T old = records.get(name);
    return new RecordTable<>(
        seed,
        chargeRecord,
        records.with(name, record),
        digest + Digests.hashRecord(seed, record) - Digests.hashRecord(seed, old),
        chargeBytes + computeCharge(record) - computeCharge(old));
  }

  long computeCharge(@Nullable T record) {
    return record == null ? 0 : chargeRecord.applyAsLong(record);
  }
}
