package dev.tiller.bench.control;

import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.ControlResponse;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.transport.Connection;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers control requests from the holder of the replayer's certificate, and from no one else. */
public final class ControlServer implements AutoCloseable {
  /** Answers one request. It may block, and calls may be concurrent. */
  public interface Handler {
    void handleRequest(ControlRequest request, ControlResponse.Builder response) throws Exception;
  }

  // Only a server's certificate can accept connections. No member of a cluster has these ids.
  static final Identity ENDPOINT_IDENTITY = new Identity.Server(1_000_000);
  static final Identity REPLAYER_IDENTITY = new Identity.Server(1_000_001);

  private final Transport transport = new Transport("control", 1);
  private final Handler handler;
  private final int port;

  public ControlServer(InetSocketAddress address, CertificateAuthority authority, Handler handler)
      throws IOException {
    this.handler = handler;
    var tls = new TlsContext(authority.issueCredentials(ENDPOINT_IDENTITY, List.of()));
    port = transport.openListener(address, tls, Limits.SERVER, this::acceptConnection).getPort();
  }

  public int getPort() {
    return port;
  }

  /** Publishes the port in {@code portFile}, and makes this JVM exit when its parent exits. */
  public void attachToParent(Path portFile) throws IOException {
    Path partialFile = portFile.resolveSibling(portFile.getFileName() + ".partial");
    Files.writeString(partialFile, String.valueOf(port));
    Files.move(partialFile, portFile, StandardCopyOption.ATOMIC_MOVE);
    Thread.ofPlatform().daemon().name("parent-watch").start(ControlServer::exitWithParent);
  }

  /**
   * Standard input is a pipe that closes when the parent exits. ProcessHandle.onExit would poll
   * /proc, and takes a failure to open a file there for an exit.
   */
  private static void exitWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    System.exit(0);
  }

  @Override
  public void close() {
    transport.close();
  }

  private @Nullable ConnectionHandler acceptConnection(Connection connection) {
    if (!connection.getPeer().equals(REPLAYER_IDENTITY)) {
      return null;
    }
    return frame -> {
      ControlRequest request = ControlRequest.parseFrom(frame);
      if (request.hasReadClock()) {
        // A change of threads would widen the bound on the clock error.
        connection.sendMessage(
            ControlResponse.newBuilder()
                .setId(request.getId())
                .setClockNanos(System.nanoTime())
                .build());
      } else {
        Thread.startVirtualThread(() -> connection.sendMessage(answerRequest(request)));
      }
    };
  }

  private ControlResponse answerRequest(ControlRequest request) {
    var response = ControlResponse.newBuilder().setId(request.getId());
    try {
      handler.handleRequest(request, response);
    } catch (Exception e) {
      response.setError(e.toString());
    }
    return response.build();
  }
}
