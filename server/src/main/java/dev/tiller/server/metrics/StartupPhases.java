package dev.tiller.server.metrics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.CaseFormat;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.log.driver.ReplicatedLog.LogStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Measures the consecutive phases from the start of the JVM until the server first serves. */
public final class StartupPhases {
  /** Each phase begins when the previous one ends. */
  public enum Phase {
    /** Includes parsing the configuration and initializing libraries. */
    JVM,
    COMPONENTS,
    /** Syncs and verifies the snapshot and the log. */
    FILES,
    SNAPSHOT,
    /** Applies the stored log. Includes the wait for a leader's commit index. */
    REPLAY,
    /** Applies later entries, until a read barrier passes. */
    CATCH_UP,
    READINESS
  }

  private final LongSupplier clockNanos;
  private final List<Long> endNanos = new ArrayList<>();
  private long storedLastIndex;

  public StartupPhases(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Does nothing unless {@code phase} is the current one. */
  public synchronized void endPhase(Phase phase) {
    if (!isComplete() && phase == Phase.values()[endNanos.size()]) {
      endNanos.add(clockNanos.getAsLong());
    }
  }

  /** Ends the phases after {@link Phase#FILES} that the statuses show to be complete. */
  public synchronized void recordStatus(LogStatus log, NodeStatus node) {
    if (storedLastIndex == 0) {
      storedLastIndex = log.lastIndex();
    }
    long appliedIndex = log.commitIndex() - log.backlogEntryCount();
    if (appliedIndex > 0 || node.hasCaughtUp()) {
      endPhase(Phase.SNAPSHOT);
    }
    if (appliedIndex >= storedLastIndex || node.hasCaughtUp()) {
      endPhase(Phase.REPLAY);
    }
    if (node.hasCaughtUp()) {
      endPhase(Phase.CATCH_UP);
    }
    if (node.isServing()) {
      endPhase(Phase.READINESS);
    }
  }

  public synchronized boolean isComplete() {
    return endNanos.size() == Phase.values().length;
  }

  /** Formats the durations of the phases that have ended. {@code uptimeMillis} is the JVM's. */
  public synchronized String formatDurations(long uptimeMillis) {
    long nowNanos = clockNanos.getAsLong();
    var text = new StringBuilder();
    long startMillis = 0;
    for (int index = 0; index < endNanos.size(); index++) {
      long endMillis = uptimeMillis - NANOSECONDS.toMillis(nowNanos - endNanos.get(index));
      String name =
          CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, Phase.values()[index].name());
      text.append("%sMillis=%d ".formatted(name, endMillis - startMillis));
      startMillis = endMillis;
    }
    return text + "totalMillis=" + startMillis;
  }
}
