package dev.tiller.worker.volumes;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the operations on each volume's directory in order, so that an unresponsive mount blocks one
 * thread and no other directory. Confined to one thread.
 */
final class DirectoryOperations {
  private static final Logger logger = LoggerFactory.getLogger(DirectoryOperations.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Applies while a directory is stalled, since many may be on the same file server. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("volume-io").factory());

  /** The last operation on each directory in which one has outlasted its timeout. */
  private final Map<Path, CompletableFuture<?>> stalledByPath = new HashMap<>();

  boolean isStalled(Path path) {
    stalledByPath.values().removeIf(CompletableFuture::isDone);
    return stalledByPath.containsKey(path);
  }

  /** Waits for {@code operation} until a timeout, or not at all if {@code path} is stalled. */
  <T> CompletableFuture<T> runOperation(Path path, Supplier<T> operation) {
    boolean wasStalled = isStalled(path);
    CompletableFuture<T> result =
        stalledByPath
            .getOrDefault(path, CompletableFuture.completedFuture(true))
            .handleAsync((_, _) -> operation.get(), EXECUTOR);
    if (wasStalled || !waitForResult(path, result)) {
      stalledByPath.put(path, result);
    }
    return result;
  }

  private boolean waitForResult(Path path, CompletableFuture<?> result) {
    long timeoutMs = (stalledByPath.isEmpty() ? TIMEOUT : SHORT_TIMEOUT).toMillis();
    boolean isDone =
        result
            .handle((_, _) -> true)
            .completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS)
            .join();
    if (!isDone) {
      logger.warn("{} did not respond within {} ms", path, timeoutMs);
    }
    return isDone;
  }
}
