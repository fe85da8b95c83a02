package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SigningKey;

/**
 * Everything that the state holds under the secrets key. All has one key, except during its
 * rotation.
 */
public final class EncryptedValues {
  private EncryptedValues() {}

  public static Iterable<Secret> listValues(ClusterState state) {
    return Iterables.concat(
        state.getSecrets(),
        Iterables.transform(
            state.getClusterInfo().getSigningKeysList(), SigningKey::getPrivateJwk));
  }

  /** Returns the id of the key for new values, or 0 while the first value may choose it. */
  public static long getKeyId(ClusterState state) {
    long keyId = state.getClusterInfo().getSecretsKeyId();
    return keyId != 0
        ? keyId
        : Streams.stream(listValues(state))
            .findFirst()
            .orElse(Secret.getDefaultInstance())
            .getKeyId();
  }

  /** During a rotation the old key is accepted too, until its last value has been replaced. */
  public static boolean isKeyAccepted(ClusterState state, long keyId) {
    long currentId = getKeyId(state);
    return currentId == 0
        || currentId == keyId
        || Iterables.any(listValues(state), value -> value.getKeyId() == keyId);
  }

  public static Iterable<Secret> listValuesOfOtherKeys(ClusterState state, long keyId) {
    return Iterables.filter(listValues(state), value -> value.getKeyId() != keyId);
  }
}
