package dev.tiller.protocol.tls;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tiller.protocol.enrolment.CertificateClient;
import dev.tiller.protocol.enrolment.WorkerCredentials;
import dev.tiller.protocol.transport.ConnectionHandler;
import dev.tiller.protocol.transport.Limits;
import dev.tiller.protocol.transport.Transport;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.CertificateExpiredException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The certificates that a worker accepts, if their dates disagree with its wall clock. */
@Timeout(60)
class WorkerClockTest {
  private static final Identity SERVER = new Identity.Server(1);
  private static final ConnectionHandler IGNORING_HANDLER =
      new ConnectionHandler() {
        @Override
        public void onFrame(ByteBuffer frame) {}

        @Override
        public void onClosed(Throwable cause) {}
      };

  private final Instant now = Instant.now();
  private final CertificateAuthority authority = CertificateAuthority.generateAuthority();
  @TempDir Path directory;

  @Test
  void workerWhoseClockIsAheadConnects() throws Exception {
    Credentials server = issueCredentials(authority, SERVER, now.minus(1, HOURS));

    assertThat(connectWorker(authority, now.plus(1, DAYS), server)).isEqualTo(SERVER);
  }

  @Test
  void workerWhoseClockIsBehindConnects() throws Exception {
    KeyPair keys = Keys.generateKeyPair();
    Path caDirectory = directory.resolve("ca");
    Pem.writeCertificate(
        caDirectory.resolve(Credentials.CA_CERTIFICATE_FILE),
        CertificateSigner.createCaCertificate(keys, now.plus(3, DAYS)));
    Pem.writePrivateKey(
        caDirectory.resolve(CertificateAuthority.PRIVATE_KEY_FILE), keys.getPrivate());
    CertificateAuthority later = CertificateAuthority.readFrom(caDirectory);
    Instant expiry = now.plus(368, DAYS);

    assertThat(connectWorker(later, expiry, issueCredentials(later, SERVER, expiry)))
        .isEqualTo(SERVER);
  }

  @Test
  void certificateThatExpiredBeforeTheWorkersWasIssuedIsRefused() {
    Credentials server = issueCredentials(authority, SERVER, now.minus(1, HOURS));

    assertThatThrownBy(() -> connectWorker(authority, now.plus(365, DAYS), server))
        .hasRootCauseInstanceOf(CertificateExpiredException.class);
  }

  @Test
  void certificateOfAnotherCaIsRefused() {
    Instant expiry = now.plus(365, DAYS);
    Credentials server = issueCredentials(CertificateAuthority.generateAuthority(), SERVER, expiry);

    assertThatThrownBy(() -> connectWorker(authority, expiry, server))
        .rootCause()
        .hasMessageContaining("the server belongs to another cluster");
  }

  private static Credentials issueCredentials(
      CertificateAuthority issuer, Identity identity, Instant expiry) {
    KeyPair keys = Keys.generateKeyPair();
    return new Credentials(
        issuer.getCertificate(),
        issuer.issueCertificate(identity, keys.getPublic(), List.of(), expiry),
        keys.getPrivate());
  }

  /** Returns the identity that the worker has accepted from {@code server}. */
  private Identity connectWorker(
      CertificateAuthority issuer, Instant workerExpiry, Credentials server) throws Exception {
    issueCredentials(issuer, new Identity.Worker("a"), workerExpiry).writeTo(directory);
    try (var transport = new Transport("test", 1);
        var worker =
            WorkerCredentials.open(
                directory, "a", new CertificateClient(transport, List::of), null)) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      int port =
          transport
              .openListener(address, new TlsContext(server), Limits.WORKER, _ -> IGNORING_HANDLER)
              .getPort();
      return transport
          .openConnection(
              "127.0.0.1", port, worker.getTlsContext(), Limits.WORKER, _ -> IGNORING_HANDLER)
          .get()
          .getPeer();
    }
  }
}
