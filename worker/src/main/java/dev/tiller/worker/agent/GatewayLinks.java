package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.Registration;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Renew;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.ConnectAttempts.Need;
import dev.tiller.worker.agent.GatewayDirectory.Gateway;
import dev.tiller.worker.driver.EventLoop;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a primary and a standby connection to different gateways. A candidate from {@link
 * ConnectAttempts} replaces one of them only once it has answered. See journal/gateway-failover.md.
 */
final class GatewayLinks {
  interface Listener extends LeaseTiming {
    /** The next renewal makes the new connection primary at its gateway. */
    void onPrimaryChanged();

    /** The primary gateway ignored a renewal as possibly delayed, and would accept a new one. */
    void onRenewalExpired();

    /** Receives every message but GatewayStatus and Takeover, from any connection. */
    void onMessage(GatewayMessage message, Consumer<WorkerMessage> replySender);
  }

  private static final Logger logger = LoggerFactory.getLogger(GatewayLinks.class);

  private static final int PROTOCOL_LEVEL = 1;
  private static final long MIN_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(20);
  private static final long MAX_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(60);

  private final boolean useStandby;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayConnector connector;
  private final Listener listener;
  private final GatewayDirectory directory;
  private final Events events = new Events();
  private final ConnectAttempts attempts;
  private final WorkerMessage registration;

  private @Nullable GatewayLink primary;
  private @Nullable GatewayLink standby;
  private int overdueGrantCount;
  private OptionalLong lateGrantNanos = OptionalLong.empty();

  private boolean reportedUnreachable;
  private long rebalanceAtNanos;

  GatewayLinks(
      AgentConfig config,
      EventLoop loop,
      RandomGenerator random,
      GatewayConnector connector,
      Listener listener) {
    this.useStandby = config.useStandby();
    this.loop = loop;
    this.random = random;
    this.connector = connector;
    this.listener = listener;
    this.directory = new GatewayDirectory(config, loop, random);
    this.attempts = new ConnectAttempts(loop, random, directory, listener, events);
    this.registration =
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setInfo(config.info())
                    .setIncarnation(config.incarnation())
                    .setProtocolLevel(PROTOCOL_LEVEL))
            .build();
  }

  void open() {
    postponeRebalance();
    updateLinks();
  }

  void close() {
    attempts.close();
    closeLink(standby);
    closeLink(primary);
  }

  /** Drops the message if there is no primary; onPrimaryChanged follows later. */
  void sendOnPrimary(WorkerMessage message) {
    if (primary != null) {
      primary.sendMessage(message);
    }
  }

  void sendRenewal(Renew.Builder renew) {
    if (primary != null) {
      primary.sendRenewal(renew);
    }
  }

  int getPrimaryServerId() {
    return primary == null ? 0 : primary.getServerId();
  }

  int getStandbyServerId() {
    return standby == null ? 0 : standby.getServerId();
  }

  /**
   * Returns whether a standby is configured, but none could take over from a silent primary now.
   */
  boolean isTakeoverUnavailable() {
    return useStandby
        && directory.getMemberCount() > 1
        && (standby == null || !standby.isServing() || !standby.isTrusted());
  }

  int getOverdueGrantCount() {
    return overdueGrantCount;
  }

  void recordTimelyGrant() {
    overdueGrantCount = 0;
    lateGrantNanos = OptionalLong.empty();
    attempts.recordTimelyGrant();
    if (primary != null && !attempts.hasCandidate() && loop.readNanos() - rebalanceAtNanos >= 0) {
      postponeRebalance();
      rebalanceLinks(primary);
    }
    updateLinks();
  }

  void recordLateGrant() {
    lateGrantNanos = OptionalLong.of(loop.readNanos());
    updateLinks();
  }

  /** If grants arrive late through two gateways, handshakes would only slow the cluster further. */
  private boolean isClusterSlow() {
    return standby != null
        && lateGrantNanos.isPresent()
        && loop.readNanos() - lateGrantNanos.getAsLong()
            < listener.limitWaitNanos(2 * listener.getRenewalIntervalNanos(), 0);
  }

  /**
   * If the standby's server is in {@code failedServerIds}, counts it as not serving until it
   * answers, so a false report costs one round trip. Returns whether it counted as serving before.
   */
  boolean suspectStandby(List<Integer> failedServerIds) {
    if (standby == null
        || !standby.isServing()
        || !failedServerIds.contains(getStandbyServerId())) {
      return false;
    }
    standby.assumeNotServing();
    standby.requestStatus();
    updateLinks();
    return true;
  }

  void recordOverdueGrant() {
    overdueGrantCount++;
    // Rebalancing costs handshakes, which a cluster that has just been slow cannot spare.
    postponeRebalance();
    if (primary != null) {
      primary.recordOverdueGrant();
    }
    if (isStandbyServing()) {
      promoteStandby();
    } else if (standby != null) {
      // If its machine has rebooted, only traffic reveals that the connection is gone.
      standby.requestStatus();
    }
    updateLinks();
  }

  private boolean isStandbyServing() {
    return standby != null && standby.isServing();
  }

  private void updateLinks() {
    if (standby != null && (primary == null || (!primary.isServing() && standby.isServing()))) {
      promoteStandby();
    }
    attempts.updateAttempts();
  }

  private Need findNeed() {
    if (primary == null) {
      return Need.PRIMARY;
    }
    // A worker that lacks its standby needs the handshake in any case.
    boolean lacksStandby = useStandby && standby == null;
    if (lacksStandby && !primary.isServing()) {
      return Need.RESPONSIVE_PRIMARY;
    }
    // One overdue grant from a gateway that is not serving is most often an election.
    boolean oneSuffices = lacksStandby || (primary.isServing() && !isStandbyServing());
    if (overdueGrantCount >= (oneSuffices ? 1 : 2) && !isClusterSlow()) {
      return Need.RESPONSIVE_PRIMARY;
    }
    return useStandby && (standby == null || (primary.isServing() && !standby.isServing()))
        ? Need.STANDBY
        : Need.NONE;
  }

  private boolean isLinked(Gateway gateway) {
    return (primary != null && primary.getServerId() == gateway.serverId)
        || (standby != null && standby.getServerId() == gateway.serverId);
  }

  /** A candidate that is not serving and has no vacancy to fill stays open until its timeout. */
  private void adoptCandidate(GatewayLink link) {
    if (isLinked(link.gateway)) {
      link.onClosed("already connected to server " + link.getServerId());
      return;
    }
    boolean hasVacancy = primary == null || (useStandby && standby == null);
    if (!hasVacancy && !link.isServing()) {
      return;
    }
    Need need = findNeed();
    attempts.completeAttempt(link, need);
    reportedUnreachable = false;
    if (standby != null && need != Need.NONE) {
      standby.gateway.recordFailure();
    }
    closeLink(standby);
    standby = link;
    if (primary == null || !useStandby || (need == Need.RESPONSIVE_PRIMARY && link.isServing())) {
      if (primary != null && need != Need.NONE) {
        primary.gateway.recordFailure();
      }
      // The new primary gets one grant timeout before the next candidate is tried.
      overdueGrantCount = useStandby ? Math.min(overdueGrantCount, 1) : 0;
      promoteStandby();
    } else {
      sendStandby();
    }
  }

  private void promoteStandby() {
    GatewayLink previous = primary;
    primary = standby;
    standby = previous;
    logger.debug("primary gateway is now server {}", getPrimaryServerId());
    listener.onPrimaryChanged();
    if (!useStandby) {
      closeLink(previous);
    } else if (previous != null) {
      // It counts as serving again only once it has answered. That answer must precede a Takeover.
      previous.assumeNotServing();
      previous.requestStatus();
      sendStandby();
    }
  }

  private void sendStandby() {
    if (standby != null) {
      standby.sendMessage(
          WorkerMessage.newBuilder()
              .setStandby(Standby.newBuilder().setPrimaryServerId(getPrimaryServerId()))
              .build());
    }
  }

  /** Takes one step towards the preferred gateways, and detects a standby that has gone silent. */
  private void rebalanceLinks(GatewayLink currentPrimary) {
    int lastRank = directory.getRank(currentPrimary.getServerId());
    if (standby != null && standby.isAwaitingStatus()) {
      standby.assumeNotServing();
      return;
    }
    if (standby != null) {
      int standbyRank = directory.getRank(standby.getServerId());
      if (standbyRank < lastRank && standby.isServing() && standby.isTrusted()) {
        promoteStandby();
      } else {
        standby.requestStatus();
        lastRank = standbyRank;
      }
    }
    attempts.openPreferredTo(lastRank);
  }

  private void postponeRebalance() {
    rebalanceAtNanos =
        loop.readNanos()
            + random.nextLong(MIN_REBALANCE_INTERVAL_NANOS, MAX_REBALANCE_INTERVAL_NANOS);
  }

  private void closeLink(@Nullable GatewayLink link) {
    if (link == null) {
      return;
    }
    if (link == standby) {
      standby = null;
    } else if (link == primary) {
      primary = null;
    }
    link.close();
  }

  private void recordStatus(GatewayLink link, GatewayStatus status) {
    directory.updateMembers(status.getMembersList(), status.getServing());
    link.gateway.serverId = status.getServerId();
    if (link.isServing()) {
      link.gateway.recordSuccess();
    }
    if (attempts.recordAnswer(link)) {
      adoptCandidate(link);
    }
    if (link == primary && status.getRenewalExpired()) {
      listener.onRenewalExpired();
    }
    updateLinks();
  }

  private void acceptTakeover(GatewayLink link, int primaryServerId) {
    if (link == standby
        && link.isServing()
        && primary != null
        && primary.getServerId() == primaryServerId
        && link.isTrusted()) {
      primary.avoidBriefly();
      promoteStandby();
      updateLinks();
    }
  }

  private final class Events implements GatewayLink.Listener, ConnectAttempts.Owner {
    @Override
    public void onMessage(GatewayLink link, GatewayMessage message) {
      switch (message.getKindCase()) {
        case STATUS -> recordStatus(link, message.getStatus());
        case TAKEOVER -> acceptTakeover(link, message.getTakeover().getPrimaryServerId());
        default -> listener.onMessage(message, link::sendMessage);
      }
    }

    @Override
    public void onClosed(GatewayLink link, String cause) {
      if (primary == null && !reportedUnreachable) {
        reportedUnreachable = true;
        logger.warn("no gateway connection; retrying. {}: {}", link.gateway.address, cause);
      } else {
        logger.debug("connection to {} closed: {}", link.gateway.address, cause);
      }
      attempts.recordClosed(link);
      closeLink(link);
      updateLinks();
    }

    @Override
    public Need findNeed() {
      return GatewayLinks.this.findNeed();
    }

    @Override
    public boolean hasPrimary() {
      return primary != null;
    }

    @Override
    public boolean isLinked(Gateway gateway) {
      return GatewayLinks.this.isLinked(gateway);
    }

    @Override
    public GatewayLink openLink(Gateway gateway) {
      var link = new GatewayLink(gateway, loop, registration, this);
      link.open(connector);
      return link;
    }
  }
}
