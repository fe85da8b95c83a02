package dev.tiller.bench.control;

import com.google.common.net.HostAndPort;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ControlResponse;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Sends blocking requests to any number of {@link ControlServer}s. Thread-safe. */
public final class ControlClient implements AutoCloseable {
  /** A response, with the local System.nanoTime before the request and at the response. */
  public record Exchange(ControlResponse response, long sentNanos, long receivedNanos) {}

  private record PendingRequest(
      Connection connection, long sentNanos, CompletableFuture<Exchange> result) {}

  private final Transport transport = new Transport("control", 2);
  private final TlsContext tls;
  private final Map<HostAndPort, CompletableFuture<Connection>> connections =
      new ConcurrentHashMap<>();
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
  private final AtomicLong nextRequestId = new AtomicLong();

  public ControlClient(CertificateAuthority authority) {
    tls = new TlsContext(authority.issueCredentials(ControlServer.REPLAYER_IDENTITY, List.of()));
  }

  /** Connects if necessary, and throws if there is no successful response within the timeout. */
  public Exchange sendRequest(HostAndPort address, ControlRequest.Builder request, Duration timeout)
      throws IOException {
    long id = nextRequestId.incrementAndGet();
    String problem;
    try {
      Connection connection = connections.compute(address, this::reuseOrConnect).join();
      var result = new CompletableFuture<Exchange>();
      pendingRequests.put(id, new PendingRequest(connection, System.nanoTime(), result));
      if (!connection.sendMessage(request.setId(id).build())) {
        result.completeExceptionally(new IOException("the connection is closed"));
      }
      Exchange exchange = result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
      problem = exchange.response().getError();
      if (problem.isEmpty()) {
        return exchange;
      }
    } catch (CompletionException e) {
      problem = String.valueOf(e.getCause());
    } finally {
      pendingRequests.remove(id);
    }
    throw new IOException("%s to %s failed: %s".formatted(request.getKindCase(), address, problem));
  }

  @Override
  public void close() {
    transport.close();
  }

  private CompletableFuture<Connection> reuseOrConnect(
      HostAndPort address, @Nullable CompletableFuture<Connection> current) {
    if (current != null
        && (!current.isDone()
            || (!current.isCompletedExceptionally() && current.resultNow().isOpen()))) {
      return current;
    }
    return transport.openConnection(
        address.getHost(), address.getPort(), tls, Limits.SERVER, this::acceptConnection);
  }

  private @Nullable ConnectionHandler acceptConnection(Connection connection) {
    if (!connection.getPeer().equals(ControlServer.ENDPOINT_IDENTITY)) {
      return null;
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(ByteBuffer frame) throws IOException {
        long receivedNanos = System.nanoTime();
        ControlResponse response = ControlResponse.parseFrom(frame);
        PendingRequest request = pendingRequests.get(response.getId());
        if (request != null) {
          request.result().complete(new Exchange(response, request.sentNanos(), receivedNanos));
        }
      }

      @Override
      public void onClosed(@Nullable Throwable cause) {
        for (PendingRequest request : pendingRequests.values()) {
          if (request.connection().equals(connection)) {
            request.result().completeExceptionally(new IOException("connection closed", cause));
          }
        }
      }
    };
  }
}
