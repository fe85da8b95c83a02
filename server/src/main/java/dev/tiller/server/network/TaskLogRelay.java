package dev.tiller.server.network;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tiller.client.Api;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.context.NodeStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Relays requests for task output. The state does not say where a worker is connected, so a server
 * without a connection to it asks all peers, and takes the first answer from the worker. A request
 * has no further effect if it is repeated, so one that is lost with a connection is sent again.
 */
final class TaskLogRelay implements TaskLogSource {
  /** Above what the APIs of all servers admit together, so that their shares alone decide. */
  private static final int MAX_PENDING_REQUESTS = 16_384;

  private static final int TIMEOUT_SECONDS = 5;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(TIMEOUT_SECONDS);

  /** A worker has no connection for a moment when it registers again, as under disk pressure. */
  private static final long RECONNECT_NANOS = SECONDS.toNanos(2);

  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private static final LogChunk NOT_CONNECTED = createError(Api.WORKER_NOT_CONNECTED);
  private static final LogChunk OVERLOADED =
      createError("more than %d log requests are in progress".formatted(MAX_PENDING_REQUESTS));

  /** Also the answer to a peer whose request was lost: the worker may have acted on it. */
  static final LogChunk TIMED_OUT =
      createError("the task's worker did not answer within %d s".formatted(TIMEOUT_SECONDS));

  /**
   * A request that only the identities in {@code respondents} may answer.
   *
   * @param connection the worker's connection, or null for a request to peers
   * @param execError for an exec request, the worker's latest refusal of a copy; otherwise null
   */
  private record PendingRequest(
      Set<Identity> respondents,
      @Nullable Connection connection,
      @Nullable AtomicReference<LogChunk> execError,
      CompletableFuture<LogChunk> result) {}

  interface PeerSender {
    void sendToPeer(int serverId, PeerMessage message);
  }

  private final WorkerConnections workers;
  private final PeerSender peers;
  private final Supplier<NodeStatus> statusSupplier;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();

  /** Starts at random, so that no answer to a previous process matches a request. */
  private final AtomicLong lastRequestId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  TaskLogRelay(WorkerConnections workers, PeerSender peers, Supplier<NodeStatus> statusSupplier) {
    this.workers = workers;
    this.peers = peers;
    this.statusSupplier = statusSupplier;
  }

  @Override
  public CompletableFuture<LogChunk> readLog(LogRequest request) {
    return attemptRead(request, System.nanoTime(), /* wasLost= */ false);
  }

  /** {@code wasLost} is whether an earlier attempt may have reached the worker. */
  private CompletableFuture<LogChunk> attemptRead(
      LogRequest request, long startNanos, boolean wasLost) {
    long deadlineNanos = startNanos + TIMEOUT_NANOS;
    return askWorker(request, deadlineNanos)
        .thenCompose(chunk ->
            isNotConnected(chunk) ? askPeers(request, deadlineNanos) : completedFuture(chunk))
        .thenCompose(chunk -> {
          boolean isLost = wasLost || TaskLogSource.isTimeout(chunk);
          if (isFinalAnswer(request, chunk, wasLost)) {
            return completedFuture(chunk);
          }
          long elapsedNanos = System.nanoTime() - startNanos;
          long remainingNanos = (isLost ? TIMEOUT_NANOS : RECONNECT_NANOS) - elapsedNanos;
          if (remainingNanos <= 0) {
            return completedFuture(isLost ? TIMED_OUT : NOT_CONNECTED);
          }
          long delayNanos = Math.min(MIN_RETRY_DELAY_NANOS + elapsedNanos / 2, remainingNanos);
          return new CompletableFuture<LogRequest>()
              .completeOnTimeout(request, delayNanos, NANOSECONDS)
              .thenCompose(repeated -> attemptRead(repeated, startNanos, isLost));
        });
  }

  /**
   * An error of a repeated exec start is not final: a lost attempt may have started the command,
   * and a client that gets a refusal would start it again.
   */
  private static boolean isFinalAnswer(LogRequest request, LogChunk chunk, boolean wasLost) {
    if (wasLost && request.getExec().getCommandCount() > 0) {
      return chunk.getError().isEmpty();
    }
    return !isNotConnected(chunk) && !TaskLogSource.isTimeout(chunk);
  }

  void onWorkerClosed(Connection connection) {
    endRequests(pending -> connection.equals(pending.connection()));
  }

  void onPeerMessagesLost(int serverId) {
    var peer = new Identity.Server(serverId);
    endRequests(pending -> pending.respondents().contains(peer));
  }

  private void endRequests(Predicate<PendingRequest> isLost) {
    pendingRequests.values().stream()
        .filter(isLost)
        .forEach(pending -> pending.result().complete(TIMED_OUT));
  }

  /** Answers a peer from this server's own connections. */
  void onPeerRequest(int serverId, LogRequest request) {
    var _ =
        askWorker(request, System.nanoTime() + TIMEOUT_NANOS)
            .thenAccept(chunk -> answerPeer(serverId, request, chunk));
  }

  /** Leaves a peer's request to the other servers. */
  void declinePeerRequest(int serverId, LogRequest request) {
    answerPeer(serverId, request, NOT_CONNECTED);
  }

  private void answerPeer(int serverId, LogRequest request, LogChunk chunk) {
    peers.sendToPeer(
        serverId,
        PeerMessage.newBuilder()
            .setLogChunk(chunk.toBuilder().setRequestId(request.getRequestId()))
            .build());
  }

  void onChunk(Identity sender, LogChunk chunk) {
    PendingRequest pending = pendingRequests.get(chunk.getRequestId());
    if (pending == null || !pending.respondents().contains(sender)) {
      return;
    }
    // The worker gets a copy on each of its connections, and may run one after it refused another.
    AtomicReference<LogChunk> execError = chunk.getError().isEmpty() ? null : pending.execError();
    if (execError != null && !isNotConnected(chunk)) {
      execError.updateAndGet(earlier -> TaskLogSource.isTimeout(earlier) ? earlier : chunk);
    }
    pending.respondents().remove(sender);
    if (pending.respondents().isEmpty() || (execError == null && !isNotConnected(chunk))) {
      pending.result().complete(execError == null ? chunk : execError.get());
    }
  }

  private CompletableFuture<LogChunk> askWorker(LogRequest request, long deadlineNanos) {
    Connection connection = workers.findNewestConnection(request.getWorkerName());
    if (connection == null) {
      return completedFuture(NOT_CONNECTED);
    }
    return sendRequest(
        request,
        Set.of(connection.getPeer()),
        connection,
        deadlineNanos,
        requestId -> {
          GatewayMessage message =
              GatewayMessage.newBuilder()
                  .setLogRequest(request.toBuilder().setRequestId(requestId))
                  .build();
          if (!connection.sendMessage(message)) {
            onWorkerClosed(connection);
          }
        });
  }

  private CompletableFuture<LogChunk> askPeers(LogRequest request, long deadlineNanos) {
    NodeStatus status = statusSupplier.get();
    List<Integer> serverIds =
        status.servers().stream()
            .filter(NodeStatus.Server::responsive)
            .map(server -> server.member().getId())
            .filter(serverId -> serverId != status.serverId())
            .toList();
    if (serverIds.isEmpty()) {
      return completedFuture(NOT_CONNECTED);
    }
    return sendRequest(
        request,
        serverIds.stream().map(Identity.Server::new).toList(),
        null,
        deadlineNanos,
        requestId -> {
          PeerMessage message =
              PeerMessage.newBuilder()
                  .setLogRequest(request.toBuilder().setRequestId(requestId))
                  .build();
          serverIds.forEach(serverId -> peers.sendToPeer(serverId, message));
        });
  }

  private CompletableFuture<LogChunk> sendRequest(
      LogRequest request,
      Collection<? extends Identity> respondents,
      @Nullable Connection connection,
      long deadlineNanos,
      LongConsumer send) {
    if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      return completedFuture(OVERLOADED);
    }
    long requestId = lastRequestId.incrementAndGet();
    var pending =
        new PendingRequest(
            ConcurrentHashMap.newKeySet(),
            connection,
            request.hasExec() ? new AtomicReference<>(NOT_CONNECTED) : null,
            new CompletableFuture<>());
    pending.respondents().addAll(respondents);
    pendingRequests.put(requestId, pending);
    send.accept(requestId);
    return pending
        .result()
        .completeOnTimeout(TIMED_OUT, deadlineNanos - System.nanoTime(), NANOSECONDS)
        .whenComplete((_, _) -> pendingRequests.remove(requestId));
  }

  private static boolean isNotConnected(LogChunk chunk) {
    return chunk.getError().equals(NOT_CONNECTED.getError());
  }

  private static LogChunk createError(String message) {
    return LogChunk.newBuilder().setError(message).build();
  }
}
