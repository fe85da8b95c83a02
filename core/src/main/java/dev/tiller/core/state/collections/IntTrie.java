package dev.tiller.core.state.collections;

import dev.tiller.core.state.apply.ReportPrefetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from small, dense, non-negative keys to values. Versions share structure, so
 * that comparing two of them costs time in proportion to their difference.
 */
public final class IntTrie<V> {
  private static final int BITS = 5;
  private static final int MASK = (1 << BITS) - 1;
  private static final @Nullable Object[] EMPTY_NODE = {};
  private static final IntTrie<?> EMPTY = new IntTrie<>(EMPTY_NODE, 0, 0);

  // A node is only as long as its last child requires.
  private final @Nullable Object[] root;
  private final int shift;
  private final int size;

  private IntTrie(@Nullable Object[] root, int shift, int size) {
    this.root = root;
    this.shift = shift;
    this.size = size;
  }

  @SuppressWarnings("unchecked")
  public static <V> IntTrie<V> empty() {
    return (IntTrie<V>) EMPTY;
  }

  /** The keys of {@code values} must increase. */
  public static <V> IntTrie<V> copyOfSorted(List<V> values, ToIntFunction<V> getKey) {
    int lastKey = -1;
    for (V value : values) {
      if (getKey.applyAsInt(value) <= lastKey) {
        throw new IllegalArgumentException("a key after %d is not greater".formatted(lastKey));
      }
      lastKey = getKey.applyAsInt(value);
    }
    int shift = 0;
    while (lastKey >> shift > MASK) {
      shift += BITS;
    }
    return values.isEmpty()
        ? empty()
        : new IntTrie<>(buildNode(values, getKey, shift), shift, values.size());
  }

  private static <V> @Nullable Object[] buildNode(
      List<V> values, ToIntFunction<V> getKey, int level) {
    @Nullable Object[] node =
        new Object[((getKey.applyAsInt(values.getLast()) >>> level) & MASK) + 1];
    for (int start = 0, end = 0; start < values.size(); start = end) {
      int prefix = getKey.applyAsInt(values.get(start)) >>> level;
      while (end < values.size() && getKey.applyAsInt(values.get(end)) >>> level == prefix) {
        end++;
      }
      node[prefix & MASK] =
          level == 0
              ? values.get(start)
              : buildNode(values.subList(start, end), getKey, level - BITS);
    }
    return node;
  }

  /** For {@link ReportPrefetcher}. */
  public int getRootLength() {
    return root.length;
  }

  public int size() {
    return size;
  }

  @SuppressWarnings("unchecked")
  public @Nullable V get(int key) {
    if (key < 0 || key >>> shift > MASK) {
      return null;
    }
    @Nullable Object[] node = root;
    for (int level = shift; level > 0; level -= BITS) {
      node = asNode(getChild(node, (key >>> level) & MASK));
    }
    return (V) getChild(node, key & MASK);
  }

  /** Returns a trie that maps {@code key} to {@code value}, or lacks it if that is null. */
  public IntTrie<V> with(int key, @Nullable V value) {
    return with(key, value, this);
  }

  /**
   * The same for one of a series of writes that began at {@code original}. It edits the nodes that
   * the earlier writes have copied, so it invalidates this version unless that is the original.
   */
  public IntTrie<V> with(int key, @Nullable V value, IntTrie<V> original) {
    if (key < 0) {
      throw new IllegalArgumentException("key=%d is negative".formatted(key));
    }
    V previous = get(key);
    if (previous == null && value == null) {
      return this;
    }
    int newShift = shift;
    while (key >>> newShift > MASK) {
      newShift += BITS;
    }
    int newSize = size + (value == null ? 0 : 1) - (previous == null ? 0 : 1);
    @Nullable Object[] node = raiseRoot(newShift);
    @Nullable Object[] shared = original.shift == newShift ? original.root : node;
    return new IntTrie<>(writePath(node, shared, newShift, key, value), newShift, newSize);
  }

  /** Returns the highest key, or -1. */
  public int findLastKey() {
    if (size == 0) {
      return -1;
    }
    @Nullable Object[] node = root;
    int key = 0;
    for (int level = shift; level > 0; level -= BITS) {
      key |= (node.length - 1) << level;
      node = asNode(node[node.length - 1]);
    }
    return key | (node.length - 1);
  }

  /** Visits the values in key order. */
  public void forEach(Consumer<? super V> action) {
    visitValues(root, shift, action);
  }

  /** Returns the values in key order. */
  public List<V> toList() {
    List<V> values = new ArrayList<>(size);
    forEach(values::add);
    return values;
  }

  /** Visits, in order, each key whose value is not the same object in {@code other}. */
  public void forEachChangedKey(IntTrie<V> other, IntConsumer action) {
    int commonShift = Math.max(shift, other.shift);
    visitChanges(raiseRoot(commonShift), other.raiseRoot(commonShift), commonShift, 0, action);
  }

  private @Nullable Object[] raiseRoot(int targetShift) {
    @Nullable Object[] node = root;
    for (int level = shift; level < targetShift && node.length > 0; level += BITS) {
      node = new Object[] {node};
    }
    return node;
  }

  /** Copies {@code node} if it is {@code shared}, or if its length changes. */
  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Object[] writePath(
      @Nullable Object[] node,
      @Nullable Object[] shared,
      int level,
      int key,
      @Nullable Object value) {
    int index = (key >>> level) & MASK;
    Object child = value;
    if (level > 0) {
      @Nullable Object[] childNode =
          writePath(
              asNode(getChild(node, index)),
              asNode(getChild(shared, index)),
              level - BITS,
              key,
              value);
      child = childNode.length == 0 ? null : childNode;
    }
    if (child != null && index < node.length) {
      @Nullable Object[] edited = node == shared ? node.clone() : node;
      edited[index] = child;
      return edited;
    }
    int length = Math.max(node.length, index + 1);
    while (length > 0 && (length - 1 == index ? child : getChild(node, length - 1)) == null) {
      length--;
    }
    @Nullable Object[] copy = Arrays.copyOf(node, length);
    if (index < length) {
      copy[index] = child;
    }
    return copy;
  }

  @SuppressWarnings("unchecked")
  private void visitValues(@Nullable Object[] node, int level, Consumer<? super V> action) {
    for (Object child : node) {
      if (child == null) {
        continue;
      }
      if (level == 0) {
        action.accept((V) child);
      } else {
        visitValues(asNode(child), level - BITS, action);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static void visitChanges(
      @Nullable Object[] left, @Nullable Object[] right, int level, int base, IntConsumer action) {
    int commonLength = Math.min(left.length, right.length);
    for (int index = 0; index < Math.max(left.length, right.length); index++) {
      while (index < commonLength && left[index] == right[index]) {
        index++;
      }
      Object leftChild = getChild(left, index);
      Object rightChild = getChild(right, index);
      if (leftChild == rightChild) {
        continue;
      }
      int key = base | index << level;
      if (level == 0) {
        action.accept(key);
      } else {
        visitChanges(asNode(leftChild), asNode(rightChild), level - BITS, key, action);
      }
    }
  }

  private static @Nullable Object getChild(@Nullable Object[] node, int index) {
    return index < node.length ? node[index] : null;
  }

  private static @Nullable Object[] asNode(@Nullable Object child) {
    return child == null ? EMPTY_NODE : (@Nullable Object[]) child;
  }
}
