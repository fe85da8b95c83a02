package dev.tiller.protocol.tls;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new certificate of a three-year-old CA, under clocks that differ from its issuer's. */
class CertificateValidityTest {
  private final Instant issuerTime = Instant.now();
  private Credentials credentials;

  @BeforeEach
  void issueCredentials(@TempDir Path directory) throws IOException {
    KeyPair keys = Keys.generateKeyPair();
    Pem.writeCertificate(
        directory.resolve(Credentials.CA_CERTIFICATE_FILE),
        CertificateSigner.createCaCertificate(keys, issuerTime.minus(3 * 365, DAYS)));
    Pem.writePrivateKey(
        directory.resolve(CertificateAuthority.PRIVATE_KEY_FILE), keys.getPrivate());
    credentials =
        CertificateAuthority.readFrom(directory)
            .issueCredentials(new Identity.Worker("a"), List.of());
  }

  @Test
  void certificateIsValidAlthoughItsIssuerWasMonthsAhead() {
    assertThat(credentials.certificate().getNotBefore().toInstant())
        .isBefore(issuerTime.minus(360, DAYS));
  }

  @Test
  void certificateThatIsNotYetValidIsDueUnlessTheCaIsNotValidEither() {
    assertThat(credentials.isRenewalDue(issuerTime.minus(2 * 365, DAYS))).isTrue();
    assertThat(credentials.isRenewalDue(Instant.EPOCH)).isFalse();
  }

  @Test
  void certificateIsDueAfterHalfAYear() {
    assertThat(credentials.isRenewalDue(issuerTime.plus(181, DAYS))).isFalse();
    assertThat(credentials.isRenewalDue(issuerTime.plus(183, DAYS))).isTrue();
  }
}
