package dev.tiller.bench.replay;

import static dev.tiller.bench.history.JobHistory.NO_CONDITION;
import static dev.tiller.bench.trace.TraceEvent.Phase.MEASURE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.history.History;
import dev.tiller.bench.history.RequestRecord;
import dev.tiller.bench.trace.Trace;
import dev.tiller.bench.trace.TraceEvent;
import dev.tiller.bench.trace.TraceJob;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.json.ApiJson;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RequestRouterTest {
  private static final String PROBE = "probe";

  private final CompletableFuture<Boolean> probeReceived = new CompletableFuture<>();
  private final CompletableFuture<Boolean> responsesEnabled = new CompletableFuture<>();
  private final CopyOnWriteArrayList<Integer> receivedCounts = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(30)
  void fullWindowDelaysNoOtherSenderAndKeepsTheOrder(boolean serial) throws Exception {
    var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var config = ClientConfig.of("http://127.0.0.1:" + startServer(group), "token", null);
    var clock = new RunClock();
    var probe =
        new TraceEvent.Submit(0, MEASURE, TraceJob.builder(PROBE, 1, 1).condition(PROBE).build());
    List<Integer> expectedCounts = IntStream.range(1, 21).boxed().toList();
    List<RequestRecord> changes =
        expectedCounts.stream()
            .map(count ->
                new RequestRecord(count, new TraceEvent.Scale(0, MEASURE, "web", count), 0))
            .toList();
    try (var router =
        new RequestRouter(
            Trace.of(List.of(probe)),
            new RequestSender(config, 1, 1, serial, clock),
            (_, windowSize) -> new RequestSender(config, 1, windowSize, serial, clock))) {
      for (RequestRecord change : changes.subList(0, 10)) {
        router.submitRequest(change, NO_CONDITION);
      }
      router.submitRequest(new RequestRecord(0, probe, 0), PROBE);

      assertThat(probeReceived.get()).isTrue();
      assertThat(changes).filteredOn(change -> change.sendUs != History.NEVER).hasSize(1);

      responsesEnabled.complete(true);
      for (RequestRecord change : changes.subList(10, 20)) {
        router.submitRequest(change, NO_CONDITION);
      }
      router.awaitResponses();

      assertThat(changes).allMatch(RequestRecord::isAcknowledged);
      assertThat(receivedCounts).isEqualTo(expectedCounts);
    } finally {
      var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  /** Returns the port. */
  private int startServer(EventLoopGroup group) throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    socket
                        .pipeline()
                        .addLast(Http2FrameCodecBuilder.forServer().build(), new Responder());
                  }
                })
            .bind("127.0.0.1", 0)
            .sync()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Answers each request that has a body with 404, once responses are enabled. */
  private final class Responder extends SimpleChannelInboundHandler<Http2DataFrame> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2DataFrame frame) {
      JsonNode body = ApiJson.MAPPER.readTree(frame.content().toString(UTF_8));
      if (body.has("resources")) {
        probeReceived.complete(true);
      } else {
        // The client may hedge a request.
        receivedCounts.addIfAbsent(body.get("count").asInt());
      }
      Http2FrameStream stream = frame.stream();
      var response = new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("404"), true);
      var _ =
          responsesEnabled.thenRun(() -> {
            var _ = context.writeAndFlush(response.stream(stream));
          });
    }
  }
}
