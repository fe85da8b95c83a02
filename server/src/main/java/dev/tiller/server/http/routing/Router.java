package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.tiller.client.Api;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.Problem;
import dev.tiller.server.replica.ServerNode;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each request through routing, admission, authentication and its handler to a response. */
public final class Router implements Handler<HttpServerRequest> {
  public static final int MAX_BODY_BYTES = 8 << 20;

  /** A larger body is parsed off the event loop. */
  private static final int MAX_INLINE_BODY_BYTES = 16 << 10;

  private static final Logger logger = LoggerFactory.getLogger(Router.class);
  private static final Splitter PATH_SPLITTER = Splitter.on('/');

  private final List<Route> routes;
  private final Function<String, @Nullable Content> findStaticFile;
  private final ServerNode node;
  private final RequestLimits limits;
  private final Authenticator authenticator;
  private final RequestExecutors executors;
  private final AtomicInteger requestsInFlight = new AtomicInteger();
  private final AtomicLong bufferedBytes = new AtomicLong();

  /** {@code findStaticFile} serves the paths that no route has. */
  public Router(
      List<Route> routes,
      Function<String, @Nullable Content> findStaticFile,
      ServerNode node,
      RequestLimits limits,
      RequestExecutors executors) {
    this.routes = routes;
    this.findStaticFile = findStaticFile;
    this.node = node;
    this.limits = limits;
    this.authenticator = new Authenticator(node, limits);
    this.executors = executors;
  }

  @Override
  public void handle(HttpServerRequest request) {
    var call = new Call(request);
    call.runStep(call::selectRoute);
  }

  /** Returns a {@link Content} or a {@link StreamedContent}. */
  private static Object encodeResult(Object result) {
    return switch (result) {
      case Content _, StreamedContent _ -> result;
      case Page<?> page when page.items().size() > Api.MAX_BUFFERED_PAGE_SIZE ->
          new StreamedContent(Content.JSON, output -> ApiJson.MAPPER.writeValue(output, page));
      default -> new Content(Content.JSON, ApiJson.MAPPER.writeValueAsBytes(result));
    };
  }

  private static List<String> decodePath(String path) {
    List<String> segments = new ArrayList<>();
    for (String segment : PATH_SPLITTER.split(path.startsWith("/") ? path.substring(1) : path)) {
      try {
        segments.add(URLDecoder.decode(segment.replace("+", "%2B"), UTF_8));
      } catch (IllegalArgumentException _) {
        throw new ProblemException(
            400, "the path has a malformed escape in " + quoteValue(segment));
      }
    }
    return segments;
  }

  /** One request. Its fields are confined to the connection's event loop. */
  private final class Call {
    private final HttpServerRequest request;
    private final Context context = Vertx.currentContext();
    private final Thread eventLoopThread = Thread.currentThread();
    private final Executor eventLoop = this::runOnEventLoop;
    private @Nullable Buffer body = Buffer.buffer(0);
    private int bodyLength;
    private long bodyTimerId = -1;
    private boolean admitted;
    private boolean finished;

    Call(HttpServerRequest request) {
      this.request = request;
    }

    void runStep(Runnable step) {
      try {
        step.run();
      } catch (RuntimeException failure) {
        sendProblem(failure);
      }
    }

    void selectRoute() {
      String path = request.path() == null ? "" : request.path();
      String method = isHead() ? "GET" : request.method().name();
      List<String> segments = decodePath(path);
      List<String> allowedMethods = new ArrayList<>();
      for (Route route : routes) {
        String pathVariable = route.matchPath(segments);
        if (pathVariable != null && route.method.equals(method)) {
          admitRequest(route, pathVariable);
          return;
        } else if (pathVariable != null) {
          allowedMethods.add(route.method);
        }
      }
      if (!allowedMethods.isEmpty()) {
        request.response().putHeader(HttpHeaders.ALLOW, String.join(", ", allowedMethods));
        throw new ProblemException(405, "this path takes " + String.join(" or ", allowedMethods));
      }
      Content file = method.equals("GET") ? findStaticFile.apply(path) : null;
      if (file == null) {
        throw new ProblemException(
            404, "no endpoint has the path %s; see /openapi.json".formatted(quoteValue(path)));
      }
      sendContent(200, file);
    }

    private void admitRequest(Route route, String pathVariable) {
      if (route.role == null) {
        invokeHandler(route, pathVariable, "");
        return;
      }
      admitted = true;
      if (requestsInFlight.incrementAndGet() > limits.requestsInFlight()) {
        throw new ProblemException(
            429, "the server has %d requests in flight".formatted(limits.requestsInFlight()));
      }
      CompletableFuture<String> tokenHash =
          authenticator.authenticateRequest(
              request.getHeader(HttpHeaders.AUTHORIZATION), route.role);
      if (!tokenHash.isDone()) {
        request.pause();
      }
      var _ =
          tokenHash.whenCompleteAsync(
              (hash, failure) -> {
                if (failure == null) {
                  runStep(() -> receiveBody(route, () -> invokeHandler(route, pathVariable, hash)));
                } else {
                  sendProblem(failure);
                }
              },
              eventLoop);
    }

    private void receiveBody(Route route, Runnable next) {
      if (route.method.equals("GET")) {
        request.resume();
        next.run();
        return;
      }
      request.handler(chunk -> runStep(() -> appendChunk(chunk)));
      request.endHandler(_ -> {
        context.owner().cancelTimer(bodyTimerId);
        request.exceptionHandler(null);
        if (!finished) {
          runStep(next);
        }
      });
      request.exceptionHandler(
          _ -> sendProblem(new ProblemException(400, "the body is incomplete")));
      bodyTimerId =
          context
              .owner()
              .setTimer(
                  limits.bodyTimeout().toMillis(),
                  _ ->
                      sendProblem(
                          new ProblemException(
                              408,
                              "the body did not arrive within %d ms"
                                  .formatted(limits.bodyTimeout().toMillis()))));
      request.resume();
    }

    private void appendChunk(Buffer chunk) {
      if (finished || body == null) {
        return;
      }
      bodyLength += chunk.length();
      long totalBytes = bufferedBytes.addAndGet(chunk.length());
      if (bodyLength > MAX_BODY_BYTES) {
        throw new ProblemException(413, "the body exceeds %d bytes".formatted(MAX_BODY_BYTES));
      }
      if (totalBytes > limits.bufferedBytes()) {
        throw new ProblemException(
            429,
            "the bodies of the requests in flight exceed %d bytes"
                .formatted(limits.bufferedBytes()));
      }
      body.appendBuffer(chunk);
    }

    private void invokeHandler(Route route, String pathVariable, String tokenHash) {
      byte[] content = body == null ? new byte[0] : body.getBytes();
      body = null;
      var exchange =
          new Exchange(
              route, pathVariable, request, tokenHash, content, node, eventLoop, executors.scans());
      CompletableFuture<Object> response =
          content.length <= MAX_INLINE_BODY_BYTES
              ? createResponse(route, exchange)
              : CompletableFuture.completedFuture(exchange)
                  .thenComposeAsync(_ -> createResponse(route, exchange), executors.largeBodies());
      var _ =
          response.whenCompleteAsync(
              (result, failure) -> {
                if (failure != null) {
                  sendProblem(failure);
                } else if (result instanceof StreamedContent streamed) {
                  runStep(() -> sendStream(streamed));
                } else {
                  sendContent(200, (Content) result);
                }
              },
              eventLoop);
    }

    private CompletableFuture<Object> createResponse(Route route, Exchange exchange) {
      CompletableFuture<?> result = route.handler.apply(exchange);
      // If a scan has already completed, a synchronous stage would run on this event loop.
      return exchange.isScan()
          ? result.thenApplyAsync(Router::encodeResult, executors.scans())
          : result.thenApply(Router::encodeResult);
    }

    private boolean isHead() {
      return HttpMethod.HEAD.equals(request.method());
    }

    private void sendStream(StreamedContent content) {
      if (isHead()) {
        sendContent(200, new Content(content.mediaType(), new byte[0]));
        return;
      }
      HttpServerResponse response = request.response();
      CompletableFuture<?> written =
          CompletableFuture.runAsync(
              () -> ResponseStream.writeBody(content, response, eventLoop, limits.bodyTimeout()),
              executors.streams());
      // The first chunk is written on this event loop, and so after these headers.
      setHeaders(200, content.mediaType()).setChunked(true);
      var _ =
          written.whenCompleteAsync(
              (_, failure) -> {
                finishCall();
                if (failure == null) {
                  response.end();
                } else {
                  // Ending the body would make its first part look complete.
                  logger.info(
                      "the response to {} is incomplete: {}", request.path(), failure.toString());
                  response.reset();
                }
              },
              eventLoop);
    }

    private void sendProblem(Throwable failure) {
      if (finished) {
        return;
      }
      Problem problem = ProblemException.describeFailure(failure);
      if (problem.status() == 401) {
        request.response().putHeader("www-authenticate", "Bearer");
      } else if (problem.status() == 429 || problem.status() == 503) {
        request.response().putHeader("retry-after", "1");
      }
      if (!request.isEnded()) {
        request.resume();
      }
      sendContent(
          problem.status(),
          new Content(Content.PROBLEM_JSON, ApiJson.MAPPER.writeValueAsBytes(problem)));
    }

    private void sendContent(int status, Content content) {
      if (finished) {
        return;
      }
      finishCall();
      HttpServerResponse response = request.response();
      if (!response.closed()) {
        content.headers().forEach(setHeaders(status, content.mediaType())::putHeader);
        if (isHead()) {
          // Over HTTP/2, Vert.x would send the body.
          response.end();
        } else {
          response.end(Buffer.buffer(content.body()));
        }
      }
    }

    private HttpServerResponse setHeaders(int status, String mediaType) {
      return request
          .response()
          .setStatusCode(status)
          .putHeader(HttpHeaders.CONTENT_TYPE, mediaType)
          .putHeader("x-content-type-options", "nosniff");
    }

    private void finishCall() {
      finished = true;
      body = null;
      if (bodyTimerId >= 0) {
        context.owner().cancelTimer(bodyTimerId);
        bufferedBytes.addAndGet(-bodyLength);
      }
      if (admitted) {
        requestsInFlight.decrementAndGet();
      }
    }

    private void runOnEventLoop(Runnable task) {
      if (Thread.currentThread().equals(eventLoopThread)) {
        task.run();
      } else {
        context.runOnContext(_ -> task.run());
      }
    }
  }
}
