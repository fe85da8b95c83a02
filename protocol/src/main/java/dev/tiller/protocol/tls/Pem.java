package dev.tiller.protocol.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;

/** Reads and writes PEM files that hold certificates or one key. */
public final class Pem {
  private Pem() {}

  public static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return parseCertificate(Files.readAllBytes(file));
    } catch (CertificateException e) {
      throw new IOException("%s is not a PEM certificate: %s".formatted(file, e.getMessage()), e);
    }
  }

  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new IOException("%s has no PEM certificates: %s".formatted(file, e.getMessage()), e);
    }
  }

  public static void writeCertificates(Path file, List<X509Certificate> certificates)
      throws IOException {
    PrivateFiles.writeString(
        file, certificates.stream().map(Pem::formatCertificate).collect(Collectors.joining()));
  }

  /** Parses a certificate in PEM or DER form. */
  public static X509Certificate parseCertificate(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  public static byte[] encodeDer(X509Certificate certificate) {
    try {
      return certificate.getEncoded();
    } catch (CertificateEncodingException e) {
      throw new IllegalArgumentException("cannot encode the certificate", e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) throws IOException {
    try {
      return parsePrivateKey(Files.readString(file));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an EC private key in PKCS #8 PEM form", e);
    }
  }

  public static PrivateKey parsePrivateKey(String text) throws GeneralSecurityException {
    return KeyFactory.getInstance(Keys.ALGORITHM)
        .generatePrivate(new PKCS8EncodedKeySpec(decodeBlock(text)));
  }

  public static PublicKey readPublicKey(Path file) throws IOException {
    try {
      return Keys.parsePublicKey(decodeBlock(Files.readString(file)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not a P-256 public key in PEM form", e);
    }
  }

  public static String formatCertificate(X509Certificate certificate) {
    return formatBlock("CERTIFICATE", encodeDer(certificate));
  }

  public static String formatPrivateKey(PrivateKey key) {
    return formatBlock("PRIVATE KEY", key.getEncoded());
  }

  public static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    PrivateFiles.writeString(file, formatCertificate(certificate));
  }

  public static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    PrivateFiles.writeString(file, formatPrivateKey(key));
  }

  public static void writePublicKey(Path file, PublicKey key) throws IOException {
    PrivateFiles.writeString(file, formatBlock("PUBLIC KEY", key.getEncoded()));
  }

  private static byte[] decodeBlock(String text) {
    return Base64.getMimeDecoder().decode(text.replaceAll("-----[A-Z ]+-----", ""));
  }

  private static String formatBlock(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }
}
