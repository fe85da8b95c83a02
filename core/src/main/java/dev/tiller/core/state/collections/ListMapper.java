package dev.tiller.core.state.collections;

import java.util.List;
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

  /** Runs {@code tasks}, which must share no mutable data, and returns when all have ended. */
  default void runAll(Runnable... tasks) {
    var _ =
        mapAll(
            List.of(tasks),
            task -> {
              task.run();
              return task;
            });
  }
}
