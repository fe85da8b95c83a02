package dev.tiller.server.network;

import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.wire.GatewayMessage;
import dev.tiller.protocol.wire.LogChunk;
import dev.tiller.protocol.wire.LogRequest;
import dev.tiller.protocol.wire.PeerMessage;
import dev.tiller.server.replica.NodeStatus;
import dev.tiller.server.replica.ServerEnvironment;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Relays requests for task output. The state does not say where a worker is connected, so a server
 * without a connection to it asks all peers, and takes the first answer from the worker.
 */
final class TaskLogRelay implements TaskLogSource {
  private static final int MAX_PENDING_REQUESTS = 1_024;
  private static final int TIMEOUT_SECONDS = 5;

  private static final LogChunk NOT_CONNECTED = createError("the task's worker is not connected");
  private static final LogChunk OVERLOADED =
      createError("more than %d log requests are in progress".formatted(MAX_PENDING_REQUESTS));
  static final LogChunk TIMED_OUT =
      createError("the task's worker did not answer within %d s".formatted(TIMEOUT_SECONDS));

  /** A request that only the identities in {@code respondents} may answer. */
  private record PendingRequest(Set<Identity> respondents, CompletableFuture<LogChunk> result) {}

  private final WorkerConnections workers;
  private final ServerEnvironment environment;
  private final Supplier<NodeStatus> statusSupplier;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();

  /** Starts at random, so that no answer to a previous process matches a request. */
  private final AtomicLong lastRequestId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  TaskLogRelay(
      WorkerConnections workers,
      ServerEnvironment environment,
      Supplier<NodeStatus> statusSupplier) {
    this.workers = workers;
    this.environment = environment;
    this.statusSupplier = statusSupplier;
  }

  @Override
  public CompletableFuture<LogChunk> readLog(LogRequest request) {
    return askWorker(request)
        .thenCompose(chunk ->
            isNotConnected(chunk) ? askPeers(request) : CompletableFuture.completedFuture(chunk));
  }

  /** Answers a peer from this server's own connections. */
  void onPeerRequest(int serverId, LogRequest request) {
    var _ =
        askWorker(request)
            .thenAccept(chunk ->
                environment.sendToPeer(
                    serverId,
                    PeerMessage.newBuilder()
                        .setLogChunk(chunk.toBuilder().setRequestId(request.getRequestId()))
                        .build()));
  }

  void onChunk(Identity sender, LogChunk chunk) {
    PendingRequest pending = pendingRequests.get(chunk.getRequestId());
    if (pending != null
        && pending.respondents().remove(sender)
        && (!isNotConnected(chunk) || pending.respondents().isEmpty())) {
      pending.result().complete(chunk);
    }
  }

  private CompletableFuture<LogChunk> askWorker(LogRequest request) {
    Connection connection = workers.findNewestConnection(request.getWorkerName());
    if (connection == null) {
      return CompletableFuture.completedFuture(NOT_CONNECTED);
    }
    return sendRequest(
        Set.of(connection.getPeer()),
        requestId ->
            connection.sendMessage(
                GatewayMessage.newBuilder()
                    .setLogRequest(request.toBuilder().setRequestId(requestId))
                    .build()));
  }

  private CompletableFuture<LogChunk> askPeers(LogRequest request) {
    NodeStatus status = statusSupplier.get();
    List<Integer> serverIds =
        status.servers().stream()
            .filter(NodeStatus.Server::responsive)
            .map(server -> server.member().getId())
            .filter(serverId -> serverId != status.serverId())
            .toList();
    if (serverIds.isEmpty()) {
      return CompletableFuture.completedFuture(NOT_CONNECTED);
    }
    return sendRequest(
        serverIds.stream().map(Identity.Server::new).toList(),
        requestId -> {
          PeerMessage message =
              PeerMessage.newBuilder()
                  .setLogRequest(request.toBuilder().setRequestId(requestId))
                  .build();
          serverIds.forEach(serverId -> environment.sendToPeer(serverId, message));
        });
  }

  private CompletableFuture<LogChunk> sendRequest(
      Collection<? extends Identity> respondents, LongConsumer send) {
    if (pendingRequests.size() >= MAX_PENDING_REQUESTS) {
      return CompletableFuture.completedFuture(OVERLOADED);
    }
    long requestId = lastRequestId.incrementAndGet();
    var pending = new PendingRequest(ConcurrentHashMap.newKeySet(), new CompletableFuture<>());
    pending.respondents().addAll(respondents);
    pendingRequests.put(requestId, pending);
    send.accept(requestId);
    return pending
        .result()
        .completeOnTimeout(TIMED_OUT, TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .whenComplete((_, _) -> pendingRequests.remove(requestId));
  }

  private static boolean isNotConnected(LogChunk chunk) {
    return chunk.getError().equals(NOT_CONNECTED.getError());
  }

  private static LogChunk createError(String message) {
    return LogChunk.newBuilder().setError(message).build();
  }
}
