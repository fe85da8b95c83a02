package dev.tiller.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates a token.
 *
 * @param expiresAt required for a join token
 * @param secret chosen by the caller, which makes a retry return the same token; random if absent
 * @param namespaces those to which a read or deploy token is limited; absent for all
 */
public record TokenRequest(
    String name,
    TokenRole role,
    @Nullable Instant expiresAt,
    @Nullable String secret,
    @Nullable List<String> namespaces,
    @Nullable List<TokenPermission> permissions) {
  public TokenRequest(
      String name,
      TokenRole role,
      @Nullable Instant expiresAt,
      @Nullable String secret,
      @Nullable List<String> namespaces) {
    this(name, role, expiresAt, secret, namespaces, null);
  }
}
