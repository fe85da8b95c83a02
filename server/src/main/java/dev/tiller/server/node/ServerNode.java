package dev.tiller.server.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.tiller.core.controller.commands.FeatureGate;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.decision.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Token;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.admission.Acceptance;
import dev.tiller.server.admission.CommandForwarder;
import dev.tiller.server.admission.ReadBarriers;
import dev.tiller.server.admission.RefusedException;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.admission.WriteAdmission;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.context.NodeStatus;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.context.ServerEnvironment.Component;
import dev.tiller.server.context.ServerEnvironment.Stage;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.gateway.GatewayHost;
import dev.tiller.server.health.PeerMonitor;
import dev.tiller.server.health.PeerTable;
import dev.tiller.server.leader.Leadership;
import dev.tiller.server.log.driver.CommittedEntry;
import dev.tiller.server.log.driver.ReplicatedLog;
import dev.tiller.server.log.driver.ReplicatedLog.SnapshotParser;
import dev.tiller.server.log.storage.SnapshotContent;
import dev.tiller.server.planning.PlannerService;
import dev.tiller.server.promises.PromiseCollector;
import dev.tiller.server.replica.ChangeLog;
import dev.tiller.server.replica.LoadedSnapshot;
import dev.tiller.server.replica.Replica;
import dev.tiller.server.replica.RevocationGuard;
import dev.tiller.server.replica.SnapshotDecoder;
import dev.tiller.server.replica.StartLatencies;
import dev.tiller.server.replica.StatePublisher;
import dev.tiller.server.tracing.Hop;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One server's logic, without I/O or threads. Create it and a log that calls it on the replica's
 * executor, call {@link #start}, start the log, and then call {@link #handleTimers} every {@link
 * Timeouts#TICK_NANOS}. Other methods than the listener's are thread-safe, unless they name a
 * thread. Futures complete on the replica's executor, so their callbacks must be brief.
 */
public final class ServerNode implements ReplicatedLog.Listener {
  /** Without service for this long, a server cannot tell that a token is still valid. */
  private static final long MAX_STATE_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final NodeContext context;
  private final ChangeLog changeLog;
  private final StartLatencies startLatencies;
  private final PeerMonitor health;
  private final PeerTable peers;
  private final CommandForwarder forwarder;
  private final ReadBarriers barriers;
  private final RevocationGuard revocations;
  private final RevocationRelay revocationRelay;
  private final StatePublisher publisher;
  private final Replica replica;
  private final Gateway gateway;
  private final PlannerService plannerService;
  private final PeerProtocol protocol;
  private final CoalescedTask tickTask;
  private final ShareContext shares;
  private final WriteAdmission writeAdmission;
  private final LeaderOffload offload;
  private final AtomicReference<Supplier<Optional<LoadedSnapshot>>> preloadedSnapshot =
      new AtomicReference<>(Optional::empty);
  private final AtomicInteger pendingRequestCount = new AtomicInteger();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile @Nullable ReplicatedLog log;
  private volatile boolean shuttingDown;
  private volatile long servedNanos;
  // The cluster's wall time less this server's monotonic time.
  private volatile long wallOffsetMillis;
  private volatile Runnable stateListener = () -> {};

  /** {@code seed} must differ for each start of a server. */
  public ServerNode(int serverId, ServerEnvironment environment, long seed) {
    NodeCounters counters =
        new NodeCounters(
            new ControllerCounters(
                millis -> environment.recordLatency(Stage.START, millis * 1_000_000)));
    context =
        new NodeContext(
            serverId,
            environment,
            () -> Objects.requireNonNull(log, "the node has not been started"),
            new SplittableRandom(seed),
            counters,
            this::dispatchMessage);
    health = new PeerMonitor(context);
    peers = new PeerTable(serverId, health::getView);
    forwarder = new CommandForwarder(context, this::getLocalState);
    barriers = new ReadBarriers(context, forwarder);
    gateway =
        new Gateway(
            serverId,
            environment.getExecutor(Component.GATEWAY),
            environment.getGatewayShardExecutors(),
            new Host());
    changeLog = new ChangeLog(environment.getHistoryBounds().eventBytes());
    startLatencies = new StartLatencies(environment.readWallMillis());
    revocations = new RevocationGuard(environment);
    revocationRelay = new RevocationRelay(context);
    servedNanos = context.readNanos();
    wallOffsetMillis = environment.readWallMillis() - NANOSECONDS.toMillis(context.readNanos());
    publisher =
        new StatePublisher(forwarder, changeLog, startLatencies, revocations, this::announceState);
    replica = new Replica(context, peers, forwarder, publisher);
    plannerService = new PlannerService(context, publisher::getState);
    protocol = new PeerProtocol(context, peers, replica, forwarder, barriers, gateway, health);
    tickTask = new CoalescedTask(environment.getExecutor(Component.REPLICA), this::handleTick);
    shares =
        new ShareContext(
            name -> getLocalState().getNamespaces().getWeight(name),
            counters.shares,
            environment::readNanos);
    writeAdmission = new WriteAdmission(shares);
    offload = new LeaderOffload(context.readNanos());
  }

  /** The first load of a snapshot waits for {@code supplier}, and uses its result if that fits. */
  public void setPreloadedSnapshot(Supplier<Optional<LoadedSnapshot>> supplier) {
    preloadedSnapshot.set(supplier);
  }

  public void start(ReplicatedLog openedLog) {
    log = openedLog;
  }

  /** {@code listener} runs on the replica's executor after each change of the local state. */
  public void setStateListener(Runnable listener) {
    stateListener = listener;
  }

  private void announceState(ClusterState state) {
    gateway.setState(state);
    stateListener.run();
  }

  /** Ends the server, which cannot continue. */
  public void failServer(String reason) {
    context.environment().failServer(reason);
  }

  public int getMaxLeaseMillis() {
    return context.environment().getMaxLeaseMillis();
  }

  public void handleTimers() {
    if (log != null) {
      tickTask.scheduleRun();
      gateway.handleTimers();
      getPromises().handleTimers();
    }
  }

  private void handleTick() {
    protocol.handleTick();
    long nowNanos = context.readNanos();
    wallOffsetMillis =
        peers.correctWallMillis(context.environment().readWallMillis(), nowNanos)
            - NANOSECONDS.toMillis(nowNanos);
    plannerService.handleTimers();
    writeAdmission.expireWaiters();
    offload.recordStatus(getStatus(), nowNanos);
    revocationRelay.handleTimers(getStatus(), getLocalState());
    if (getStatus().isServing()) {
      servedNanos = context.readNanos();
    }
    if (getStatus().hasCaughtUp()) {
      revocations.retryWrite(publisher.getState());
    }
    if (shuttingDown
        && pendingRequestCount.get() == 0
        && (!protocol.isLeading() || peers.isVoterMajority(id -> id == context.serverId()))) {
      drained.complete(null);
    }
  }

  /**
   * Leaves service and hands over leadership. Completes once that is done and every accepted
   * request is answered, which may be never: wait with a timeout.
   */
  public CompletableFuture<Void> beginShutdown() {
    shuttingDown = true;
    context.runOnReplica(protocol::beginShutdown);
    return drained;
  }

  /** Never completes exceptionally. A command without an idempotency key gets a random one. */
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    return submitCommand(command, 0, Long.MAX_VALUE, () -> true);
  }

  /**
   * {@code waitedNanos} counts toward the command's age, and the leader refuses it after {@code
   * timeoutNanos} at the latest. A membership command leaves the leader's queue once {@code
   * isClientWaiting} is false.
   */
  public CompletableFuture<CommandResult> submitCommand(
      Command command, long waitedNanos, long timeoutNanos, BooleanSupplier isClientWaiting) {
    Hop.ACCEPTED.recordCommand(command);
    long startNanos = context.readNanos();
    CommandResult refusal = findRefusal(startNanos);
    if (refusal != null) {
      return CompletableFuture.completedFuture(refusal);
    }
    ClusterState state = getLocalState();
    var acceptance =
        new Acceptance(
            state.getSequence(),
            startNanos - waitedNanos,
            startNanos + Math.min(timeoutNanos, Timeouts.MAX_COMMAND_DELAY_NANOS - waitedNanos),
            isClientWaiting);
    Command packed = PackedSpec.packCommand(command);
    pendingRequestCount.incrementAndGet();
    CompletableFuture<CommandResult> result =
        FeatureGate.findRefusal(state, packed) == null
            ? admitCommand(state, packed, acceptance)
            : admitAtCurrentLevel(packed, acceptance);
    return result.whenComplete((_, _) -> pendingRequestCount.decrementAndGet());
  }

  /** The local state may lack the entry that raised the feature level. */
  private CompletableFuture<CommandResult> admitAtCurrentLevel(
      Command packed, Acceptance acceptance) {
    return readState()
        .thenCompose(state -> {
          CommandResult refusal = FeatureGate.findRefusal(state, packed);
          return refusal == null
              ? admitCommand(state, packed, acceptance)
              : CompletableFuture.completedFuture(refusal);
        })
        .exceptionally(failure -> createRefusal(Code.UNAVAILABLE, failure));
  }

  private CompletableFuture<CommandResult> admitCommand(
      ClusterState state, Command packed, Acceptance acceptance) {
    return writeAdmission
        .admitCommand(state, packed, () -> forwardCommand(packed, acceptance))
        .exceptionally(failure -> {
          context.counters().overloadRefusals.increment();
          return createRefusal(Code.OVERLOADED, failure);
        });
  }

  private static CommandResult createRefusal(Code code, Throwable failure) {
    return Results.createError(
        code, "%s", String.valueOf(Throwables.getRootCause(failure).getMessage()));
  }

  private CompletableFuture<CommandResult> forwardCommand(Command packed, Acceptance acceptance) {
    CompletableFuture<CommandResult> future = new CompletableFuture<>();
    context.runOnReplica(() ->
        forwarder.forwardCommand(
            packed.hasIdempotencyKey()
                ? packed
                : packed.toBuilder().setIdempotencyKey(context.createIdempotencyKey()).build(),
            acceptance,
            (result, _) -> {
              // A revocation that this server has acknowledged must outlast its restart.
              if (packed.hasRevokeToken() || packed.hasDeleteNamespace()) {
                revocations.runAfterWrites(() -> future.complete(result));
              } else {
                future.complete(result);
              }
            }));
    return future;
  }

  /**
   * Returns a state that holds every write that was acknowledged before this call, or fails with
   * {@link RefusedException}. Concurrent calls share a barrier; the caller bounds their number.
   */
  public CompletableFuture<ClusterState> readState() {
    CommandResult refusal = findRefusal(context.readNanos());
    if (refusal != null) {
      return CompletableFuture.failedFuture(new RefusedException(refusal));
    }
    CompletableFuture<ClusterState> future = new CompletableFuture<>();
    pendingRequestCount.incrementAndGet();
    context.runOnReplica(() ->
        barriers.awaitBarrier(result -> {
          pendingRequestCount.decrementAndGet();
          if (ReadBarriers.isPassed(result)) {
            future.complete(getLocalState());
          } else {
            future.completeExceptionally(new RefusedException(result));
          }
        }));
    return future;
  }

  /** Is false also just after a pause, before the status reports it. */
  public boolean isAcceptingRequests() {
    return findRefusal(context.readNanos()) == null;
  }

  private @Nullable CommandResult findRefusal(long nowNanos) {
    String reason = protocol.findRefusalReason(nowNanos);
    if (!reason.isEmpty()) {
      return Results.createError(
          Code.UNAVAILABLE, "serverId=%d is not serving: %s", context.serverId(), reason);
    }
    return null;
  }

  /** Returns the state that the next entry is applied to. Only on the replica's executor. */
  public ClusterState getAppliedState() {
    return replica.getApplied().state();
  }

  /** Returns this server's latest state, which may be stale. */
  public ClusterState getLocalState() {
    return publisher.getState();
  }

  /**
   * Returns the token as this server last knew it, also before its restart, unless a peer has
   * reported its revocation. A removed server learns of no further revocation, so it knows no
   * token.
   */
  public @Nullable Token findLocalToken(String hash) {
    NodeStatus status = getStatus();
    ClusterState state = getLocalState();
    if (!status.isServing()
        && ((!status.servers().isEmpty() && !status.isMember(context.serverId()))
            || revocationRelay.isRevokedAfter(state, hash))) {
      return null;
    }
    return status.hasCaughtUp() ? state.findToken(hash) : revocations.findToken(state, hash);
  }

  /** Returns whether monitoring may show the totals, jobs and namespaces of the local state. */
  public boolean hasRecentState() {
    return getStatus().hasCaughtUp() && context.readNanos() - servedNanos < MAX_STATE_AGE_NANOS;
  }

  /** Returns this server's wall time, or that of a majority of the voters if they contradict it. */
  public long readWallMillis() {
    return wallOffsetMillis + NANOSECONDS.toMillis(context.readNanos());
  }

  public NodeStatus getStatus() {
    return protocol.getNodeStatus();
  }

  /** See {@link ServerEnvironment#getReplicaDelayNanos}. */
  public long getReplicaDelayNanos() {
    return context.environment().getReplicaDelayNanos();
  }

  /** Returns whether workers and clients that have a choice should use other servers. */
  public boolean prefersOtherServers() {
    return offload.isActive();
  }

  public ShareContext getShares() {
    return shares;
  }

  public NodeCounters getCounters() {
    return context.counters();
  }

  public StartLatencies getStartLatencies() {
    return startLatencies;
  }

  /** Returns how many milliseconds ago this server applied each of some sequences. */
  public NavigableMap<Long, Long> getAgesBySequence() {
    return replica.getAgesBySequence();
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  public PromiseCollector getPromises() {
    return protocol.getPromises();
  }

  public Gateway getGateway() {
    return gateway;
  }

  /** Call it on the consensus thread, after each tick of the log. */
  public void onConsensusTick() {
    health.handleTick();
  }

  /** Call it on the consensus thread. */
  public void onPeerMessage(int peerId, PeerMessage message) {
    health.handleMessage(peerId, message);
    if (!message.hasHealth()) {
      dispatchMessage(peerId, message);
    }
  }

  private void dispatchMessage(int peerId, PeerMessage message) {
    if (message.hasEvaluations()) {
      plannerService.planEvaluations(peerId, message.getEvaluations());
    } else if (message.hasLargeTransfer()) {
      if (peerId == context.serverId()) {
        health.recordOwnTransfer(message.getLargeTransfer().getEndNanos());
      }
    } else if (message.hasPromiseBatch()) {
      protocol.getVoter().answerBatch(peerId, message.getPromiseBatch());
    } else if (message.hasPromise()) {
      // A server speaks only for itself.
      if (message.getPromise().getVoter().getId() == peerId) {
        getPromises().onPromise(message.getPromise());
      }
    } else if (message.hasUnrevokedTokens()) {
      if (getStatus().isMember(peerId)) {
        context.runOnReplica(() -> revocationRelay.recordPeerTokens(message.getUnrevokedTokens()));
      }
    } else if (log != null) {
      context.runOnReplica(() -> protocol.handleMessage(peerId, message));
    }
  }

  /**
   * Spares the timeouts when a peer's connection is known to be closed. On the consensus thread.
   */
  public void onPeerDisconnected(int peerId) {
    health.handleDisconnection(peerId);
    if (log != null) {
      context.runOnReplica(() -> protocol.abandonEvaluations(peerId));
    }
  }

  /** Call it before the first message of each connection to {@code peerId}. */
  public void onPeerConnected(int peerId) {
    protocol.getVoter().recordConnection(peerId);
  }

  /** Repeats the requests that {@code peerId} has not answered, without their timeouts. */
  public void onPeerMessagesLost(int peerId) {
    if (log != null) {
      context.runOnReplica(() -> protocol.repeatRequests(peerId));
    }
  }

  /** Applies {@code function} to every state that this server holds, outside the log. */
  public void transformState(UnaryOperator<ClusterState> function) {
    context.runOnReplica(() -> replica.transformStates(function));
  }

  /**
   * On the leader, commits what {@code function} makes of the proposed state. Elsewhere it does
   * nothing.
   */
  public void commitTransaction(Function<ClusterState, Transaction> function) {
    context.runOnReplica(() -> {
      Leadership leadership = replica.getLeadership();
      if (leadership != null) {
        leadership.commitTransaction(function);
      }
    });
  }

  @Override
  public void onCommitted(List<CommittedEntry> entries) {
    replica.applyEntries(entries);
  }

  @Override
  public void onBacklogged(long index, ByteString entry) {
    replica.decodeEntryAhead(index, entry);
  }

  @Override
  public void onLeadershipAcquired(long term, long epoch) {
    protocol.acquireLeadership(term, epoch);
  }

  @Override
  public void onLeadershipLost(long term) {
    protocol.loseLeadership(term);
  }

  @Override
  public void onMembersChanged(List<Member> members) {
    protocol.setMembers(members);
  }

  @Override
  public CompletableFuture<SnapshotContent> captureSnapshot(long index) {
    CompletableFuture<SnapshotContent> future = new CompletableFuture<>();
    replica.captureSnapshot(index, future);
    return future;
  }

  @Override
  public SnapshotParser createSnapshotParser() {
    return new SnapshotDecoder(
        replica,
        context.environment().getListMapper(),
        preloadedSnapshot.getAndSet(Optional::empty));
  }

  private final class Host implements GatewayHost {
    @Override
    public long readNanos() {
      return context.readNanos();
    }

    @Override
    public boolean prefersOtherServers() {
      return offload.isActive();
    }

    @Override
    public void submitBatch(WorkerBatch batch, Acceptance acceptance, BatchListener listener) {
      long startNanos = context.readNanos();
      Command command = Command.newBuilder().setWorkerBatch(batch).build();
      context.runOnReplica(() ->
          forwarder.forwardCommand(
              command,
              acceptance,
              (result, sequence) -> {
                long elapsedNanos = context.readNanos() - startNanos;
                context.environment().recordLatency(Stage.WORKER_BATCH, elapsedNanos);
                listener.onApplied(sequence, result.getCode() == Code.UNAVAILABLE);
              }));
    }

    @Override
    public void reportIncident(Incident.Kind kind, String subject, String detail) {
      context.runOnReplica(() -> replica.reportIncident(kind, subject, detail));
    }

    @Override
    public void reportMissingEntries(String workerName) {
      context.getLog().reportMissingEntries("worker " + workerName);
    }

    @Override
    public void recordAssignmentLatency(long nanos) {
      context.environment().recordLatency(Stage.ASSIGNMENT, nanos);
    }
  }
}
