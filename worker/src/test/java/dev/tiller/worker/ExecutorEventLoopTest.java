package dev.tiller.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.worker.network.ExecutorEventLoop;
import io.netty.util.concurrent.DefaultEventExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ExecutorEventLoopTest {
  @Test
  void errorOfATimerReachesTheHandlerOfUncaughtExceptions() {
    var failure = new CompletableFuture<Throwable>();
    var executor =
        new DefaultEventExecutor(
            Thread.ofPlatform().uncaughtExceptionHandler((_, e) -> failure.complete(e)).factory());
    var error = new StackOverflowError();

    new ExecutorEventLoop(executor, System::nanoTime)
        .scheduleAction(
            0,
            () -> {
              throw error;
            });

    assertThat(failure).succeedsWithin(Duration.ofSeconds(30)).isSameAs(error);
    var _ = executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }
}
