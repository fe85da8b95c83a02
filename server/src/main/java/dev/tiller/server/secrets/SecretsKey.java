package dev.tiller.server.secrets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.DeterministicAead;
import com.google.crypto.tink.subtle.AesSiv;
import com.google.protobuf.ByteString;
import dev.tiller.client.jobfile.TextFiles;
import dev.tiller.core.model.Secret;
import dev.tiller.protocol.tls.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The key under which a cluster's secrets are stored. The cipher is AES-SIV (RFC 5297), bound to
 * the secret's name. It is deterministic, so storing a value again is recognized as no change.
 */
public final class SecretsKey {
  public static final String FILE_NAME = "secrets.key";

  private static final String PREFIX = "tiller-secrets-key-1:";
  private static final int KEY_BYTES = 64;

  private final byte[] bytes;
  private final long id;
  private final DeterministicAead cipher;

  private SecretsKey(byte[] bytes) {
    this.bytes = bytes;
    this.id = Hashing.sha256().hashBytes(bytes).asLong();
    try {
      this.cipher = new AesSiv(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  public static SecretsKey generateKey() {
    byte[] bytes = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(bytes);
    return new SecretsKey(bytes);
  }

  public static SecretsKey readFrom(Path file) throws IOException {
    SecretsKey key = tryParse(TextFiles.readText(file));
    if (key == null) {
      throw new IOException("the file %s is not a secrets key".formatted(file));
    }
    return key;
  }

  public static @Nullable SecretsKey tryParse(String text) {
    return text.strip().matches(PREFIX + "[A-Za-z0-9+/]{86}==")
        ? new SecretsKey(Base64.getDecoder().decode(text.strip().substring(PREFIX.length())))
        : null;
  }

  public String formatKey() {
    return PREFIX + Base64.getEncoder().encodeToString(bytes) + "\n";
  }

  public void writeTo(Path file) throws IOException {
    PrivateFiles.writeString(file, formatKey());
  }

  /** Returns a public value that tells this key from others. */
  public long getId() {
    return id;
  }

  public Secret encryptSecret(String name, String value) {
    try {
      byte[] ciphertext =
          cipher.encryptDeterministically(value.getBytes(UTF_8), name.getBytes(UTF_8));
      return Secret.newBuilder()
          .setName(name)
          .setKeyId(id)
          .setCiphertext(ByteString.copyFrom(ciphertext))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt secret=" + name, e);
    }
  }

  /** Throws if the secret was stored under another key or name, or is damaged. */
  public String decryptSecret(Secret secret) throws IOException {
    try {
      return new String(
          cipher.decryptDeterministically(
              secret.getCiphertext().toByteArray(), secret.getName().getBytes(UTF_8)),
          UTF_8);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "secret=%s %s"
              .formatted(
                  secret.getName(),
                  secret.getKeyId() == id ? "is damaged" : "was stored under another " + FILE_NAME),
          e);
    }
  }
}
