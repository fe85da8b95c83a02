package dev.tiller.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class AsynchronousLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void blockedOutputBlocksNoCaller() {
    var firstMessage = new CompletableFuture<String>();
    var unblocked = new CompletableFuture<Boolean>();
    var output =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            firstMessage.complete(event.getFormattedMessage());
            unblocked.join();
          }
        };
    output.start();
    var logger = (Logger) LoggerFactory.getLogger(AsynchronousLogTest.class);
    logger.setAdditive(false);
    logger.addAppender(output);
    Runnable logMessages =
        () -> {
          for (int index = 0; index < 10_000; index++) {
            logger.error("message {}", index);
          }
        };

    var log = new AsynchronousLog(logger);
    try {
      assertThat(CompletableFuture.runAsync(logMessages)).succeedsWithin(TIMEOUT);
      assertThat(firstMessage).succeedsWithin(TIMEOUT).isEqualTo("message 0");
    } finally {
      unblocked.complete(true);
      log.close();
    }
  }
}
