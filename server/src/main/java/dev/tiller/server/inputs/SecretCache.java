package dev.tiller.server.inputs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.Secret;
import dev.tiller.server.secrets.SecretsKey;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Decrypts secrets, and keeps the key and the most recently used values. */
final class SecretCache {
  private static final int MAX_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 256;

  private final SecretsKeyFile keyFile;
  // Weak keys are compared by identity.
  private final Cache<Secret, ByteString> values =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .weakKeys()
          .maximumWeight(MAX_BYTES)
          .<Secret, ByteString>weigher((_, value) -> ENTRY_BYTES + value.size())
          .build();
  private @Nullable SecretsKey key;

  SecretCache(SecretsKeyFile keyFile) {
    this.keyFile = keyFile;
  }

  /** Reads the key file only if the key that it read last is not that of {@code secret}. */
  ByteString getValue(Secret secret) throws IOException {
    ByteString value = values.getIfPresent(secret);
    if (value == null) {
      if (key == null || key.getId() != secret.getKeyId()) {
        key = keyFile.readKey(secret.getKeyId());
      }
      value = ByteString.copyFromUtf8(key.decryptSecret(secret));
      values.put(secret, value);
    }
    return value;
  }

  void clearValues() {
    values.invalidateAll();
  }
}
