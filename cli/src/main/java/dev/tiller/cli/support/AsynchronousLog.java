package dev.tiller.cli.support;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;
import com.google.common.collect.ImmutableList;
import org.slf4j.LoggerFactory;

/** Writes the log on a thread of its own, and drops messages while too many wait. */
public final class AsynchronousLog implements AutoCloseable {
  private static final int MAX_QUEUED_MESSAGES = 4096;

  private final AsyncAppender appender = new AsyncAppender();

  public AsynchronousLog() {
    this((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
  }

  /** Wraps the appender of {@code logger}, if it has exactly one. */
  AsynchronousLog(Logger logger) {
    var targets = ImmutableList.copyOf(logger.iteratorForAppenders());
    if (targets.size() == 1) {
      appender.setContext(logger.getLoggerContext());
      appender.setQueueSize(MAX_QUEUED_MESSAGES);
      appender.setNeverBlock(true);
      appender.addAppender(targets.getFirst());
      appender.start();
      logger.addAppender(appender);
      logger.detachAppender(targets.getFirst());
    }
  }

  /** Waits at most 1 s for the queued messages. */
  @Override
  public void close() {
    appender.stop();
  }
}
