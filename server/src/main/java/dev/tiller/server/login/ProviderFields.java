package dev.tiller.server.login;

import static com.google.common.base.Strings.emptyToNull;
import static dev.tiller.client.json.InvalidFieldException.appendField;
import static dev.tiller.client.json.InvalidFieldException.appendIndex;
import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.InetAddresses;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.ProviderDefinition;
import dev.tiller.client.model.ProviderDefinition.LoginRule;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.Label;
import dev.tiller.core.model.Namespaces;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.jobspec.Units;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Parses and formats the definition of a provider. */
public final class ProviderFields {
  private static final int MAX_TEXT_BYTES = 512;
  private static final int MAX_PROVIDER_BYTES = 32 << 10;
  private static final List<String> DEFAULT_SCOPES = List.of("email", "profile");

  private ProviderFields() {}

  public static IdentityProvider parseProvider(String name, ProviderDefinition definition) {
    if (definition.name() != null && !definition.name().equals(name)) {
      throw new InvalidFieldException(
          "name",
          "is %s in the body but %s in the URL"
              .formatted(quoteValue(definition.name()), quoteValue(name)));
    }
    IdentityProvider.Builder provider =
        IdentityProvider.newBuilder()
            .setName(Fields.parseName("name", name))
            .setIssuer(parseIssuer(Fields.requirePresent("issuer", definition.issuer())))
            .setClientId(parseText("client_id", definition.clientId(), ""))
            .setClientSecretName(parseSecretName(definition.clientSecret()))
            .setAudience(parseText("audience", definition.audience(), ""))
            .setUsernameClaim(parseText("username_claim", definition.usernameClaim(), "email"))
            .addAllScopes(
                Fields.parseSet(
                    "scopes",
                    requireNonNullElse(definition.scopes(), DEFAULT_SCOPES),
                    16,
                    (field, scope) -> parseText(field, scope, "")));
    if (provider.getClientId().isEmpty() && provider.getAudience().isEmpty()) {
      throw new InvalidFieldException(
          "client_id", "is required for people's logins; for a CI system, set audience");
    }
    long defaultTtlMillis = provider.getClientId().isEmpty() ? Units.HOUR : 8 * Units.HOUR;
    provider.setTokenTtlMs(
        Units.parseDuration(
            "token_ttl", definition.tokenTtl(), defaultTtlMillis, Units.MINUTE, 7 * Units.DAY));
    for (LoginRule rule : requireNonNullElse(definition.rules(), List.<LoginRule>of())) {
      String field = appendIndex("rules", provider.getRulesCount());
      provider.addRules(parseRule(field, Fields.requirePresent(field, rule)));
    }
    if (provider.build().getSerializedSize() > MAX_PROVIDER_BYTES) {
      throw new InvalidFieldException(
          "rules", "the provider exceeds %d bytes".formatted(MAX_PROVIDER_BYTES));
    }
    return provider.build();
  }

  private static IdentityProvider.Rule parseRule(String field, LoginRule rule) {
    if (rule.claims() == null || rule.claims().isEmpty()) {
      // A public provider signs a JWT for anyone who has an account.
      throw new InvalidFieldException(
          field + ".claims", "must name a claim, such as {groups: routing}");
    } else if (rule.role() == TokenRole.JOIN) {
      throw new InvalidFieldException(field + ".role", "must be read, deploy or admin");
    }
    IdentityProvider.Rule.Builder result =
        IdentityProvider.Rule.newBuilder()
            .setGrant(
                TokenGrants.parseGrant(field, rule.role(), rule.namespaces(), rule.permissions()));
    new TreeMap<>(rule.claims())
        .forEach((claim, value) -> {
          String claimField = appendField(field + ".claims", claim);
          result.addClaims(
              Label.newBuilder()
                  .setKey(parseText(claimField, claim, ""))
                  .setValue(parseText(claimField, Fields.requirePresent(claimField, value), "")));
        });
    return result.build();
  }

  private static String parseText(String field, @Nullable String text, String defaultValue) {
    if (text != null && text.isBlank()) {
      throw new InvalidFieldException(field, "must not be empty");
    }
    return text == null ? defaultValue : Fields.parseText(field, text, MAX_TEXT_BYTES);
  }

  private static String parseSecretName(@Nullable String name) {
    return name == null
        ? ""
        : Namespaces.qualifyName(
            Fields.parseName("client_secret", Namespaces.getNamespace(name)),
            Fields.parseName("client_secret", Namespaces.getLocalName(name)));
  }

  public static String parseIssuer(String issuer) {
    try {
      if (isSecure(new URI(parseText("issuer", issuer, "")))) {
        return issuer;
      }
    } catch (URISyntaxException invalid) {
      throw new InvalidFieldException("issuer", "is no URL: " + invalid.getReason());
    }
    throw new InvalidFieldException("issuer", "expected an https URL, found " + quoteValue(issuer));
  }

  /** Plain HTTP is secure only on the loopback interface. */
  static boolean isSecure(URI url) {
    String host = url.getHost();
    return host != null
        && ("https".equals(url.getScheme())
            || ("http".equals(url.getScheme())
                && (host.equals("localhost")
                    || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress()))));
  }

  public static ProviderDefinition formatProvider(IdentityProvider provider) {
    return new ProviderDefinition(
        provider.getName(),
        provider.getIssuer(),
        emptyToNull(provider.getClientId()),
        emptyToNull(provider.getClientSecretName()),
        provider.getScopesList(),
        emptyToNull(provider.getAudience()),
        provider.getUsernameClaim(),
        Units.formatDuration(provider.getTokenTtlMs()),
        provider.getRulesList().stream().map(ProviderFields::formatRule).toList());
  }

  private static LoginRule formatRule(IdentityProvider.Rule rule) {
    Map<String, String> claims = new TreeMap<>();
    rule.getClaimsList().forEach(claim -> claims.put(claim.getKey(), claim.getValue()));
    TokenInfo grant = TokenGrants.renderToken(rule.getGrant());
    return new LoginRule(claims, grant.role(), grant.namespaces(), grant.permissions());
  }
}
