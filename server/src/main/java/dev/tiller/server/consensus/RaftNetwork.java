package dev.tiller.server.consensus;

import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.server.consensus.model.RaftFrame;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Requests and responses between Raft servers, on one event loop. */
final class RaftNetwork implements AutoCloseable {
  /** Serves inbound requests. Called on the event loop; an exception closes the connection. */
  interface RequestHandler {
    void handleRequest(Exchange exchange) throws IOException;

    default void onConnectionClosed(Connection connection) {}
  }

  /** One inbound request from the authenticated server {@code senderId}. */
  record Exchange(Connection connection, int senderId, RaftFrame request) {
    void sendResponse(ByteString body, long appliedIndex, long durableIndex) {
      connection.sendMessage(
          startResponse()
              .setBody(body)
              .setAppliedIndex(appliedIndex)
              .setDurableIndex(durableIndex)
              .build());
    }

    void refuseRequest(String reason) {
      if (request.getType() != RaftFrame.Type.COMMIT_NOTICE) {
        connection.sendMessage(startResponse().setError(reason).build());
      }
    }

    private RaftFrame.Builder startResponse() {
      return RaftFrame.newBuilder().setType(request.getType()).setRequestId(request.getRequestId());
    }
  }

  static final RequestHandler OUT_OF_SERVICE = exchange -> exchange.refuseRequest("out of service");

  private final RaftLogOptions options;
  private final Transport transport;
  private final ScheduledExecutorService eventLoop;
  private final Map<Endpoint, PeerLink> links = new ConcurrentHashMap<>();
  private volatile RequestHandler handler = OUT_OF_SERVICE;
  private volatile boolean isClosed;

  RaftNetwork(RaftLogOptions options) {
    this.options = options;
    transport = new Transport("raft", 1, options.linkFilter());
    eventLoop = transport.selectEventLoop();
  }

  static void executeUnlessClosed(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // The log is closing, and nothing waits for the task.
    }
  }

  void openListener() throws IOException {
    var address = new InetSocketAddress(options.bindHost(), options.self().getRaftPort());
    var _ = transport.openListener(address, options.tls(), Limits.SERVER, this::acceptConnection);
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::sweepLinks, 0, PeerLink.SWEEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  void setHandler(RequestHandler newHandler) {
    handler = newHandler;
  }

  /** Returns the link to {@code endpoint}, which stays connected while this is called regularly. */
  PeerLink getLink(Endpoint endpoint) {
    PeerLink link = links.get(endpoint);
    if (link == null) {
      link = links.computeIfAbsent(endpoint, _ -> new PeerLink(endpoint, transport, options.tls()));
      executeUnlessClosed(eventLoop, isClosed ? link::close : link::openConnection);
    }
    link.markUsed();
    return link;
  }

  CompletableFuture<ByteString> sendRequest(
      Endpoint endpoint, RaftFrame.Type type, MessageLite request, long timeoutMillis) {
    var response = new CompletableFuture<ByteString>();
    getLink(endpoint).sendRequest(type, request.toByteString(), timeoutMillis, response);
    return response;
  }

  @Override
  public void close() {
    isClosed = true;
    links.values().forEach(PeerLink::close);
    transport.close();
  }

  private void sweepLinks() {
    if (isClosed) {
      return;
    }
    links.forEach((endpoint, link) -> {
      if (link.isUnused()) {
        links.remove(endpoint);
        link.close();
      } else {
        link.handleTimers();
      }
    });
  }

  private @Nullable ConnectionHandler acceptConnection(Connection connection) {
    if (!(connection.getPeer() instanceof Identity.Server(int senderId))) {
      return null;
    }
    // The sender is running, so a link to it need not wait for its next attempt.
    links.values().stream()
        .filter(link -> link.getServerId() == senderId)
        .forEach(PeerLink::openConnection);
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuffer frame) throws IOException {
        handler.handleRequest(new Exchange(connection, senderId, RaftFrame.parseFrom(frame)));
      }

      @Override
      public void onClosed(@Nullable Throwable cause) {
        handler.onConnectionClosed(connection);
      }
    };
  }
}
