package dev.tiller.simulator.model;

import com.google.common.hash.Hashing;
import java.util.List;

/** A state of a model. Each field has {@link #WIDTH} small values, such as one for each server. */
final class ModelState<F extends Enum<F>> {
  static final int WIDTH = 6;

  private final byte[] values;

  ModelState(Class<F> fieldType) {
    this(new byte[fieldType.getEnumConstants().length * WIDTH]);
  }

  private ModelState(byte[] values) {
    this.values = values;
  }

  ModelState<F> copyState() {
    return new ModelState<>(values.clone());
  }

  int get(F field) {
    return get(field, 0);
  }

  int get(F field, int index) {
    return values[toOffset(field, index)];
  }

  ModelState<F> set(F field, int value) {
    return set(field, 0, value);
  }

  ModelState<F> set(F field, int index, int value) {
    values[toOffset(field, index)] = (byte) value;
    return this;
  }

  ModelState<F> fillField(F field, int count, int value) {
    for (int index = 0; index < count; index++) {
      set(field, index, value);
    }
    return this;
  }

  /** Adds one to each of the first {@code count} values that is below {@code limit}. */
  void incrementField(F field, int count, int limit) {
    for (int index = 0; index < count; index++) {
      set(field, index, Math.min(limit, get(field, index) + 1));
    }
  }

  /** Subtracts one from each of the first {@code count} values that is positive. */
  void decrementField(F field, int count) {
    for (int index = 0; index < count; index++) {
      set(field, index, Math.max(0, get(field, index) - 1));
    }
  }

  long computeFingerprint() {
    return Hashing.farmHashFingerprint64().hashBytes(values).asLong();
  }

  /** Gives the same result for states that differ by a permutation of servers of equal class. */
  long computeFingerprint(List<F> serverFields, int[] serverClasses) {
    ModelState<F> sorted = copyState();
    for (int first = 0; first < serverClasses.length; first++) {
      for (int second = first + 1; second < serverClasses.length; second++) {
        if (serverClasses[first] == serverClasses[second]
            && sorted.compareServers(serverFields, first, second) > 0) {
          for (F field : serverFields) {
            int value = sorted.get(field, first);
            sorted.set(field, first, sorted.get(field, second)).set(field, second, value);
          }
        }
      }
    }
    return sorted.computeFingerprint();
  }

  private int compareServers(List<F> serverFields, int first, int second) {
    for (F field : serverFields) {
      if (get(field, first) != get(field, second)) {
        return get(field, first) - get(field, second);
      }
    }
    return 0;
  }

  @SuppressWarnings("EnumOrdinal")
  private int toOffset(F field, int index) {
    return field.ordinal() * WIDTH + index;
  }
}
