package dev.tiller.core.state;

import com.google.common.collect.Iterators;
import dev.tiller.core.model.Secret;
import io.lacuna.bifurcan.IMap;
import io.lacuna.bifurcan.Map;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The encrypted secrets, by name. Immutable. */
public final class SecretStore implements Iterable<Secret> {
  static final SecretStore EMPTY = new SecretStore(Map.empty(), 0, 0);

  /** The objects of one record. */
  private static final int RECORD_BYTES = 256;

  private final IMap<String, Secret> secretsByName;

  private final long digest;
  private final long chargeBytes;

  private SecretStore(IMap<String, Secret> secretsByName, long digest, long chargeBytes) {
    this.digest = digest;
    this.chargeBytes = chargeBytes;
    this.secretsByName = secretsByName;
  }

  public @Nullable Secret findSecret(String name) {
    return secretsByName.get(name, null);
  }

  public int size() {
    return (int) secretsByName.size();
  }

  /** All secrets share one key, which the first of them fixes. */
  public boolean isKeyAccepted(long keyId) {
    return size() == 0 || iterator().next().getKeyId() == keyId;
  }

  @Override
  public Iterator<Secret> iterator() {
    return Iterators.transform(secretsByName.iterator(), entry -> entry.value());
  }

  /** Returns the share of the digest, as maintained by apply. */
  long getDigest() {
    return digest;
  }

  long getChargeBytes() {
    return chargeBytes;
  }

  /** Computes the share of the digest from the records. */
  long computeDigest() {
    long sum = 0;
    for (Secret secret : this) {
      sum += hashSecret(secret);
    }
    return sum;
  }

  private static long hashSecret(@Nullable Secret secret) {
    return Digests.hashRecord(Digests.SECRET_SEED, secret);
  }

  private static long chargeSecret(@Nullable Secret secret) {
    return secret == null ? 0 : RECORD_BYTES + secret.getSerializedSize();
  }

  SecretStore replaceSecret(String name, @Nullable Secret secret) {
    Secret old = findSecret(name);
    return new SecretStore(
        secret == null ? secretsByName.remove(name) : secretsByName.put(name, secret),
        digest + hashSecret(secret) - hashSecret(old),
        chargeBytes + chargeSecret(secret) - chargeSecret(old));
  }
}
