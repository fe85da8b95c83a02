package dev.tiller.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.Keys;
import dev.tiller.protocol.tls.TlsContext;
import dev.tiller.protocol.wire.Renew;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.KeyPair;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final Limits LIMITS = new Limits(1 << 20, 4 << 20);
  private static final Identity SERVER = new Identity.Server(1);
  private static final Identity WORKER = new Identity.Worker("worker-1");
  private static final CertificateAuthority CA = CertificateAuthority.generateAuthority();

  private final BlockingQueue<Endpoint> accepted = new LinkedBlockingQueue<>();
  private volatile LinkFilter clientFilter = LinkFilter.NONE;
  private volatile long clientDelayMillis;
  private final Transport serverTransport = new Transport("server", 2);
  private final Transport clientTransport =
      new Transport(
          "client",
          2,
          new LinkFilter() {
            @Override
            public boolean isBlocked(Identity sender, Identity receiver) {
              return clientFilter.isBlocked(sender, receiver);
            }

            @Override
            public long getDelayNanos(Identity sender, Identity receiver) {
              return MILLISECONDS.toNanos(clientDelayMillis);
            }
          });
  private Listener listener;

  private static final class Endpoint implements ConnectionHandler {
    final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
    final CompletableFuture<Optional<Throwable>> closed = new CompletableFuture<>();
    Connection connection;

    Endpoint attachTo(Connection connection) {
      this.connection = connection;
      return this;
    }

    @Override
    public void onFrame(ByteBuffer frame) {
      var bytes = new byte[frame.remaining()];
      frame.get(bytes);
      frames.add(bytes);
    }

    @Override
    public void onClosed(Throwable cause) {
      closed.complete(Optional.ofNullable(cause));
    }
  }

  @BeforeEach
  void startListener() throws IOException {
    listener =
        serverTransport.openListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new TlsContext(CA.issueCredentials(SERVER, List.of())),
            LIMITS,
            connection -> {
              var endpoint = new Endpoint().attachTo(connection);
              accepted.add(endpoint);
              return endpoint;
            });
  }

  @AfterEach
  void closeTransports() {
    clientTransport.close();
    serverTransport.close();
  }

  @Test
  void bothEndsLearnThePeerIdentity() throws Exception {
    Endpoint client = connectWorker();

    assertThat(client.connection.getPeer()).isEqualTo(SERVER);
    assertThat(accepted.poll(10, SECONDS).connection.getPeer()).isEqualTo(WORKER);
  }

  @Test
  void messagesOfConcurrentSendersArriveInEachSendersOrder() throws Exception {
    int senderCount = 4;
    int messageCount = 20_000;
    Endpoint client = connectWorker();
    IntStream.range(0, senderCount)
        .parallel()
        .forEach(sender -> {
          for (int i = 0; i < messageCount; i++) {
            client.connection.sendMessage(
                Renew.newBuilder().setAssignmentVersion(sender).setRequestId(i).build());
          }
        });

    Endpoint server = accepted.poll(10, SECONDS);
    var expectedIds = new long[senderCount];
    for (int i = 0; i < senderCount * messageCount; i++) {
      Renew renew = Renew.parseFrom(server.frames.poll(10, SECONDS));
      assertThat(renew.getRequestId()).isEqualTo(expectedIds[(int) renew.getAssignmentVersion()]++);
    }
  }

  @Test
  void framesSentDuringTheHandshakeAndJustBeforeCloseArrive() throws Exception {
    var tls = new TlsContext(CA.issueCredentials(WORKER, List.of()));
    var attempts = new ArrayList<CompletableFuture<Connection>>();
    for (int i = 0; i < 200; i++) {
      attempts.add(
          clientTransport.openConnection(
              "127.0.0.1",
              listener.getPort(),
              tls,
              LIMITS,
              connection -> {
                connection.sendMessage(new byte[] {7});
                return new Endpoint();
              }));
    }
    for (var attempt : attempts) {
      attempt.get(20, SECONDS).sendMessage(new byte[] {8});
      attempt.get().close();
    }

    for (int i = 0; i < attempts.size(); i++) {
      Endpoint server = accepted.poll(10, SECONDS);
      assertThat(server.closed.get(10, SECONDS)).isEmpty();
      assertThat(server.frames).containsExactly(new byte[] {7}, new byte[] {8});
    }
  }

  @Test
  void frameAtTheLimitArrivesAndALargerOneClosesTheConnection() throws Exception {
    Endpoint client = connectClient(CA.issueCredentials(WORKER, List.of()), Limits.SERVER);
    client.connection.sendMessage(new byte[LIMITS.maxFrameBytes()]);
    client.connection.sendMessage(new byte[LIMITS.maxFrameBytes() + 1]);

    Endpoint server = accepted.poll(10, SECONDS);
    assertThat(server.closed.get(10, SECONDS).orElseThrow()).hasMessageContaining("frame length");
    assertThat(server.frames).extracting(frame -> frame.length).containsExactly(1 << 20);
  }

  @Test
  void outputBeyondTheQueueLimitClosesTheConnection() throws Exception {
    Endpoint client = connectWorker();
    clientFilter = (sender, _) -> sender.equals(WORKER);
    for (int i = 0; i < 5; i++) {
      client.connection.sendMessage(new byte[1 << 20]);
    }

    assertThat(client.closed.get(10, SECONDS).orElseThrow()).hasMessageContaining("maxQueuedBytes");
    assertThat(client.connection.sendMessage(new byte[1])).isFalse();
  }

  @Test
  void blockedDirectionWithholdsFramesAndCloseUntilItIsUnblocked() throws Exception {
    Endpoint client = connectWorker();
    Endpoint server = accepted.poll(10, SECONDS);
    clientFilter = (sender, _) -> sender.equals(SERVER);

    server.connection.sendMessage(new byte[] {1});
    client.connection.sendMessage(new byte[] {2});
    assertThat(server.frames.poll(10, SECONDS)).containsExactly(2);
    server.connection.close();
    assertThat(client.frames.poll(200, MILLISECONDS)).isNull();
    assertThat(client.closed).isNotDone();

    clientFilter = LinkFilter.NONE;
    assertThat(client.frames.poll(10, SECONDS)).containsExactly(1);
    assertThat(client.closed.get(10, SECONDS)).isEmpty();
  }

  @Test
  void delayedLinkKeepsTheOrderOfFramesAndClose() throws Exception {
    clientDelayMillis = 50;
    Endpoint client = connectWorker();
    Endpoint server = accepted.poll(10, SECONDS);

    long startNanos = System.nanoTime();
    client.connection.sendMessage(new byte[] {1});
    assertThat(server.frames.poll(10, SECONDS)).containsExactly(1);
    server.connection.sendMessage(new byte[] {2});
    server.connection.sendMessage(new byte[] {3});
    server.connection.close();

    assertThat(client.frames.poll(10, SECONDS)).containsExactly(2);
    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
    assertThat(client.closed.get(10, SECONDS)).isEmpty();
    assertThat(client.frames.poll()).containsExactly(3);
  }

  @Test
  void clientRefusesAServerOfAnotherCluster() {
    Credentials foreign =
        CertificateAuthority.generateAuthority().issueCredentials(WORKER, List.of());

    assertThatThrownBy(() -> connectClient(foreign, LIMITS)).hasCauseInstanceOf(SSLException.class);
  }

  @Test
  void serverRefusesAnExpiredCertificate() throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    var expired =
        CA.issueCertificate(WORKER, keys.getPublic(), List.of(), Instant.now().minusSeconds(60));

    assertServerRefuses(new Credentials(CA.getCertificate(), expired, keys.getPrivate()));
  }

  @Test
  void serverRefusesACertificateOfAnotherCluster() throws Exception {
    Credentials foreign =
        CertificateAuthority.generateAuthority().issueCredentials(WORKER, List.of());

    assertServerRefuses(
        new Credentials(CA.getCertificate(), foreign.certificate(), foreign.privateKey()));
  }

  @Test
  void connectionThatHasWaitedForHalfItsTimeoutGetsNoHandshake() throws Exception {
    var blocked = new CompletableFuture<Void>();
    var released = new CompletableFuture<Void>();
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    var trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    trustStore.setCertificateEntry("ca", CA.getCertificate());
    trustManagers.init(trustStore);
    var anonymous = new TlsContext(trustManagers.getTrustManagers()[0]);
    try (var busyTransport = new Transport("busy", 1)) {
      // The factory of an anonymous connection runs on the only handshake loop.
      int port =
          busyTransport
              .openListener(
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  new TlsContext(CA.issueCredentials(SERVER, List.of())),
                  LIMITS,
                  _ -> {
                    blocked.complete(null);
                    released.join();
                    return new Endpoint();
                  })
              .getPort();
      Supplier<CompletableFuture<Connection>> connector =
          () ->
              clientTransport.openConnection(
                  "127.0.0.1", port, anonymous, LIMITS, _ -> new Endpoint());
      CompletableFuture<Connection> delayed;
      try {
        var _ = connector.get();
        blocked.get(30, SECONDS);
        delayed = connector.get();
        Thread.sleep(Transport.MAX_ACCEPT_DELAY_MILLIS + 3_000);
      } finally {
        released.complete(null);
      }

      assertThatThrownBy(delayed::join).hasCauseInstanceOf(IOException.class);
      assertThat(connector.get().join().getPeer()).isEqualTo(SERVER);
    }
  }

  private void assertServerRefuses(Credentials credentials) throws Exception {
    var client = new Endpoint();
    CompletableFuture<Connection> attempt = startConnecting(credentials, LIMITS, client);
    var _ =
        attempt.exceptionally(error -> {
          client.onClosed(error);
          return null;
        });

    assertThat(client.closed.get(10, SECONDS)).isPresent();
    assertThat(accepted).isEmpty();
  }

  private Endpoint connectWorker() throws Exception {
    return connectClient(CA.issueCredentials(WORKER, List.of()), LIMITS);
  }

  private Endpoint connectClient(Credentials credentials, Limits limits) throws Exception {
    var endpoint = new Endpoint();
    startConnecting(credentials, limits, endpoint).get(10, SECONDS);
    return endpoint;
  }

  private CompletableFuture<Connection> startConnecting(
      Credentials credentials, Limits limits, Endpoint endpoint) {
    return clientTransport.openConnection(
        "127.0.0.1", listener.getPort(), new TlsContext(credentials), limits, endpoint::attachTo);
  }
}
