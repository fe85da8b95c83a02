package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;

/** The delay, loss and partitions between hosts. Servers and worker machines share the ids. */
final class Network {
  /** The conditions of the traffic in one direction between two hosts. */
  private static final class Link {
    int blockCount;
    int lossPercent;
    long jitterNanos;
    long lastArrivalNanos;
  }

  private final EventQueue events;
  private final long latencyNanos;
  private final Long2ObjectMap<Link> links = new Long2ObjectOpenHashMap<>();

  Network(EventQueue events, long latencyNanos) {
    this.events = events;
    this.latencyNanos = latencyNanos;
  }

  boolean isBlocked(int sourceId, int targetId) {
    return getLink(sourceId, targetId).blockCount > 0;
  }

  /** Blocks one direction, and returns the action that ends the block. Blocks may overlap. */
  Runnable blockTraffic(int sourceId, int targetId) {
    Link link = getLink(sourceId, targetId);
    link.blockCount++;
    return () -> link.blockCount--;
  }

  /** Adds loss and delay to one direction, and returns the action that removes them. */
  Runnable degradeTraffic(int sourceId, int targetId, int lossPercent, long jitterNanos) {
    Link link = getLink(sourceId, targetId);
    link.lossPercent += lossPercent;
    link.jitterNanos += jitterNanos;
    return () -> {
      link.lossPercent -= lossPercent;
      link.jitterNanos -= jitterNanos;
    };
  }

  /** Delivers in order on a healthy link. A degraded link also drops and reorders. */
  void sendDatagram(int sourceId, int targetId, Runnable delivery) {
    Link link = getLink(sourceId, targetId);
    if (link.blockCount > 0 || events.drawPercent(link.lossPercent)) {
      return;
    }
    long arrivalNanos = events.getNowNanos() + drawDelayNanos(link);
    if (link.jitterNanos == 0) {
      arrivalNanos = Math.max(arrivalNanos, link.lastArrivalNanos);
      link.lastArrivalNanos = arrivalNanos;
    }
    events.scheduleAction(arrivalNanos - events.getNowNanos(), delivery);
  }

  private long drawDelayNanos(Link link) {
    return latencyNanos + events.random.nextLong(latencyNanos + link.jitterNanos);
  }

  private Link getLink(int sourceId, int targetId) {
    return links.computeIfAbsent((long) sourceId << 32 | targetId, _ -> new Link());
  }

  /** One direction of a TCP connection: a lost or blocked segment delays those behind it. */
  final class ByteStream {
    private static final long RETRANSMIT_NANOS = 200 * MILLISECOND;

    private final Link link;
    private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();

    ByteStream(int sourceId, int targetId) {
      this.link = getLink(sourceId, targetId);
    }

    void sendPacket(Runnable delivery) {
      inFlight.add(delivery);
      if (inFlight.size() == 1) {
        events.scheduleAction(drawDelayNanos(link), this::transmitPackets);
      }
    }

    private void transmitPackets() {
      if (link.blockCount > 0 || events.drawPercent(link.lossPercent)) {
        events.scheduleAction(RETRANSMIT_NANOS, this::transmitPackets);
        return;
      }
      while (!inFlight.isEmpty()) {
        inFlight.element().run();
        inFlight.remove();
      }
    }
  }
}
