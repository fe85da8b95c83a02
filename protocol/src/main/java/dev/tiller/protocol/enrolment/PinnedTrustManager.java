package dev.tiller.protocol.enrolment;

import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.JoinToken;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Predicate;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Trusts a certificate signed by the CA that the server presents, if that is the pinned one. */
final class PinnedTrustManager implements X509TrustManager {
  private final Predicate<X509Certificate> isPinnedCa;

  /** A time that has passed by a server's clock, whatever the worker's own clock says. */
  private final Instant issueTime;

  private volatile @Nullable X509Certificate caCertificate;

  PinnedTrustManager(JoinToken token) {
    this(token::matchesCa, Instant.MAX);
  }

  PinnedTrustManager(Credentials credentials) {
    this(credentials.trustedCas()::contains, credentials.getIssueTime());
  }

  private PinnedTrustManager(Predicate<X509Certificate> isPinnedCa, Instant issueTime) {
    this.isPinnedCa = isPinnedCa;
    this.issueTime = issueTime;
  }

  /** Authenticates nobody. Only for a request that has no secret, and whose response is ignored. */
  static PinnedTrustManager forAnyCa() {
    return new PinnedTrustManager(_ -> true, Instant.MIN);
  }

  /** Returns the CA certificate of the latest successful handshake. */
  X509Certificate getCaCertificate() {
    return Objects.requireNonNull(caCertificate);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (chain.length != 2 || !isPinnedCa.test(chain[1])) {
      throw new CertificateException(
          "the server belongs to another cluster, or this is not its worker port (7401 by default)");
    }
    // A wrong wall clock must not cut off a worker, and so end its leases.
    Instant expiry = chain[0].getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now()) && expiry.isBefore(issueTime)) {
      throw new CertificateExpiredException("the server's certificate expired at " + expiry);
    }
    // A token pins only the CA's key. The self-signature authenticates the rest of its certificate.
    if (!CertificateAuthority.isSignedBy(chain[0], chain[1])
        || !CertificateAuthority.isSignedBy(chain[1], chain[1])) {
      throw new CertificateException("the cluster's CA did not sign the server's certificate");
    }
    caCertificate = chain[1];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("an enrolling worker accepts no connections");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
