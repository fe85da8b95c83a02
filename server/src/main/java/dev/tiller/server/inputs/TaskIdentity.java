package dev.tiller.server.inputs;

import dev.tiller.protocol.wire.IdentityStamp;
import java.util.Map;

/**
 * The JWTs of one task.
 *
 * @param tokensByPath empty if {@code error} says why they could not be signed, or if only the
 *     worker has them
 * @param origin a hash of the issuer and the key's id
 * @param renewAtMillis when to sign them again, on the wall clock
 */
record TaskIdentity(
    Map<String, String> tokensByPath, String error, long origin, long renewAtMillis) {
  /** Of a task that has no JWT yet, or asks for none. */
  static final TaskIdentity NONE = new TaskIdentity(Map.of(), "no JWT is signed yet", 0, 0);

  static TaskIdentity fromStamp(IdentityStamp stamp) {
    return new TaskIdentity(Map.of(), "", stamp.getOrigin(), stamp.getRenewAtMs());
  }

  boolean isOnWorkerOnly() {
    return tokensByPath.isEmpty() && error.isEmpty();
  }

  IdentityStamp toStamp() {
    return IdentityStamp.newBuilder().setOrigin(origin).setRenewAtMs(renewAtMillis).build();
  }
}
