package dev.tiller.protocol.tls;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * What one server or worker needs to authenticate itself and its peers.
 *
 * @param caCertificate for a server, the issuer of its certificate; for a worker, the CA under
 *     which it enrolled, which identifies its cluster even after a rotation
 * @param trustedCas oldest first; two during a rotation
 */
public record Credentials(
    X509Certificate caCertificate,
    X509Certificate certificate,
    PrivateKey privateKey,
    List<X509Certificate> trustedCas) {
  public static final String CA_CERTIFICATE_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "cert.pem";
  public static final String PRIVATE_KEY_FILE = "key.pem";

  /** Exists once a worker has followed a rotation of its CA. */
  private static final String TRUSTED_CAS_FILE = "trusted-cas.pem";

  public Credentials(
      X509Certificate caCertificate, X509Certificate certificate, PrivateKey privateKey) {
    this(caCertificate, certificate, privateKey, List.of(caCertificate));
  }

  public static boolean existIn(Path directory) {
    return Files.exists(directory.resolve(CERTIFICATE_FILE));
  }

  public static Credentials readFrom(Path directory) throws IOException {
    X509Certificate caCertificate = Pem.readCertificate(directory.resolve(CA_CERTIFICATE_FILE));
    Path trustedFile = directory.resolve(TRUSTED_CAS_FILE);
    return new Credentials(
        caCertificate,
        Pem.readCertificate(directory.resolve(CERTIFICATE_FILE)),
        Pem.readPrivateKey(directory.resolve(PRIVATE_KEY_FILE)),
        Files.exists(trustedFile) ? Pem.readCertificates(trustedFile) : List.of(caCertificate));
  }

  /** Writes the certificate last, so that {@link #existIn} implies a complete set of files. */
  public void writeTo(Path directory) throws IOException {
    Path trustedFile = directory.resolve(TRUSTED_CAS_FILE);
    if (Files.exists(trustedFile) || !trustedCas.equals(List.of(caCertificate))) {
      Pem.writeCertificates(trustedFile, trustedCas);
    }
    Pem.writeCertificate(directory.resolve(CA_CERTIFICATE_FILE), caCertificate);
    Pem.writePrivateKey(directory.resolve(PRIVATE_KEY_FILE), privateKey);
    Pem.writeCertificate(directory.resolve(CERTIFICATE_FILE), certificate);
  }

  public Identity getIdentity() {
    try {
      return Identity.readFrom(certificate);
    } catch (CertificateParsingException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  /** Returns whether a trusted CA signed the certificate, whether or not it has expired. */
  public boolean isIssuedByCa() {
    return trustedCas.stream().anyMatch(ca -> CertificateAuthority.isSignedBy(certificate, ca));
  }

  /** Names the trusted CAs, and then the issuer of the certificate. */
  public String describeTrust() {
    return describeTrust(trustedCas, certificate.getIssuerX500Principal());
  }

  /** The name of a CA is random. */
  public static String describeTrust(List<X509Certificate> cas, X500Principal issuer) {
    return cas.stream().map(X509Certificate::getSubjectX500Principal).toList() + " " + issuer;
  }

  /**
   * Returns true once half of the certificate's lifetime has passed, or if its issuer's clock was
   * so far ahead that it is not yet valid. If the CA is not valid either, {@code now} is wrong.
   */
  public boolean isRenewalDue(Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    if (now.isBefore(start)) {
      return !now.isBefore(caCertificate.getNotBefore().toInstant());
    }
    Instant expiry = certificate.getNotAfter().toInstant();
    Duration lifetime =
        Comparators.min(Duration.between(start, expiry), CertificateAuthority.CERTIFICATE_LIFETIME);
    return !now.isBefore(expiry.minus(lifetime.dividedBy(2)));
  }

  /** Returns the time of the certificate's issue, by its issuer's clock. */
  public Instant getIssueTime() {
    return certificate.getNotAfter().toInstant().minus(CertificateAuthority.CERTIFICATE_LIFETIME);
  }

  public Credentials withCertificate(X509Certificate renewedCertificate) {
    return new Credentials(caCertificate, renewedCertificate, privateKey, trustedCas);
  }

  @Override
  public String toString() {
    return "Credentials[%s]".formatted(certificate.getSubjectX500Principal());
  }
}
