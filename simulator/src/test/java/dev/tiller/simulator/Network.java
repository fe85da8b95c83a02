package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.MILLISECOND;

import com.google.protobuf.MessageLite;
import dev.tiller.protocol.transport.LinkStatistics;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** The delay, loss and partitions between hosts. Servers and worker machines share the ids. */
final class Network {
  /** The conditions of the traffic in one direction between two hosts. */
  private static final class Link {
    int blockCount;
    int lossPercent;
    long jitterNanos;
    long lastArrivalNanos;
    int packetLossPercent;
    long addedDelayNanos;
    long lastSendNanos;
    long segmentCount;
    long retransmissionCount;
    long stallStartNanos;
    long stallEndNanos;
    // The state of the second connection between two servers.
    Link standby;
  }

  private static final long RETRANSMIT_NANOS = 200 * MILLISECOND;

  /** Two segments for each of four busy connections. The rest waits in their sockets. */
  private static final long INTERFACE_QUEUE_BYTES = 4 * 2 * 1_500;

  /** Whether a {@link ByteStream} doubles its timeout, so that its stall outlasts an outage. */
  boolean hasStreamBackoff;

  /** The rate at which each server sends to all its peers together, or 0 for no limit. */
  long uplinkBitsPerSecond;

  private final Map<Integer, Long> uplinkIdleNanos = new HashMap<>();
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

  /**
   * Adds a constant delay and a loss of packets, which TCP repairs, to one direction. Returns the
   * action that removes them.
   */
  Runnable impairPackets(int sourceId, int targetId, int lossPercent, long delayNanos) {
    Link link = getLink(sourceId, targetId);
    link.packetLossPercent += lossPercent;
    link.addedDelayNanos += delayNanos;
    return () -> {
      link.packetLossPercent -= lossPercent;
      link.addedDelayNanos -= delayNanos;
    };
  }

  /** Stalls the link for {@code durationNanos}, because the target's kernel does not run. */
  void withholdAcknowledgements(int sourceId, int targetId, long durationNanos) {
    Link link = getLink(sourceId, targetId);
    link.stallStartNanos = events.getNowNanos();
    link.stallEndNanos = link.stallStartNanos + durationNanos;
  }

  LinkStatistics getStatistics(int sourceId, int targetId) {
    Link link = getLink(sourceId, targetId);
    long nowNanos = events.getNowNanos();
    boolean isStalled =
        nowNanos < link.stallEndNanos && nowNanos - link.stallStartNanos > 60 * MILLISECOND;
    return new LinkStatistics(link.segmentCount, link.retransmissionCount, isStalled);
  }

  /** Sends {@code frame} as a datagram, once the uplink of {@code sourceId} has transmitted it. */
  void sendFrame(int sourceId, int targetId, MessageLite frame, Runnable delivery) {
    if (uplinkBitsPerSecond == 0) {
      sendDatagram(sourceId, targetId, delivery);
      return;
    }
    long nowNanos = events.getNowNanos();
    long sentNanos =
        Math.max(nowNanos, uplinkIdleNanos.getOrDefault(sourceId, nowNanos))
            + frame.getSerializedSize() * 8L * EventQueue.SECOND / uplinkBitsPerSecond;
    uplinkIdleNanos.put(sourceId, sentNanos);
    events.scheduleAction(sentNanos - nowNanos, () -> sendDatagram(sourceId, targetId, delivery));
  }

  /**
   * Sends a small frame's copy on a second connection, which has its own retransmissions and shares
   * the uplink by segments. Without a loss or a limit it could not arrive first, and is omitted.
   */
  void sendCopy(int sourceId, int targetId, Runnable delivery) {
    Link link = getLink(sourceId, targetId);
    if (link.packetLossPercent == 0 && uplinkBitsPerSecond == 0) {
      return;
    }
    link.standby = link.standby == null ? new Link() : link.standby;
    link.standby.blockCount = link.blockCount;
    link.standby.lossPercent = link.lossPercent;
    link.standby.jitterNanos = link.jitterNanos;
    link.standby.packetLossPercent = link.packetLossPercent;
    link.standby.addedDelayNanos = link.addedDelayNanos;
    if (uplinkBitsPerSecond != 0) {
      long queuedNanos = uplinkIdleNanos.getOrDefault(sourceId, 0L) - events.getNowNanos();
      link.standby.addedDelayNanos +=
          Math.clamp(
              queuedNanos, 0, INTERFACE_QUEUE_BYTES * 8 * EventQueue.SECOND / uplinkBitsPerSecond);
    }
    sendDatagram(link.standby, delivery);
  }

  /** Delivers in order on a healthy link. A degraded link also drops and reorders. */
  void sendDatagram(int sourceId, int targetId, Runnable delivery) {
    sendDatagram(getLink(sourceId, targetId), delivery);
  }

  private void sendDatagram(Link link, Runnable delivery) {
    link.segmentCount++;
    if (link.blockCount > 0 || events.drawPercent(link.lossPercent)) {
      return;
    }
    long arrivalNanos = events.getNowNanos() + drawDelayNanos(link);
    // A sender that waits for a retransmission timeout queues its data, and sends it in one burst.
    if (link.packetLossPercent > 0 && events.getNowNanos() >= link.stallEndNanos) {
      arrivalNanos += drawRetransmissionNanos(link);
    }
    link.lastSendNanos = events.getNowNanos();
    if (link.jitterNanos == 0) {
      arrivalNanos = Math.max(arrivalNanos, link.lastArrivalNanos);
      link.lastArrivalNanos = arrivalNanos;
    }
    events.scheduleAction(arrivalNanos - events.getNowNanos(), delivery);
  }

  private long drawDelayNanos(Link link) {
    return link.addedDelayNanos
        + latencyNanos
        + events.random.nextLong(latencyNanos + link.jitterNanos);
  }

  /**
   * On a busy link, the next segments reveal a first loss within two round trips. Any other loss
   * waits for a retransmission timeout, which doubles.
   */
  private long drawRetransmissionNanos(Link link) {
    boolean isFast = events.getNowNanos() - link.lastSendNanos < 10 * MILLISECOND;
    long totalNanos = 0;
    for (long timeoutNanos = RETRANSMIT_NANOS; events.drawPercent(link.packetLossPercent); ) {
      totalNanos += isFast ? 6 * latencyNanos : timeoutNanos;
      events.scheduleAction(totalNanos, () -> link.retransmissionCount++);
      timeoutNanos *= isFast ? 1 : 2;
      isFast = false;
    }
    if (totalNanos >= RETRANSMIT_NANOS) {
      link.stallStartNanos = events.getNowNanos();
      link.stallEndNanos = link.stallStartNanos + totalNanos;
    }
    return totalNanos;
  }

  private Link getLink(int sourceId, int targetId) {
    return links.computeIfAbsent((long) sourceId << 32 | targetId, _ -> new Link());
  }

  /** One direction of a TCP connection: a lost or blocked segment delays those behind it. */
  final class ByteStream {
    private final Link link;
    private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
    private long timeoutNanos = RETRANSMIT_NANOS;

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
      if (link.blockCount > 0 || events.drawPercent(link.lossPercent + link.packetLossPercent)) {
        events.scheduleAction(timeoutNanos, this::transmitPackets);
        timeoutNanos *= hasStreamBackoff ? 2 : 1;
        return;
      }
      timeoutNanos = RETRANSMIT_NANOS;
      while (!inFlight.isEmpty()) {
        inFlight.element().run();
        inFlight.remove();
      }
    }
  }
}
