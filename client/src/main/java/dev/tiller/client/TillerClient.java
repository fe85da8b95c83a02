package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.model.Page;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of a cluster. It spreads requests over all servers, and retries and hedges
 * them under one idempotency key, so a write applies at most once. The changes of one job take
 * effect in the order of their submission, although each is sent without waiting for the previous.
 *
 * {@snippet :
 * try (var client = new TillerClient(ClientConfig.of(addresses, token, caFile))) {
 *   JobChange change = client.execute(Api.scaleJob("route-planner", 5));
 * }
 * }
 */
public final class TillerClient implements AutoCloseable {
  static final String CLOSED_MESSAGE = "the client is closed";

  private static final Duration LARGE_PAGE_TIME = Duration.ofSeconds(5);

  /** Larger replies are decoded on the common pool, so that they delay no other reply. */
  private static final int MAX_INLINE_DECODE_BYTES = 32 << 10;

  private final EventLoopGroup group;
  private final EventLoop eventLoop;
  private final Dispatcher dispatcher;
  private final @Nullable String namespace;
  private final String keyPrefix = UUID.randomUUID() + "-";
  private final AtomicLong keyCounter = new AtomicLong();
  private boolean tickScheduled;

  /** Connects to each server when it is first used. */
  public TillerClient(ClientConfig config) {
    namespace = config.namespace();
    SslContext sslContext =
        config.servers().stream().anyMatch(TillerClient::usesTls)
            ? createSslContext(config.caFile())
            : null;
    group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("tiller-client", true), NioIoHandler.newFactory());
    eventLoop = group.next();
    List<ServerRoute> routes = new ArrayList<>();
    for (URI server : config.servers()) {
      routes.add(
          new ServerRoute(
              server.toString(),
              new Http2Transport(
                  eventLoop, server, usesTls(server) ? sslContext : null, config.token())));
    }
    long originNanos = System.nanoTime();
    dispatcher =
        new Dispatcher(
            routes,
            config.timeout(),
            config.minHedgeDelay(),
            () -> System.nanoTime() - originNanos,
            new SplittableRandom(keyPrefix.hashCode()));
  }

  /**
   * Sends {@code request}. The future fails with a {@link CompletionException} that wraps a {@link
   * TillerException}. Its callbacks run on the client's I/O thread, and must not block.
   */
  public <T> CompletableFuture<T> executeAsync(ApiRequest<T> request) {
    String idempotencyKey =
        request.write && request.getIdempotencyKey() == null
            ? keyPrefix + keyCounter.incrementAndGet()
            : request.getIdempotencyKey();
    var result = new CompletableFuture<HttpReply>();
    try {
      eventLoop.execute(
          () -> startCall(request.withDefaultNamespace(namespace), idempotencyKey, result));
    } catch (RejectedExecutionException _) {
      result.completeExceptionally(new TillerException(CLOSED_MESSAGE, null, false));
    }
    return result.thenCompose(reply -> decodeReply(request, reply));
  }

  /** Sends {@code request} and waits for its result, or throws {@link TillerException}. */
  public <T> T execute(ApiRequest<T> request) {
    return awaitResult(executeAsync(request));
  }

  /** Reads every page of a list. Each page is a separate linearizable read. */
  public <T> List<T> listAll(ApiRequest<Page<T>> request) {
    List<CompletableFuture<Page<T>>> pages = new ArrayList<>();
    forEachPage(
        request,
        reply ->
            EncodedPages.splitItems(
                reply.body(),
                items ->
                    pages.add(
                        decodeReply(
                            request,
                            new HttpReply(
                                reply.status(), reply.headers(), EncodedPages.wrapItems(items))))));
    return pages.stream().flatMap(page -> awaitResult(page).items().stream()).toList();
  }

  /**
   * Like {@link #listAll}, but passes the items to {@code output} as the successive parts of one
   * JSON array, without decoding them.
   */
  public <T> void copyAll(ApiRequest<Page<T>> request, Consumer<byte[]> output) {
    var started = new AtomicBoolean();
    forEachPage(
        request,
        reply ->
            EncodedPages.splitItems(
                reply.body(),
                items -> {
                  output.accept(new byte[] {(byte) (started.getAndSet(true) ? ',' : '[')});
                  output.accept(items);
                }));
    output.accept((started.get() ? "]" : "[]").getBytes(UTF_8));
  }

  public ClientStatistics getStatistics() {
    return dispatcher.getStatistics();
  }

  /** Fails the requests in flight and closes the connections, without waiting. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The event loop is a daemon thread.
  public void close() {
    if (!group.isShuttingDown()) {
      eventLoop.execute(dispatcher::close);
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  /** Requests each page before it passes the previous one to {@code action}. */
  private void forEachPage(ApiRequest<?> request, Consumer<HttpReply> action) {
    CompletableFuture<HttpReply> next = requestPage(request, null);
    while (next != null) {
      HttpReply reply = awaitResult(next);
      String pageToken = EncodedPages.findNextPageToken(reply.body());
      next = pageToken == null ? null : requestPage(request, pageToken);
      action.accept(reply);
    }
  }

  private CompletableFuture<HttpReply> requestPage(
      ApiRequest<?> request, @Nullable String pageToken) {
    // Each page visits the whole list, so a long list continues in large pages.
    ApiRequest<?> page =
        pageToken == null
            ? request.withPage(Api.MAX_BUFFERED_PAGE_SIZE, null)
            : request.withPage(Api.MAX_PAGE_SIZE, pageToken).withServerTime(LARGE_PAGE_TIME);
    return executeAsync(page.withoutDecoder());
  }

  private static <T> CompletableFuture<T> decodeReply(ApiRequest<T> request, HttpReply reply) {
    return reply.body().length <= MAX_INLINE_DECODE_BYTES
        ? CompletableFuture.completedFuture(request.decoder.apply(reply))
        : CompletableFuture.supplyAsync(() -> request.decoder.apply(reply));
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
  }

  private void startCall(
      ApiRequest<?> request, @Nullable String idempotencyKey, CompletableFuture<HttpReply> result) {
    dispatcher.start(request, idempotencyKey, result);
    scheduleTick();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      eventLoop.schedule(
          () -> {
            tickScheduled = false;
            if (dispatcher.getActiveCallCount() > 0) {
              scheduleTick();
            }
            dispatcher.handleTimers();
          },
          dispatcher.getTickNanos(),
          TimeUnit.NANOSECONDS);
    }
  }

  private static boolean usesTls(URI server) {
    return server.getScheme().equals("https");
  }

  static SslContext createSslContext(@Nullable Path caFile) {
    try {
      return SslContextBuilder.forClient()
          // BoringSSL, if netty-tcnative is on the class path. The JDK's ciphers need C2 to be
          // fast.
          .sslProvider(SslContext.defaultClientProvider())
          .trustManager(caFile == null ? null : caFile.toFile())
          .endpointIdentificationAlgorithm("HTTPS")
          .applicationProtocolConfig(
              new ApplicationProtocolConfig(
                  ApplicationProtocolConfig.Protocol.ALPN,
                  ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                  ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                  ApplicationProtocolNames.HTTP_2))
          .build();
    } catch (SSLException failure) {
      throw new IllegalArgumentException("cannot set up TLS with caFile=" + caFile, failure);
    }
  }
}
