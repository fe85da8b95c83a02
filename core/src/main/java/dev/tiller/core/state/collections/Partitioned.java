package dev.tiller.core.state.collections;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The output of one parallel task, sorted by partition for the tasks of the next phase. */
public final class Partitioned<T> {
  private final List<List<T>> valuesByPartition = new ArrayList<>(HashTrie.PARTITION_COUNT);

  public Partitioned() {
    for (int index = 0; index < HashTrie.PARTITION_COUNT; index++) {
      valuesByPartition.add(new ArrayList<>());
    }
  }

  public void addValue(int partitionIndex, T value) {
    valuesByPartition.get(partitionIndex).add(value);
  }

  /** Applies {@code function} to each partition's values, which are in the order of outputs. */
  public static <T, R> List<R> mapPartitions(
      ListMapper mapper, List<Partitioned<T>> outputs, Function<List<T>, R> function) {
    return mapper.mapAll(
        IntStream.range(0, HashTrie.PARTITION_COUNT).boxed().toList(),
        index -> {
          List<T> values = new ArrayList<>();
          outputs.forEach(output -> values.addAll(output.valuesByPartition.get(index)));
          return function.apply(values);
        });
  }
}
