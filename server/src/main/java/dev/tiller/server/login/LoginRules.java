package dev.tiller.server.login;

import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.Label;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Token;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Decides what the claims of a verified JWT are granted. */
public final class LoginRules {
  private static final int MAX_USERNAME_LENGTH = 128;

  private LoginRules() {}

  /**
   * Returns the grant of the first matching rule with {@code role}, or else with the highest, or
   * null. It has the namespaces of every matching rule with the same role and permissions.
   */
  public static Token.@Nullable Builder findGrant(
      IdentityProvider provider, JsonNode claims, Token.@Nullable Role role) {
    List<Token> grants =
        provider.getRulesList().stream()
            .filter(
                rule -> rule.getClaimsList().stream().allMatch(claim -> hasClaim(claims, claim)))
            .map(IdentityProvider.Rule::getGrant)
            .filter(grant -> role == null || grant.getRole() == role)
            .sorted(Comparator.comparingInt(Token::getRoleValue).reversed())
            .toList();
    if (grants.isEmpty()) {
      return null;
    }
    Token first = grants.getFirst();
    List<String> namespaces =
        grants.stream()
            .filter(grant ->
                grant.getRole() == first.getRole()
                    && grant.getPermissionsList().containsAll(first.getPermissionsList()))
            .flatMap(grant -> grant.getNamespacesList().stream())
            .distinct()
            .sorted()
            .toList();
    return first.toBuilder()
        .clearNamespaces()
        .addAllNamespaces(
            namespaces.contains(Namespaces.ALL) ? List.of(Namespaces.ALL) : namespaces);
  }

  private static boolean hasClaim(JsonNode claims, Label expected) {
    JsonNode value = getClaim(claims, expected.getKey());
    return value.isArray()
        ? value.valueStream().anyMatch(element -> hasValue(element, expected.getValue()))
        : hasValue(value, expected.getValue());
  }

  private static boolean hasValue(JsonNode node, String expected) {
    return (node.isString() || node.isNumber() || node.isBoolean())
        && node.asString().equals(expected);
  }

  /**
   * A name that starts with "/" is a JSON pointer. A claim that the JWT marks as not verified, as
   * with "email_verified", counts as absent.
   */
  private static JsonNode getClaim(JsonNode claims, String name) {
    JsonPointer pointer =
        name.startsWith("/") ? JsonPointer.compile(name) : JsonPointer.empty().appendProperty(name);
    JsonNode node = claims;
    for (; !pointer.matches(); pointer = pointer.tail()) {
      String property = pointer.getMatchingProperty();
      JsonNode verified = node.path(property + "_verified");
      if (!verified.isMissingNode() && !verified.asString("").equalsIgnoreCase("true")) {
        return MissingNode.getInstance();
      }
      node = node.isArray() ? node.path(pointer.getMatchingIndex()) : node.path(property);
    }
    return node;
  }

  /** Returns the name of the person or program, for a token's name. */
  public static String getUsername(IdentityProvider provider, JsonNode claims) {
    JsonNode claim = getClaim(claims, provider.getUsernameClaim());
    String name = (claim.isString() ? claim : claims.path("sub")).asString();
    return name.substring(0, Math.min(name.length(), MAX_USERNAME_LENGTH))
        .replaceAll("[^\\p{L}\\p{N}@._+:/-]", "_");
  }
}
