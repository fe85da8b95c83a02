package dev.tiller.bench.replay;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs a blocking action for many elements at once. */
final class Concurrently {
  /** A blocking action. */
  interface Action<T> {
    void run(T element) throws IOException, InterruptedException;
  }

  private Concurrently() {}

  /** Waits for every action, and then throws the first failure. */
  static <T> void forEach(List<T> elements, Action<T> action)
      throws IOException, InterruptedException {
    List<Callable<T>> calls =
        elements.stream().map(element -> bindElement(element, action)).toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> result : executor.invokeAll(calls)) {
        awaitResult(result);
      }
    }
  }

  static <T> FutureTask<T> start(T element, Action<T> action) {
    var task = new FutureTask<>(bindElement(element, action));
    Thread.startVirtualThread(task);
    return task;
  }

  /** Waits for {@code result}, and rethrows its failure. */
  static <T> T awaitResult(Future<T> result) throws IOException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      throw new IOException(cause.toString(), cause);
    }
  }

  private static <T> Callable<T> bindElement(T element, Action<T> action) {
    return () -> {
      action.run(element);
      return element;
    };
  }
}
