package dev.tiller.cli.support;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** Drops libraries' reports of conditions that are expected and harmless. */
public final class ExpectedLogFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    return isEarlyConnection(event) ? FilterReply.DENY : FilterReply.NEUTRAL;
  }

  /**
   * Vert.x binds the HTTP port before it assigns an event loop to it, and closes the connections
   * that arrive in between. Their clients retry, as they did while the port was closed.
   */
  private static boolean isEarlyConnection(ILoggingEvent event) {
    IThrowableProxy failure = event.getThrowableProxy();
    return failure != null
        && failure.getStackTraceElementProxyArray().length > 0
        && failure
            .getStackTraceElementProxyArray()[0]
            .getSTEAsString()
            .contains("VertxEventLoopGroup.next(");
  }
}
