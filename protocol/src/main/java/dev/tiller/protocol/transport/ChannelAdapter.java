package dev.tiller.protocol.transport;

import dev.tiller.protocol.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Turns a channel into a {@link Connection}. The channel starts on a handshake event loop and moves
 * to a data event loop once the peer is authenticated, so that a burst of handshakes does not delay
 * established connections.
 */
final class ChannelAdapter extends ChannelInboundHandlerAdapter {
  private static final int ANONYMOUS_LIFETIME_SECONDS = 30;

  private final Function<Identity, EventLoop> dataLoopByPeer;
  private final Limits limits;
  private final ConnectionHandler.Factory factory;
  private final CompletableFuture<Connection> result = new CompletableFuture<>();

  /** Frames that were decrypted together with the end of the handshake. */
  private final List<ByteBuf> earlyFrames = new ArrayList<>(0);

  private volatile Identity peer = Identity.ANONYMOUS;

  /** Set from the end of the handshake until the connection starts. */
  private @Nullable Connection movingConnection;

  private @Nullable Connection connection;

  ChannelAdapter(
      Function<Identity, EventLoop> dataLoopByPeer,
      Limits limits,
      ConnectionHandler.Factory factory) {
    this.dataLoopByPeer = dataLoopByPeer;
    this.limits = limits;
    this.factory = factory;
  }

  /** Completes once the connection has a handler, and fails if it never gets one. */
  CompletableFuture<Connection> getResult() {
    return result;
  }

  Identity getPeer() {
    return peer;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws CertificateParsingException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (handshake.isSuccess()) {
        finishHandshake(context);
      } else {
        closeChannel(context.channel(), handshake.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var frame = (ByteBuf) message;
    if (connection != null) {
      deliverFrame(connection, frame);
    } else if (result.isDone()) {
      frame.release();
    } else {
      earlyFrames.add(frame);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeChannel(context.channel(), null);
  }

  /** Covers a {@code channelInactive} that a link filter withheld until the pipeline was gone. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closeChannel(context.channel(), null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException && connection != null) {
      connection.failConnection(cause);
      return;
    }
    boolean isWrapped = cause instanceof DecoderException && cause.getCause() != null;
    closeChannel(context.channel(), isWrapped ? cause.getCause() : cause);
  }

  private void finishHandshake(ChannelHandlerContext context) throws CertificateParsingException {
    X509Certificate certificate = findPeerCertificate(context);
    if (certificate != null) {
      peer = Identity.readFrom(certificate);
    }
    Limits peerLimits = certificate == null ? Limits.ANONYMOUS : limits;
    int header = Connection.LENGTH_BYTES;
    context
        .pipeline()
        .addBefore(
            context.name(),
            null,
            new LengthFieldBasedFrameDecoder(
                peerLimits.maxFrameBytes() + header, 0, header, 0, header));
    Channel channel = context.channel();
    var candidate = new Connection(channel, peer, certificate, peerLimits);
    if (certificate == null) {
      // An anonymous peer stays on the handshake loop, where it cannot delay members, and in
      // the HandshakeLimit.
      var _ =
          channel
              .eventLoop()
              .schedule(candidate::close, ANONYMOUS_LIFETIME_SECONDS, TimeUnit.SECONDS);
      startConnection(candidate);
      return;
    }
    HandshakeLimit.releaseSocket(channel);
    movingConnection = candidate;
    var _ = channel.deregister().addListener(_ -> moveToDataLoop(channel, candidate));
  }

  private void moveToDataLoop(Channel channel, Connection candidate) {
    if (result.isDone() || !channel.isOpen()) {
      closeChannel(channel, null);
      return;
    }
    var _ =
        dataLoopByPeer
            .apply(peer)
            .register(channel)
            .addListener(registration -> {
              if (!registration.isSuccess()) {
                closeChannel(channel, registration.cause());
              } else if (connection == null) {
                // The data loop may have seen the peer close before this listener was added.
                startConnection(candidate);
              }
            });
  }

  private void startConnection(Connection candidate) {
    movingConnection = null;
    connection = candidate;
    try {
      if (!candidate.start(factory)) {
        throw new IOException("refused the connection with " + candidate);
      }
      if (!result.complete(candidate)) {
        candidate.close();
      }
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
      candidate.abortConnection(e);
    }
    List<ByteBuf> frames = List.copyOf(earlyFrames);
    earlyFrames.clear();
    frames.forEach(frame -> deliverFrame(candidate, frame));
  }

  private static void deliverFrame(Connection target, ByteBuf frame) {
    try {
      target.deliverFrame(frame.nioBuffer());
    } catch (IOException | RuntimeException e) {
      target.failConnection(e);
    } finally {
      frame.release();
    }
  }

  private void closeChannel(Channel channel, @Nullable Throwable cause) {
    if (movingConnection != null && !result.isDone()) {
      // The peer closed right after the handshake. Its frames are still delivered.
      startConnection(movingConnection);
    }
    if (connection != null) {
      connection.abortConnection(cause);
      return;
    }
    result.completeExceptionally(
        cause != null ? cause : new IOException("the peer closed during the TLS handshake"));
    earlyFrames.forEach(ByteBuf::release);
    earlyFrames.clear();
    var _ = channel.close();
  }

  private static @Nullable X509Certificate findPeerCertificate(ChannelHandlerContext context) {
    try {
      return (X509Certificate)
          context.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      return null;
    }
  }
}
