package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.core.model.Registration;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.GatewayStatus;
import dev.tiller.protocol.wire.Standby;
import dev.tiller.protocol.wire.WorkerMessage;
import dev.tiller.worker.agent.GatewayConnector.Connection;
import dev.tiller.worker.agent.GatewayDirectory.Gateway;
import dev.tiller.worker.driver.EventLoop;
import dev.tiller.worker.driver.EventLoop.Timer;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a primary and a standby connection to different gateways. A third one, the candidate,
 * replaces one of them only once it has answered. See journal/gateway-failover.md.
 */
final class GatewayLinks {
  interface Listener {
    /** The next renewal makes the new connection primary at its gateway. */
    void onPrimaryChanged();

    /** Receives every message but GatewayStatus and Takeover, from any connection. */
    void onMessage(GatewayMessage message, Consumer<WorkerMessage> replySender);

    long getRenewalIntervalNanos();

    long getShortestLeaseNanos();

    /** Shortens a wait as a running task's lease nears its end, down to {@code floorNanos}. */
    long limitWaitNanos(long waitNanos, long floorNanos);
  }

  /** Why a new connection is needed. Each has its own delay. */
  private enum Need {
    NONE,
    STANDBY,
    RESPONSIVE_PRIMARY,
    PRIMARY
  }

  private static final Logger logger = LoggerFactory.getLogger(GatewayLinks.class);

  private static final long MIN_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(20);
  private static final long MAX_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(60);

  private static final long OVERDUE_AVOIDANCE_NANOS = SECONDS.toNanos(60);

  /** Keeps two gateways from taking a worker over from each other in a loop. */
  private static final long TAKEOVER_AVOIDANCE_NANOS = SECONDS.toNanos(2);

  private final boolean useStandby;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayConnector connector;
  private final Listener listener;
  private final GatewayDirectory directory;
  private final ConnectPacer pacer;
  private final WorkerMessage registration;

  private @Nullable Link primary;
  private @Nullable Link standby;
  private @Nullable Link candidate;

  /** An earlier candidate that has not answered. It stays open, so its handshake is not wasted. */
  private @Nullable Link slowCandidate;

  /** The delay before the next candidate, or the timeout of the current one. */
  private @Nullable Timer candidateTimer;

  private Need scheduledNeed = Need.NONE;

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
    this.pacer = new ConnectPacer(random);
    this.registration =
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setInfo(config.info())
                    .setIncarnation(config.incarnation()))
            .build();
  }

  void open() {
    postponeRebalance();
    updateLinks();
  }

  void close() {
    cancelCandidateTimer();
    closeLink(candidate);
    closeLink(slowCandidate);
    closeLink(standby);
    closeLink(primary);
  }

  /** Drops the message if there is no primary; onPrimaryChanged follows later. */
  void sendOnPrimary(WorkerMessage message) {
    if (primary != null) {
      primary.sendMessage(message);
    }
  }

  int getPrimaryServerId() {
    return primary == null ? 0 : primary.gateway.serverId;
  }

  int getStandbyServerId() {
    return standby == null ? 0 : standby.gateway.serverId;
  }

  /**
   * Returns whether a standby is configured, but none could take over from a silent primary now.
   */
  boolean isTakeoverUnavailable() {
    return useStandby
        && directory.getMemberCount() > 1
        && (standby == null || !standby.serving || !standby.isTrusted());
  }

  int getOverdueGrantCount() {
    return overdueGrantCount;
  }

  void recordTimelyGrant() {
    overdueGrantCount = 0;
    lateGrantNanos = OptionalLong.empty();
    pacer.recordTimelyGrant();
    if (findNeed() == Need.NONE) {
      pacer.resetBackoff();
    }
    if (primary != null && candidate == null && loop.readNanos() - rebalanceAtNanos >= 0) {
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
    if (standby == null || !standby.serving || !failedServerIds.contains(getStandbyServerId())) {
      return false;
    }
    standby.serving = false;
    standby.requestStatus();
    updateLinks();
    return true;
  }

  void recordOverdueGrant() {
    overdueGrantCount++;
    // Rebalancing costs handshakes, which a cluster that has just been slow cannot spare.
    postponeRebalance();
    // A gateway that reports that it is not serving owes no grant.
    if (primary != null && primary.serving) {
      primary.avoidFor(OVERDUE_AVOIDANCE_NANOS);
    }
    if (isStandbyServing()) {
      promoteStandby();
    }
    updateLinks();
  }

  private boolean isStandbyServing() {
    return standby != null && standby.serving;
  }

  private void updateLinks() {
    if (standby != null && (primary == null || (!primary.serving && standby.serving))) {
      promoteStandby();
    }
    Need need = findNeed();
    if (candidate != null && candidate.slow && slowCandidate == null && isUrgent(need)) {
      demoteCandidate(candidate);
    }
    if (candidate != null) {
      return;
    }
    if (need != scheduledNeed) {
      cancelCandidateTimer();
      scheduleCandidate(need);
    }
  }

  private static boolean isUrgent(Need need) {
    return need == Need.PRIMARY || need == Need.RESPONSIVE_PRIMARY;
  }

  /** Lets the next attempt start, although {@code link} has neither answered nor failed. */
  private void demoteCandidate(Link link) {
    cancelCandidateTimer();
    candidate = null;
    slowCandidate = link;
    loop.scheduleAction(
        Math.max(0, ConnectPacer.MAX_TIMEOUT_NANOS - link.getAgeNanos()),
        () -> {
          if (link == slowCandidate) {
            link.closeAsUnanswered();
          }
        });
  }

  private void adoptSlowCandidate(Link link) {
    if (!link.serving || findNeed() == Need.NONE) {
      closeLink(link);
      return;
    }
    slowCandidate = null;
    if (candidate != null) {
      demoteCandidate(candidate);
    }
    candidate = link;
    adoptCandidate(link);
  }

  private Need findNeed() {
    if (primary == null) {
      return Need.PRIMARY;
    }
    // A worker that lacks its standby needs the handshake in any case.
    boolean lacksStandby = useStandby && standby == null;
    if (lacksStandby && !primary.serving) {
      return Need.RESPONSIVE_PRIMARY;
    }
    // One overdue grant from a gateway that is not serving is most often an election.
    boolean oneSuffices = lacksStandby || (primary.serving && !isStandbyServing());
    if (overdueGrantCount >= (oneSuffices ? 1 : 2) && !isClusterSlow()) {
      return Need.RESPONSIVE_PRIMARY;
    }
    return useStandby && (standby == null || (primary.serving && !standby.serving))
        ? Need.STANDBY
        : Need.NONE;
  }

  private void scheduleCandidate(Need need) {
    Gateway gateway = need == Need.NONE ? null : directory.findLeastRecentlyFailed(this::isInUse);
    if (gateway == null) {
      return;
    }
    long intervalNanos = listener.getRenewalIntervalNanos();
    long jitterNanos =
        switch (need) {
          case NONE, PRIMARY -> pacer.choosePrimaryDelayNanos(intervalNanos);
          case RESPONSIVE_PRIMARY ->
              pacer.choosePrimaryDelayNanos(intervalNanos) + random.nextLong(intervalNanos / 4);
          case STANDBY -> pacer.chooseStandbyDelayNanos();
        };
    scheduledNeed = need;
    long delayNanos = Math.max(jitterNanos, gateway.getRetryDelayNanos());
    if (need != Need.STANDBY) {
      delayNanos = listener.limitWaitNanos(delayNanos, intervalNanos / 8);
    }
    candidateTimer = loop.scheduleAction(delayNanos, () -> openCandidate(gateway));
  }

  private boolean isInUse(Gateway gateway) {
    return isLinked(gateway) || (slowCandidate != null && slowCandidate.gateway == gateway);
  }

  private boolean isLinked(Gateway gateway) {
    return (primary != null && primary.gateway.serverId == gateway.serverId)
        || (standby != null && standby.gateway.serverId == gateway.serverId);
  }

  private void openCandidate(Gateway gateway) {
    cancelCandidateTimer();
    var link = new Link(gateway);
    candidate = link;
    link.connection = connector.openConnection(gateway.address, link);
    scheduleCandidateTimeout(link);
    // Without any connection, the whole fleet may be connecting, and slow handshakes are expected.
    if (primary != null) {
      loop.scheduleAction(
          listener.getRenewalIntervalNanos() / 2,
          () -> {
            if (link == candidate && !link.answered) {
              link.slow = true;
              updateLinks();
            }
          });
    }
  }

  /** An attempt is abandoned early only while a lease depends on it. */
  private void scheduleCandidateTimeout(Link link) {
    candidateTimer =
        loop.scheduleAction(
            listener.limitWaitNanos(
                pacer.getUrgentTimeoutNanos(listener.getShortestLeaseNanos()),
                listener.getRenewalIntervalNanos()),
            () -> {
              if (!isUrgent(findNeed()) && link.getAgeNanos() < ConnectPacer.MAX_TIMEOUT_NANOS) {
                scheduleCandidateTimeout(link);
              } else {
                link.closeAsUnanswered();
              }
            });
  }

  /** A candidate that is not serving and has no vacancy to fill stays open until its timeout. */
  private void adoptCandidate(Link link) {
    if (isLinked(link.gateway)) {
      link.onClosed("already connected to server " + link.gateway.serverId);
      return;
    }
    boolean hasVacancy = primary == null || (useStandby && standby == null);
    if (!hasVacancy && !link.serving) {
      return;
    }
    Need need = findNeed();
    cancelCandidateTimer();
    candidate = null;
    reportedUnreachable = false;
    pacer.recordSuccess(link.getAgeNanos());
    if (need == Need.RESPONSIVE_PRIMARY) {
      // It counts as wasted until a grant arrives in time.
      pacer.recordWastedAttempt();
    }
    if (standby != null && need != Need.NONE) {
      standby.gateway.recordFailure();
    }
    closeLink(standby);
    standby = link;
    if (primary == null || !useStandby || (need == Need.RESPONSIVE_PRIMARY && link.serving)) {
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
    Link previous = primary;
    primary = standby;
    standby = previous;
    logger.debug("primary gateway is now server {}", getPrimaryServerId());
    listener.onPrimaryChanged();
    if (!useStandby) {
      closeLink(previous);
    } else if (previous != null) {
      // It counts as serving again only once it has answered. That answer must precede a Takeover.
      previous.serving = false;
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
  private void rebalanceLinks(Link currentPrimary) {
    int lastRank = directory.getRank(currentPrimary.gateway.serverId);
    if (standby != null && standby.awaitingStatus) {
      standby.serving = false;
      return;
    }
    if (standby != null) {
      int standbyRank = directory.getRank(standby.gateway.serverId);
      if (standbyRank < lastRank && standby.serving && standby.isTrusted()) {
        promoteStandby();
      } else {
        standby.requestStatus();
        lastRank = standbyRank;
      }
    }
    Gateway preferred = directory.findPreferredTo(lastRank, this::isInUse);
    if (preferred != null) {
      openCandidate(preferred);
    }
  }

  private void postponeRebalance() {
    rebalanceAtNanos =
        loop.readNanos()
            + random.nextLong(MIN_REBALANCE_INTERVAL_NANOS, MAX_REBALANCE_INTERVAL_NANOS);
  }

  private void cancelCandidateTimer() {
    if (candidateTimer != null) {
      candidateTimer.cancel();
      candidateTimer = null;
    }
    scheduledNeed = Need.NONE;
  }

  private void closeLink(@Nullable Link link) {
    if (link == null) {
      return;
    }
    if (link == candidate) {
      cancelCandidateTimer();
      candidate = null;
    } else if (link == slowCandidate) {
      slowCandidate = null;
    } else if (link == standby) {
      standby = null;
    } else if (link == primary) {
      primary = null;
    }
    if (link.connection != null) {
      link.connection.close();
      link.connection = null;
    }
  }

  private final class Link implements GatewayConnector.Listener {
    private final Gateway gateway;
    private final long openedNanos = loop.readNanos();
    private final Consumer<WorkerMessage> sender = this::sendMessage;

    /** Null once closed. */
    private @Nullable Connection connection;

    private boolean serving;
    private boolean awaitingStatus;
    private boolean answered;
    private boolean slow;

    /** Until then the worker returns to this connection only if its primary fails. */
    private long avoidedUntilNanos = loop.readNanos();

    Link(Gateway gateway) {
      this.gateway = gateway;
    }

    void sendMessage(WorkerMessage message) {
      if (connection != null) {
        connection.sendMessage(message);
      }
    }

    void avoidFor(long durationNanos) {
      avoidedUntilNanos = loop.readNanos() + durationNanos;
    }

    boolean isTrusted() {
      return loop.readNanos() - avoidedUntilNanos >= 0;
    }

    long getAgeNanos() {
      return loop.readNanos() - openedNanos;
    }

    void closeAsUnanswered() {
      onClosed("no answer within " + getAgeNanos() / 1_000_000 + " ms");
    }

    void requestStatus() {
      awaitingStatus = true;
      sendMessage(registration);
    }

    @Override
    public void onConnected() {
      requestStatus();
    }

    @Override
    public void onMessage(GatewayMessage message) {
      if (connection == null) {
        return;
      }
      if (message.hasGrant() && avoidedUntilNanos - loop.readNanos() > TAKEOVER_AVOIDANCE_NANOS) {
        // A late grant shows that the cluster was slow, and that this gateway dropped nothing.
        avoidFor(TAKEOVER_AVOIDANCE_NANOS);
      }
      switch (message.getKindCase()) {
        case STATUS -> recordStatus(message.getStatus());
        case TAKEOVER -> takeOver(message.getTakeover().getPrimaryServerId());
        default -> listener.onMessage(message, sender);
      }
    }

    @Override
    public void onClosed(String cause) {
      if (connection == null) {
        return;
      }
      gateway.recordFailure();
      if (this == candidate) {
        pacer.recordFailure(getAgeNanos());
      }
      if (primary == null && !reportedUnreachable) {
        reportedUnreachable = true;
        logger.warn("no gateway connection; retrying. {}: {}", gateway.address, cause);
      } else {
        logger.debug("connection to {} closed: {}", gateway.address, cause);
      }
      closeLink(this);
      updateLinks();
    }

    private void recordStatus(GatewayStatus status) {
      awaitingStatus = false;
      answered = true;
      slow = false;
      serving = status.getServing();
      directory.updateMembers(status.getMembersList());
      gateway.serverId = status.getServerId();
      if (serving) {
        gateway.recordSuccess();
      }
      if (this == candidate) {
        adoptCandidate(this);
      } else if (this == slowCandidate) {
        adoptSlowCandidate(this);
      }
      updateLinks();
    }

    private void takeOver(int primaryServerId) {
      if (this == standby
          && serving
          && primary != null
          && primary.gateway.serverId == primaryServerId
          && isTrusted()) {
        primary.avoidFor(TAKEOVER_AVOIDANCE_NANOS);
        promoteStandby();
        updateLinks();
      }
    }
  }
}
