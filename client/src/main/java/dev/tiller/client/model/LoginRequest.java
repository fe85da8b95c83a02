package dev.tiller.client.model;

import org.jspecify.annotations.Nullable;

/**
 * Asks for a token, with one of {@code jwt}, {@code deviceCode} and {@code code}.
 *
 * @param role selects the rules of this role; by default, those of the highest
 */
public record LoginRequest(
    @Nullable String provider,
    @Nullable TokenRole role,
    @Nullable String jwt,
    @Nullable String deviceCode,
    @Nullable String code,
    @Nullable String codeVerifier,
    @Nullable String nonce,
    @Nullable String redirectUri) {

  public static LoginRequest ofJwt(String provider, String jwt) {
    return new LoginRequest(provider, null, jwt, null, null, null, null, null);
  }

  public LoginRequest withCode(String newCode) {
    return new LoginRequest(
        provider, role, jwt, deviceCode, newCode, codeVerifier, nonce, redirectUri);
  }

  public LoginRequest withRole(@Nullable TokenRole newRole) {
    return new LoginRequest(
        provider, newRole, jwt, deviceCode, code, codeVerifier, nonce, redirectUri);
  }
}
