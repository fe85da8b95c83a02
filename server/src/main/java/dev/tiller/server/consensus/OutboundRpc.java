package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.tiller.server.consensus.model.RaftFrame;
import dev.tiller.server.consensus.storage.Positions;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends JRaft's requests, and tells followers of each commit at once. */
final class OutboundRpc implements RpcClient {
  /** Replaces JRaft's timeouts, which derive from the election timeout and fail on a busy host. */
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;

  private static final long INSTALL_TIMEOUT_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Beyond this lag, entries come from the disk, so they are read off the event loop. */
  private static final int CATCH_UP_LAG = 1024;

  private static final long FOLLOWER_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What this server has last sent to another, as its leader. */
  private static final class Follower {
    volatile long sentIndex;
    volatile long sentNanos = System.nanoTime();
  }

  private interface Decoder<T> {
    T decodeBody(ByteString body) throws InvalidProtocolBufferException;
  }

  private interface ResponseHandler<T> {
    void handleResponse(@Nullable T response, @Nullable Throwable error);
  }

  private final RaftNode node;
  private final RaftNetwork network;
  private final NodeExecutors executors;
  private final VoteConfirmer voteConfirmer = new VoteConfirmer();

  private final Map<Endpoint, Follower> followers = new ConcurrentHashMap<>();

  private volatile long announcedCommitIndex;

  OutboundRpc(RaftNode node, RaftNetwork network, NodeExecutors executors) {
    this.node = node;
    this.network = network;
    this.executors = executors;
  }

  /** Returns whether a responsive follower still needs the log at or before {@code index}. */
  boolean isLogNeeded(long index) {
    return node.holdsLeadership()
        && followers.keySet().stream()
            .map(follower -> network.getLink(follower).getRecentProgress())
            .anyMatch(progress -> progress != null && progress.durableIndex() <= index);
  }

  /** Covers a commit that the leader's own disk completed. May be called on any thread. */
  void scheduleCommitNotice() {
    if (node.holdsLeadership() && node.getCommitIndex() > announcedCommitIndex) {
      RaftNetwork.executeUnlessClosed(network.getEventLoop(), this::sendCommitNotice);
    }
  }

  /** Forgets the servers to which JRaft has stopped sending heartbeats. */
  void removeFormerFollowers() {
    long nowNanos = System.nanoTime();
    followers.values().removeIf(follower -> nowNanos - follower.sentNanos > FOLLOWER_EXPIRY_NANOS);
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      @Nullable InvokeContext context,
      InvokeCallback callback,
      long ignoredTimeoutMillis) {
    Executor blocking = executors.getBlockingExecutor();
    switch (request) {
      case AppendEntriesRequest append -> sendAppendEntries(endpoint, append, callback);
      case RequestVoteRequest vote -> sendRequestVote(endpoint, vote, callback);
      case TimeoutNowRequest timeoutNow ->
          sendRequest(
              endpoint,
              RaftFrame.Type.TIMEOUT_NOW,
              timeoutNow,
              TimeoutNowResponse::parseFrom,
              blocking,
              callback::complete);
      case InstallSnapshotRequest install ->
          sendRequest(
              endpoint,
              RaftFrame.Type.INSTALL_SNAPSHOT,
              install,
              InstallSnapshotResponse::parseFrom,
              blocking,
              callback::complete);
      default -> throw new IllegalArgumentException("unsupported request " + request.getClass());
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, @Nullable InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("JRaft calls this only if checkConnection is false");
  }

  /** Always true, because JRaft would otherwise send a synchronous ping under its lock. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  private void sendAppendEntries(
      Endpoint endpoint, AppendEntriesRequest request, InvokeCallback callback) {
    boolean isLagging = request.getCommittedIndex() - request.getPrevLogIndex() > CATCH_UP_LAG;
    Follower follower = followers.computeIfAbsent(endpoint, _ -> new Follower());
    follower.sentNanos = System.nanoTime();
    if (request.getEntriesCount() > 0) {
      follower.sentIndex = request.getPrevLogIndex() + request.getEntriesCount();
    }
    // JRaft sends the next request from the callback of the previous one.
    sendRequest(
        endpoint,
        RaftFrame.Type.APPEND_ENTRIES,
        request,
        AppendEntriesResponse::parseFrom,
        isLagging ? executors.getCatchUpExecutor() : Runnable::run,
        (response, error) -> {
          callback.complete(response, error);
          if (isLagging) {
            scheduleCommitNotice();
          } else {
            sendCommitNotice();
          }
        });
  }

  private void sendRequestVote(
      Endpoint endpoint, RequestVoteRequest request, InvokeCallback callback) {
    Consumer<Runnable> confirmation =
        onConfirmed ->
            sendRequest(
                endpoint,
                RaftFrame.Type.CONFIRM_VOTE,
                request,
                RequestVoteResponse::parseFrom,
                Runnable::run,
                (response, _) -> {
                  if (response != null && response.getGranted()) {
                    onConfirmed.run();
                  }
                });
    sendRequest(
        endpoint,
        RaftFrame.Type.REQUEST_VOTE,
        request,
        RequestVoteResponse::parseFrom,
        Runnable::run,
        (response, error) -> {
          Runnable delivery =
              () ->
                  executors.getBlockingExecutor().execute(() -> callback.complete(response, error));
          if (response != null && response.getGranted() && !request.getPreVote()) {
            voteConfirmer.addVote(
                new VoteConfirmer.Vote(request, confirmation, delivery), node.getConfiguration());
          } else {
            delivery.run();
          }
        });
  }

  /** The notice names the entry's term, so it is true even if this server has ceased to lead. */
  private void sendCommitNotice() {
    long commitIndex = node.getCommitIndex();
    if (commitIndex <= announcedCommitIndex || !node.holdsLeadership()) {
      return;
    }
    announcedCommitIndex = commitIndex;
    long term = node.getLogManager().getTerm(commitIndex);
    RaftFrame notice =
        RaftFrame.newBuilder()
            .setType(RaftFrame.Type.COMMIT_NOTICE)
            .setBody(Positions.of(term, commitIndex).toByteString())
            .build();
    // A follower that has not been sent the entry receives the commit index together with it.
    followers.forEach((endpoint, follower) -> {
      if (follower.sentIndex >= commitIndex) {
        network.getLink(endpoint).sendFrame(notice);
      }
    });
  }

  /** Serializes {@code request} before it returns, because JRaft recycles the buffer. */
  private <T> void sendRequest(
      Endpoint endpoint,
      RaftFrame.Type type,
      MessageLite request,
      Decoder<T> decoder,
      Executor executor,
      ResponseHandler<T> handler) {
    var response = new CompletableFuture<ByteString>();
    var _ =
        response.whenCompleteAsync(
            (body, error) -> {
              try {
                handler.handleResponse(error == null ? decoder.decodeBody(body) : null, error);
              } catch (InvalidProtocolBufferException e) {
                handler.handleResponse(null, e);
              }
            },
            executor);
    long timeoutMillis =
        type == RaftFrame.Type.INSTALL_SNAPSHOT ? INSTALL_TIMEOUT_MILLIS : REQUEST_TIMEOUT_MILLIS;
    network.getLink(endpoint).sendRequest(type, request.toByteString(), timeoutMillis, response);
  }
}
