package dev.tiller.core.state.scrub;

import com.google.protobuf.MessageLite;
import dev.tiller.core.state.ChunkData;
import dev.tiller.core.state.ClusterState;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a state never changes, for the tests of several modules. It copies the fields of each
 * object that a state reaches, also inside the collections' library, and compares them later.
 */
public final class MutationCheck {
  /** Keeps the cost for a state independent of its size. */
  private static final int OBJECTS_PER_STATE = 40;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          Field[] fields = type.getDeclaredFields();
          Field.setAccessible(fields, true);
          return Arrays.stream(fields)
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .toList();
        }
      };

  private final IdentityHashMap<Object, List<@Nullable Object>> contentsByObject =
      new IdentityHashMap<>();
  private long sequence;
  private int stateCount;

  /** Takes the next published state. Describes a change of an earlier one, or returns null. */
  public @Nullable String addState(ClusterState state) {
    if (++stateCount * OBJECTS_PER_STATE < contentsByObject.size()) {
      return null;
    }
    for (var entry : contentsByObject.entrySet()) {
      if (!areSame(entry.getValue(), readContents(entry.getKey()))) {
        return "an object of class=%s in the state at sequence=%d has changed"
            .formatted(entry.getKey().getClass().getName(), sequence);
      }
    }
    contentsByObject.clear();
    stateCount = 0;
    sequence = state.getSequence();
    copyContents(state);
    return null;
  }

  private void copyContents(@Nullable Object object) {
    if (object != null && !isLeaf(object) && !contentsByObject.containsKey(object)) {
      List<@Nullable Object> contents = readContents(object);
      contentsByObject.put(object, contents);
      contents.forEach(this::copyContents);
    }
  }

  /** The bytes of a chunk move between the heap and files on purpose. */
  private static boolean isLeaf(Object object) {
    return object instanceof MessageLite
        || object instanceof ChunkData
        || object.getClass().isHidden()
        || !(object.getClass().isArray()
            || object instanceof Iterable
            || object instanceof Map
            || !object.getClass().getModule().isNamed());
  }

  private static List<@Nullable Object> readContents(Object object) {
    List<@Nullable Object> contents = new ArrayList<>();
    if (object.getClass().isArray()) {
      for (int index = 0; index < java.lang.reflect.Array.getLength(object); index++) {
        contents.add(java.lang.reflect.Array.get(object, index));
      }
    } else if (!object.getClass().getModule().isNamed()) {
      for (Field field : FIELDS.get(object.getClass())) {
        try {
          contents.add(field.get(object));
        } catch (IllegalAccessException failure) {
          throw new LinkageError("field=%s is inaccessible".formatted(field), failure);
        }
      }
    } else if (object instanceof Map<?, ?> map) {
      contents.addAll(map.keySet());
      contents.addAll(map.values());
    } else {
      ((Iterable<?>) object).forEach(contents::add);
    }
    return contents;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(List<@Nullable Object> before, List<@Nullable Object> after) {
    boolean areSame = before.size() == after.size();
    for (int index = 0; areSame && index < before.size(); index++) {
      Object old = before.get(index);
      areSame =
          old == after.get(index)
              || (old != null && isLeaf(old) && Objects.equals(old, after.get(index)));
    }
    return areSame;
  }
}
