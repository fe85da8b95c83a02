package dev.tiller.server.replica;

import dev.tiller.core.controller.ControllerCounters;
import dev.tiller.core.controller.Results;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.CommandResult.Code;
import dev.tiller.core.model.Incident;
import dev.tiller.core.model.Member;
import dev.tiller.core.model.PackedSpec;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.model.WorkerBatch;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Snapshot;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.concurrent.CoalescedTask;
import dev.tiller.server.consensus.ReplicatedLog;
import dev.tiller.server.consensus.storage.FileContent;
import dev.tiller.server.gateway.Gateway;
import dev.tiller.server.gateway.GatewayHost;
import dev.tiller.server.replica.ServerEnvironment.Component;
import dev.tiller.server.replica.ServerEnvironment.Stage;
import dev.tiller.server.tracing.Hop;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One server's logic, without I/O or threads. Create it and a log that calls it on the replica's
 * executor, call {@link #start}, start the log, and then call {@link #handleTimers} every {@link
 * Timeouts#TICK_NANOS}. Other methods than the listener's are thread-safe. Futures complete on the
 * replica's executor, so their callbacks must be brief.
 */
public final class ServerNode implements ReplicatedLog.Listener {
  /** Beyond these, requests are refused as OVERLOADED. */
  private static final int MAX_PENDING_COMMANDS = 1024;

  private static final int MAX_PENDING_READS = 4096;

  private final NodeContext context;
  private final ChangeLog changeLog = new ChangeLog();
  private final StartLatencies startLatencies;
  private final PeerTable peers;
  private final CommandForwarder forwarder;
  private final ReadBarriers barriers;
  private final RevocationGuard revocations;
  private final StatePublisher publisher;
  private final Replica replica;
  private final Gateway gateway;
  private final PlannerService plannerService;
  private final PeerProtocol protocol;
  private final CoalescedTask tickTask;
  private final AdmissionLimit commandAdmission = new AdmissionLimit(MAX_PENDING_COMMANDS);
  private final AdmissionLimit readAdmission = new AdmissionLimit(MAX_PENDING_READS);
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile @Nullable ReplicatedLog log;
  private volatile boolean shuttingDown;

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
            this::onPeerMessage);
    peers = new PeerTable(serverId);
    forwarder = new CommandForwarder(context);
    barriers = new ReadBarriers(context, forwarder);
    gateway = new Gateway(serverId, environment.getExecutor(Component.GATEWAY), new Host());
    startLatencies = new StartLatencies(environment.readWallMillis());
    revocations = new RevocationGuard(environment);
    publisher =
        new StatePublisher(forwarder, changeLog, startLatencies, revocations, gateway::setState);
    replica = new Replica(context, peers, forwarder, publisher);
    plannerService = new PlannerService(context, publisher::getState);
    protocol = new PeerProtocol(context, peers, replica, forwarder, barriers, gateway);
    tickTask = new CoalescedTask(environment.getExecutor(Component.REPLICA), this::handleTick);
  }

  public void start(ReplicatedLog openedLog) {
    log = openedLog;
  }

  public int getMaxLeaseMillis() {
    return context.environment().getMaxLeaseMillis();
  }

  public void handleTimers() {
    if (log != null) {
      tickTask.scheduleRun();
      gateway.handleTimers();
    }
  }

  private void handleTick() {
    protocol.handleTick();
    if (shuttingDown
        && commandAdmission.getPendingCount() + readAdmission.getPendingCount() == 0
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
    Hop.ACCEPTED.recordCommand(command);
    CommandResult refusal = admitRequest(commandAdmission);
    long startNanos = context.readNanos();
    if (refusal != null) {
      return CompletableFuture.completedFuture(refusal);
    }
    CompletableFuture<CommandResult> future = new CompletableFuture<>();
    long acceptedSequence = getLocalState().getSequence();
    Command packed = PackedSpec.packCommand(command);
    context.runOnReplica(() ->
        forwarder.forwardCommand(
            packed.hasIdempotencyKey()
                ? packed
                : packed.toBuilder().setIdempotencyKey(context.createIdempotencyKey()).build(),
            acceptedSequence,
            (result, _) -> {
              commandAdmission.releasePermit(context.readNanos() - startNanos);
              future.complete(result);
            }));
    return future;
  }

  /**
   * Returns a state that holds every write that was acknowledged before this call, or fails with
   * {@link RefusedException}.
   */
  public CompletableFuture<ClusterState> readState() {
    CommandResult refusal = admitRequest(readAdmission);
    long startNanos = context.readNanos();
    if (refusal != null) {
      return CompletableFuture.failedFuture(new RefusedException(refusal));
    }
    CompletableFuture<ClusterState> future = new CompletableFuture<>();
    context.runOnReplica(() ->
        barriers.awaitBarrier(result -> {
          readAdmission.releasePermit(context.readNanos() - startNanos);
          if (ReadBarriers.isPassed(result)) {
            future.complete(getLocalState());
          } else {
            future.completeExceptionally(new RefusedException(result));
          }
        }));
    return future;
  }

  private @Nullable CommandResult admitRequest(AdmissionLimit admission) {
    NodeStatus status = getStatus();
    if (!status.isServing()) {
      return Results.createError(
          Code.UNAVAILABLE,
          "serverId=%d is not serving: %s",
          context.serverId(),
          status.unavailableReason());
    }
    if (!admission.tryAcquire()) {
      context.counters().overloadRefusals.increment();
      return Results.createError(
          Code.OVERLOADED,
          "serverId=%d has %d requests in progress",
          context.serverId(),
          admission.getPendingCount());
    }
    return null;
  }

  /** Returns this server's latest state, which may be stale. */
  public ClusterState getLocalState() {
    return publisher.getState();
  }

  /** Returns whether {@code localState} has the token only because this server is behind itself. */
  public boolean isTokenRevokedAfter(ClusterState localState, String hash) {
    return !getStatus().hasCaughtUp() && revocations.isRevokedAfter(localState, hash);
  }

  public NodeStatus getStatus() {
    return protocol.getNodeStatus();
  }

  public NodeCounters getCounters() {
    return context.counters();
  }

  public StartLatencies getStartLatencies() {
    return startLatencies;
  }

  public ChangeLog getChangeLog() {
    return changeLog;
  }

  public Gateway getGateway() {
    return gateway;
  }

  public void onPeerMessage(int peerId, PeerMessage message) {
    if (message.hasEvaluations()) {
      context
          .environment()
          .getExecutor(Component.PLANNER)
          .execute(() -> plannerService.planEvaluations(peerId, message.getEvaluations()));
    } else if (log != null) {
      context.runOnReplica(() -> protocol.handleMessage(peerId, message));
    }
  }

  /** Spares the timeouts when a peer's connection is known to be closed. */
  public void onPeerDisconnected(int peerId) {
    if (log != null) {
      context.runOnReplica(() -> protocol.handleDisconnection(peerId));
    }
  }

  /** Applies {@code function} to every state that this server holds, outside the log. */
  public void transformState(UnaryOperator<ClusterState> function) {
    context.runOnReplica(() -> replica.transformStates(function));
  }

  /** On the leader, commits what {@code function} makes of the tip. Elsewhere it does nothing. */
  public void commitTransaction(Function<ClusterState, Transaction> function) {
    context.runOnReplica(() -> {
      Leadership leadership = replica.getLeadership();
      if (leadership != null) {
        leadership.commitTransaction(function);
      }
    });
  }

  @Override
  public void onCommitted(long index, byte[] entry) {
    replica.applyEntry(index, entry);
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
  public CompletableFuture<FileContent> captureSnapshot(long index) {
    CompletableFuture<FileContent> future = new CompletableFuture<>();
    replica.captureSnapshot(index, future);
    return future;
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    Snapshot snapshot = Snapshot.readFrom(input, context.environment().getListMapper());
    return () -> replica.installSnapshot(snapshot);
  }

  private final class Host implements GatewayHost {
    @Override
    public long readNanos() {
      return context.readNanos();
    }

    @Override
    public void submitBatch(WorkerBatch batch, long receivedSequence, BatchListener listener) {
      long startNanos = context.readNanos();
      Command command = Command.newBuilder().setWorkerBatch(batch).build();
      context.runOnReplica(() ->
          forwarder.forwardCommand(
              command,
              receivedSequence,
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
    public void recordAssignmentLatency(long nanos) {
      context.environment().recordLatency(Stage.ASSIGNMENT, nanos);
    }
  }
}
