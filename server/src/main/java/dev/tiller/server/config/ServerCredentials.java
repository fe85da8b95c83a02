package dev.tiller.server.config;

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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's certificate. Every server holds the CA's key, so it renews its own. */
public final class ServerCredentials {
  private static final Logger logger = LoggerFactory.getLogger(ServerCredentials.class);

  private final ServerConfig config;
  private final CertificateAuthority authority;
  private final TlsContext tlsContext;
  private volatile Credentials credentials;

  public ServerCredentials(ServerConfig config) throws IOException {
    this.config = config;
    Path directory = config.tlsDirectory();
    try {
      authority = CertificateAuthority.readFrom(directory);
      credentials = Credentials.readFrom(directory);
    } catch (NoSuchFileException e) {
      throw new IOException("the TLS file %s does not exist".formatted(e.getFile()), e);
    }
    if (!credentials.isIssuedByCa()) {
      throw new IOException(
          "the certificate in %s was not issued by the CA beside it".formatted(directory));
    }
    var expectedIdentity = new Identity.Server(config.serverId());
    if (!credentials.getIdentity().equals(expectedIdentity)) {
      throw new IOException(
          "the certificate in %s is for %s, expected %s"
              .formatted(directory, credentials.getIdentity(), expectedIdentity));
    }
    tlsContext = new TlsContext(credentials);
  }

  /** Returns the names under which HTTPS clients may reach {@code member}. */
  public static List<String> listHosts(Member member) {
    return Stream.of(member.getHost(), "localhost", "127.0.0.1").distinct().toList();
  }

  public CertificateAuthority getAuthority() {
    return authority;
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
  public boolean renewIfDue(Instant now) {
    if (!credentials.isRenewalDue(now)) {
      return false;
    }
    X509Certificate certificate =
        authority.issueCertificate(
            credentials.getIdentity(),
            credentials.certificate().getPublicKey(),
            listHosts(config.getSelf()),
            now.plus(CertificateAuthority.CERTIFICATE_LIFETIME));
    credentials = credentials.withCertificate(certificate);
    tlsContext.updateCredentials(credentials);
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
