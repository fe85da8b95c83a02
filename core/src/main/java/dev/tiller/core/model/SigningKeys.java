package dev.tiller.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which keys sign and verify the JWTs of tasks at a given time. */
public final class SigningKeys {
  /** The longest lifetime of a JWT, and so the time for which a replaced key stays published. */
  public static final int MAX_TTL_MILLIS = 3_600_000;

  private SigningKeys() {}

  /** The first key signs even before its time, in case the clock has stepped back. */
  public static @Nullable SigningKey findSigningKey(ClusterInfo cluster, long nowMillis) {
    int index = findIndex(cluster.getSigningKeysList(), nowMillis);
    return cluster.getSigningKeysCount() == 0 ? null : cluster.getSigningKeys(index);
  }

  public static List<SigningKey> listPublishedKeys(ClusterInfo cluster, long nowMillis) {
    List<SigningKey> keys = cluster.getSigningKeysList();
    return keys.subList(findIndex(keys, nowMillis - MAX_TTL_MILLIS), keys.size());
  }

  private static int findIndex(List<SigningKey> keys, long atMillis) {
    int index = 0;
    while (index + 1 < keys.size() && keys.get(index + 1).getSignsFromMs() <= atMillis) {
      index++;
    }
    return index;
  }
}
