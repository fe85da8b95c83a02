package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.server.jvm.ThreadSlowdown;
import dev.tiller.server.jvm.ThreadTimes;
import java.util.List;

/**
 * Disturbances that hit every server alike, at random times. Their intervals are exponential, and
 * their lengths log-uniform from 10 ms to a maximum.
 */
enum Noise {
  /** The host deschedules each virtual machine. */
  SHORT_PAUSES(200, 100),
  FREQUENT_PAUSES(500, 400),
  RARE_PAUSES(3_000, 400),
  /** The syncs that begin in such a time take as long as it. */
  SLOW_SYNCS(500, 400),
  /** The host lets the machine run for 20 of every 100 ms, for up to 1 s. */
  STARVED_PERIODS(5_000, 1_000);

  private static final long MIN_LENGTH_NANOS = 10 * MILLISECOND;

  private final long meanIntervalNanos;
  private final long maxLengthNanos;

  Noise(long meanIntervalMillis, long maxLengthMillis) {
    meanIntervalNanos = meanIntervalMillis * MILLISECOND;
    maxLengthNanos = maxLengthMillis * MILLISECOND;
  }

  /** Returns the undo. */
  Runnable inject(Cluster cluster) {
    List<Host> hosts = cluster.servers.stream().map(server -> new Host(cluster, server)).toList();
    hosts.forEach(Host::scheduleDisturbance);
    return () -> hosts.forEach(Host::endNoise);
  }

  /** One server's machine. A leader's replica thread is busy for 70% of the time, another's 20%. */
  private final class Host {
    private final Cluster cluster;
    private final EventQueue events;
    private final Server server;
    private final ThreadSlowdown slowdown = new ThreadSlowdown();
    private boolean hasEnded;
    private long sampledNanos;
    private long pausedNanos;
    private long idleNanos;
    private long cpuNanos;

    Host(Cluster cluster, Server server) {
      this.cluster = cluster;
      this.events = cluster.events;
      this.server = server;
      sampledNanos = events.getNowNanos();
      server.replicaSlowdown = this::sampleSlowdown;
    }

    void endNoise() {
      hasEnded = true;
      server.replicaSlowdown = () -> 1;
    }

    void scheduleDisturbance() {
      events.scheduleAction(
          (long) (-meanIntervalNanos * StrictMath.log(1 - events.random.nextDouble())),
          this::beginDisturbance);
    }

    private void beginDisturbance() {
      if (hasEnded) {
        return;
      }
      double range = (double) maxLengthNanos / MIN_LENGTH_NANOS;
      long lengthNanos =
          (long) (MIN_LENGTH_NANOS * StrictMath.pow(range, events.random.nextDouble()));
      switch (Noise.this) {
        case SHORT_PAUSES, FREQUENT_PAUSES, RARE_PAUSES -> pauseServer(lengthNanos);
        case SLOW_SYNCS -> {
          server.disk.syncNanos = lengthNanos;
          events.scheduleAction(lengthNanos, () -> server.disk.syncNanos = 0);
        }
        case STARVED_PERIODS -> {
          for (long nanos = 0; nanos < lengthNanos; nanos += 100 * MILLISECOND) {
            events.scheduleAction(nanos, () -> pauseServer(80 * MILLISECOND));
          }
        }
      }
      events.scheduleAction(lengthNanos, this::scheduleDisturbance);
    }

    private void pauseServer(long lengthNanos) {
      if (server.isUp()) {
        new Faults(cluster).pauseMachine(server, lengthNanos);
        pausedNanos += lengthNanos;
        idleNanos += events.drawPercent(getBusyPercent()) ? 0 : lengthNanos;
      }
    }

    private int getBusyPercent() {
      return server.isUp() && server.getLog().isLeading() ? 70 : 20;
    }

    private double sampleSlowdown() {
      long runNanos = Math.max(0, events.getNowNanos() - sampledNanos - pausedNanos);
      sampledNanos = events.getNowNanos();
      pausedNanos = 0;
      cpuNanos += runNanos * getBusyPercent() / 100;
      idleNanos += runNanos * (100 - getBusyPercent()) / 100;
      return slowdown.takeSample(new ThreadTimes(sampledNanos, idleNanos, cpuNanos, 0, 0));
    }
  }
}
