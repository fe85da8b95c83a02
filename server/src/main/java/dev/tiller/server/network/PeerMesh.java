package dev.tiller.server.network;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.protocol.wire.PeerMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one connection to every other member. The server with the lower id dials. Messages to a
 * member without a connection are dropped. Thread-safe.
 */
final class PeerMesh implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerMesh.class);

  private static final long MIN_REDIAL_MILLIS = 10;
  private static final long MAX_REDIAL_MILLIS = 200;
  private static final int MAX_LOGGED_FAILURES = 4;

  /** Receives the mesh's events on an event loop, and must not block. */
  interface Receiver {
    void onMessage(int serverId, PeerMessage message, int byteCount);

    /** Messages in either direction may have been lost. */
    void onDisconnected(int serverId);
  }

  private final int selfId;
  private final Transport transport;
  private final TlsContext tls;
  private final Receiver receiver;
  private final ScheduledExecutorService timer;
  private final Map<Integer, Link> links = new ConcurrentHashMap<>();
  private boolean closed;

  PeerMesh(int selfId, Transport transport, TlsContext tls, Receiver receiver) {
    this.selfId = selfId;
    this.transport = transport;
    this.tls = tls;
    this.receiver = receiver;
    this.timer = transport.selectEventLoop();
  }

  /** Connects to new members, and disconnects from those that were removed or have moved. */
  synchronized void updateMembers(List<Member> members) {
    if (closed) {
      return;
    }
    links
        .values()
        .removeIf(link -> {
          boolean isObsolete = members.stream().noneMatch(link::leadsTo);
          if (isObsolete) {
            link.retireLink();
          }
          return isObsolete;
        });
    for (Member member : members) {
      if (member.getId() != selfId && !links.containsKey(member.getId())) {
        var link = new Link(member);
        links.put(member.getId(), link);
        link.scheduleDial();
      }
    }
  }

  void sendMessage(int serverId, PeerMessage message) {
    Link link = links.get(serverId);
    Connection connection = link == null ? null : link.connection;
    if (connection != null) {
      connection.sendMessage(message);
    }
  }

  Set<Integer> getConnectedServerIds() {
    return links.values().stream()
        .filter(link -> link.connection != null)
        .map(link -> link.member.getId())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The handler factory of the peer port. It admits only members. */
  @Nullable ConnectionHandler acceptConnection(Connection connection) {
    Link link =
        connection.getPeer() instanceof Identity.Server(int id) && id < selfId
            ? links.get(id)
            : null;
    return link == null ? null : link.attachConnection(connection);
  }

  @Override
  public synchronized void close() {
    updateMembers(List.of());
    closed = true;
  }

  private final class Link {
    final Member member;
    volatile @Nullable Connection connection;
    private boolean retired;
    private long redialMillis;
    private final Set<String> loggedFailures = new HashSet<>();

    Link(Member member) {
      this.member = member;
    }

    boolean leadsTo(Member other) {
      return other.getId() == member.getId()
          && other.getHost().equals(member.getHost())
          && other.getPeerPort() == member.getPeerPort();
    }

    synchronized void retireLink() {
      retired = true;
      if (connection != null) {
        connection.close();
      }
    }

    synchronized void scheduleDial() {
      if (!retired && selfId < member.getId()) {
        var _ = timer.schedule(this::openConnection, redialMillis, TimeUnit.MILLISECONDS);
        redialMillis = Math.clamp(redialMillis * 2, MIN_REDIAL_MILLIS, MAX_REDIAL_MILLIS);
      }
    }

    private synchronized void openConnection() {
      if (retired) {
        return;
      }
      var _ =
          transport
              .openConnection(
                  member.getHost(),
                  member.getPeerPort(),
                  tls,
                  Limits.SERVER,
                  this::attachConnection)
              .whenComplete((_, error) -> {
                if (error != null) {
                  logFailure(error);
                  scheduleDial();
                }
              });
    }

    /** Logs each distinct failure of an outage once, as a dead peer is dialled often. */
    private synchronized void logFailure(@Nullable Throwable cause) {
      String failure = cause == null ? "closed by the peer" : String.valueOf(cause.getMessage());
      if (!retired && loggedFailures.size() < MAX_LOGGED_FAILURES && loggedFailures.add(failure)) {
        logger
            .atInfo()
            .addKeyValue("server", member.getId())
            .addKeyValue("error", failure)
            .log("peer unreachable");
      }
    }

    /** Marks the link as working. A completed handshake does not: the peer may still refuse it. */
    private synchronized void confirmConnection() {
      logger.atInfo().addKeyValue("server", member.getId()).log("peer connected");
      redialMillis = 0;
      loggedFailures.clear();
    }

    synchronized @Nullable ConnectionHandler attachConnection(Connection candidate) {
      if (retired || !candidate.getPeer().equals(new Identity.Server(member.getId()))) {
        return null;
      }
      if (connection != null) {
        // The peer dials again only after its end of the previous connection has closed.
        connection.close();
        receiver.onDisconnected(member.getId());
      }
      connection = candidate;
      return new ConnectionHandler() {
        private boolean confirmed;

        @Override
        public void onFrame(ByteBuffer frame) throws IOException {
          if (!confirmed) {
            confirmed = true;
            confirmConnection();
          }
          int byteCount = frame.remaining();
          receiver.onMessage(member.getId(), PeerMessage.parseFrom(frame), byteCount);
        }

        @Override
        public void onClosed(@Nullable Throwable cause) {
          detachConnection(candidate, cause);
        }
      };
    }

    private synchronized void detachConnection(
        Connection closedConnection, @Nullable Throwable cause) {
      if (closedConnection.equals(connection)) {
        connection = null;
        logFailure(cause);
        receiver.onDisconnected(member.getId());
        scheduleDial();
      }
    }
  }
}
