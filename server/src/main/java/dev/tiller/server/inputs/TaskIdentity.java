package dev.tiller.server.inputs;

import java.util.Map;

/**
 * The JWTs of one task.
 *
 * @param tokensByPath empty if {@code error} says why they could not be signed
 * @param origin identifies the issuer and the key
 * @param renewAtMillis when to sign them again, on the wall clock
 */
record TaskIdentity(
    Map<String, String> tokensByPath, String error, String origin, long renewAtMillis) {
  static final TaskIdentity NONE = new TaskIdentity(Map.of(), "", "", 0);
}
