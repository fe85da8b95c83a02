package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.log.driver.LogEnvironment.LogThread;
import java.util.List;

/** The faults of one server that the others must hide, each with a random strength. */
enum MinorityFault {
  KILL(100),
  POWER_LOSS(250),
  PAUSE(250),
  PARTITION(250),
  OUTBOUND_BLOCK(250),
  INBOUND_BLOCK(400),
  OUTBOUND_DELAY(400),
  INBOUND_DELAY(400),
  OUTBOUND_LOSS(400),
  INBOUND_LOSS(400),
  SLOW_DISK(400),
  SLOW_PROCESSOR(400),
  STUCK_REPLICA(500);

  /** The bound on an acknowledgement if the fault hits the leader. */
  final long maxLeaderNanos;

  MinorityFault(long maxLeaderMillis) {
    maxLeaderNanos = maxLeaderMillis * MILLISECOND;
  }

  /** Returns the undo. */
  Runnable inject(Cluster cluster, Server server) {
    cluster.events.traceLine(() -> server + " gets the fault " + this);
    var faults = new Faults(cluster);
    List<Integer> own = List.of(server.hostId);
    List<Integer> all = faults.getHostIds();
    long delayNanos = cluster.events.random.nextLong(60, 300) * MILLISECOND;
    int lossPercent = cluster.events.random.nextInt(10, 30);
    return switch (this) {
      case KILL -> {
        server.crashProcess(true);
        yield server::start;
      }
      case POWER_LOSS -> {
        server.losePower();
        yield server::start;
      }
      case PAUSE -> faults.pauseServer(server);
      case PARTITION -> faults.partitionServers(own, faults.getServerHostIds());
      case OUTBOUND_BLOCK -> faults.blockTraffic(own, all);
      case INBOUND_BLOCK -> faults.blockTraffic(all, own);
      case OUTBOUND_DELAY -> faults.impairPackets(own, all, 0, delayNanos);
      case INBOUND_DELAY -> faults.impairPackets(all, own, 0, delayNanos);
      case OUTBOUND_LOSS -> faults.impairPackets(own, all, lossPercent, 0);
      case INBOUND_LOSS -> faults.impairPackets(all, own, lossPercent, 0);
      case SLOW_DISK -> {
        SimulatedThread writer = server.getProcess().getThread(LogThread.WRITER);
        writer.setTaskCostNanos(delayNanos);
        yield () -> writer.setTaskCostNanos(cluster.syncNanos);
      }
      case SLOW_PROCESSOR -> {
        server.replicaSlowdown = () -> 5;
        yield Faults.combineUndos(
            List.of(
                faults.slowThread(server, Component.REPLICA, MILLISECOND),
                () -> server.replicaSlowdown = () -> 1));
      }
      case STUCK_REPLICA -> server.getThread(Component.REPLICA).pauseThread();
    };
  }
}
