package dev.tiller.server.http.limits;

import dev.tiller.protocol.transport.HandshakeLimit;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.transport.Transport;
import java.util.concurrent.Executor;

/**
 * Gives each port a {@link HandshakeLimit}. Vert.x reports a connection only after its handshake,
 * so the transport is the only code that sees a socket earlier.
 */
public final class HandshakeLimitingTransport extends EpollTransport implements Transport {
  private final Executor tlsExecutor;

  public HandshakeLimitingTransport(Executor tlsExecutor) {
    this.tlsExecutor = tlsExecutor;
  }

  /** From now on, {@link ConnectionShares} must count {@code connection}. */
  public static void releaseConnection(HttpConnection connection) {
    HandshakeLimit.releaseSocket(
        ((HttpServerConnection) connection).channelHandlerContext().channel());
  }

  @Override
  public ChannelFactory<ServerChannel> serverChannelFactory(boolean domainSocket) {
    ChannelFactory<? extends ServerChannel> factory = super.serverChannelFactory(domainSocket);
    return () -> {
      ServerChannel channel = factory.newChannel();
      channel
          .pipeline()
          .addFirst(new HandshakeLimit(channel, HandshakeLimit.getDefaultMaxCount(), tlsExecutor));
      return channel;
    };
  }

  @Override
  public String name() {
    return "epoll";
  }

  @Override
  public boolean available() {
    return isAvailable();
  }

  @Override
  public EpollTransport implementation() {
    return this;
  }
}
