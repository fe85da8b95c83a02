package dev.tiller.server.jvm;

import dev.tiller.core.state.collections.ListMapper;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;

/** Maps on a few threads. */
public final class ParallelListMapper implements ListMapper {
  /**
   * More threads load a snapshot no sooner, and use several times the CPU. See
   * journal/restart-phases.md.
   */
  private static final int MAX_THREAD_COUNT = 8;

  private static final ForkJoinPool POOL =
      new ForkJoinPool(Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()));

  @Override
  public <T, R> List<R> mapAll(List<T> inputs, Function<T, R> function) {
    // A parallel stream uses the pool of the thread that runs it.
    return POOL.invoke(ForkJoinTask.adapt(() -> inputs.parallelStream().map(function).toList()));
  }
}
