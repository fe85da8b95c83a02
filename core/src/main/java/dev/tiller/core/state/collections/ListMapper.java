package dev.tiller.core.state.collections;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies a pure function to each element of a list, on whatever threads its caller provides. */
public interface ListMapper {
  ListMapper SEQUENTIAL =
      new ListMapper() {
        @Override
        public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
          return inputs.stream().map(function).toList();
        }
      };

  /** Returns the results in the order of {@code inputs}. */
  <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function);

  /**
   * Returns a mapper that wakes only as many threads as are worth it for a call that takes about
   * {@code estimatedMicros} on one. The results are the same.
   */
  default ListMapper sizeForWork(long estimatedMicros) {
    return this;
  }

  /** Runs {@code action} for each input, which must share no mutable data with another. */
  default <T> void forEach(List<T> inputs, Consumer<T> action) {
    var _ =
        mapAll(
            inputs,
            input -> {
              action.accept(input);
              return input;
            });
  }

  /** Runs {@code tasks}, which must share no mutable data, and returns when all have ended. */
  default void runAll(Runnable... tasks) {
    forEach(List.of(tasks), Runnable::run);
  }
}
