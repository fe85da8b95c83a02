package dev.tiller.protocol.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/** Issues one cluster's certificates. Thread-safe. */
public final class CertificateAuthority {
  public static final String PRIVATE_KEY_FILE = "ca-key.pem";
  public static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(365);

  private static final X500Principal SERVER_SUBJECT = new X500Principal("CN=Tiller server");
  private static final X500Principal WORKER_SUBJECT = new X500Principal("CN=Tiller worker");
  private static final X500Principal ENROLLED_WORKER_SUBJECT =
      new X500Principal("CN=Tiller enrolled worker");

  private final X509Certificate certificate;
  private final PrivateKey privateKey;

  private CertificateAuthority(X509Certificate certificate, PrivateKey privateKey) {
    this.certificate = certificate;
    this.privateKey = privateKey;
  }

  public static CertificateAuthority generateAuthority() {
    return generateAuthority(Instant.now());
  }

  public static CertificateAuthority generateAuthority(Instant now) {
    KeyPair keys = Keys.generateKeyPair();
    return new CertificateAuthority(
        CertificateSigner.createCaCertificate(keys, now), keys.getPrivate());
  }

  /**
   * Returns a new CA that is valid whenever this one is. So every machine that accepts this one
   * accepts the result, even if {@code now} is from a wrong clock.
   */
  public CertificateAuthority generateSuccessor(Instant now) {
    KeyPair keys = Keys.generateKeyPair();
    return new CertificateAuthority(
        CertificateSigner.createSuccessorCertificate(keys, certificate, now), keys.getPrivate());
  }

  public static CertificateAuthority readFrom(Path directory) throws IOException {
    return new CertificateAuthority(
        Pem.readCertificate(directory.resolve(Credentials.CA_CERTIFICATE_FILE)),
        Pem.readPrivateKey(directory.resolve(PRIVATE_KEY_FILE)));
  }

  /** Parses two PEM blocks, and checks that they belong together. */
  public static CertificateAuthority parse(String certificate, String privateKey)
      throws GeneralSecurityException {
    var authority =
        new CertificateAuthority(
            Pem.parseCertificate(certificate.getBytes(UTF_8)), Pem.parsePrivateKey(privateKey));
    if (!authority.issueCredentials(new Identity.Server(1), List.of()).isIssuedByCa()) {
      throw new GeneralSecurityException("the key is not that of the certificate");
    }
    return authority;
  }

  public String formatPrivateKey() {
    return Pem.formatPrivateKey(privateKey);
  }

  public void writeTo(Path directory) throws IOException {
    Pem.writeCertificate(directory.resolve(Credentials.CA_CERTIFICATE_FILE), certificate);
    Pem.writePrivateKey(directory.resolve(PRIVATE_KEY_FILE), privateKey);
  }

  public X509Certificate getCertificate() {
    return certificate;
  }

  /**
   * Generates a key pair and certifies it.
   *
   * @param hosts the DNS names and IP addresses under which HTTPS clients reach a server
   */
  public Credentials issueCredentials(Identity identity, List<String> hosts) {
    KeyPair keys = Keys.generateKeyPair();
    Instant expiry = Instant.now().plus(CERTIFICATE_LIFETIME);
    return new Credentials(
        certificate,
        issueCertificate(identity, keys.getPublic(), hosts, expiry),
        keys.getPrivate());
  }

  /** Certifies {@code key}. Only a server's certificate is valid for accepting connections. */
  public X509Certificate issueCertificate(
      Identity identity, PublicKey key, List<String> hosts, Instant expiry) {
    return CertificateSigner.issueCertificate(
        certificate,
        privateKey,
        identity,
        identity instanceof Identity.Server ? SERVER_SUBJECT : WORKER_SUBJECT,
        key,
        hosts,
        expiry);
  }

  /** Certifies {@code key} for as long as the cluster's state binds it to the worker's name. */
  public X509Certificate issueEnrolledCertificate(Identity.Worker worker, PublicKey key) {
    return CertificateSigner.issueCertificate(
        certificate,
        privateKey,
        worker,
        ENROLLED_WORKER_SUBJECT,
        key,
        List.of(),
        Instant.now().plus(CERTIFICATE_LIFETIME));
  }

  /** Checks the signature of {@code certificate}, and not its validity period. */
  public static boolean isSignedBy(X509Certificate certificate, X509Certificate caCertificate) {
    try {
      certificate.verify(caCertificate.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Returns whether {@link #issueEnrolledCertificate} issued {@code certificate}. */
  public static boolean isEnrolled(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().equals(ENROLLED_WORKER_SUBJECT);
  }
}
