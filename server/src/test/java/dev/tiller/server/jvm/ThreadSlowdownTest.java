package dev.tiller.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadSlowdownTest {
  private static final Duration INTERVAL = Duration.ofMillis(300);

  @Test
  void timeWithoutAProcessorCountsOnlyWhileThereIsWork() {
    var thread = new ComponentThread("measured", (_, _) -> {});
    var slowdown = new ThreadSlowdown(thread);
    thread.start();
    CompletableFuture.supplyAsync(slowdown::takeSample, thread).join();

    Uninterruptibles.sleepUninterruptibly(INTERVAL);
    double idleSample = CompletableFuture.supplyAsync(slowdown::takeSample, thread).join();
    thread.execute(() -> Uninterruptibles.sleepUninterruptibly(INTERVAL));
    double throttledSample = CompletableFuture.supplyAsync(slowdown::takeSample, thread).join();
    thread.stop();

    assertThat(throttledSample).isGreaterThan(3).isGreaterThan(idleSample);
  }
}
