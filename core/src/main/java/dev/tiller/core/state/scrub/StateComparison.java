package dev.tiller.core.state.scrub;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.collections.IntTrie;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares two states in all primary and derived records, to check one way of applying against
 * another. It uses reflection, so that it covers fields that are added later, and skips shared
 * objects, so that it takes time in proportion to the writes since a common base.
 */
public final class StateComparison {
  /** The caches of {@link ClusterState}, whose values depend on how it was computed. */
  private static final Set<String> IGNORED_FIELD_NAMES =
      Set.of("writtenJob", "workerRecordsVersion");

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          Field[] fields = type.getDeclaredFields();
          Field.setAccessible(fields, true);
          return Arrays.stream(fields)
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !IGNORED_FIELD_NAMES.contains(field.getName()))
              .toList();
        }
      };

  private StateComparison() {}

  /** Returns the path and the values of the first difference, or null if there is none. */
  public static @Nullable String findDifference(ClusterState expected, ClusterState actual) {
    return compareObjects(expected, actual);
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable String compareObjects(
      @Nullable Object expected, @Nullable Object actual) {
    if (expected == actual) {
      return null;
    }
    if (expected instanceof IntTrie<?> left && actual instanceof IntTrie<?> right) {
      return compareTries(left, right);
    }
    if (expected instanceof Object[] left
        && actual instanceof Object[] right
        && left.length == right.length) {
      return compareElements(left, right);
    }
    if (expected != null
        && actual != null
        && expected.getClass() == actual.getClass()
        && !expected.getClass().isArray()
        && expected.getClass().getPackageName().startsWith(ClusterState.class.getPackageName())) {
      return compareFields(expected, actual);
    }
    return Objects.deepEquals(expected, actual)
        ? null
        : ": expected=%s actual=%s".formatted(expected, actual);
  }

  /** The depth of a trie depends on the keys that it has had. */
  @SuppressWarnings("unchecked")
  private static <V> @Nullable String compareTries(IntTrie<V> expected, IntTrie<?> actual) {
    List<Integer> keys = new ArrayList<>();
    expected.forEachChangedKey((IntTrie<V>) actual, keys::add);
    for (int key : keys) {
      String difference = compareObjects(expected.get(key), actual.get(key));
      if (difference != null) {
        return "[" + key + "]" + difference;
      }
    }
    // The last key is derived from the lengths of the nodes.
    return compareObjects(
        List.of(expected.size(), expected.findLastKey()),
        List.of(actual.size(), actual.findLastKey()));
  }

  private static @Nullable String compareElements(Object[] expected, Object[] actual) {
    for (int index = 0; index < expected.length; index++) {
      String difference = compareObjects(expected[index], actual[index]);
      if (difference != null) {
        return "[" + index + "]" + difference;
      }
    }
    return null;
  }

  private static @Nullable String compareFields(Object expected, Object actual) {
    for (Field field : FIELDS.get(expected.getClass())) {
      try {
        String difference = compareObjects(field.get(expected), field.get(actual));
        if (difference != null) {
          return "." + field.getName() + difference;
        }
      } catch (IllegalAccessException failure) {
        throw new LinkageError("field=%s is inaccessible".formatted(field), failure);
      }
    }
    return null;
  }
}
