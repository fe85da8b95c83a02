package dev.tiller.server.jvm;

import dev.tiller.core.state.ListMapper;
import java.util.List;
import java.util.function.Function;

/** Maps on the common pool, which has a thread for each further processor. */
public final class ParallelListMapper implements ListMapper {
  @Override
  public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
    return inputs.parallelStream().map(function).toList();
  }
}
