package dev.tiller.protocol.transport;

import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A set of event loops that any number of identities, listeners and connections may share. */
public final class Transport implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Transport.class);

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int KEEPALIVE_IDLE_SECONDS = 30;

  /** In a longer queue, a busy server would reach each connection only after its timeout. */
  private static final int ACCEPT_BACKLOG = 512;

  /** An older connection is closed, or a busy server would run only handshakes that time out. */
  static final int MAX_ACCEPT_DELAY_MILLIS = HANDSHAKE_TIMEOUT_MILLIS / 2;

  /** Without it, retransmission backoff keeps a connection silent long after a partition ends. */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 10_000;

  /** Netty's own. With less, a loop that its input saturates would also starve its timers. */
  private static final Duration DEFAULT_TASK_QUANTUM = Duration.ofSeconds(1);

  private final EventLoopGroup dataLoops;
  private final List<EventLoop> dataLoopsByIndex = new ArrayList<>();
  private final EventLoopGroup handshakeLoops;
  private final LinkFilter linkFilter;
  private final HostResolvers resolvers = new HostResolvers(InetAddress::getByName);
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  private volatile @Nullable InetSocketAddress loopbackSource;

  public Transport(String name, int threadCount) {
    this(name, threadCount, LinkFilter.NONE);
  }

  /**
   * Creates {@code threadCount} event loops for established connections, and as many for
   * handshakes. Their daemon threads start on first use.
   */
  public Transport(String name, int threadCount, LinkFilter linkFilter) {
    this(name, threadCount, linkFilter, DEFAULT_TASK_QUANTUM);
  }

  /** A data loop whose tasks keep arriving polls its sockets after each {@code taskQuantum}. */
  public Transport(String name, int threadCount, LinkFilter linkFilter, Duration taskQuantum) {
    this.dataLoops = createLoops(name + "-io", threadCount, taskQuantum);
    this.handshakeLoops = createLoops(name + "-handshake", threadCount, DEFAULT_TASK_QUANTUM);
    this.linkFilter = linkFilter;
    dataLoops.forEach(loop -> dataLoopsByIndex.add((EventLoop) loop));
  }

  /** Returns which of {@code loopCount} event loops has the connections from {@code workerName}. */
  public static int getLoopIndex(String workerName, int loopCount) {
    // The high bits of the product depend on every character.
    long hash = Integer.toUnsignedLong(workerName.hashCode() * 0x9E3779B9);
    return (int) ((hash * loopCount) >>> Integer.SIZE);
  }

  /**
   * Returns the data event loops, in the order of {@link #getLoopIndex}. They pass what a task
   * throws to {@code failureHandler}, and discard tasks after {@link #close}.
   */
  public List<Executor> listExecutors(Consumer<Throwable> failureHandler) {
    return dataLoopsByIndex.stream()
        .<Executor>map(loop -> task -> executeTask(loop, task, failureHandler))
        .toList();
  }

  private static void executeTask(
      EventLoop loop, Runnable task, Consumer<Throwable> failureHandler) {
    try {
      loop.execute(() -> {
        try {
          task.run();
        } catch (RuntimeException | Error e) {
          failureHandler.accept(e);
        }
      });
    } catch (RejectedExecutionException e) {
      logger.debug("discarded a task of a closed transport");
    }
  }

  private EventLoop selectDataLoop(Identity peer) {
    return peer instanceof Identity.Worker worker
        ? dataLoopsByIndex.get(getLoopIndex(worker.name(), dataLoopsByIndex.size()))
        : dataLoops.next();
  }

  /**
   * Makes connections to hosts in 127.0.0.0/8 come from {@code address}, which must be in that
   * range too. Each source address has its own ephemeral ports.
   */
  public void setLoopbackSource(InetAddress address) {
    loopbackSource = new InetSocketAddress(address, 0);
  }

  /** Starts to look up {@code host}, so that a later connection need not wait for a name server. */
  public void prefetchAddress(String host) {
    var _ = resolvers.findAddress(host);
  }

  /** Returns one of the data event loops, for timers and other work that does not block. */
  public ScheduledExecutorService selectEventLoop() {
    return dataLoops.next();
  }

  /** Binds {@code address}, and blocks until that has succeeded or failed. */
  public Listener openListener(
      InetSocketAddress address, TlsContext tls, Limits limits, ConnectionHandler.Factory factory)
      throws IOException {
    return openListener(address, tls, limits, HandshakeLimit.getDefaultMaxCount(), factory);
  }

  /** {@code maxPendingCount} limits the sockets whose peers have not shown a certificate. */
  public Listener openListener(
      InetSocketAddress address,
      TlsContext tls,
      Limits limits,
      int maxPendingCount,
      ConnectionHandler.Factory factory)
      throws IOException {
    var serverChannel = new EpollServerSocketChannel();
    serverChannel
        .pipeline()
        .addFirst(new HandshakeLimit(serverChannel, maxPendingCount, Runnable::run));
    ChannelFactory<EpollServerSocketChannel> channelFactory = () -> serverChannel;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(handshakeLoops)
            .channelFactory(channelFactory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    // Nothing has been sent yet, so this is the age of the connection.
                    if (channel.tcpInfo().lastDataSent() > MAX_ACCEPT_DELAY_MILLIS) {
                      var _ = channel.close();
                      return;
                    }
                    var adapter =
                        new ChannelAdapter(Transport.this::selectDataLoop, limits, factory);
                    configureChannel(channel, tls, tls.getServerContext(), adapter);
                    var _ =
                        adapter.getResult().whenComplete((_, error) -> logRefusal(channel, error));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    var listener = new Listener(binding.channel());
    listeners.add(listener);
    return listener;
  }

  /**
   * Connects to a server of the cluster, without blocking. The result completes after {@code
   * factory} has accepted the connection, and cancelling it abandons the attempt. In TLS 1.3 the
   * client finishes first, so a server that refuses this client's certificate closes a connection
   * that has already completed.
   */
  public CompletableFuture<Connection> openConnection(
      String host, int port, TlsContext tls, Limits limits, ConnectionHandler.Factory factory) {
    var adapter = new ChannelAdapter(this::selectDataLoop, limits, factory);
    ChannelFuture connecting =
        new Bootstrap()
            .group(handshakeLoops)
            .channel(EpollSocketChannel.class)
            .resolver(resolvers)
            .localAddress(
                NetUtil.isValidIpV4Address(host) && host.startsWith("127.") ? loopbackSource : null)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    configureChannel(channel, tls, tls.getClientContext(), adapter);
                  }
                })
            .connect(host, port);
    CompletableFuture<Connection> result = adapter.getResult();
    if (connecting.cause() != null) {
      // A listener would not run if the event loops have shut down.
      result.completeExceptionally(connecting.cause());
      return result;
    }
    var _ =
        connecting.addListener(attempt -> {
          if (!attempt.isSuccess()) {
            result.completeExceptionally(attempt.cause());
          }
        });
    return result;
  }

  /** Closes every listener and connection. Must not be called on an event loop. */
  @Override
  public void close() {
    // A connection that is accepted during the shutdown would have no event loop.
    listeners.forEach(Listener::close);
    var _ = handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    var _ = dataLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    resolvers.close();
  }

  private void configureChannel(
      EpollSocketChannel channel, TlsContext tls, SslContext sslContext, ChannelAdapter adapter) {
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setTcpNoDelay(true)
        .setKeepAlive(true)
        .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
        .setTcpKeepIntvl(KEEPALIVE_IDLE_SECONDS)
        .setTcpUserTimeout(UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
    if (!linkFilter.equals(LinkFilter.NONE)) {
      channel
          .pipeline()
          .addLast(new LinkDelayHandler(linkFilter, tls.getIdentity(), adapter::getPeer))
          .addLast(new LinkFilterHandler(linkFilter, tls.getIdentity(), adapter::getPeer));
    }
    SslHandler sslHandler = sslContext.newHandler(channel.alloc());
    sslHandler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    channel.pipeline().addLast(sslHandler, adapter);
  }

  private static void logRefusal(Channel channel, @Nullable Throwable error) {
    if (error != null) {
      logger
          .atDebug()
          .addKeyValue("address", channel.remoteAddress())
          .addKeyValue("error", error.toString())
          .log("inbound connection failed");
    }
  }

  private static EventLoopGroup createLoops(String name, int threadCount, Duration taskQuantum) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory factory, Object... arguments) {
        return new SingleThreadIoEventLoop(
            this,
            executor,
            factory,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            taskQuantum.toMillis());
      }
    };
  }
}
