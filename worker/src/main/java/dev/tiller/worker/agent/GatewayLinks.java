package dev.tiller.worker.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tiller.core.model.Capabilities;
import dev.tiller.core.model.Registration;
import dev.tiller.core.model.WorkerInfo;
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
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a primary connection, and a standby connection for each server that the cluster can lose,
 * to different gateways. A candidate from {@link ConnectAttempts} replaces one of them only once it
 * has answered. See journal/gateway-failover.md and journal/redundant-paths.md.
 */
final class GatewayLinks {
  interface Listener extends LeaseTiming {
    /** The next renewal makes the new connection primary at its gateway. */
    void onPrimaryChanged();

    /** The primary gateway needs a new renewal at once. */
    void onRenewalNeeded();

    /**
     * Receives every message but GatewayStatus, Takeover and ConnectionLimit, from any connection.
     */
    void onMessage(GatewayLink link, GatewayMessage message);

    void onClosed(GatewayLink link);

    /** Returns whether a majority of the voters has just reported that no entry commits. */
    boolean hasRecentPromises();

    /** Returns the worker's position and version, if it can apply a standby's assignments. */
    Standby.Builder createStandby();
  }

  private static final Logger logger = LoggerFactory.getLogger(GatewayLinks.class);

  private static final int PROTOCOL_LEVEL = 1;
  private static final long MIN_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(20);
  private static final long MAX_REBALANCE_INTERVAL_NANOS = SECONDS.toNanos(60);

  /** Under load the leader often answers first, and would collect workers that stayed longer. */
  private static final long HANDOVER_DELAY_NANOS = SECONDS.toNanos(5);

  private final boolean useStandby;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final GatewayConnector connector;
  private final Listener listener;
  private final GatewayDirectory directory;
  private final Events events = new Events();
  private final ConnectAttempts attempts;

  private final Standbys standbys;

  private WorkerMessage registration;
  private @Nullable GatewayLink primary;
  private int maxStandbyCount;
  private int overdueGrantCount;
  private OptionalLong lateGrantNanos = OptionalLong.empty();

  private boolean reportedUnreachable;
  private long rebalanceAtNanos;

  /** Until then the worker stays with a primary that it has chosen because of a fault. */
  private long handoverAtNanos;

  GatewayLinks(
      AgentConfig config,
      HistoryStore historyStore,
      EventLoop loop,
      RandomGenerator random,
      GatewayConnector connector,
      Listener listener) {
    this.useStandby = config.useStandby();
    this.loop = loop;
    this.random = random;
    this.connector = connector;
    this.listener = listener;
    this.directory = new GatewayDirectory(config, historyStore, loop, random);
    this.standbys = new Standbys(directory);
    this.attempts = new ConnectAttempts(loop, random, directory, listener, events);
    this.registration =
        WorkerMessage.newBuilder()
            .setRegistration(
                Registration.newBuilder()
                    .setInfo(config.info())
                    .setIncarnation(config.incarnation())
                    .setFormerIdBase(historyStore.getFormerIdBase())
                    .setProtocolLevel(PROTOCOL_LEVEL))
            .build();
  }

  void open() {
    handoverAtNanos = loop.readNanos();
    postponeRebalance();
    updateLinks();
  }

  void close() {
    attempts.close();
    ImmutableList.copyOf(standbys).forEach(this::closeLink);
    closeLink(primary);
  }

  /** A registration is constant for a connection, so a change replaces every connection. */
  void setFlagAttribute(String name, boolean isSet) {
    WorkerMessage.Builder changed = registration.toBuilder();
    WorkerInfo.Builder info = changed.getRegistrationBuilder().getInfoBuilder();
    int index =
        Iterables.indexOf(info.getAttributesList(), attribute -> attribute.getName().equals(name));
    if (isSet == (index >= 0)) {
      return;
    } else if (isSet) {
      info.addAttributesBuilder().setName(name).setValue(Capabilities.ATTRIBUTE_VALUE);
    } else {
      info.removeAttributes(index);
    }
    logger.info("worker {} registers again with {}={}", info.getName(), name, isSet);
    registration = changed.build();
    close();
    open();
  }

  /** Drops the message if there is no primary; onPrimaryChanged follows later. */
  void sendOnPrimary(WorkerMessage message) {
    if (primary != null) {
      primary.sendMessage(message);
    }
  }

  void sendOnStandbys(WorkerMessage message) {
    for (GatewayLink standby : standbys) {
      if (standby.hasAnswered()) {
        standby.sendMessage(message);
      }
    }
  }

  void sendRenewal(Renew.Builder renew) {
    if (primary != null) {
      primary.sendRenewal(renew.setStandbyCount(standbys.countLinks(GatewayLink::isServing)));
    }
  }

  /** Tells every standby gateway of a change in the worker's primary, term or history. */
  void updateStandbys() {
    standbys.forEach(this::updateStandby);
  }

  /** Has no effect on the primary, which renewals keep informed. */
  void updateStandby(GatewayLink link) {
    if (standbys.contains(link)) {
      link.sendStandby(listener.createStandby().setPrimaryServerId(getPrimaryServerId()));
    }
  }

  void requestFullAssignment(GatewayLink link) {
    if (!link.assignments.needsFullAssignment) {
      link.assignments.needsFullAssignment = true;
      if (link == primary) {
        listener.onRenewalNeeded();
      } else {
        updateStandby(link);
      }
    }
  }

  @Nullable GatewayLink getPrimary() {
    return primary;
  }

  List<GatewayLink> listLinks() {
    return Stream.concat(Stream.ofNullable(primary), Streams.stream(standbys)).toList();
  }

  boolean isPrimary(GatewayLink link) {
    return link == primary;
  }

  int getPrimaryServerId() {
    return primary == null ? 0 : primary.getServerId();
  }

  /** Returns the best successor of the primary first. */
  List<Integer> listStandbyServerIds() {
    return standbys.listServerIds();
  }

  /** Returns whether the worker has as many connections as it keeps to the known members. */
  boolean hasAllLinks() {
    return primary != null
        && standbys.size() >= Math.min(getTargetStandbyCount(), directory.getMemberCount() - 1);
  }

  /**
   * Returns whether a standby is configured, but none could take over from a silent primary now.
   */
  boolean isTakeoverUnavailable() {
    return useStandby
        && directory.getMemberCount() > 1
        && standbys.countLinks(GatewayLink::canTakeOver) == 0;
  }

  private int getTargetStandbyCount() {
    return useStandby ? Math.max(1, directory.getToleratedFailureCount()) : 0;
  }

  int getOverdueGrantCount() {
    return overdueGrantCount;
  }

  void recordTimelyGrant() {
    overdueGrantCount = 0;
    lateGrantNanos = OptionalLong.empty();
    standbys.cancelProbe();
    attempts.recordTimelyGrant();
    if (primary != null && !attempts.hasCandidate() && loop.readNanos() - rebalanceAtNanos >= 0) {
      postponeRebalance();
      rebalanceLinks(primary);
    }
    if (primary != null
        && (primary.prefersStandby() || standbys.hasNearerLink(primary))
        && loop.readNanos() - handoverAtNanos >= 0) {
      GatewayLink successor = standbys.findWillingSuccessor(primary);
      if (successor != null) {
        promoteStandby(successor);
      }
    }
    updateLinks();
  }

  void recordLateGrant() {
    lateGrantNanos = OptionalLong.of(loop.readNanos());
    updateLinks();
  }

  /**
   * If grants arrive late through two gateways, or promises instead, handshakes would only slow the
   * cluster further.
   */
  private boolean isClusterSlow() {
    return listener.hasRecentPromises()
        || (!standbys.isEmpty()
            && lateGrantNanos.isPresent()
            && loop.readNanos() - lateGrantNanos.getAsLong()
                < listener.limitWaitNanos(2 * listener.getRenewalIntervalNanos(), 0));
  }

  /** See {@link Standbys#suspectLinks}. */
  boolean suspectStandbys(List<Integer> failedServerIds) {
    if (failedServerIds.isEmpty()) {
      return false;
    }
    directory.avoidServers(failedServerIds);
    boolean suspected = standbys.suspectLinks(failedServerIds);
    updateLinks();
    return suspected;
  }

  void recordOverdueGrant() {
    overdueGrantCount++;
    // Rebalancing costs handshakes, which a cluster that has just been slow cannot spare.
    postponeMoves();
    if (primary != null) {
      primary.recordOverdueGrant();
    }
    probeStandbys();
    updateLinks();
  }

  /** Moves to the standby that answers first, so that a silent one costs no further timeout. */
  void probeStandbys() {
    // A trusted standby may be silent, so it is preferred for one timeout only.
    standbys.startProbe(/* prefersTrusted= */ overdueGrantCount % 2 == 1);
  }

  /**
   * The leader usually answers a hedged request first, which shows no fault of the primary. So it
   * takes part only if no other standby can take over.
   */
  boolean mayWinRace(GatewayLink link) {
    return link == primary
        || !link.prefersStandby()
        || standbys.countLinks(other -> other.canTakeOver() && !other.prefersStandby()) == 0;
  }

  /** Makes {@code link} primary if it is a standby that has answered a request before the rest. */
  void recordFirstAnswer(GatewayLink link) {
    if (link != primary && primary != null && standbys.contains(link) && link.canTakeOver()) {
      primary.avoidBriefly();
      postponeMoves();
      promoteStandby(link);
      updateLinks();
    }
  }

  private void updateLinks() {
    if (!standbys.isEmpty() && (primary == null || !primary.isServing())) {
      GatewayLink best = standbys.findBest();
      if (primary == null || best.isServing()) {
        promoteStandby(best);
      }
    }
    maxStandbyCount = Math.max(maxStandbyCount, standbys.size());
    attempts.updateAttempts();
  }

  private Need findNeed() {
    if (primary == null) {
      return Need.PRIMARY;
    }
    // A worker that lacks every standby needs the handshake in any case.
    boolean lacksStandby = useStandby && standbys.isEmpty();
    if (lacksStandby && !primary.isServing()) {
      return Need.RESPONSIVE_PRIMARY;
    }
    // While the primary is not serving, the cause is most often an election.
    int usableCount =
        primary.isServing() ? standbys.countLinks(GatewayLink::isServing) : standbys.size();
    boolean oneSuffices =
        primary.isServing() ? usableCount == 0 : usableCount < getTargetStandbyCount();
    if (overdueGrantCount >= (oneSuffices ? 1 : 2) && !isClusterSlow()) {
      return Need.RESPONSIVE_PRIMARY;
    }
    if (usableCount >= getTargetStandbyCount()) {
      return Need.NONE;
    }
    return usableCount == 0 ? Need.STANDBY : Need.FURTHER_STANDBY;
  }

  private boolean isLinked(Gateway gateway) {
    return (primary != null && primary.getServerId() == gateway.serverId)
        || standbys.countLinks(standby -> standby.getServerId() == gateway.serverId) > 0;
  }

  /**
   * A candidate that is not serving and has no vacancy to fill stays open until its timeout, unless
   * the worker needs it for promises, because a standby is silent while grants are overdue.
   */
  private void adoptCandidate(GatewayLink link) {
    if (isLinked(link.gateway)) {
      link.onClosed("already connected to server " + link.getServerId());
      return;
    }
    boolean hasVacancy = primary == null || standbys.size() < getTargetStandbyCount();
    Need need = findNeed();
    GatewayLink silent = need.isUrgent() && !link.isServing() ? standbys.findSilent() : null;
    if (!hasVacancy && !link.isServing() && silent == null) {
      return;
    }
    attempts.completeAttempt(link, need);
    reportedUnreachable = false;
    if (!hasVacancy && !standbys.isEmpty()) {
      GatewayLink worst = silent == null ? standbys.findWorst() : silent;
      if (need != Need.NONE) {
        worst.gateway.recordFailure();
      }
      closeLink(worst);
    }
    standbys.add(link);
    if (primary == null || !useStandby || (need == Need.RESPONSIVE_PRIMARY && link.isServing())) {
      if (primary != null && need != Need.NONE) {
        primary.gateway.recordFailure();
      }
      // The new primary gets one grant timeout before the next candidate is tried.
      overdueGrantCount = useStandby ? Math.min(overdueGrantCount, 1) : 0;
      promoteStandby(link);
    } else {
      updateStandby(link);
    }
  }

  private void promoteStandby(GatewayLink link) {
    GatewayLink previous = primary;
    primary = link;
    standbys.remove(link);
    standbys.cancelProbe();
    logger.debug("primary gateway is now server {}", getPrimaryServerId());
    if (previous != null && useStandby) {
      // It counts as serving again only once it has answered. That answer must precede a Takeover.
      previous.assumeNotServing();
      previous.requestStatus();
      standbys.add(previous);
    }
    listener.onPrimaryChanged();
    updateStandbys();
    if (!useStandby) {
      closeLink(previous);
    }
  }

  /** Takes one step towards the preferred gateways, and detects standbys that have gone silent. */
  private void rebalanceLinks(GatewayLink currentPrimary) {
    if (standbys.size() > getTargetStandbyCount()) {
      closeLink(standbys.findWorst());
    }
    int primaryRank = directory.getRank(currentPrimary.getServerId());
    int lastRank = primaryRank;
    if (!standbys.isEmpty()) {
      GatewayLink best = standbys.findWillingSuccessor(currentPrimary);
      if (best != null && directory.getRank(best.getServerId()) < primaryRank) {
        promoteStandby(best);
      }
      lastRank = directory.getRank(standbys.findWorst().getServerId());
    }
    standbys.detectSilentLinks();
    if (currentPrimary == primary) {
      // This measures its round trip.
      currentPrimary.requestStatus();
    }
    attempts.openPreferredTo(lastRank);
  }

  private void postponeMoves() {
    postponeRebalance();
    handoverAtNanos = loop.readNanos() + HANDOVER_DELAY_NANOS;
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
    standbys.remove(link);
    if (link == primary) {
      primary = null;
    }
    link.close();
    listener.onClosed(link);
  }

  private void recordStatus(GatewayLink link, GatewayStatus status) {
    directory.updateMembers(status.getMembersList(), status.getServing());
    link.gateway.serverId = status.getServerId();
    if (link.isServing()) {
      link.gateway.recordSuccess();
      attempts.setWorkerCount(status.getWorkerCount());
    }
    if (attempts.recordAnswer(link)) {
      adoptCandidate(link);
    }
    if (link == primary && status.getRenewalExpired()) {
      listener.onRenewalNeeded();
    }
    if (standbys.recordStatus(link)) {
      promoteStandby(link);
    }
    updateLinks();
  }

  /** A link that cannot become primary is closed before it replaces a standby. */
  private void recordConnectionLimit(GatewayLink link) {
    if (link != primary && (standbys.contains(link) || !findNeed().isUrgent())) {
      attempts.recordConnectionLimit();
      link.onClosed("the server is at its limit of connections");
    }
  }

  private void acceptTakeover(GatewayLink link, int primaryServerId) {
    if (primaryServerId == getPrimaryServerId()) {
      recordFirstAnswer(link);
    }
  }

  private final class Events implements GatewayLink.Listener, ConnectAttempts.Owner {
    @Override
    public void onMessage(GatewayLink link, GatewayMessage message) {
      switch (message.getKindCase()) {
        case STATUS -> recordStatus(link, message.getStatus());
        case TAKEOVER -> acceptTakeover(link, message.getTakeover().getPrimaryServerId());
        case CONNECTION_LIMIT -> recordConnectionLimit(link);
        default -> listener.onMessage(link, message);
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
    public boolean hadAllLinks() {
      return maxStandbyCount >= getTargetStandbyCount();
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
