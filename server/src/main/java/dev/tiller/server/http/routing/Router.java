package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.tiller.client.json.ApiJson;
import dev.tiller.server.replica.ServerNode;
import io.vertx.core.Context;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes each request through routing, admission, authentication and its handler to a response. */
public final class Router implements Handler<HttpServerRequest> {
  public static final int MAX_BODY_BYTES = 8 << 20;

  private static final Splitter PATH_SPLITTER = Splitter.on('/');

  private final List<Route> routes;
  private final Function<String, @Nullable Content> findStaticFile;
  private final ServerNode node;
  private final RequestLimits limits;
  private final Authenticator authenticator;
  private final RequestExecutors executors;
  private final UnsentResponses unsentResponses;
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
    this.unsentResponses = new UnsentResponses(limits.unsentBytes());
  }

  @Override
  public void handle(HttpServerRequest request) {
    var call = new Call(request);
    call.runStep(call::selectRoute);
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
    private final Responder responder;
    private final Context context = Vertx.currentContext();
    private final Thread eventLoopThread = Thread.currentThread();
    private final Executor eventLoop = this::runOnEventLoop;
    private @Nullable RequestBody body;
    private @Nullable Exchange exchange;
    private long bodyTimerId = -1;
    private boolean admitted;
    private boolean finished;

    Call(HttpServerRequest request) {
      this.request = request;
      this.responder = new Responder(request, unsentResponses);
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
      String method = responder.isHead() ? "GET" : request.method().name();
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
      sendContent(file, /* refusable= */ true);
    }

    private void admitRequest(Route route, String pathVariable) {
      var newBody = new RequestBody(bufferedBytes, limits.bufferedBytes(), route.isWrite());
      body = newBody;
      if (route.role == null) {
        invokeHandler(route, pathVariable, Caller.ANONYMOUS, newBody);
        return;
      }
      admitted = !route.monitoring;
      if (admitted && requestsInFlight.incrementAndGet() > limits.requestsInFlight()) {
        throw new ProblemException(
            429, "the server has %d requests in flight".formatted(limits.requestsInFlight()));
      }
      CompletableFuture<Caller> authenticated =
          authenticator.authenticateRequest(
              request.getHeader(HttpHeaders.AUTHORIZATION), route.role);
      if (!authenticated.isDone()) {
        request.pause();
      }
      var _ =
          authenticated.whenCompleteAsync(
              (caller, failure) -> {
                if (failure != null) {
                  sendProblem(failure);
                  return;
                }
                Runnable next = () -> invokeHandler(route, pathVariable, caller, newBody);
                runStep(() -> receiveBody(route, newBody, next));
              },
              eventLoop);
    }

    private void receiveBody(Route route, RequestBody target, Runnable next) {
      if (route.method.equals("GET")) {
        request.resume();
        next.run();
        return;
      }
      request.handler(chunk -> {
        if (!finished) {
          runStep(() -> target.appendChunk(chunk));
        }
      });
      request.endHandler(_ -> {
        context.owner().cancelTimer(bodyTimerId);
        request.exceptionHandler(null);
        if (!finished) {
          runStep(next);
        }
      });
      request.exceptionHandler(
          _ -> sendProblem(new ProblemException(400, "the body is incomplete")));
      long timeoutMillis = limits.bodyTimeout().toMillis();
      bodyTimerId =
          context
              .owner()
              .setTimer(
                  timeoutMillis,
                  _ ->
                      sendProblem(
                          new ProblemException(
                              408, "the body did not arrive within " + timeoutMillis + " ms")));
      request.resume();
    }

    private void invokeHandler(
        Route route, String pathVariable, Caller caller, RequestBody content) {
      var started =
          new Exchange(route, pathVariable, request, caller, content, node, eventLoop, executors);
      exchange = started;
      var _ =
          started
              .runHandler()
              .thenCompose(value -> encodeResult(started, value))
              .whenCompleteAsync(
                  (encoded, failure) -> {
                    if (failure != null) {
                      sendProblem(failure);
                    } else {
                      sendContent(encoded, !route.isWrite() && !route.monitoring);
                    }
                  },
                  eventLoop);
    }

    /** A read that holds a permit is streamed, and the future has the part that is not sent yet. */
    private CompletableFuture<Content> encodeResult(Exchange source, Object result) {
      String entityTag = source.findEntityTag();
      if (entityTag != null) {
        eventLoop.execute(() -> request.response().putHeader(HttpHeaders.ETAG, entityTag));
      }
      ReadLane.Permit permit = source.getPermit();
      if (result instanceof Content content) {
        return CompletableFuture.completedFuture(content);
      }
      StreamedContent streamed =
          result instanceof StreamedContent content
              ? content
              : new StreamedContent(
                  Content.JSON, output -> ApiJson.MAPPER.writeValue(output, result));
      if (responder.isHead()) {
        return CompletableFuture.completedFuture(new Content(streamed.mediaType(), new byte[0]));
      } else if (permit == null) {
        return CompletableFuture.completedFuture(streamed.encodeWhole());
      }
      Function<Buffer, CompletableFuture<?>> chunkWriter =
          chunk ->
              CompletableFuture.completedFuture(chunk)
                  .thenComposeAsync(
                      _ -> responder.sendChunk(streamed.mediaType(), chunk), eventLoop);
      return CompletableFuture.supplyAsync(
          () -> ResponseStream.writeFullChunks(streamed, chunkWriter, permit, limits.bodyTimeout()),
          permit);
    }

    private void sendProblem(Throwable failure) {
      if (!finished) {
        finishCall();
        responder.sendProblem(failure);
      }
    }

    private void sendContent(Content content, boolean refusable) {
      if (!finished) {
        finishCall();
        responder.sendContent(200, content, refusable);
      }
    }

    private void finishCall() {
      finished = true;
      if (bodyTimerId >= 0) {
        context.owner().cancelTimer(bodyTimerId);
      }
      if (body != null) {
        body.release();
      }
      if (exchange != null) {
        exchange.releasePermit();
        // The request keeps this call reachable until its response is written.
        exchange = null;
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
