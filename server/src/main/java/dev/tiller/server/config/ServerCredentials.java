package dev.tiller.server.config;

import static com.google.common.base.Preconditions.checkState;

import dev.tiller.client.model.CaStage;
import dev.tiller.core.model.Member;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.TlsContext;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's certificate. Every server holds the CA's key, so it renews its own. */
public final class ServerCredentials {
  private static final Logger logger = LoggerFactory.getLogger(ServerCredentials.class);

  private final ServerConfig config;
  private final TlsContext tlsContext;
  private volatile Authorities authorities;
  private volatile Credentials credentials;
  private volatile Consumer<Credentials> listener = _ -> {};

  public ServerCredentials(ServerConfig config) throws IOException {
    this.config = config;
    Path directory = config.tlsDirectory();
    try {
      authorities = Authorities.readFrom(directory);
      credentials = Credentials.readFrom(directory);
    } catch (NoSuchFileException e) {
      throw new IOException("the TLS file %s does not exist".formatted(e.getFile()), e);
    }
    if (!credentials.isIssuedByCa() && !Authorities.isRotating(directory)) {
      throw new IOException(
          "the certificate in %s was not issued by the CA beside it".formatted(directory));
    }
    var expectedIdentity = new Identity.Server(config.serverId());
    if (!credentials.getIdentity().equals(expectedIdentity)) {
      throw new IOException(
          "the certificate in %s is for %s, expected %s"
              .formatted(directory, credentials.getIdentity(), expectedIdentity));
    }
    credentials = followAuthorities();
    tlsContext = new TlsContext(credentials);
  }

  /** Stores a certificate of the present issuer if need be, and then ends a finished rotation. */
  private Credentials followAuthorities() throws IOException {
    X509Certificate caCertificate = authorities.getServerIssuer().getCertificate();
    X509Certificate certificate = credentials.certificate();
    if (!CertificateAuthority.isSignedBy(certificate, caCertificate)) {
      certificate = issueCertificate(Instant.now());
      Pem.writeCertificate(
          config.tlsDirectory().resolve(Credentials.CERTIFICATE_FILE), certificate);
    }
    authorities.replaceCurrentFiles(config.tlsDirectory());
    return new Credentials(
        caCertificate, certificate, credentials.privateKey(), authorities.listTrusted());
  }

  private X509Certificate issueCertificate(Instant now) {
    return authorities
        .getServerIssuer()
        .issueCertificate(
            credentials.getIdentity(),
            credentials.certificate().getPublicKey(),
            listHosts(config.getSelf()),
            now.plus(CertificateAuthority.CERTIFICATE_LIFETIME));
  }

  /**
   * Takes the rotation to {@code target} to {@code stage}, unless it is further.
   *
   * @throws IllegalStateException if workers may depend on another new CA, a stage is skipped, or
   *     {@code target} is not valid now
   */
  public synchronized void advanceRotation(CertificateAuthority target, CaStage stage)
      throws IOException {
    if (!authorities.isNext(target)) {
      checkState(
          authorities.stage() == CaStage.TRUST || authorities.stage() == CaStage.FINISH,
          "the server is rotating to another CA; finish that with the directory that began it");
      checkState(stage == CaStage.TRUST, "the server does not trust this CA yet");
      // The CLI of 0.4.0 dates the CA by its own clock.
      Instant start = target.getCertificate().getNotBefore().toInstant();
      Instant expiry = target.getCertificate().getNotAfter().toInstant();
      checkState(
          start.isBefore(Instant.now()) && expiry.isAfter(Instant.now()),
          "the new CA is valid only from %s to %s; delete next-ca in the cluster's directory, and"
              + " check the clocks",
          start,
          expiry);
    }
    if (!authorities.isNext(target) || !authorities.hasReached(stage)) {
      authorities = authorities.writeStage(config.tlsDirectory(), target, stage);
      logger.atInfo().addKeyValue("stage", stage).log("rotating the CA");
    }
    setCredentials(followAuthorities());
  }

  private void setCredentials(Credentials changed) {
    credentials = changed;
    tlsContext.updateCredentials(changed);
    listener.accept(changed);
  }

  /** {@code newListener} gets each later certificate. */
  public void setListener(Consumer<Credentials> newListener) {
    listener = newListener;
  }

  /** Returns the names under which HTTPS clients may reach {@code member}. */
  public static List<String> listHosts(Member member) {
    return Stream.of(member.getHost(), "localhost", "127.0.0.1").distinct().toList();
  }

  public Authorities getAuthorities() {
    return authorities;
  }

  public Credentials getCredentials() {
    return credentials;
  }

  public Instant getExpiry() {
    return credentials.certificate().getNotAfter().toInstant();
  }

  public TlsContext getTlsContext() {
    return tlsContext;
  }

  /** Returns whether the certificate was replaced. */
  public synchronized boolean renewIfDue(Instant now) {
    if (!credentials.isRenewalDue(now)) {
      return false;
    }
    X509Certificate certificate = issueCertificate(now);
    setCredentials(credentials.withCertificate(certificate));
    logger
        .atInfo()
        .addKeyValue("expiry", certificate.getNotAfter().toInstant())
        .log("renewed the certificate");
    try {
      Pem.writeCertificate(
          config.tlsDirectory().resolve(Credentials.CERTIFICATE_FILE), certificate);
    } catch (IOException e) {
      // The next start renews the stored certificate again, even if it has expired.
      logger
          .atWarn()
          .addKeyValue("error", e.toString())
          .log("cannot store the renewed certificate");
    }
    return true;
  }
}
