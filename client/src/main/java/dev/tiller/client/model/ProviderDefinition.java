package dev.tiller.client.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An OpenID Connect provider; docs/single-sign-on.md describes each field. */
public record ProviderDefinition(
    @Nullable String name,
    @Nullable String issuer,
    @Nullable String clientId,
    @Nullable String clientSecret,
    @Nullable List<String> scopes,
    @Nullable String audience,
    @Nullable String usernameClaim,
    @Nullable String tokenTtl,
    @Nullable List<LoginRule> rules) {

  /** The token that a JWT with all of {@code claims} gets. */
  public record LoginRule(
      @Nullable Map<String, String> claims,
      @Nullable TokenRole role,
      @Nullable List<String> namespaces,
      @Nullable List<TokenPermission> permissions) {}
}
