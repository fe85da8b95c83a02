package dev.tiller.server.http.routing;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the response to one request. Confined to the connection's event loop. */
final class Responder {
  private static final Logger logger = LoggerFactory.getLogger(Responder.class);

  /** A refusal would hold about as much memory as a body of this size. */
  private static final int MAX_UNREFUSABLE_BYTES = 2048;

  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final UnsentResponses unsentResponses;

  Responder(HttpServerRequest request, UnsentResponses unsentResponses) {
    this.request = request;
    this.response = request.response();
    this.unsentResponses = unsentResponses;
  }

  boolean isHead() {
    return HttpMethod.HEAD.equals(request.method());
  }

  /** Sends a part of a successful response. {@link #sendContent} sends the last part. */
  CompletableFuture<?> sendChunk(String mediaType, Buffer chunk) {
    if (!response.headWritten()) {
      setHeaders(200, mediaType).setChunked(true);
    }
    return response.write(chunk).toCompletionStage().toCompletableFuture();
  }

  /** Sends 429 instead if the response is {@code refusable} and no memory is left for it. */
  void sendContent(int status, Content content, boolean refusable) {
    if (response.closed()) {
      return;
    }
    // Over HTTP/2, Vert.x would send the body of a response to HEAD.
    byte[] body = isHead() ? new byte[0] : content.body();
    UnsentResponses.Reservation reservation =
        unsentResponses.reserveMemory(
            body.length,
            refusable && body.length > MAX_UNREFUSABLE_BYTES && !response.headWritten(),
            this::closeConnection);
    if (reservation == null) {
      sendProblem(new ProblemException(429, "too many responses wait for their clients"));
      return;
    }
    if (!response.headWritten()) {
      content.headers().forEach(setHeaders(status, content.mediaType())::putHeader);
    }
    (isHead() ? response.end() : response.end(Buffer.buffer(body)))
        .onComplete(_ -> reservation.release());
  }

  void sendProblem(Throwable failure) {
    if (response.headWritten() || response.closed()) {
      logger.debug("the response to {} is incomplete: {}", request.path(), failure.toString());
      // Ending the body would make its first part look complete.
      if (request.version() == HttpVersion.HTTP_2) {
        response.reset();
      } else {
        closeConnection();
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
    sendContent(
        problem.status(),
        new Content(Content.PROBLEM_JSON, ApiJson.MAPPER.writeValueAsBytes(problem)),
        /* refusable= */ false);
  }

  private HttpServerResponse setHeaders(int status, String mediaType) {
    return response
        .setStatusCode(status)
        .putHeader(HttpHeaders.CONTENT_TYPE, mediaType)
        .putHeader("x-content-type-options", "nosniff");
  }

  /** Thread-safe. Vert.x's own close waits until the client has received what is queued. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure to close leaves nothing to do.
  private void closeConnection() {
    ChannelHandlerContext first =
        ((HttpServerConnection) request.connection())
            .channelHandlerContext()
            .pipeline()
            .firstContext();
    if (first != null) {
      first.executor().execute(first::close);
    }
  }
}
