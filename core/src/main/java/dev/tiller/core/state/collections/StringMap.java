package dev.tiller.core.state.collections;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link HashTrie} for values that do not contain their key. Immutable. */
public final class StringMap<V> {
  /** Gets a key whose value is another object. A null value is absent. */
  public interface ChangeVisitor<V> {
    void visitChange(String key, @Nullable V oldValue, @Nullable V newValue);
  }

  private record Entry<V>(String key, V value) {}

  private static final StringMap<Object> EMPTY =
      new StringMap<>(HashTrie.createEmpty(Entry::key, StringMap::hashKey));

  private final HashTrie<String, Entry<V>> entries;

  private StringMap(HashTrie<String, Entry<V>> entries) {
    this.entries = entries;
  }

  @SuppressWarnings("unchecked")
  public static <V> StringMap<V> createEmpty() {
    return (StringMap<V>) EMPTY;
  }

  /** Ordinary names collide in {@link String#hashCode}, such as "Aa" and "BB". */
  public static long hashKey(String key) {
    long hash = 0;
    for (int index = 0; index < key.length(); index++) {
      hash = Long.rotateLeft((hash + key.charAt(index)) * 0x9e3779b97f4a7c15L, 29);
    }
    return HashCommon.mix(hash);
  }

  public int size() {
    return entries.size();
  }

  public @Nullable V get(String key) {
    Entry<V> entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  public V getOrDefault(String key, V defaultValue) {
    return Objects.requireNonNullElse(get(key), defaultValue);
  }

  /** Returns a map that has {@code value} under {@code key}, or nothing if that is null. */
  public StringMap<V> with(String key, @Nullable V value) {
    return new StringMap<>(entries.with(key, value == null ? null : new Entry<>(key, value)));
  }

  /** Returns the union of {@code partitions}, each of which has only the keys of its index. */
  public static <V> StringMap<V> joinPartitions(List<StringMap<V>> partitions) {
    return new StringMap<>(
        HashTrie.joinPartitions(partitions.stream().map(partition -> partition.entries).toList()));
  }

  /** Returns a view. Its order depends only on the keys. */
  public Set<String> getKeys() {
    return new AbstractSet<>() {
      @Override
      public Iterator<String> iterator() {
        return Iterators.transform(entries.iterator(), Entry::key);
      }

      @Override
      public boolean contains(@Nullable Object key) {
        return key instanceof String text && entries.get(text) != null;
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  /** Returns a view, in the order of {@link #getKeys}. */
  public Iterable<V> getValues() {
    return Iterables.transform(entries, Entry::value);
  }

  /** Takes time in proportion to the difference from {@code before}. */
  public void forEachChange(StringMap<V> before, ChangeVisitor<V> visitor) {
    entries.forEachChange(
        before.entries,
        (old, updated) ->
            visitor.visitChange(
                Objects.requireNonNull(old == null ? updated : old).key(),
                old == null ? null : old.value(),
                updated == null ? null : updated.value()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StringMap<?> map
        && size() == map.size()
        && Iterables.all(entries, entry -> entry.value().equals(map.get(entry.key())));
  }

  @Override
  public int hashCode() {
    int sum = 0;
    for (Entry<V> entry : entries) {
      sum += entry.hashCode();
    }
    return sum;
  }
}
