package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.jvm.ThreadSlowdown;
import dev.tiller.server.jvm.ThreadTimes;

/** Pauses a server in proportion to the work of its replica thread, as a garbage collector does. */
final class SimulatedCollector {
  private static final long WORK_NANOS_PER_PAUSE = 20 * MILLISECOND;
  private static final long PAUSE_NANOS = 70 * MILLISECOND;

  private final Cluster cluster;
  private final Server server;
  private long collectedWorkNanos;
  private long totalPauseNanos;

  SimulatedCollector(Cluster cluster, Server server) {
    this.cluster = cluster;
    this.server = server;
  }

  /** Without {@code reportsPauses}, the server cannot tell the pauses from a lost processor. */
  void startCollections(boolean reportsPauses) {
    var slowdown = new ThreadSlowdown();
    server.replicaSlowdown = () -> slowdown.takeSample(readTimes(reportsPauses));
    collectIfDue();
  }

  private ThreadTimes readTimes(boolean reportsPauses) {
    long nowNanos = cluster.events.getNowNanos();
    long idleNanos = nowNanos - getWorkNanos() - totalPauseNanos;
    return new ThreadTimes(
        nowNanos, idleNanos, getWorkNanos(), reportsPauses ? totalPauseNanos : 0, 0);
  }

  private long getWorkNanos() {
    return server.getThread(Component.REPLICA).getChargedNanos();
  }

  private void collectIfDue() {
    if (getWorkNanos() - collectedWorkNanos < WORK_NANOS_PER_PAUSE) {
      cluster.events.scheduleAction(MILLISECOND, this::collectIfDue);
      return;
    }
    collectedWorkNanos = getWorkNanos();
    Runnable resume = new Faults(cluster).pauseServer(server);
    cluster.events.scheduleAction(
        PAUSE_NANOS,
        () -> {
          totalPauseNanos += PAUSE_NANOS;
          resume.run();
          collectIfDue();
        });
  }
}
