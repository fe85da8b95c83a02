package dev.tiller.protocol.tls;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaSuccessorTest {
  /** N1970. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4_000, -15_000})
  void successorAndItsCertificatesAreValidWhateverTheClockOfItsCreator(int clockErrorDays) {
    Instant now = Instant.now();

    CertificateAuthority successor =
        CertificateAuthority.generateAuthority().generateSuccessor(now.plus(clockErrorDays, DAYS));

    X509Certificate issued =
        successor.issueCredentials(new Identity.Server(1), List.of()).certificate();
    assertThat(List.of(successor.getCertificate(), issued))
        .allSatisfy(certificate -> {
          assertThat(certificate.getNotBefore().toInstant()).isBefore(now);
          assertThat(certificate.getNotAfter().toInstant()).isAfter(now.plus(364, DAYS));
        });
  }
}
