package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2GoAwayFrame;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection, opened on demand, with a stream for each attempt. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Http2Transport implements Transport {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final int RECEIVE_WINDOW_BYTES = 16 << 20;

  /** Sending a larger body twice costs more than a request for the server's clock. */
  private static final int MAX_UNDATED_BODY_BYTES = 16 << 10;

  /** Netty visits every open stream each time that a connection crosses a water mark. */
  private static final WriteBufferWaterMark WRITE_WATER_MARK =
      new WriteBufferWaterMark(4 << 20, 16 << 20);

  private final EventLoop eventLoop;
  private final URI server;
  private final @Nullable SslContext sslContext;
  private final AsciiString authorization;
  private final AsciiString authority;
  private final Map<Listener, StreamHandler> handlersByListener = new HashMap<>();
  private final ServerClocks clocks = new ServerClocks();
  private @Nullable Connection connection;

  Http2Transport(EventLoop eventLoop, URI server, @Nullable SslContext sslContext, String token) {
    this.eventLoop = eventLoop;
    this.server = server;
    this.sslContext = sslContext;
    this.authorization = AsciiString.of("Bearer " + token);
    this.authority = AsciiString.of(server.getRawAuthority());
  }

  @Override
  public void sendRequest(
      ApiRequest<?> request, @Nullable String idempotencyKey, Listener listener) {
    submitHandler(new StreamHandler(request, idempotencyKey, listener, 0));
  }

  private void submitHandler(StreamHandler handler) {
    if (connection == null || connection.retired) {
      connection = new Connection();
      connection.openConnection();
    }
    Connection current = connection;
    Promise<Channel> ready = current.ready;
    handlersByListener.put(handler.listener, handler);
    ready.addListener(_ -> {
      if (!ready.isSuccess()) {
        handler.failRequest(ready.cause(), false);
      } else if (!handler.finished) {
        current.enqueueRequest(handler);
      }
    });
  }

  @Override
  public boolean isConnected() {
    return connection != null && connection.ready.isSuccess();
  }

  @Override
  public boolean mayHaveSent(Listener listener) {
    StreamHandler handler = handlersByListener.get(listener);
    return handler == null || handler.stream != null;
  }

  @Override
  public void cancelRequest(Listener listener) {
    StreamHandler handler = handlersByListener.get(listener);
    if (handler != null) {
      handler.failRequest(new IOException("the request was cancelled"), handler.stream != null);
      if (handler.stream != null) {
        handler.stream.close();
      }
    }
  }

  @Override
  public void closeConnection() {
    if (connection != null) {
      connection.close(new IOException("the server does not respond"));
    }
  }

  private void openStream(Connection parent, StreamHandler handler) {
    Future<? extends Channel> opened =
        new Http2StreamChannelBootstrap(parent.ready.getNow()).handler(handler).open();
    opened.addListener(_ -> {
      if (!opened.isSuccess()) {
        handler.failRequest(opened.cause(), false);
        parent.releaseStream();
        return;
      }
      Channel stream = opened.getNow();
      handler.stream = stream;
      stream.closeFuture().addListener(_ -> parent.releaseStream());
      handler.asksForClock = needsClockFirst(handler);
      ApiRequest<?> request = handler.asksForClock ? ReadinessProber.PROBE : handler.request;
      byte[] body = request.body;
      Http2Headers headers = createHeaders(request, handler.idempotencyKey, handler.listener);
      handler.sentReadings = headers.get(ApiHeaders.CLOCK);
      stream
          .write(new DefaultHttp2HeadersFrame(headers, body == null))
          .addListener(written -> {
            if (!written.isSuccess()) {
              handler.failRequest(written.cause(), true);
              stream.close();
            }
          });
      if (body != null) {
        stream.write(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body), true));
      }
      stream.flush();
    });
  }

  private boolean needsClockFirst(StreamHandler handler) {
    byte[] body = handler.request.body;
    return handler.request.write
        && handler.resendCount == 0
        && body != null
        && body.length > MAX_UNDATED_BODY_BYTES
        && clocks.formatReadings(System.nanoTime(), handler.listener.getTimeoutMillis()).isEmpty();
  }

  private Http2Headers createHeaders(
      ApiRequest<?> request, @Nullable String idempotencyKey, Listener listener) {
    Http2Headers headers =
        new DefaultHttp2Headers(false)
            .method(request.method)
            .scheme(server.getScheme())
            .authority(authority)
            .path(request.formatTarget());
    headers.add(HttpHeaderNames.AUTHORIZATION, authorization);
    if (request.body != null) {
      headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    }
    if (idempotencyKey != null) {
      headers.add(ApiHeaders.IDEMPOTENCY_KEY, encodeKey(idempotencyKey));
    }
    if (request.write) {
      String readings = clocks.formatReadings(System.nanoTime(), listener.getTimeoutMillis());
      if (!readings.isEmpty()) {
        headers.add(ApiHeaders.CLOCK, readings);
      }
      headers.addLong(ApiHeaders.TIMEOUT, listener.getTimeoutMillis());
    }
    long keyAgeMillis = listener.getKeyAgeMillis();
    if (keyAgeMillis > 0) {
      headers.addLong(ApiHeaders.KEY_AGE, keyAgeMillis);
    }
    String predecessorKey = request.getPredecessorKey();
    if (predecessorKey != null) {
      headers.add(ApiHeaders.PREDECESSOR, encodeKey(predecessorKey));
    }
    return headers;
  }

  /**
   * A header has one byte for each character, so Netty would send "?" for all above U+00FF. A
   * server closes the connection for a control character or a leading space.
   */
  private static String encodeKey(String key) {
    return key.chars().allMatch(character -> character <= 0xff)
            && HttpHeaderValidationUtil.validateValidHeaderValue(key) < 0
        ? key
        : UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString();
  }

  /** Ready once the server's settings arrive, so no request is sent to a server that never ran. */
  private final class Connection extends SimpleChannelInboundHandler<Object> {
    private final Promise<Channel> ready = eventLoop.newPromise();
    private @Nullable Channel channel;
    private boolean retired;

    /** The requests that exceed {@link #maxStreamCount}, which the peer sets. */
    private final ArrayDeque<StreamHandler> queue = new ArrayDeque<>();

    private long maxStreamCount = Long.MAX_VALUE;
    private int streamCount;

    void enqueueRequest(StreamHandler queued) {
      // A probe measures the server, not this queue.
      if (queued.request.equals(ReadinessProber.PROBE)) {
        queue.addFirst(queued);
      } else {
        queue.addLast(queued);
      }
      drainQueue();
    }

    void releaseStream() {
      // The codec counts a stream until after its channel has closed.
      eventLoop.execute(() -> {
        streamCount--;
        drainQueue();
      });
    }

    private void drainQueue() {
      while (!queue.isEmpty() && (retired || streamCount < maxStreamCount)) {
        StreamHandler next = queue.remove();
        if (retired) {
          next.failRequest(new IOException("connection closed"), false);
        } else if (!next.finished) {
          streamCount++;
          openStream(this, next);
        }
      }
    }

    void openConnection() {
      int port = server.getPort() >= 0 ? server.getPort() : sslContext == null ? 80 : 443;
      String host = server.getHost();
      Future<?> timer =
          eventLoop.schedule(
              () ->
                  close(
                      new IOException(
                          "no HTTP/2 handshake within %d ms".formatted(CONNECT_TIMEOUT_MILLIS))),
              CONNECT_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      ready.addListener(_ -> timer.cancel(false));
      if (NetUtil.createInetAddressFromIpAddressString(host) != null) {
        openChannel(host, new InetSocketAddress(host, port));
        return;
      }
      // A name lookup blocks, and would delay the requests to every other server.
      Thread.ofPlatform().name("resolve-" + host).daemon().start(() -> resolveAddress(host, port));
    }

    private void resolveAddress(String host, int port) {
      var address = new InetSocketAddress(host, port);
      try {
        eventLoop.execute(() -> openChannel(host, address));
      } catch (RejectedExecutionException _) {
        // The client was closed meanwhile.
      }
    }

    private void openChannel(String host, InetSocketAddress address) {
      if (retired || address.isUnresolved()) {
        close(new UnknownHostException("cannot resolve host " + host));
        return;
      }
      var connected =
          new Bootstrap()
              .group(eventLoop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.TCP_NODELAY, true)
              // After a close, the kernel must not deliver a write that was held up by a partition.
              .option(ChannelOption.SO_LINGER, 0)
              .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITE_WATER_MARK)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel socket) {
                      if (sslContext != null) {
                        socket
                            .pipeline()
                            .addLast(
                                sslContext.newHandler(socket.alloc(), host, address.getPort()));
                      }
                      socket
                          .pipeline()
                          .addLast(
                              new FlushConsolidationHandler(256, true),
                              Http2FrameCodecBuilder.forClient()
                                  .initialSettings(
                                      Http2Settings.defaultSettings()
                                          .pushEnabled(false)
                                          .initialWindowSize(RECEIVE_WINDOW_BYTES))
                                  .gracefulShutdownTimeoutMillis(0)
                                  .build(),
                              new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
                              Connection.this);
                    }
                  })
              .connect(address);
      channel = connected.channel();
      connected.addListener(result -> {
        if (!result.isSuccess()) {
          close(result.cause());
        }
      });
    }

    void close(Throwable cause) {
      retired = true;
      ready.tryFailure(cause);
      drainQueue();
      if (channel != null) {
        // Bypasses the codec, whose GOAWAY would wait for a server that does not read.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
          first.close();
        }
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.writeAndFlush(new DefaultHttp2WindowUpdateFrame(RECEIVE_WINDOW_BYTES));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object frame) {
      if (frame instanceof Http2SettingsFrame settings) {
        maxStreamCount =
            Objects.requireNonNullElse(settings.settings().maxConcurrentStreams(), maxStreamCount);
        ready.trySuccess(context.channel());
      } else if (frame instanceof Http2GoAwayFrame) {
        retired = true;
      }
      drainQueue();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      close(new IOException("connection closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      close(cause);
    }
  }

  /** Collects one response. */
  private final class StreamHandler extends SimpleChannelInboundHandler<Http2StreamFrame> {
    private final ApiRequest<?> request;
    private final @Nullable String idempotencyKey;
    private final Listener listener;
    private final int resendCount;
    private final List<byte[]> bodyParts = new ArrayList<>(1);
    private @Nullable Channel stream;
    private @Nullable Http2Headers headers;
    private @Nullable CharSequence sentReadings;
    private boolean finished;

    /** Whether the stream carries a probe in place of {@link #request}, which follows it. */
    private boolean asksForClock;

    StreamHandler(
        ApiRequest<?> request,
        @Nullable String idempotencyKey,
        Listener listener,
        int resendCount) {
      this.request = request;
      this.idempotencyKey = idempotencyKey;
      this.resendCount = resendCount;
      this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      boolean last = false;
      if (frame instanceof Http2HeadersFrame headersFrame) {
        headers = headers == null ? headersFrame.headers() : headers;
        clocks.recordReading(headersFrame.headers().get(ApiHeaders.CLOCK), System.nanoTime());
        last = headersFrame.isEndStream();
        if (!last
            && !finished
            && request.decoder.equals(HttpReply.STREAM_DECODER)
            && HttpResponseStatus.OK.codeAsText().contentEquals(headers.status())) {
          streamBody(context, headers);
        }
      } else if (frame instanceof Http2DataFrame dataFrame) {
        bodyParts.add(ByteBufUtil.getBytes(dataFrame.content()));
        last = dataFrame.isEndStream();
      }
      if (last && !finished && headers != null) {
        var reply =
            new HttpReply(
                Integer.parseInt(headers.status().toString()),
                headers,
                ByteBufUtil.getBytes(Unpooled.wrappedBuffer(bodyParts.toArray(byte[][]::new))));
        finished = true;
        handlersByListener.remove(listener, this);
        if (reply.status() >= 400
            && ServerClocks.includesOtherServer(sentReadings, headers.get(ApiHeaders.CLOCK))) {
          listener.onAmbiguousRefusal();
        }
        // Such a refusal has the missing reading. A load balancer may select another server next.
        if (asksForClock
            || (reply.status() == ServerClocks.MISSING_READING_STATUS
                && resendCount < ServerClocks.MAX_CLOCK_COUNT)) {
          submitHandler(new StreamHandler(request, idempotencyKey, listener, resendCount + 1));
        } else {
          listener.onReply(reply);
        }
      }
    }

    private void streamBody(ChannelHandlerContext context, Http2Headers responseHeaders) {
      var body = new StreamedBody(context.channel(), listener.getTimeoutMillis());
      context.pipeline().replace(this, null, body.new Receiver());
      finished = true;
      handlersByListener.remove(listener, this);
      listener.onReply(new HttpReply(200, responseHeaders, new byte[0], body));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!finished) {
        failRequest(new IOException("connection closed before the response"), true);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failRequest(cause, true);
      context.close();
    }

    void failRequest(Throwable cause, boolean sent) {
      if (!finished) {
        finished = true;
        handlersByListener.remove(listener, this);
        eventLoop.execute(() -> listener.onFailure(cause, sent && !asksForClock));
      }
    }
  }
}
