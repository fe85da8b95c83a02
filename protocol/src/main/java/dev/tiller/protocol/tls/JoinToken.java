package dev.tiller.protocol.tls;

import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a new worker is given: a secret, and the hash of the CA's public key, by which the worker
 * authenticates a server before it reveals the secret.
 */
public record JoinToken(String caKeyHash, String secret) {
  private static final String PREFIX = "tiller-join-v1.";
  private static final Pattern FORMAT =
      Pattern.compile("\uFEFF?\\s*" + Pattern.quote(PREFIX) + "([0-9a-f]{64})\\.(\\S+)\\s*");

  public static JoinToken create(X509Certificate caCertificate, String secret) {
    return new JoinToken(hashCaKey(caCertificate), secret);
  }

  /** Parses the result of {@link #formatToken}, ignoring a byte-order mark and outer whitespace. */
  public static JoinToken parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "the join token does not have the form %sCA_KEY_HASH.SECRET".formatted(PREFIX));
    }
    return new JoinToken(matcher.group(1), matcher.group(2));
  }

  public boolean matchesCa(X509Certificate caCertificate) {
    return caKeyHash.equals(hashCaKey(caCertificate));
  }

  public String formatToken() {
    return PREFIX + caKeyHash + "." + secret;
  }

  @Override
  public String toString() {
    return "JoinToken[caKeyHash=%s]".formatted(caKeyHash);
  }

  private static String hashCaKey(X509Certificate caCertificate) {
    return HexFormat.of().formatHex(Keys.hashKey(caCertificate.getPublicKey()).toByteArray());
  }
}
