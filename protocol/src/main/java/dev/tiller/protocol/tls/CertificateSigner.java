package dev.tiller.protocol.tls;

import com.google.common.collect.Comparators;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Builds and signs certificates. It is the only class that loads Bouncy Castle, whose signed jars
 * are slow to verify, so a process that issues no certificate never pays for that.
 */
final class CertificateSigner {
  private static final Duration CA_LIFETIME = Duration.ofDays(30 * 365);

  /** A new CA is accepted by peers whose wall clock is behind by up to this much. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private CertificateSigner() {}

  static X509Certificate createCaCertificate(KeyPair keys, Instant now) {
    return createCaCertificate(keys, now.minus(MAX_CLOCK_SKEW), now.plus(CA_LIFETIME));
  }

  static X509Certificate createSuccessorCertificate(
      KeyPair keys, X509Certificate predecessor, Instant now) {
    return createCaCertificate(
        keys,
        predecessor.getNotBefore().toInstant(),
        Comparators.max(predecessor.getNotAfter().toInstant(), now.plus(CA_LIFETIME)));
  }

  private static X509Certificate createCaCertificate(KeyPair keys, Instant start, Instant expiry) {
    var name = new X500Principal("CN=Tiller CA " + HexFormat.of().toHexDigits(RANDOM.nextLong()));
    try {
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), start, expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .addExtension(
                  Extension.subjectKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
      return buildSignedCertificate(builder, keys.getPrivate());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create the CA certificate", e);
    }
  }

  static X509Certificate issueCertificate(
      X509Certificate caCertificate,
      PrivateKey caKey,
      Identity identity,
      X500Principal subject,
      PublicKey key,
      List<String> hosts,
      Instant expiry) {
    var names = new ArrayList<GeneralName>();
    names.add(new GeneralName(GeneralName.uniformResourceIdentifier, identity.toString()));
    for (String host : hosts) {
      boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
      names.add(new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    // This clock may be ahead: by less than a lifetime if this server accepts its peers'
    // certificates.
    Instant start =
        Comparators.max(
            caCertificate.getNotBefore().toInstant(),
            Instant.now().minus(CertificateAuthority.CERTIFICATE_LIFETIME));
    boolean isServer = identity instanceof Identity.Server;
    KeyPurposeId[] purposes =
        isServer
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    try {
      X509v3CertificateBuilder builder =
          createBuilder(caCertificate.getSubjectX500Principal(), subject, key, start, expiry)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(caCertificate.getPublicKey()))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(names.toArray(GeneralName[]::new)));
      return buildSignedCertificate(builder, caKey);
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + identity, e);
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, PublicKey key, Instant start, Instant expiry) {
    return new JcaX509v3CertificateBuilder(
        issuer, new BigInteger(127, RANDOM), Date.from(start), Date.from(expiry), subject, key);
  }

  private static X509Certificate buildSignedCertificate(
      X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder(Keys.SIGNATURE_ALGORITHM).build(key)));
  }
}
