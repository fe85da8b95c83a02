package dev.tiller.worker.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class BlockingExecutorTest {
  @Test
  void actionRunsOnceAThreadCanBeStarted() {
    var attemptCount = new AtomicInteger();
    var executor =
        new BlockingExecutor(action -> {
          if (attemptCount.incrementAndGet() <= 2) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return Thread.ofPlatform().daemon().unstarted(action);
        });

    CompletableFuture<Integer> result =
        CompletableFuture.completedFuture(attemptCount)
            .thenApplyAsync(AtomicInteger::get, executor);

    assertThat(result).succeedsWithin(Duration.ofSeconds(45)).isEqualTo(3);
  }
}
