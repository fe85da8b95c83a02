package dev.tiller.server.http.routing;

import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import dev.tiller.core.fairness.Flow;
import dev.tiller.server.http.limits.UnsentResponses;
import dev.tiller.server.http.messages.Content;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.writes.ServerClock;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the response to one request. Confined to the connection's event loop. */
final class Responder {
  private static final Logger logger = LoggerFactory.getLogger(Responder.class);

  /** A refusal would hold about as much memory as a body of this size. */
  private static final int MAX_UNREFUSABLE_BYTES = 2048;

  /** No 429 is sent sooner after its request, so a client that retries at once cannot spin. */
  private static final long MIN_REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_MERGED_FLUSH_COUNT = 64;

  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final UnsentResponses unsentResponses;
  private final ServerClock clock;
  private final long receivedNanos = System.nanoTime();

  Responder(HttpServerRequest request, UnsentResponses unsentResponses, ServerClock clock) {
    this.clock = clock;
    this.request = request;
    this.response = request.response();
    this.unsentResponses = unsentResponses;
  }

  static ScheduledExecutorService getEventLoop(HttpServerRequest request) {
    return ((HttpServerConnection) request.connection()).channelHandlerContext().executor();
  }

  /** Lets the responses of an HTTP/2 connection that end together share a system call. */
  static void mergeFlushes(HttpServerRequest request) {
    ChannelHandlerContext codec =
        ((HttpServerConnection) request.connection()).channelHandlerContext();
    if (codec.pipeline().get(FlushConsolidationHandler.class) == null) {
      codec
          .pipeline()
          .addBefore(
              codec.name(), null, new FlushConsolidationHandler(MAX_MERGED_FLUSH_COUNT, true));
    }
  }

  boolean isHead() {
    return HttpMethod.HEAD.equals(request.method());
  }

  /** Sends a part of a successful response. {@link #sendContent} sends the last part. */
  CompletableFuture<?> sendChunk(String mediaType, @Nullable Long contentLength, Buffer chunk) {
    if (!response.headWritten() && contentLength != null) {
      setHeaders(200, mediaType).putHeader(HttpHeaders.CONTENT_LENGTH, contentLength.toString());
    } else if (!response.headWritten()) {
      setHeaders(200, mediaType).setChunked(true);
    }
    return response.write(chunk).toCompletionStage().toCompletableFuture();
  }

  /** Sends 429 instead if the response is {@code refusable} and no memory is left for it. */
  void sendContent(Flow flow, int status, Content content, boolean refusable) {
    if (response.closed()) {
      return;
    }
    // Over HTTP/2, Vert.x would send the body of a response to HEAD.
    byte[] body = isHead() ? new byte[0] : content.body();
    UnsentResponses.Reservation reservation =
        unsentResponses.reserveMemory(
            flow,
            body.length,
            refusable && body.length > MAX_UNREFUSABLE_BYTES && !response.headWritten(),
            () -> closeConnection(request.connection()));
    if (reservation == null) {
      sendProblem(
          flow,
          new ProblemException(429, "too many of the token's responses wait for their clients"));
      return;
    }
    if (!response.headWritten()) {
      content.headers().forEach(setHeaders(status, content.mediaType())::putHeader);
    }
    (isHead() ? response.end() : response.end(Buffer.buffer(body)))
        .onComplete(_ -> {
          reservation.release();
          resetUnfinishedStream();
        });
  }

  /** No limit or timer covers a request after its response. RFC 9113, 8.1 allows this reset. */
  private void resetUnfinishedStream() {
    if (request.version() == HttpVersion.HTTP_2 && !request.isEnded()) {
      // The frame that is being handled may end the request. Vert.x then sends no reset.
      getEventLoop(request).execute(() -> response.reset(Http2Error.NO_ERROR.code()));
    }
  }

  void sendProblem(Flow flow, Throwable failure) {
    if (response.headWritten() || response.closed()) {
      logger.debug("the response to {} is incomplete: {}", request.path(), failure.toString());
      // Ending the body would make its first part look complete.
      if (request.version() == HttpVersion.HTTP_2) {
        response.reset();
      } else {
        closeConnection(request.connection());
      }
      return;
    }
    Problem problem = ProblemException.describeFailure(failure);
    if (problem.status() == 401) {
      response.putHeader("www-authenticate", "Bearer");
    } else if (problem.status() == 429 || problem.status() == 503) {
      response.putHeader("retry-after", "1");
    }
    if (!request.isEnded()) {
      request.resume();
    }
    var content = new Content(Content.PROBLEM_JSON, ApiJson.MAPPER.writeValueAsBytes(problem));
    Runnable send = () -> sendContent(flow, problem.status(), content, /* refusable= */ false);
    long delayNanos = receivedNanos + MIN_REFUSAL_DELAY_NANOS - System.nanoTime();
    if (problem.status() == 429 && delayNanos > 0) {
      var _ = getEventLoop(request).schedule(send, delayNanos, TimeUnit.NANOSECONDS);
    } else {
      send.run();
    }
  }

  private HttpServerResponse setHeaders(int status, String mediaType) {
    return response
        .setStatusCode(status)
        .putHeader(HttpHeaders.CONTENT_TYPE, mediaType)
        .putHeader(ApiHeaders.CLOCK, clock.formatReading())
        .putHeader("x-content-type-options", "nosniff");
  }

  /** Thread-safe. Vert.x's own close waits until the client has received what is queued. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  static void closeConnection(HttpConnection connection) {
    ChannelHandlerContext first =
        ((HttpServerConnection) connection).channelHandlerContext().pipeline().firstContext();
    if (first != null) {
      first.executor().execute(first::close);
    }
  }
}
