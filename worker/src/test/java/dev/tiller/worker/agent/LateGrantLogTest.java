package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.slf4j.event.Level;
import org.slf4j.event.LoggingEvent;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class LateGrantLogTest {
  @Test
  void logsEachLongDelayOnceAndNoShortOne() {
    var events = new ArrayDeque<SubstituteLoggingEvent>();
    var log = new LateGrantLog(new SubstituteLogger("agent", events, false), "w0");

    log.recordOverdueGrant(SECONDS.toNanos(4) - 1, SECONDS.toNanos(2));
    log.recordGrant(SECONDS.toNanos(4));
    log.recordOverdueGrant(SECONDS.toNanos(4), SECONDS.toNanos(2));
    log.recordOverdueGrant(SECONDS.toNanos(7), SECONDS.toNanos(2));
    log.recordGrant(SECONDS.toNanos(9));
    log.recordGrant(SECONDS.toNanos(2));

    assertThat(events)
        .extracting(LoggingEvent::getLevel, event -> event.getArguments().getLast())
        .containsExactly(tuple(Level.WARN, 4_000L), tuple(Level.INFO, 9_000L));
  }
}
