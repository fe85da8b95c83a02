package dev.tiller.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.TlsContext;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeLimitTest {
  private static final int MAX_COUNT = 8;
  private static final CertificateAuthority CA = CertificateAuthority.generateAuthority();
  private static final TlsContext WORKER_TLS =
      new TlsContext(CA.issueCredentials(new Identity.Worker("worker"), List.of()));

  private final Transport serverTransport = new Transport("server", 1);
  private final Transport clientTransport = new Transport("client", 1);
  private final Closer closer = Closer.create();
  private InetSocketAddress address;

  @AfterEach
  void closeSockets() throws IOException {
    closer.close();
    clientTransport.close();
    serverTransport.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 100, Integer.MAX_VALUE})
  void workerDisplacesClientsThatStallInTheirHandshakes(int sentByteCount) throws Exception {
    openListener();
    byte[] hello = createClientHello();
    byte[] sentBytes = Arrays.copyOf(hello, Math.min(sentByteCount, hello.length));
    List<SocketChannel> sockets = new ArrayList<>();
    for (int index = 0; index < MAX_COUNT; index++) {
      sockets.add(closer.register(SocketChannel.open(address)));
      sockets.getLast().write(ByteBuffer.wrap(sentBytes));
    }

    assertThat(connectClient(WORKER_TLS).join().isOpen()).isTrue();

    assertThat(sockets).filteredOn(HandshakeLimitTest::isClosed).isNotEmpty();
  }

  @Test
  void workerDisplacesAnAnonymousConnection() throws Exception {
    openListener();
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < MAX_COUNT; index++) {
      connections.add(connectClient(createAnonymousContext()).join());
    }

    assertThat(connectClient(WORKER_TLS).join().isOpen()).isTrue();

    assertThat(connections).filteredOn(connection -> !connection.isOpen()).isNotEmpty();
  }

  @Test
  void socketThatWaitsForABusyServerIsNotDisplaced() {
    Queue<Runnable> tlsTasks = new ArrayDeque<>();
    var server = new EmbeddedChannel();
    server.pipeline().addFirst(new HandshakeLimit(server, 1, tlsTasks::add));
    var socket = new EmbeddedChannel();
    server.writeInbound(socket);

    advanceTime(socket);
    assertThat(server.config().isAutoRead()).as("before the TLS task").isFalse();

    socket.writeOutbound(Unpooled.wrappedBuffer(new byte[1]));
    tlsTasks.remove().run();
    advanceTime(socket);
    assertThat(server.config().isAutoRead()).as("before the second TLS task").isFalse();

    tlsTasks.remove().run();
    socket.runPendingTasks();
    assertThat(server.config().isAutoRead()).isTrue();
    assertThat(socket.isOpen()).as("without a further socket").isTrue();

    server.writeInbound(new EmbeddedChannel());
    assertThat(socket.isOpen()).isFalse();
  }

  private static void advanceTime(EmbeddedChannel socket) {
    for (int second = 0; second < 5; second++) {
      socket.advanceTimeBy(1, TimeUnit.SECONDS);
      socket.runPendingTasks();
    }
  }

  private void openListener() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    var tls = new TlsContext(CA.issueCredentials(new Identity.Server(1), List.of()));
    Listener listener =
        serverTransport.openListener(
            new InetSocketAddress(host, 0), tls, Limits.WORKER, MAX_COUNT, _ -> _ -> {});
    address = new InetSocketAddress(host, listener.getPort());
  }

  private CompletableFuture<Connection> connectClient(TlsContext tls) {
    return clientTransport.openConnection(
        "127.0.0.1", address.getPort(), tls, Limits.WORKER, _ -> _ -> {});
  }

  private static TlsContext createAnonymousContext() throws GeneralSecurityException, IOException {
    var trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    trustStore.setCertificateEntry("ca", CA.getCertificate());
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trustStore);
    return new TlsContext(trustManagers.getTrustManagers()[0]);
  }

  private static byte[] createClientHello() throws GeneralSecurityException, IOException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    return Arrays.copyOf(hello.array(), hello.position());
  }

  private static boolean isClosed(SocketChannel socket) {
    try {
      socket.configureBlocking(false);
      int byteCount;
      do {
        byteCount = socket.read(ByteBuffer.allocate(4096));
      } while (byteCount > 0);
      return byteCount < 0;
    } catch (IOException reset) {
      return true;
    }
  }
}
