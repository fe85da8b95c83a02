package dev.tiller.server.login;

import static dev.tiller.client.json.InvalidFieldException.appendField;

import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenPermission;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.Token;
import dev.tiller.server.jobspec.Fields;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses and renders a token's role, namespaces and permissions. */
public final class TokenGrants {
  private static final int MAX_NAMESPACE_COUNT = 32;

  private TokenGrants() {}

  /** {@code path} is that of the object with the three fields. */
  public static Token.Builder parseGrant(
      String path,
      @Nullable TokenRole role,
      @Nullable List<String> namespaces,
      @Nullable List<TokenPermission> permissions) {
    Token.Builder grant =
        Token.newBuilder()
            .setRole(
                Token.Role.valueOf(Fields.requirePresent(appendField(path, "role"), role).name()));
    String field = appendField(path, "namespaces");
    boolean hasAll = namespaces == null || namespaces.equals(List.of(Namespaces.ALL));
    boolean isLimitable = role == TokenRole.READ || role == TokenRole.DEPLOY;
    if (!isLimitable && !hasAll) {
      throw new InvalidFieldException(field, "only a read or deploy token can be limited");
    } else if (namespaces != null && namespaces.isEmpty()) {
      throw new InvalidFieldException(field, "must not be empty; omit it for all");
    } else if (isLimitable) {
      grant.addAllNamespaces(
          hasAll
              ? List.of(Namespaces.ALL)
              : Fields.parseSet(field, namespaces, MAX_NAMESPACE_COUNT, Fields::parseName));
    }
    field = appendField(path, "permissions");
    for (TokenPermission permission : TokenPermission.values()) {
      if (permissions == null || !permissions.contains(permission)) {
        continue;
      } else if (!isLimitable) {
        throw new InvalidFieldException(field, "only a read or deploy token takes permissions");
      } else if (!hasAll
          && (permission == TokenPermission.DRAIN || permission == TokenPermission.BACKUP)) {
        throw new InvalidFieldException(
            field,
            "drain and backup concern every namespace, so the token cannot be limited to some");
      }
      grant.addPermissions(Token.Permission.valueOf(permission.name()));
    }
    return grant;
  }

  public static TokenInfo renderToken(Token token) {
    return new TokenInfo(
        token.getName(),
        TokenRole.valueOf(token.getRole().name()),
        Instant.ofEpochMilli(token.getCreatedAtMs()),
        token.getExpiresAtMs() == 0 ? null : Instant.ofEpochMilli(token.getExpiresAtMs()),
        listNamespaces(token),
        token.getPermissionsCount() == 0
            ? null
            : token.getPermissionsList().stream()
                .map(permission -> TokenPermission.valueOf(permission.name()))
                .toList());
  }

  private static List<String> listNamespaces(Token token) {
    if (token.getRole() == Token.Role.JOIN || token.getNamespacesCount() > 0) {
      return token.getNamespacesList();
    }
    return List.of(Namespaces.hasAllNamespaces(token) ? Namespaces.ALL : Namespaces.DEFAULT);
  }
}
