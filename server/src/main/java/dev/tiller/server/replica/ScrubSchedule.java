package dev.tiller.server.replica;

import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.server.context.NodeContext;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the scrubber in the background, within a share of one core. */
final class ScrubSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubSchedule.class);

  private static final long MIN_INTERVAL_NANOS = 1_500_000_000;
  private static final long FULL_PASS_INTERVAL_NANOS = 120_000_000_000L;

  /** The pause after an ordinary pass is at least this many times its duration. */
  private static final int IDLE_FACTOR = 10;

  /** The next full pass follows after this many times the duration of the last, within limits. */
  private static final int FULL_PASS_IDLE_FACTOR = 100;

  private static final long MIN_FULL_PASS_INTERVAL_NANOS = 10_000_000_000L;

  private final NodeContext context;
  private final Consumer<Scrubber.Report> onReport;
  // Used only on the background executor.
  private Scrubber scrubber = new Scrubber();
  private boolean running;
  private long nextPassNanos;
  private long nextFullPassNanos;
  private long stateGeneration;

  ScrubSchedule(NodeContext context, Consumer<Scrubber.Report> onReport) {
    this.context = context;
    this.onReport = onReport;
    this.nextPassNanos = context.readNanos() + MIN_INTERVAL_NANOS;
    this.nextFullPassNanos =
        nextPassNanos
            + context.random().nextLong(FULL_PASS_INTERVAL_NANOS / 2, FULL_PASS_INTERVAL_NANOS);
  }

  void requestFullPass() {
    nextFullPassNanos = context.readNanos();
  }

  /** Discards the report of a pass in progress, because the state was replaced. */
  void discardPass() {
    stateGeneration++;
  }

  /** Protobuf memoizes a record's size, so one that has changed in memory can fail to encode. */
  private Scrubber.Report scrubState(ClusterState state, boolean fullPass) {
    try {
      return scrubber.scrubState(state, fullPass);
    } catch (RuntimeException e) {
      LOG.error("the scrubber cannot read the state, which therefore counts as damaged", e);
      scrubber = new Scrubber();
      return new Scrubber.Report(
          List.of(), List.of(), false, false, List.of(), List.of(), /* digestMismatch= */ true);
    }
  }

  void startPassIfDue(ClusterState state, long nowNanos) {
    if (running || nowNanos - nextPassNanos < 0) {
      return;
    }
    running = true;
    boolean fullPass = nowNanos - nextFullPassNanos >= 0;

    long generation = stateGeneration;
    context.runInBackground(() -> {
      Scrubber.Report report = scrubState(state, fullPass);
      context.runOnReplica(() -> {
        running = false;
        if (fullPass) {
          nextFullPassNanos =
              nowNanos
                  + Math.clamp(
                      (context.readNanos() - nowNanos) * FULL_PASS_IDLE_FACTOR,
                      MIN_FULL_PASS_INTERVAL_NANOS,
                      FULL_PASS_INTERVAL_NANOS);
        }
        long idleNanos = fullPass ? 0 : (context.readNanos() - nowNanos) * IDLE_FACTOR;
        nextPassNanos =
            context.readNanos() + Math.clamp(idleNanos, MIN_INTERVAL_NANOS, 2 * MIN_INTERVAL_NANOS);
        if (generation == stateGeneration) {
          onReport.accept(report);
        }
      });
    });
  }
}
