package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.server.consensus.RaftNetwork.Exchange;
import dev.tiller.server.consensus.model.LogPosition;
import dev.tiller.server.consensus.model.Metadata;
import dev.tiller.server.consensus.model.ReadSnapshotRequest;
import dev.tiller.server.consensus.model.RecoveryQuery;
import dev.tiller.server.consensus.storage.CorruptionException;
import dev.tiller.server.consensus.storage.DataDirectory;
import dev.tiller.server.consensus.storage.Positions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Serves the requests of other servers while this one participates in Raft. */
final class InboundRpc implements RaftNetwork.RequestHandler {
  private static final int MAX_BLOCKING_REQUESTS = 32;
  private static final int SNAPSHOT_CHUNK_BYTES = 256 << 10;

  /**
   * Beyond this backlog the commit index is withheld from JRaft. Each advance takes a slot in its
   * apply queue, and with that queue full it blocks under the node lock and cannot vote.
   */
  private static final int MAX_APPLY_BACKLOG = 4096;

  private interface BlockingTask {
    void run(Responder responder) throws IOException;
  }

  private final RaftNode node;
  private final DataDirectory storage;
  private final LeaderMonitor leaderMonitor;
  private final Executor eventLoop;
  private final Executor blockingExecutor;
  private final CompletableFuture<Throwable> failure;
  private final Semaphore blockingPermits = new Semaphore(MAX_BLOCKING_REQUESTS);

  InboundRpc(
      RaftNode node,
      DataDirectory storage,
      LeaderMonitor leaderMonitor,
      Executor eventLoop,
      Executor blockingExecutor,
      CompletableFuture<Throwable> failure) {
    this.node = node;
    this.storage = storage;
    this.leaderMonitor = leaderMonitor;
    this.eventLoop = eventLoop;
    this.blockingExecutor = blockingExecutor;
    this.failure = failure;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    ByteString body = exchange.request().getBody();
    switch (exchange.request().getType()) {
      case PING -> new Responder(exchange).sendBody(ByteString.EMPTY);
      case APPEND_ENTRIES -> appendEntries(exchange, AppendEntriesRequest.parseFrom(body));
      case COMMIT_NOTICE -> commitEntry(LogPosition.parseFrom(body));
      case REQUEST_VOTE -> requestVote(exchange, RequestVoteRequest.parseFrom(body));
      case CONFIRM_VOTE -> confirmVote(exchange, RequestVoteRequest.parseFrom(body));
      case TIMEOUT_NOW -> acceptLeadership(exchange, TimeoutNowRequest.parseFrom(body));
      case INSTALL_SNAPSHOT -> installSnapshot(exchange, InstallSnapshotRequest.parseFrom(body));
      case READ_SNAPSHOT -> readSnapshot(exchange, ReadSnapshotRequest.parseFrom(body));
      case RECOVERY_QUERY -> answerRecovery(exchange, RecoveryQuery.parseFrom(body));
      case UNRECOGNIZED ->
          exchange.refuseRequest("unknown type " + exchange.request().getTypeValue());
    }
  }

  @Override
  public void onConnectionClosed(Connection connection) {
    leaderMonitor.onConnectionClosed(connection);
  }

  private void appendEntries(Exchange exchange, AppendEntriesRequest request) {
    if (!checkAddresses(exchange, request.getServerId(), request.getPeerId())) {
      return;
    }
    if (leaderMonitor.isRejected(request.getTerm())) {
      exchange.refuseRequest(
          "the leader of term %d is being replaced".formatted(request.getTerm()));
      return;
    }
    leaderMonitor.recordLeaderMessage(exchange, request.getTerm(), request.getCommittedIndex());
    AppendEntriesRequest admitted =
        node.getApplyBacklog() > MAX_APPLY_BACKLOG
            ? request.toBuilder().setCommittedIndex(0).build()
            : request;
    var responder = new Responder(exchange);
    responder.sendIfPresent(
        node.handleAppendEntriesRequest(skipCompactedEntries(admitted), responder));
  }

  /**
   * Moves a request that starts inside the local snapshot to the snapshot's end. Those entries are
   * committed, so they equal the leader's. JRaft would report a mismatch, and a leader with an
   * older snapshot would send that snapshot and the same entries forever.
   */
  private AppendEntriesRequest skipCompactedEntries(AppendEntriesRequest request) {
    LogPosition snapshot = storage.getSnapshots().getDescriptor().getPosition();
    long previousIndex = request.getPrevLogIndex();
    if (previousIndex == 0
        || previousIndex >= snapshot.getIndex()
        || node.getLogManager().getTerm(previousIndex) != 0) {
      return request;
    }
    int entryCount = request.getEntriesCount();
    int skippedCount = (int) Math.min(snapshot.getIndex() - previousIndex, entryCount);
    int skippedBytes = 0;
    for (int index = 0; index < skippedCount; index++) {
      skippedBytes += (int) request.getEntries(index).getDataLen();
    }
    return request.toBuilder()
        .setPrevLogIndex(snapshot.getIndex())
        .setPrevLogTerm(snapshot.getTerm())
        .clearEntries()
        .addAllEntries(request.getEntriesList().subList(skippedCount, entryCount))
        .setData(request.getData().substring(skippedBytes))
        .build();
  }

  private void commitEntry(LogPosition position) {
    if (node.getApplyBacklog() <= MAX_APPLY_BACKLOG) {
      node.commitEntry(position.getTerm(), position.getIndex());
    }
  }

  private void requestVote(Exchange exchange, RequestVoteRequest request) {
    if (!checkAddresses(exchange, request.getServerId(), request.getPeerId())) {
      return;
    }
    if (request.getPreVote() && !leaderMonitor.mayGrantPreVote()) {
      new Responder(exchange).sendResponse(createVoteResponse(node.getTerm(), false));
      return;
    }
    // A position before every log makes JRaft adopt the term and deny the vote.
    LogPosition candidateLog = Positions.of(request.getLastLogTerm(), request.getLastLogIndex());
    RequestVoteRequest admitted =
        Positions.isOlder(candidateLog, storage.getMetadata().get().getFloor())
            ? request.toBuilder().setLastLogTerm(0).setLastLogIndex(-1).build()
            : request;
    runBlocking(
        exchange,
        responder -> {
          Message response =
              admitted.getPreVote()
                  ? node.handlePreVoteRequest(admitted)
                  : node.handleRequestVoteRequest(admitted);
          if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
            eventLoop.execute(leaderMonitor::deferCampaign);
          }
          responder.sendResponse(response);
        });
  }

  private void confirmVote(Exchange exchange, RequestVoteRequest request) {
    Metadata metadata = storage.getMetadata().get();
    boolean holdsVote =
        metadata.getTerm() == request.getTerm()
            && metadata.getVotedFor().equals(request.getServerId());
    new Responder(exchange).sendResponse(createVoteResponse(metadata.getTerm(), holdsVote));
  }

  private void acceptLeadership(Exchange exchange, TimeoutNowRequest request) {
    if (checkAddresses(exchange, request.getServerId(), request.getPeerId())) {
      runBlocking(
          exchange,
          responder -> responder.sendIfPresent(node.handleTimeoutNowRequest(request, responder)));
    }
  }

  private void installSnapshot(Exchange exchange, InstallSnapshotRequest request) {
    if (checkAddresses(exchange, request.getServerId(), request.getPeerId())) {
      runBlocking(
          exchange,
          responder -> responder.sendIfPresent(node.handleInstallSnapshot(request, responder)));
    }
  }

  private void readSnapshot(Exchange exchange, ReadSnapshotRequest request) {
    runBlocking(
        exchange,
        responder ->
            responder.sendBody(
                ByteString.copyFrom(
                    storage
                        .getSnapshots()
                        .readChunk(
                            request.getIndex(), request.getOffset(), SNAPSHOT_CHUNK_BYTES))));
  }

  private void answerRecovery(Exchange exchange, RecoveryQuery query) {
    boolean followsLeader = leaderMonitor.isFollowingLeader();
    leaderMonitor.recordRecoveryTerm(query.getRequiredTerm());
    runBlocking(
        exchange,
        responder -> {
          RaftNode.Role role = node.advanceTerm(query.getRequiredTerm());
          // Waits for the queued appends. A floor that no disk holds could block every election.
          var _ = node.getLogManager().getLastLogId(true);
          responder.sendResponse(
              Recovery.createAnswer(storage, role.term())
                  .setIsLeader(role.isLeader())
                  .setFollowsLeader(followsLeader)
                  .build());
        });
  }

  private boolean checkAddresses(Exchange exchange, String sender, String receiver) {
    if (!sender.endsWith(":" + exchange.senderId())) {
      exchange.refuseRequest(
          "server %d cannot speak for %s".formatted(exchange.senderId(), sender));
      return false;
    }
    if (!receiver.equals(node.getServerId().toString())) {
      exchange.refuseRequest("this server is %s, not %s".formatted(node.getServerId(), receiver));
      return false;
    }
    return true;
  }

  private void runBlocking(Exchange exchange, BlockingTask task) {
    if (!blockingPermits.tryAcquire()) {
      exchange.refuseRequest(
          "%d requests already wait for the disk".formatted(MAX_BLOCKING_REQUESTS));
      return;
    }
    blockingExecutor.execute(() -> {
      try {
        task.run(new Responder(exchange));
      } catch (CorruptionException e) {
        failure.complete(e);
        exchange.refuseRequest(e.toString());
      } catch (IOException | RuntimeException e) {
        exchange.refuseRequest(e.toString());
      } finally {
        blockingPermits.release();
      }
    });
  }

  private static RequestVoteResponse createVoteResponse(long term, boolean isGranted) {
    return RequestVoteResponse.newBuilder().setTerm(term).setGranted(isGranted).build();
  }

  private final class Responder extends RpcRequestClosure {
    private final Exchange exchange;

    Responder(Exchange exchange) {
      super(null);
      this.exchange = exchange;
    }

    @Override
    public void sendResponse(Message response) {
      if (response instanceof ErrorResponse error) {
        exchange.refuseRequest("error %d: %s".formatted(error.getErrorCode(), error.getErrorMsg()));
      } else {
        sendBody(response.toByteString());
      }
    }

    /** JRaft's handlers return null if they respond later. */
    void sendIfPresent(@Nullable Message response) {
      if (response != null) {
        sendResponse(response);
      }
    }

    /**
     * Answers only in a durable term. JRaft continues after it fails to persist one, and a
     * candidate releases the node's lock between entering its term and persisting it.
     */
    void sendBody(ByteString body) {
      if (failure.isDone()) {
        exchange.refuseRequest("out of service");
      } else if (node.getTerm() > storage.getMetadata().get().getTerm()) {
        exchange.refuseRequest("the current term is not stored yet");
      } else {
        exchange.sendResponse(
            body,
            node.getFsmCaller().getLastAppliedIndex(),
            storage.getLog().getLastPosition().getIndex());
      }
    }
  }
}
