package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a new key for the JWTs of tasks.
 *
 * @param issuer the URL under which verifiers reach the servers; required for the first key
 * @param algorithm ES256 or RS256; by default that of the current key, or else ES256
 * @param delay for how long the key is only published; 10m by default
 * @param revoke the key signs at once, and the JWTs of earlier keys become invalid
 */
public record SigningKeyRequest(
    @Nullable String issuer,
    @Nullable String algorithm,
    @Nullable String delay,
    @Nullable Boolean revoke) {}
