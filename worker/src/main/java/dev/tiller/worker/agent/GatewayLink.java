package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.TaskLaunch;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.GatewayConnector.Connection;
import dev.tiller.worker.agent.GatewayDirectory.Gateway;
import dev.tiller.worker.driver.EventLoop;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to a gateway, and whether that gateway is serving and trusted. */
final class GatewayLink implements GatewayConnector.Listener {
  /** Receives the events of an open link. */
  interface Listener {
    void onMessage(GatewayLink link, GatewayMessage message);

    void onClosed(GatewayLink link, String cause);
  }

  private static final Logger logger = LoggerFactory.getLogger(GatewayLink.class);
  private static final long OVERDUE_AVOIDANCE_NANOS = SECONDS.toNanos(60);

  /** Keeps two gateways from taking a worker over from each other in a loop. */
  private static final long TAKEOVER_AVOIDANCE_NANOS = SECONDS.toNanos(2);

  /** A smaller difference between two round trips does not move a worker. */
  private static final long MIN_DISTANCE_NANOS = MILLISECONDS.toNanos(10);

  final Gateway gateway;
  final AssignmentStream assignments = new AssignmentStream();

  private final EventLoop loop;
  private final WorkerMessage registration;
  private final Listener listener;
  private final long openedNanos;

  /** Null unless open. */
  private @Nullable Connection connection;

  private boolean serving;
  private boolean awaitingStatus;
  private boolean answered;
  private boolean prefersStandby;
  private long observedSequence;
  private long statusRequestNanos;

  // The round trips of the last two requests for the status, or 0.
  private long lastRoundTripNanos;
  private long previousRoundTripNanos;

  /** Until then the worker returns to this connection only if its primary fails. */
  private long avoidedUntilNanos;

  GatewayLink(Gateway gateway, EventLoop loop, WorkerMessage registration, Listener listener) {
    this.gateway = gateway;
    this.loop = loop;
    this.registration = registration;
    this.listener = listener;
    this.openedNanos = loop.readNanos();
    this.avoidedUntilNanos = openedNanos;
  }

  void open(GatewayConnector connector) {
    connection = connector.openConnection(gateway.address, this);
  }

  /** Does not notify the listener. */
  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  void sendMessage(WorkerMessage message) {
    if (connection != null) {
      connection.sendMessage(message);
    }
  }

  void sendRenewal(Renew.Builder renew) {
    renew
        .setObservedSequence(observedSequence)
        .setReceivedVersion(assignments.getVersion())
        .setNeedsFullAssignment(renew.getNeedsFullAssignment() || assignments.needsFullAssignment);
    sendMessage(WorkerMessage.newBuilder().setRenew(renew).build());
  }

  void sendStandby(Standby.Builder standby) {
    standby
        .setReceivedVersion(assignments.getVersion())
        .setNeedsFullAssignment(assignments.needsFullAssignment);
    sendMessage(WorkerMessage.newBuilder().setStandby(standby).build());
  }

  void requestStatus() {
    statusRequestNanos = awaitingStatus ? statusRequestNanos : loop.readNanos();
    awaitingStatus = true;
    sendMessage(registration);
  }

  int getServerId() {
    return gateway.serverId;
  }

  long getAgeNanos() {
    return loop.readNanos() - openedNanos;
  }

  boolean hasAnswered() {
    return answered;
  }

  boolean isAwaitingStatus() {
    return awaitingStatus;
  }

  boolean isServing() {
    return serving;
  }

  /** Returns whether the gateway has asked not to be the primary. */
  boolean prefersStandby() {
    return prefersStandby;
  }

  /** Takes two samples of this link, because one can be late for any reason. */
  boolean isMuchFartherThan(GatewayLink other) {
    return Math.min(lastRoundTripNanos, previousRoundTripNanos)
        > 2 * Math.max(other.lastRoundTripNanos, other.previousRoundTripNanos) + MIN_DISTANCE_NANOS;
  }

  /** The gateway's next status overrides this. */
  void assumeNotServing() {
    serving = false;
  }

  boolean isTrusted() {
    return loop.readNanos() - avoidedUntilNanos >= 0;
  }

  boolean canTakeOver() {
    return serving && isTrusted();
  }

  void recordOverdueGrant() {
    // A gateway that reports that it is not serving owes no grant.
    if (serving) {
      avoidedUntilNanos = loop.readNanos() + OVERDUE_AVOIDANCE_NANOS;
    }
  }

  void avoidBriefly() {
    avoidedUntilNanos = loop.readNanos() + TAKEOVER_AVOIDANCE_NANOS;
  }

  @Override
  public void onConnected() {
    requestStatus();
  }

  @Override
  public void onMessage(GatewayMessage message) {
    if (connection == null) {
      return;
    } else if (message.hasStatus() && message.getStatus().getProtocolLevel() < 1) {
      logger.error(
          "the server at {} has a version before 0.3.0; upgrade the servers first",
          gateway.address);
      onClosed("the server has a version before 0.3.0");
      return;
    }
    observedSequence =
        Longs.max(
            observedSequence, message.getStatus().getSequence(), message.getGrant().getSequence());
    if (message.hasStatus() || message.hasGrant()) {
      prefersStandby =
          message.getStatus().getPrefersStandby() || message.getGrant().getPrefersStandby();
    }
    if (message.hasStatus() && awaitingStatus) {
      previousRoundTripNanos = lastRoundTripNanos;
      lastRoundTripNanos = loop.readNanos() - statusRequestNanos;
    }
    if (message.hasStatus()) {
      awaitingStatus = false;
      answered = true;
      serving = message.getStatus().getServing();
    } else if (message.hasGrant()
        && avoidedUntilNanos - loop.readNanos() > TAKEOVER_AVOIDANCE_NANOS) {
      // The overdue grant has arrived, so this gateway dropped nothing.
      avoidBriefly();
    }
    listener.onMessage(this, message);
  }

  /**
   * See {@link LaunchUnpacker#unpackLaunches}. Returns null if a launch is invalid, which closes
   * the connection.
   */
  @Nullable List<TaskLaunch> unpackLaunches(List<TaskLaunch> launches, LongPredicate isNeeded) {
    try {
      return launches.isEmpty()
          ? launches
          : assignments.unpacker.unpackLaunches(launches, isNeeded);
    } catch (IllegalArgumentException | IllegalStateException exception) {
      logger.error("the gateway at {} sent an invalid launch", gateway.address, exception);
      onClosed(exception.toString());
      return null;
    }
  }

  @Override
  public void onClosed(String cause) {
    if (connection != null) {
      gateway.recordFailure();
      close();
      listener.onClosed(this, cause);
    }
  }
}
