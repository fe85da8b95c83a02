package dev.tiller.server.network;

import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.LinkFilter;
import dev.tiller.protocol.transport.LinkStatistics;
import dev.tiller.protocol.transport.Transport;
import dev.tiller.raft.model.Peer;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.jvm.PeriodicTasks;
import dev.tiller.server.log.driver.Peers;
import dev.tiller.server.log.model.PeerFrame;
import dev.tiller.server.log.storage.FrameCounter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The transport between servers, on one event loop. A server connects to every address to which it
 * sends, so two servers have two connections. Each sends on one of them for as long as that works,
 * so they stay in touch while either can accept connections. A frame without a connection is
 * dropped.
 */
public final class PeerMesh implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PeerMesh.class);

  private static final int MAX_LOGGED_FAILURES = 4;

  private static final String OLD_PEER_REFUSAL =
      "the peer runs a version before 0.3.0; upgrade every server to 0.3.0 first";

  /** Receives the mesh's events on its event loop, and must not block. */
  public interface Receiver {
    /** {@code sender} may be any server that has a certificate of this cluster. */
    void onFrame(Peer sender, PeerFrame frame);

    /** Precedes the first frame of each connection. */
    default void onConnected(Peer peer) {}

    /** Frames in either direction may have been lost. */
    void onDisconnected(Peer peer);

    /**
     * This server or {@code peer} sends on another connection than before, so earlier frames in
     * that direction may have been lost. A request that is repeated now uses the new connection.
     */
    void onConnectionChanged(Peer peer);

    /**
     * {@code witness} has proved that this machine was restored with its memory. The mesh has
     * exchanged no other frame with it since the restore, and accepts no further connection.
     */
    void onMemoryRestored(Peer witness);
  }

  private record Endpoint(int serverId, String address) {
    Endpoint(Peer peer) {
      this(peer.getId(), peer.getAddress());
    }
  }

  private final Peer self;
  private final TlsContext tls;
  private final Transport transport;
  private final ScheduledExecutorService eventLoop;
  private final Map<Endpoint, Link> links = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();
  private final FrameCounter frameCounter;
  private final CommandDecoder commandDecoder;
  private final Set<Identity> reportedOldPeers = new HashSet<>();

  private boolean isMemoryRestored;
  private @Nullable Receiver receiver;

  /** {@code decoder} is the serial executor of a {@link CommandDecoder}. */
  public PeerMesh(
      Peer self,
      TlsContext tls,
      LinkFilter linkFilter,
      FrameCounter frameCounter,
      Executor decoder) {
    this.frameCounter = frameCounter;
    this.self = self;
    this.tls = tls;
    transport = new Transport("peer", 1, linkFilter);
    eventLoop = transport.selectEventLoop();
    commandDecoder = new CommandDecoder(decoder, getExecutor());
  }

  /** Binds {@code address}, and runs {@code tick} on the event loop at the tick interval. */
  public void start(InetSocketAddress address, Receiver newReceiver, Runnable tick)
      throws IOException {
    getExecutor().execute(() -> receiver = newReceiver);
    transport.openListener(
        address,
        tls,
        Limits.SERVER,
        connection ->
            connection.getPeer() instanceof Identity.Server ? new Channel(connection, null) : null);
    PeriodicTasks.scheduleTask(
        eventLoop,
        () -> {
          long nowNanos = System.nanoTime();
          links.values().removeIf(link -> !link.handleTimers(nowNanos));
          commandDecoder.handleTick();
          tick.run();
        },
        Duration.ofNanos(Timeouts.TICK_NANOS),
        e -> logger.error("the timers of the peer connections failed", e));
  }

  /** Returns the event loop. It discards the tasks that come after {@link #close}. */
  public Executor getExecutor() {
    return task -> {
      try {
        eventLoop.execute(task);
      } catch (RejectedExecutionException e) {
        logger.debug("discarded a task, because the server has stopped");
      }
    };
  }

  /**
   * Sends a health report on both connections, so that one copy passes the entries that are queued
   * on the active one. Thread-safe.
   */
  public void sendFrame(Peer peer, PeerFrame frame) {
    Link link = links.computeIfAbsent(new Endpoint(peer), Link::new);
    link.isUsed = true;
    Channel channel = link.active;
    if (channel != null) {
      channel.connection.sendMessage(frame);
    }
    Channel standby = link.standby;
    if (standby != null && frame.getMessage().hasHealth()) {
      standby.connection.sendMessage(PeerFrame.newBuilder().setCopy(frame).build());
    }
  }

  /** Returns the counts of the connection that {@link #sendFrame} uses. On the event loop. */
  public LinkStatistics readStatistics(Peer peer) {
    Link link = links.get(new Endpoint(peer));
    Channel channel = link == null ? null : link.active;
    return channel == null ? LinkStatistics.NONE : channel.connection.readStatistics();
  }

  @Override
  public void close() {
    transport.close();
  }

  /** The connections with one server. */
  private final class Link {
    final Endpoint endpoint;
    volatile boolean isUsed;
    volatile @Nullable Channel active;
    volatile @Nullable Channel standby;
    boolean hasOutbound;
    private long usedNanos = System.nanoTime();
    private long nextDialNanos = usedNanos;
    private long nextPingNanos = usedNanos;
    private long redialNanos = Timeouts.TICK_NANOS;
    // The connection of the peer's last frame other than a ping.
    private @Nullable Channel receiving;
    private boolean hasConnectionChanged;
    private long nextChangeNanos = usedNanos;
    private final Set<String> loggedFailures = new HashSet<>();

    Link(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    /** Returns false once the link is unused and has no connection. */
    boolean handleTimers(long nowNanos) {
      if (isUsed) {
        isUsed = false;
        usedNanos = nowNanos;
      }
      boolean isIdle = nowNanos - usedNanos > Timeouts.LINK_IDLE_NANOS;
      if (!isIdle && !hasOutbound && nowNanos - nextDialNanos >= 0) {
        openConnection();
      }
      Channel current = active;
      if (current != null && nowNanos - nextPingNanos >= 0) {
        nextPingNanos = nowNanos + Timeouts.PING_INTERVAL_NANOS;
        // Health reports usually keep the active connection busy, but only pings carry the count.
        if (standby == null || nowNanos - usedNanos >= Timeouts.PING_INTERVAL_NANOS) {
          current.sendPing(isIdle);
        }
        if (standby != null) {
          standby.sendPing(isIdle);
          if (standby.heardNanos - current.heardNanos > Timeouts.CONNECTION_SILENCE_NANOS) {
            setActive(standby);
            standby = current;
          }
        }
      }
      reportConnectionChange(nowNanos);
      // The preparation takes CPU time, which a starting server needs.
      if (nowNanos - startNanos >= Timeouts.CATCH_UP_NANOS) {
        prioritizeCloses();
      }
      return !isIdle || hasOutbound || current != null;
    }

    /** The peer elects a successor once both have closed. */
    private void prioritizeCloses() {
      for (Channel channel : new Channel[] {standby, active}) {
        if (channel != null) {
          channel.connection.prioritizeClose();
        }
      }
    }

    private void setActive(@Nullable Channel channel) {
      active = channel;
      hasConnectionChanged = true;
    }

    void recordFrame(Channel channel) {
      hasConnectionChanged |= !channel.equals(receiving);
      receiving = channel;
    }

    /** The rate is limited, because a stalled connection's frames can alternate with newer ones. */
    private void reportConnectionChange(long nowNanos) {
      Channel current = active;
      Peer peer = current == null ? null : current.peer;
      if (hasConnectionChanged
          && peer != null
          && receiver != null
          && nowNanos - nextChangeNanos >= 0) {
        hasConnectionChanged = false;
        nextChangeNanos = nowNanos + Timeouts.PING_INTERVAL_NANOS;
        receiver.onConnectionChanged(peer);
      }
    }

    private void openConnection() {
      hasOutbound = true;
      Member member =
          Peers.toMember(Peer.newBuilder().setAddress(endpoint.address()).build(), false);
      var _ =
          transport
              .openConnection(
                  member.getHost(),
                  member.getPeerPort(),
                  tls,
                  Limits.SERVER,
                  connection -> new Channel(connection, this))
              .whenCompleteAsync(
                  (_, error) -> {
                    if (error != null) {
                      endOutbound(error);
                    }
                  },
                  getExecutor());
    }

    /** Logs each distinct failure of an outage once, as a dead peer is dialled often. */
    void endOutbound(@Nullable Throwable cause) {
      hasOutbound = false;
      nextDialNanos = System.nanoTime() + redialNanos;
      redialNanos = Math.min(2 * redialNanos, Timeouts.MAX_REDIAL_NANOS);
      String failure = cause == null ? "closed" : String.valueOf(cause.getMessage());
      if (loggedFailures.size() < MAX_LOGGED_FAILURES && loggedFailures.add(failure)) {
        logger
            .atInfo()
            .addKeyValue("server", endpoint.serverId())
            .addKeyValue("error", failure)
            .log("peer unreachable");
      }
    }

    void attachChannel(Channel channel) {
      if (channel.isOutbound()) {
        logger.atInfo().addKeyValue("server", endpoint.serverId()).log("peer connected");
        redialNanos = Timeouts.TICK_NANOS;
        loggedFailures.clear();
      }
      // A peer connects again only after its end of the previous connection has closed.
      for (Channel other : new Channel[] {standby, active}) {
        if (other != null && other.isOutbound() == channel.isOutbound()) {
          other.connection.close();
          detachChannel(other);
        }
      }
      if (active == null) {
        setActive(channel);
      } else {
        standby = channel;
      }
    }

    @SuppressWarnings("ReferenceEquality")
    void detachChannel(Channel channel) {
      if (channel == active) {
        setActive(standby);
        standby = null;
        if (active == null && receiver != null && channel.peer != null) {
          receiver.onDisconnected(channel.peer);
        }
      } else if (channel == standby) {
        standby = null;
      }
    }
  }

  /** One connection. It joins a link after the peer's hello and first frame count. */
  private final class Channel implements ConnectionHandler {
    final Connection connection;
    @Nullable Peer peer;
    long heardNanos;
    private final @Nullable Link dialler;
    private @Nullable Link link;
    private @Nullable IOException refusal;

    /** {@code dialler} is null for a connection that the peer has opened. */
    Channel(Connection connection, @Nullable Link dialler) {
      this.connection = connection;
      this.dialler = dialler;
      PeerFrame.Builder hello = PeerFrame.newBuilder().setHello(self);
      if (connection.getPeer() instanceof Identity.Server(int peerId)) {
        hello.setReceiverCount(frameCounter.readPeerCount(peerId));
      }
      connection.sendMessage(hello.build());
    }

    boolean isOutbound() {
      return dialler != null;
    }

    void sendPing(boolean isLinkIdle) {
      int peerId = Objects.requireNonNull(peer).getId();
      if (isLinkIdle && isOutbound()) {
        connection.close();
      } else {
        connection.sendMessage(
            PeerFrame.newBuilder().setSenderCount(frameCounter.signCount(peerId)).build());
      }
    }

    @Override
    public void onFrame(ByteBuffer buffer) throws IOException {
      heardNanos = System.nanoTime();
      // Protobuf would copy a direct buffer for each of the two readers.
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      if (link == null
          || !commandDecoder.tryDecodeLater(
              bytes,
              this::handleDecodedFrame,
              error -> connection.closeOnLimit("a frame is malformed: " + error.getMessage()))) {
        handleFrame(PeerFrame.parseFrom(bytes));
      }
    }

    private void handleDecodedFrame(PeerFrame frame) {
      if (connection.isOpen()) {
        handleFrame(frame);
      }
    }

    private void handleFrame(PeerFrame frame) {
      if (refusal != null) {
        return;
      } else if (peer == null) {
        acceptHello(frame);
        return;
      } else if (link == null) {
        // Since 0.3.0, a server answers a hello with its count.
        if (!frame.hasSenderCount()) {
          refuseOldPeer();
          return;
        }
        link = links.computeIfAbsent(new Endpoint(peer), Link::new);
        link.attachChannel(this);
      }
      frameCounter.countFrame(peer.getId());
      if (frame.hasSenderCount()) {
        frameCounter.recordPeerCount(peer.getId(), frame.getSenderCount());
      }
      if (receiver != null && frame.getKindCase() != PeerFrame.KindCase.KIND_NOT_SET) {
        link.recordFrame(this);
        receiver.onFrame(peer, frame);
      } else if (receiver != null && frame.hasCopy()) {
        receiver.onFrame(peer, frame.getCopy());
      }
    }

    @Override
    public void onClosed(@Nullable Throwable cause) {
      if (link != null) {
        link.detachChannel(this);
      }
      if (dialler != null) {
        dialler.endOutbound(refusal == null ? cause : refusal);
      }
    }

    /** The dialling server logs the reason, once. */
    private void refuseConnection(String reason) {
      refusal = new IOException(reason);
      connection.close();
    }

    /** Either end may be the first to notice, so this logs also an inbound connection, once. */
    private void refuseOldPeer() {
      if (reportedOldPeers.add(connection.getPeer())) {
        logger.error("refused {}: {}", connection.getPeer(), OLD_PEER_REFUSAL);
      }
      refuseConnection(OLD_PEER_REFUSAL);
    }

    private void acceptHello(PeerFrame frame) {
      if (!frame.hasHello()) {
        refuseOldPeer();
        return;
      }
      Peer sender = frame.getHello();
      var endpoint = new Endpoint(sender);
      if (!connection.getPeer().equals(new Identity.Server(sender.getId()))
          || (dialler != null && !dialler.endpoint.equals(endpoint))) {
        refuseConnection(
            "%s is configured as server %d at %s"
                .formatted(connection.getPeer(), sender.getId(), sender.getAddress()));
        return;
      }
      // Throws for a malformed address, which could not be dialled.
      var _ = Peers.toMember(sender, false);
      // No connection survives a restore, so this check precedes every other frame.
      isMemoryRestored |= frameCounter.isRolledBack(sender.getId(), frame.getReceiverCount());
      if (isMemoryRestored) {
        refuseConnection("this machine was restored with its memory");
        if (receiver != null) {
          receiver.onMemoryRestored(sender);
        }
        return;
      }
      frameCounter.countFrame(sender.getId());
      peer = sender;
      if (receiver != null) {
        receiver.onConnected(sender);
      }
      sendPing(false);
    }
  }
}
