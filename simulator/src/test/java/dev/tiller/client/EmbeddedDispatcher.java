package dev.tiller.client;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Problem;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Gives the simulator access to the client's package-private logic, without HTTP or threads. */
public final class EmbeddedDispatcher {
  /** The connection to one server. */
  public interface Connection {
    /** {@code predecessorKey} may be null. */
    void sendWrite(int writeId, String key, String predecessorKey, Responder responder);

    void sendProbe(Responder responder);

    void closeConnection();
  }

  /** Ends one attempt. */
  public static final class Responder {
    private final Transport.Listener listener;

    private Responder(Transport.Listener listener) {
      this.listener = listener;
    }

    /** {@code problem} is null for a success. Every simulated refusal is the leader's. */
    public void deliverReply(Problem problem, boolean prefersOthers) {
      listener.onReply(
          new HttpReply(
              problem == null ? 200 : problem.status(),
              new DefaultHttp2Headers()
                  .set(ApiHeaders.FINAL_REFUSAL, "true")
                  .setBoolean(ApiHeaders.PREFER_OTHER, prefersOthers),
              problem == null ? new byte[0] : ApiJson.MAPPER.writeValueAsBytes(problem)));
    }

    public void deliverReset() {
      listener.onFailure(new IOException("connection reset"), true);
    }
  }

  private record ConnectionTransport(Connection connection) implements Transport {
    @Override
    public void sendRequest(ApiRequest<?> request, String key, Listener listener) {
      var responder = new Responder(listener);
      if (request.write) {
        connection.sendWrite(
            Integer.parseInt(request.target), key, request.getPredecessorKey(), responder);
      } else {
        connection.sendProbe(responder);
      }
    }

    @Override
    public void closeConnection() {
      connection.closeConnection();
    }
  }

  private final Dispatcher dispatcher;

  public EmbeddedDispatcher(
      List<? extends Connection> connections,
      Duration timeout,
      LongSupplier clock,
      RandomGenerator random) {
    dispatcher =
        new Dispatcher(
            connections.stream()
                .map(connection -> new ServerRoute("server", new ConnectionTransport(connection)))
                .toList(),
            timeout,
            ClientConfig.DEFAULT_MIN_HEDGE_DELAY,
            clock,
            random);
  }

  /** Orders the write behind the earlier ones of {@code jobName}, unless that is null. */
  public CompletableFuture<?> startWrite(int writeId, String key, String jobName) {
    var request = new ApiRequest<>("POST", Integer.toString(writeId), null, reply -> reply, true);
    var result = new CompletableFuture<HttpReply>();
    dispatcher.start(jobName == null ? request : request.withChangedJob(jobName), key, result);
    return result;
  }

  public void handleTimers() {
    dispatcher.handleTimers();
  }

  public long getTickNanos() {
    return dispatcher.getTickNanos();
  }

  public int getActiveCallCount() {
    return dispatcher.getActiveCallCount();
  }

  public ClientStatistics getStatistics() {
    return dispatcher.getStatistics();
  }
}
