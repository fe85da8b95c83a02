package dev.tiller.bench.replay;

import com.google.common.primitives.Bytes;
import dev.tiller.bench.report.FloodCounts;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.SecretRequest;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Writes on many connections as fast as the servers answer, without backing off after a 429. It has
 * few threads and encodes each request once, so that it leaves the processors to the measured load.
 */
final class FloodLoops {
  private static final int SECRET_BYTES = 60_000;
  private static final long RECONNECT_DELAY_US = 250_000;
  private static final int THREAD_COUNT = 2;

  private final ClientConfig config;
  private final TraceEvent.Flood flood;
  private final FloodCounts counts;
  private final RunClock clock;

  FloodLoops(ClientConfig config, TraceEvent.Flood flood, FloodCounts counts, RunClock clock) {
    this.config = config;
    this.flood = flood;
    this.counts = counts;
    this.clock = clock;
  }

  /** Returns when the flood has ended. */
  void runLoops(long startUs) throws IOException, InterruptedException {
    long endUs = startUs + flood.durationMs() * 1_000;
    SslContext tls = PlainHttp.createTlsContext(config);
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("flood", true), NioIoHandler.newFactory());
    try {
      for (int index = 0; index < flood.connections(); index++) {
        URI server = config.servers().get(index % config.servers().size());
        new Loop(threads, tls, server, "flood-" + index, endUs).openConnection();
      }
      clock.sleepUntil(endUs);
    } finally {
      threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  /** Its requests alternate between two bodies, so that every write is a change. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each failure closes the connection.
  private final class Loop {
    private final Bootstrap bootstrap;
    private final List<byte[]> requests;
    private final long endUs;
    private int writeCount;

    Loop(EventLoopGroup threads, SslContext tls, URI server, String name, long endUs) {
      this.requests = List.of(encodeRequest(server, name, 1), encodeRequest(server, name, 2));
      this.endUs = endUs;
      this.bootstrap =
          new Bootstrap()
              .group(threads.next())
              .channel(NioSocketChannel.class)
              .remoteAddress(server.getHost(), server.getPort())
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      if (server.getScheme().equals("https")) {
                        SslHandler handler =
                            tls.newHandler(channel.alloc(), server.getHost(), server.getPort());
                        handler.setHandshakeTimeoutMillis(flood.durationMs());
                        channel.pipeline().addLast(handler);
                      }
                      channel.pipeline().addLast(new HttpResponseDecoder(), new ResponseHandler());
                    }
                  });
    }

    void openConnection() {
      bootstrap
          .connect()
          .channel()
          .closeFuture()
          .addListener(_ -> {
            if (clock.readMicros() < endUs) {
              counts.addResponse(0);
              bootstrap
                  .config()
                  .group()
                  .schedule(this::openConnection, RECONNECT_DELAY_US, TimeUnit.MICROSECONDS);
            }
          });
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<HttpObject> {
      private int status;

      @Override
      public void channelActive(ChannelHandlerContext context) {
        sendRequest(context);
      }

      @Override
      protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpResponse response) {
          status = response.status().code();
        }
        if (part instanceof LastHttpContent && clock.readMicros() <= endUs) {
          counts.addResponse(status);
          writeCount += status / 100 == 2 ? 1 : 0;
          sendRequest(context);
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
      }

      private void sendRequest(ChannelHandlerContext context) {
        context
            .writeAndFlush(Unpooled.wrappedBuffer(requests.get(writeCount % 2)))
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      }
    }
  }

  private byte[] encodeRequest(URI server, String name, int revision) {
    boolean secret = flood.kind() == TraceEvent.FloodKind.SECRETS;
    Object body =
        secret
            ? new SecretRequest(
                JobDefinitions.generateText(
                    new SplittableRandom(name.hashCode() * 2L + revision), SECRET_BYTES))
            : JobDefinitions.defineJob(
                TraceJob.builder(name, 10, 16).count(0).revision(revision).build());
    String target =
        "/v1/%s/%s?namespace=%s".formatted(secret ? "secrets" : "jobs", name, config.namespace());
    byte[] content = ApiJson.MAPPER.writeValueAsBytes(body);
    String head =
        "PUT %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(target, server.getAuthority(), config.token(), content.length);
    return Bytes.concat(head.getBytes(StandardCharsets.US_ASCII), content);
  }
}
