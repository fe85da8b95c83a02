package dev.tiller.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP proxy on loopback that injects faults into the large responses of one server. */
public final class FaultyProxy implements AutoCloseable {
  /** Delivers a response, which includes its headers, or fails to. */
  public interface Fault {
    void sendResponse(Socket client, byte[] response) throws IOException, InterruptedException;
  }

  public static final int MIN_LARGE_BYTES = 100_000;

  public static final Fault NONE = (client, response) -> client.getOutputStream().write(response);
  public static final Fault TRUNCATE =
      (client, response) -> client.getOutputStream().write(response, 0, response.length / 2);
  public static final Fault STALL =
      (client, response) -> {
        TRUNCATE.sendResponse(client, response);
        var _ = client.getInputStream().read();
      };

  public volatile Fault fault = NONE;
  public final AtomicInteger largeResponseCount = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final int serverPort;

  public FaultyProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    Thread.startVirtualThread(this::acceptClients);
  }

  public static Fault respondWith(int status) {
    String text = "HTTP/1.0 %d Fault\r\nRetry-After: 0\r\n\r\n".formatted(status);
    return (client, _) -> client.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  /** Sends a response in {@code partCount} parts, each after {@code interval}. */
  public static Fault sendSlowly(int partCount, Duration interval) {
    return (client, response) -> {
      int partBytes = Math.ceilDiv(response.length, partCount);
      for (int offset = 0; offset < response.length; offset += partBytes) {
        Thread.sleep(interval);
        client
            .getOutputStream()
            .write(response, offset, Math.min(partBytes, response.length - offset));
      }
    };
  }

  /** Returns {@code source}, an image or URL of the server, with this proxy's port. */
  public String redirectSource(String source) {
    return source.replace(":" + serverPort + "/", ":" + listener.getLocalPort() + "/");
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptClients() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveClient(client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void serveClient(Socket client) {
    try (client;
        var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      var reader = new BufferedReader(new InputStreamReader(client.getInputStream(), ISO_8859_1));
      // skopeo first tries a TLS handshake.
      if (reader.read() != 'G') {
        return;
      }
      var request = new StringBuilder("G" + reader.readLine().replace("HTTP/1.1", "HTTP/1.0\r\n"));
      reader
          .lines()
          .takeWhile(line -> !line.isEmpty())
          .forEach(line -> request.append(line + "\r\n"));
      request.append("Authorization: Basic " + TestRegistry.BASIC_CREDENTIALS + "\r\n\r\n");
      OutputStream output = server.getOutputStream();
      output.write(request.toString().getBytes(ISO_8859_1));
      byte[] response = server.getInputStream().readAllBytes();
      if (response.length < MIN_LARGE_BYTES) {
        NONE.sendResponse(client, response);
      } else {
        largeResponseCount.incrementAndGet();
        fault.sendResponse(client, response);
      }
    } catch (IOException | InterruptedException _) {
      // The client has closed its connection.
    }
  }
}
