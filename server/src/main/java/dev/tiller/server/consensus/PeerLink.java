package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.consensus.model.RaftFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The outbound connection to one server, and its unanswered requests. Any thread may send and
 * close; everything else runs on the event loop.
 */
final class PeerLink {
  static final int SWEEP_INTERVAL_MILLIS = 50;

  // These count sweeps instead of time, so that a pause of this process expires nothing.
  private static final int PING_SWEEPS = 4;
  private static final int SILENCE_SWEEPS = 60;
  private static final int RECONNECT_SWEEPS = 4;
  private static final int UNUSED_SWEEPS = 200;

  private static final long RESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
  private static final int PING_TIMEOUT_MILLIS = 3_000;

  /** What the peer reported in its last successful response. */
  record Progress(long receivedNanos, long appliedIndex, long durableIndex) {}

  private record Request(CompletableFuture<ByteString> response, long deadlineSweep) {}

  private final Member peer;
  private final Transport transport;
  private final TlsContext tls;
  private final Map<Long, Request> requests = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();

  private volatile @Nullable Connection connection;
  private volatile @Nullable Progress progress;
  private volatile long sweepCount;
  private volatile long lastUseSweep;
  private volatile boolean isConnecting;
  private volatile boolean isClosed;
  private long nextConnectSweep;
  private long lastResponseSweep;

  PeerLink(Endpoint endpoint, Transport transport, TlsContext tls) {
    this.peer = RaftMembers.toMember(endpoint, false);
    this.transport = transport;
    this.tls = tls;
  }

  int getServerId() {
    return peer.getId();
  }

  /** Returns null unless the peer has recently answered as a participating member. */
  @Nullable Progress getRecentProgress() {
    Progress last = progress;
    return last != null && System.nanoTime() - last.receivedNanos() < RESPONSIVE_NANOS
        ? last
        : null;
  }

  /**
   * Sends a request. {@code response} completes on the event loop and never inside this call, in
   * which JRaft holds its locks.
   */
  void sendRequest(
      RaftFrame.Type type,
      ByteString body,
      long timeoutMillis,
      CompletableFuture<ByteString> response) {
    long requestId = lastRequestId.incrementAndGet();
    requests.put(
        requestId, new Request(response, sweepCount + 1 + timeoutMillis / SWEEP_INTERVAL_MILLIS));
    if (!sendFrame(
        RaftFrame.newBuilder().setType(type).setRequestId(requestId).setBody(body).build())) {
      RaftNetwork.executeUnlessClosed(
          transport.selectEventLoop(), () -> failRequest(requestId, "is not connected"));
    }
  }

  boolean sendFrame(RaftFrame frame) {
    Connection current = connection;
    return current != null && current.sendMessage(frame);
  }

  void markUsed() {
    lastUseSweep = sweepCount;
  }

  boolean isUnused() {
    return sweepCount - lastUseSweep > UNUSED_SWEEPS && requests.isEmpty();
  }

  /** Expires requests, pings an idle peer, and replaces a silent or closed connection. */
  void handleTimers() {
    long sweep = sweepCount + 1;
    sweepCount = sweep;
    requests.forEach((requestId, request) -> {
      if (request.deadlineSweep() <= sweep) {
        failRequest(requestId, "did not answer in time");
      }
    });
    Connection current = connection;
    long silentSweeps = sweep - lastResponseSweep;
    if (current == null) {
      if (sweep >= nextConnectSweep) {
        openConnection();
      }
    } else if (silentSweeps > SILENCE_SWEEPS) {
      current.close();
    } else if (silentSweeps % PING_SWEEPS == 0) {
      sendPing();
    }
  }

  /** Has no effect if a connection exists or is being opened. */
  void openConnection() {
    if (isClosed || isConnecting || connection != null) {
      return;
    }
    isConnecting = true;
    nextConnectSweep = sweepCount + RECONNECT_SWEEPS;
    var _ =
        transport
            .openConnection(
                peer.getHost(), peer.getRaftPort(), tls, Limits.SERVER, this::acceptConnection)
            .whenComplete((_, _) -> isConnecting = false);
  }

  void close() {
    isClosed = true;
    Connection current = connection;
    if (current != null) {
      current.close();
    }
  }

  private @Nullable ConnectionHandler acceptConnection(Connection opened) {
    if (isClosed || !opened.getPeer().equals(new Identity.Server(peer.getId()))) {
      return null;
    }
    connection = opened;
    lastResponseSweep = sweepCount;
    sendPing();
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuffer frame) throws IOException {
        completeRequest(RaftFrame.parseFrom(frame));
      }

      @Override
      public void onClosed(@Nullable Throwable cause) {
        connection = null;
        progress = null;
        for (long requestId : requests.keySet().stream().sorted().toList()) {
          failRequest(requestId, "closed the connection");
        }
      }
    };
  }

  private void sendPing() {
    sendRequest(
        RaftFrame.Type.PING, ByteString.EMPTY, PING_TIMEOUT_MILLIS, new CompletableFuture<>());
  }

  private void completeRequest(RaftFrame frame) {
    lastResponseSweep = sweepCount;
    if (!frame.getError().isEmpty()) {
      failRequest(frame.getRequestId(), "refused: " + frame.getError());
      return;
    }
    Request request = requests.remove(frame.getRequestId());
    if (request != null) {
      if (frame.getType() == RaftFrame.Type.PING
          || frame.getType() == RaftFrame.Type.APPEND_ENTRIES) {
        progress =
            new Progress(System.nanoTime(), frame.getAppliedIndex(), frame.getDurableIndex());
      }
      request.response().complete(frame.getBody());
    }
  }

  private void failRequest(long requestId, String reason) {
    Request request = requests.remove(requestId);
    if (request != null) {
      request
          .response()
          .completeExceptionally(new IOException("server " + peer.getId() + " " + reason));
    }
  }
}
