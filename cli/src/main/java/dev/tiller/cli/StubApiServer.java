package dev.tiller.cli;

import static java.util.Map.entry;

import com.google.common.base.CaseFormat;
import com.google.common.primitives.Primitives;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.EventPage;
import dev.tiller.client.model.JobChange;
import dev.tiller.client.model.JobDetail;
import dev.tiller.client.model.JobPlan;
import dev.tiller.client.model.JobRevision;
import dev.tiller.client.model.JobSummary;
import dev.tiller.client.model.OwnedJob;
import dev.tiller.client.model.ReleaseChangeInfo;
import dev.tiller.client.model.ReleaseStart;
import dev.tiller.client.model.ReleaseStatus;
import dev.tiller.client.model.ReleaseSummary;
import dev.tiller.client.model.TaskInfo;
import dev.tiller.client.model.WorkerDetail;
import dev.tiller.client.model.WorkerSummary;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import java.lang.reflect.RecordComponent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JavaType;

/** Answers the requests of {@link StartupTraining} with sample values, on a loopback port. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write fails the training's command.
final class StubApiServer implements AutoCloseable {
  /** The first pattern that matches a request's method and path selects the response. */
  private static final List<Map.Entry<String, Object>> RESPONSES =
      List.of(
          entry("GET /v1/cluster", createSample(ClusterStatus.class)),
          entry("GET /v1/events", createSample(EventPage.class)),
          entry("GET /v1/jobs", createPage(JobSummary.class)),
          entry("GET .*/versions", createPage(JobRevision.class)),
          entry("GET .*/tasks", createPage(TaskInfo.class)),
          entry("GET /v1/jobs/.*", createSample(JobDetail.class)),
          entry("GET /v1/tasks/.*", createSample(TaskInfo.class)),
          entry("GET /v1/workers", createPage(WorkerSummary.class)),
          entry("GET /v1/workers/.*", createSample(WorkerDetail.class)),
          entry("GET /v1/releases", createPage(ReleaseSummary.class)),
          entry("GET /v1/releases/.*/jobs", createPage(OwnedJob.class)),
          entry("GET /v1/releases/.*/changes", createPage(ReleaseChangeInfo.class)),
          entry("GET /v1/releases/.*", createSample(ReleaseSummary.class)),
          entry("POST .*/upload", Map.of("results", List.of(Map.of("action", "create")))),
          entry("POST .*/apply", createSample(ReleaseStart.class)),
          entry("POST .*/plan", createSample(JobPlan.class)),
          entry(".*", createSample(JobChange.class)));

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  private final Channel listener =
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
          .bind(InetAddress.getLoopbackAddress(), 0)
          .syncUninterruptibly()
          .channel();

  String getUrl() {
    return "http://localhost:" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static Object createPage(Class<?> itemType) {
    return Map.of("total", 1, "items", List.of(createSample(itemType)));
  }

  private static Object createSample(Class<?> type) {
    return createSample(ApiJson.MAPPER.constructType(type));
  }

  private static Object createSample(JavaType type) {
    Class<?> rawType = Primitives.wrap(type.getRawClass());
    if (type.isRecordType()) {
      Map<String, Object> fields = new HashMap<>();
      for (RecordComponent component : rawType.getRecordComponents()) {
        fields.put(
            CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName()),
            createSample(ApiJson.MAPPER.constructType(component.getGenericType())));
      }
      return fields;
    } else if (type.isCollectionLikeType()) {
      return List.of(createSample(type.getContentType()));
    } else if (type.isMapLikeType()) {
      return Map.of("key", createSample(type.getContentType()));
    } else if (rawType == ReleaseStatus.class) {
      // An apply would wait for a running release.
      return ReleaseStatus.SUCCEEDED;
    } else if (type.isEnumType()) {
      return rawType.getEnumConstants()[0];
    } else if (rawType == Instant.class) {
      return Instant.EPOCH;
    } else if (rawType == Boolean.class) {
      return true;
    }
    return rawType == String.class ? "1" : 1;
  }

  private static final class Responder extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2HeadersFrame request) {
        String path = request.headers().path().toString().replaceFirst("\\?.*", "");
        String requestLine = request.headers().method() + " " + path;
        Object response =
            RESPONSES.stream()
                .filter(candidate -> requestLine.matches(candidate.getKey()))
                .findFirst()
                .orElseThrow()
                .getValue();
        context.write(
            new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("200"))
                .stream(request.stream()));
        context.writeAndFlush(
            new DefaultHttp2DataFrame(
                    Unpooled.wrappedBuffer(ApiJson.MAPPER.writeValueAsBytes(response)), true)
                .stream(request.stream()));
      }
    }
  }
}
