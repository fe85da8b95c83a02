package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Secret;
import dev.tiller.core.state.collections.StringMap;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The encrypted secrets, by name. Immutable. */
public final class SecretStore implements Iterable<Secret> {
  static final SecretStore EMPTY = new SecretStore(StringMap.createEmpty(), 0, 0, 0);

  /** The objects of one record. */
  private static final int RECORD_BYTES = 256;

  /** Then by qualified name. No inner map is empty. */
  private final StringMap<StringMap<Secret>> secretsByNamespace;

  private final int secretCount;
  private final long digest;
  private final long chargeBytes;

  private SecretStore(
      StringMap<StringMap<Secret>> secretsByNamespace,
      int secretCount,
      long digest,
      long chargeBytes) {
    this.digest = digest;
    this.chargeBytes = chargeBytes;
    this.secretsByNamespace = secretsByNamespace;
    this.secretCount = secretCount;
  }

  public @Nullable Secret findSecret(String name) {
    return getSecrets(Namespaces.getNamespace(name)).get(name);
  }

  public @Nullable Secret findAnySecret(String namespace) {
    return Iterables.getFirst(getSecrets(namespace).getValues(), null);
  }

  private StringMap<Secret> getSecrets(String namespace) {
    return secretsByNamespace.getOrDefault(namespace, StringMap.createEmpty());
  }

  public int size() {
    return secretCount;
  }

  @Override
  public Iterator<Secret> iterator() {
    return Iterables.concat(
            Iterables.transform(secretsByNamespace.getValues(), StringMap::getValues))
        .iterator();
  }

  /** Returns the share of the digest, as maintained by apply. */
  public long getDigest() {
    return digest;
  }

  public long getChargeBytes() {
    return chargeBytes;
  }

  /** Computes the share of the digest from the records. */
  public long computeDigest() {
    long sum = 0;
    for (Secret secret : this) {
      sum += hashSecret(secret);
    }
    return sum;
  }

  private static long hashSecret(@Nullable Secret secret) {
    return Digests.hashRecord(Digests.SECRET_SEED, secret);
  }

  public static long chargeSecret(@Nullable Secret secret) {
    return secret == null ? 0 : RECORD_BYTES + secret.getSerializedSize();
  }

  /** Returns the charge for the secrets that {@code later} has deleted or replaced. */
  long chargeReplacedSecrets(SecretStore later) {
    long[] byteCount = {0};
    later.secretsByNamespace.forEachChange(
        secretsByNamespace,
        (namespace, _, _) ->
            later
                .getSecrets(namespace)
                .forEachChange(
                    getSecrets(namespace), (_, old, _) -> byteCount[0] += chargeSecret(old)));
    return byteCount[0];
  }

  public SecretStore replaceSecret(String name, @Nullable Secret secret) {
    Secret old = findSecret(name);
    String namespace = Namespaces.getNamespace(name);
    StringMap<Secret> secrets = getSecrets(namespace).with(name, secret);
    return new SecretStore(
        secretsByNamespace.with(namespace, secrets.size() == 0 ? null : secrets),
        secretCount + (secret == null ? 0 : 1) - (old == null ? 0 : 1),
        digest + hashSecret(secret) - hashSecret(old),
        chargeBytes + chargeSecret(secret) - chargeSecret(old));
  }
}
