package dev.tiller.worker.supervisor.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StartQueueTest {
  @Test
  void blockedStartsDoNotHoldBackLaterOnes() {
    var queue = new StartQueue();
    var unblocked = new CompletableFuture<Boolean>();
    try {
      for (int count = 0; count < 16; count++) {
        var _ = queue.submitStart(unblocked::join, new CompletableFuture<>());
      }

      assertThat(queue.submitStart(() -> true, new CompletableFuture<>()))
          .succeedsWithin(Duration.ofSeconds(45));
    } finally {
      unblocked.complete(true);
    }
  }
}
