package dev.tiller.core.state.collections;

import com.google.common.collect.AbstractIterator;
import dev.tiller.core.state.apply.ReportPrefetcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map of values that contain their keys, with no object for an entry. Versions share
 * structure, so that comparing two of them costs time in proportion to their difference.
 */
public final class HashTrie<K, V> implements Iterable<V> {
  private static final int BITS = 4;
  private static final int WIDTH = 1 << BITS;

  /** A partition holds the keys below one child of the root. */
  public static final int PARTITION_COUNT = WIDTH;

  private final Function<V, K> getKey;
  private final ToLongFunction<K> hashKey;
  // A node is null, a value, an array of WIDTH nodes, or below the last bit a Collision.
  private final @Nullable Object root;
  private final int size;
  private final boolean editable;

  private record Collision(List<?> values) {}

  private HashTrie(
      Function<V, K> getKey,
      ToLongFunction<K> hashKey,
      @Nullable Object root,
      int size,
      boolean editable) {
    this.getKey = getKey;
    this.hashKey = hashKey;
    this.root = root;
    this.size = size;
    this.editable = editable;
  }

  public static <K, V> HashTrie<K, V> createEmpty(
      Function<V, K> getKey, ToLongFunction<K> hashKey) {
    return new HashTrie<>(getKey, hashKey, null, 0, false);
  }

  /**
   * Returns an empty trie whose writes edit its nodes in place until {@link #freeze}, so each write
   * invalidates the earlier versions.
   */
  public HashTrie<K, V> createEditable() {
    return new HashTrie<>(getKey, hashKey, null, 0, true);
  }

  public HashTrie<K, V> freeze() {
    return new HashTrie<>(getKey, hashKey, root, size, false);
  }

  public int getPartitionIndex(K key) {
    return (int) hashKey.applyAsLong(key) & (WIDTH - 1);
  }

  /** Returns the union of {@code partitions}, each of which has only the keys of its index. */
  public static <K, V> HashTrie<K, V> joinPartitions(List<HashTrie<K, V>> partitions) {
    @Nullable Object[] children = new Object[WIDTH];
    int size = 0;
    for (int index = 0; index < WIDTH; index++) {
      HashTrie<K, V> partition = partitions.get(index);
      children[index] = partition.getChildren(partition.root, 0)[index];
      size += partition.size;
    }
    HashTrie<K, V> first = partitions.getFirst();
    return new HashTrie<>(first.getKey, first.hashKey, collapseNode(children), size, false);
  }

  /** Each of {@code forks} differs from this trie only in the partition of its index. */
  public HashTrie<K, V> replacePartitions(List<HashTrie<K, V>> forks) {
    @Nullable Object[] children = new Object[WIDTH];
    int newSize = size;
    for (int index = 0; index < WIDTH; index++) {
      HashTrie<K, V> fork = forks.get(index);
      children[index] = getChildren(fork.root, 0)[index];
      newSize += fork.size - size;
    }
    return new HashTrie<>(getKey, hashKey, collapseNode(children), newSize, false);
  }

  public int size() {
    return size;
  }

  public @Nullable V get(K key) {
    return findValue(key, hashKey.applyAsLong(key));
  }

  /**
   * Returns the values at the positions of {@code keys}, which may have other keys. It descends for
   * all keys together, for {@link ReportPrefetcher}.
   */
  public List<V> findCandidates(List<K> keys) {
    long[] hashes = new long[keys.size()];
    @Nullable Object[] nodes = new Object[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = hashKey.applyAsLong(keys.get(index));
      nodes[index] = root;
    }
    for (int shift = 0, descentCount = 1; descentCount > 0; shift += BITS) {
      descentCount = 0;
      for (int index = 0; index < nodes.length; index++) {
        if (nodes[index] instanceof Object[] children) {
          nodes[index] = children[(int) (hashes[index] >>> shift) & (WIDTH - 1)];
          descentCount++;
        }
      }
    }
    List<V> candidates = new ArrayList<>(nodes.length);
    for (Object node : nodes) {
      if (node != null && isValue(node)) {
        candidates.add(asValue(node));
      }
    }
    return candidates;
  }

  private @Nullable V findValue(K key, long hash) {
    Object node = root;
    for (long bits = hash; node instanceof Object[] children; bits >>>= BITS) {
      node = children[(int) bits & (WIDTH - 1)];
    }
    return findInLeaf(node, key);
  }

  /** Returns a trie that has {@code value} under {@code key}, or nothing if that is null. */
  public HashTrie<K, V> with(K key, @Nullable V value) {
    long hash = hashKey.applyAsLong(key);
    int newSize = size + (value == null ? 0 : 1) - (findValue(key, hash) == null ? 0 : 1);
    return new HashTrie<>(getKey, hashKey, writePath(root, hash, 0, key, value), newSize, editable);
  }

  /** Visits the old and the new value of each key whose value is another object in before. */
  public void forEachChange(HashTrie<K, V> before, BiConsumer<@Nullable V, @Nullable V> action) {
    visitChanges(before.root, root, 0, action);
  }

  @Override
  public Iterator<V> iterator() {
    ArrayDeque<Object> pending = new ArrayDeque<>();
    if (root != null) {
      pending.push(root);
    }
    return new AbstractIterator<>() {
      @Override
      protected @Nullable V computeNext() {
        while (!pending.isEmpty()) {
          Object node = pending.pop();
          if (node instanceof Collision(List<?> values)) {
            values.forEach(pending::push);
          } else if (node instanceof Object[] children) {
            for (Object child : children) {
              if (child != null) {
                pending.push(child);
              }
            }
          } else {
            return asValue(node);
          }
        }
        return endOfData();
      }
    };
  }

  @SuppressWarnings("unchecked")
  private V asValue(Object node) {
    return (V) node;
  }

  private static boolean isValue(@Nullable Object node) {
    return node != null && !(node instanceof Object[]) && !(node instanceof Collision);
  }

  private @Nullable V findInLeaf(@Nullable Object leaf, K key) {
    if (leaf instanceof Collision(List<?> values)) {
      for (Object value : values) {
        if (findInLeaf(value, key) != null) {
          return asValue(value);
        }
      }
      return null;
    }
    return leaf != null && getKey.apply(asValue(leaf)).equals(key) ? asValue(leaf) : null;
  }

  private List<V> listLeaf(@Nullable Object leaf) {
    return switch (leaf) {
      case null -> List.of();
      case Collision(List<?> values) -> values.stream().map(this::asValue).toList();
      default -> List.of(asValue(leaf));
    };
  }

  private @Nullable Object writePath(
      @Nullable Object node, long hash, int shift, K key, @Nullable V value) {
    if (node == null || (isValue(node) && findInLeaf(node, key) != null)) {
      return value;
    }
    if (shift == Long.SIZE) {
      List<V> values = new ArrayList<>(listLeaf(node));
      values.removeIf(old -> getKey.apply(old).equals(key));
      if (value != null) {
        values.add(value);
      }
      return values.isEmpty() ? null : new Collision(values);
    }
    @Nullable Object[] children =
        node instanceof Object[] shared && !editable ? shared.clone() : getChildren(node, shift);
    int index = (int) (hash >>> shift) & (WIDTH - 1);
    children[index] = writePath(children[index], hash, shift + BITS, key, value);
    return value == null ? collapseNode(children) : children;
  }

  /** Keeps the shape, and so the order of iteration, a function of the keys alone. */
  private static @Nullable Object collapseNode(@Nullable Object[] children) {
    Object only = null;
    for (Object child : children) {
      if (child != null && (only != null || !isValue(child))) {
        return children;
      }
      only = child == null ? only : child;
    }
    return only;
  }

  private @Nullable Object[] getChildren(@Nullable Object node, int shift) {
    if (node instanceof Object[] children) {
      return children;
    }
    @Nullable Object[] children = new Object[WIDTH];
    if (node != null) {
      long hash = hashKey.applyAsLong(getKey.apply(asValue(node)));
      children[(int) (hash >>> shift) & (WIDTH - 1)] = node;
    }
    return children;
  }

  @SuppressWarnings("ReferenceEquality")
  private void visitChanges(
      @Nullable Object before,
      @Nullable Object after,
      int shift,
      BiConsumer<@Nullable V, @Nullable V> action) {
    if (before == after) {
      return;
    }
    if (before instanceof Object[] || after instanceof Object[]) {
      @Nullable Object[] oldChildren = getChildren(before, shift);
      @Nullable Object[] newChildren = getChildren(after, shift);
      for (int index = 0; index < WIDTH; index++) {
        visitChanges(oldChildren[index], newChildren[index], shift + BITS, action);
      }
      return;
    }
    for (V old : listLeaf(before)) {
      if (findInLeaf(after, getKey.apply(old)) == null) {
        action.accept(old, null);
      }
    }
    for (V value : listLeaf(after)) {
      V old = findInLeaf(before, getKey.apply(value));
      if (old != value) {
        action.accept(old, value);
      }
    }
  }
}
