package dev.tiller.server.http.routing;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.MapMaker;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.state.ClusterState;
import dev.tiller.server.admission.PermitPool;
import dev.tiller.server.admission.RefusedException;
import dev.tiller.server.config.Timeouts;
import dev.tiller.server.http.limits.ConnectionShares;
import dev.tiller.server.http.limits.EventLoopShares;
import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.limits.RequestLimits;
import dev.tiller.server.http.limits.RetainedStates;
import dev.tiller.server.http.messages.Caller;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.messages.StreamedContent;
import dev.tiller.server.http.writes.ServerClock;
import dev.tiller.server.node.ServerNode;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.lang.management.ManagementFactory;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes each request through routing, admission, authentication and its handler to a response. */
public final class Router implements Handler<HttpServerRequest> {
  public static final int MAX_BODY_BYTES = 8 << 20;

  private static final int MAX_CONNECTION_COUNT = 10_000;
  private static final Duration STALE_CONNECTION_TIMEOUT = Duration.ofMinutes(2);
  private static final Splitter PATH_SPLITTER = Splitter.on('/');

  /** Pays for the requests that match no route, or have no valid token. */
  private static final Flow UNIDENTIFIED = new Flow(Flow.NO_NAMESPACE, "");

  private final List<Route> routes;
  private final Function<String, @Nullable Content> findStaticFile;
  private final ServerNode node;
  private final RequestLimits limits;
  private final Authenticator authenticator;
  private final RequestResources resources;
  private final RetainedStates retainedStates;
  private final ConnectionShares<HttpConnection> connections;
  private final Map<Executor, EventLoopShares> sharesByEventLoop = new ConcurrentHashMap<>();

  /** Their unread requests may have waited through a long pause of this server. */
  private final Set<HttpConnection> staleConnections =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** {@code findStaticFile} serves the paths that no route has. */
  public Router(
      List<Route> routes,
      Function<String, @Nullable Content> findStaticFile,
      ServerNode node,
      RequestLimits limits,
      RequestResources resources) {
    this.routes = routes;
    this.findStaticFile = findStaticFile;
    this.node = node;
    this.limits = limits;
    this.authenticator = new Authenticator(node, limits);
    this.resources = resources;
    this.retainedStates = new RetainedStates(node::getLocalState, System::nanoTime);
    this.connections =
        new ConnectionShares<>(
            node.getShares(), getMaxConnectionCount(), Responder::closeConnection);
  }

  public void addConnection(HttpConnection connection) {
    connection.closeHandler(_ -> connections.removeConnection(connection));
    connections.addConnection(connection, UNIDENTIFIED);
  }

  /** Leaves most of the process's open files to the workers, the peers and the log. */
  private static int getMaxConnectionCount() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return Math.clamp(system.getMaxFileDescriptorCount() / 4, 1, MAX_CONNECTION_COUNT);
  }

  @Override
  public void handle(HttpServerRequest request) {
    var call = new Call(request);
    call.runStep(call::selectRoute);
    if (request.version() == HttpVersion.HTTP_2) {
      Responder.mergeFlushes(request);
      call.shutDownStaleConnection();
    }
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
    private final ScheduledExecutorService channelLoop;
    private final EventLoopShares loopShares;
    private final Thread eventLoopThread = Thread.currentThread();
    private final Executor eventLoop = this::runOnEventLoop;
    private final LongSupplier pausedNanos = resources.pauses.trackRequest();
    private @Nullable RequestBody body;
    private @Nullable Exchange exchange;
    private @Nullable Future<?> bodyTimer;
    private Flow flow = UNIDENTIFIED;
    private ServerClock.Deadline deadline = ServerClock.Deadline.NONE;
    private PermitPool.@Nullable Permit permit;
    private boolean finished;

    Call(HttpServerRequest request) {
      this.request = request;
      this.responder = new Responder(request, resources.unsentResponses, resources.clock);
      this.channelLoop = Responder.getEventLoop(request);
      // Netty runs a task that is scheduled, unlike one that is executed, only after the next poll.
      this.loopShares =
          sharesByEventLoop.computeIfAbsent(
              channelLoop,
              _ ->
                  new EventLoopShares(
                      node.getShares(),
                      task -> {
                        var _ = channelLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
                      }));
    }

    void runStep(Runnable step) {
      try {
        step.run();
      } catch (RuntimeException failure) {
        sendProblem(failure);
      }
    }

    /** Runs {@code step} in the turn of this request's flow. */
    private void scheduleStep(Runnable step) {
      loopShares.executeTask(flow, () -> runStep(step));
    }

    /** The requests behind this one, also in the client's buffers, cannot be dated. */
    void shutDownStaleConnection() {
      if (pausedNanos.getAsLong() < Timeouts.MAX_COMMAND_DELAY_NANOS) {
        return;
      }
      if (request.version() != HttpVersion.HTTP_2 && !request.response().headWritten()) {
        request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
      }
      if (staleConnections.add(request.connection())) {
        request.connection().shutdown(STALE_CONNECTION_TIMEOUT);
      }
    }

    void selectRoute() {
      if (staleConnections.contains(request.connection())) {
        throw ProblemException.createPaused();
      }
      String path = request.path() == null ? "" : request.path();
      // HAProxy checks a server's health with OPTIONS by default.
      boolean isHealthCheck =
          HttpMethod.OPTIONS.equals(request.method()) && path.startsWith("/health/");
      String method = responder.isHead() || isHealthCheck ? "GET" : request.method().name();
      List<String> segments = decodePath(path);
      List<String> allowedMethods = new ArrayList<>();
      for (Route route : routes) {
        String pathVariable = route.matchPath(segments);
        if (pathVariable != null && route.method.equals(method)) {
          authenticateRequest(route, pathVariable);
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
      permit = resources.exemptRequests.takePermit(flow, 1);
      scheduleStep(() -> sendContent(file, /* refusable= */ true));
    }

    private void authenticateRequest(Route route, String pathVariable) {
      if (route.role == null) {
        flow = new Flow(Flow.NO_NAMESPACE, route.path);
        admitRequest(route, pathVariable, Caller.ANONYMOUS);
        return;
      }
      CompletableFuture<Caller> authenticated =
          authenticator.authenticateRequest(request.getHeader(HttpHeaders.AUTHORIZATION), route);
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
                runStep(() -> {
                  String requested =
                      QueryParameters.parseQuery(request).get(NamespaceScope.PARAMETER.name());
                  flow = NamespaceScope.selectFlow(node.getLocalState(), caller.token(), requested);
                  connections.setFlow(request.connection(), flow);
                  admitRequest(route, pathVariable, caller);
                });
              },
              // Unscheduled, because a body that arrives before it has a handler is lost.
              authenticated.isDone() ? Runnable::run : channelLoop);
    }

    private void admitRequest(Route route, String pathVariable, Caller caller) {
      if (route.isWrite()) {
        deadline = resources.clock.parseDeadline(request.headers());
      }
      boolean exempt = route.role == null || route.monitoring;
      permit = (exempt ? resources.exemptRequests : resources.requests).takePermit(flow, 1);
      var newBody = new RequestBody(resources, flow);
      body = newBody;
      receiveBody(
          route,
          newBody,
          () -> scheduleStep(() -> invokeHandler(route, pathVariable, caller, newBody)));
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
        cancelBodyTimer();
        request.exceptionHandler(null);
        if (target.isEmpty() && request.headers().contains(HttpHeaders.EXPECT)) {
          // A client that gets 101 in place of 100 begins HTTP/2 without sending its body.
          sendProblem(
              new ProblemException(
                  400,
                  "the body that Expect announced is missing; do not combine Expect with Upgrade"));
        } else if (!finished) {
          runStep(next);
        }
      });
      request.exceptionHandler(
          _ -> sendProblem(new ProblemException(400, "the body is incomplete")));
      long timeoutMillis = limits.bodyTimeout().toMillis();
      bodyTimer =
          channelLoop.schedule(
              () ->
                  sendProblem(
                      new ProblemException(
                          408, "the body did not arrive within " + timeoutMillis + " ms")),
              timeoutMillis,
              TimeUnit.MILLISECONDS);
      request.resume();
    }

    private void invokeHandler(
        Route route, String pathVariable, Caller caller, RequestBody content) {
      var started =
          new Exchange(
              route,
              pathVariable,
              request,
              caller,
              flow,
              content,
              node,
              eventLoop,
              resources,
              pausedNanos,
              deadline);
      exchange = started;
      var _ =
          started
              .runHandler()
              .thenCompose(value -> encodeResult(started, value))
              .whenCompleteAsync(
                  (encoded, failure) -> {
                    if (failure != null) {
                      if (started.isKeyRefused()) {
                        request.response().putHeader(ApiHeaders.FINAL_REFUSAL, "true");
                      }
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
      ReadLane.Permit readPermit = source.getPermit();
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
      } else if (readPermit == null) {
        return CompletableFuture.completedFuture(streamed.encodeWhole());
      }
      ClusterState state = source.getPermitState();
      return CompletableFuture.supplyAsync(
          () -> streamContent(streamed, state, readPermit), readPermit);
    }

    /** Runs on a thread of {@code readPermit}. */
    private Content streamContent(
        StreamedContent streamed, ClusterState state, ReadLane.Permit readPermit) {
      // HTTP/1.0 has no chunks, so only a length tells the client that a body was cut off.
      Long contentLength = request.version() == HttpVersion.HTTP_1_0 ? streamed.countBytes() : null;
      Function<Buffer, CompletableFuture<?>> chunkWriter =
          chunk ->
              CompletableFuture.completedFuture(chunk)
                  .thenComposeAsync(
                      _ -> responder.sendChunk(streamed.mediaType(), contentLength, chunk),
                      eventLoop);
      try (var retention = retainedStates.retainState(state)) {
        return ResponseStream.writeFullChunks(
            streamed, chunkWriter, readPermit, limits.bodyTimeout(), retention);
      }
    }

    private void sendProblem(Throwable failure) {
      if (!finished) {
        boolean admitted = permit != null;
        finishCall();
        if (admitted) {
          responder.sendProblem(flow, failure);
        } else {
          scheduleProblem(failure);
        }
      }
      if (ProblemException.isFileFailure(failure)) {
        // The next start finds the damaged file, and recovers from the peers.
        node.failServer("a request cannot read the snapshot: " + Throwables.getRootCause(failure));
      }
    }

    /** A client that repeats an invalid request waits for its turn too. */
    private void scheduleProblem(Throwable failure) {
      try {
        PermitPool.Permit queued = resources.exemptRequests.takePermit(flow, 1);
        loopShares.executeTask(
            flow,
            () -> {
              queued.release();
              responder.sendProblem(flow, failure);
            });
      } catch (RefusedException refusal) {
        responder.sendProblem(flow, refusal);
      }
    }

    private void sendContent(Content content, boolean refusable) {
      if (!finished) {
        finishCall();
        if (node.prefersOtherServers() && !request.response().headWritten()) {
          request.response().putHeader(ApiHeaders.PREFER_OTHER, "true");
        }
        responder.sendContent(flow, 200, content, refusable);
      }
    }

    private void finishCall() {
      finished = true;
      cancelBodyTimer();
      // A pipelined request is read only after this response.
      if (request.version() != HttpVersion.HTTP_2) {
        shutDownStaleConnection();
      }
      if (body != null) {
        body.release();
      }
      if (exchange != null) {
        exchange.releasePermit();
        // The request keeps this call reachable until its response is written.
        exchange = null;
      }
      if (permit != null) {
        permit.release();
      }
    }

    private void cancelBodyTimer() {
      if (bodyTimer != null) {
        bodyTimer.cancel(false);
      }
    }

    private void runOnEventLoop(Runnable task) {
      if (Thread.currentThread().equals(eventLoopThread)) {
        loopShares.executeTask(flow, task);
      } else {
        channelLoop.execute(() -> loopShares.executeTask(flow, task));
      }
    }
  }
}
