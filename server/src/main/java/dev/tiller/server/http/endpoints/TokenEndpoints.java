package dev.tiller.server.http.endpoints;

import static dev.tiller.core.model.Token.Role.ADMIN;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.collect.Streams;
import dev.tiller.client.TokenSecrets;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.CreatedToken;
import dev.tiller.client.model.Page;
import dev.tiller.client.model.TokenInfo;
import dev.tiller.client.model.TokenRequest;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Namespaces;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Token;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.views.Values;
import dev.tiller.server.jobspec.Fields;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The routes of tokens. */
public final class TokenEndpoints {
  private static final Pattern SECRET = Pattern.compile("[A-Za-z0-9_-]{32,128}");
  private static final int MAX_NAMESPACE_COUNT = 32;
  private static final Duration MAX_LIFETIME = Duration.ofDays(36_500);

  private TokenEndpoints() {}

  public static List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/token",
                READ,
                "getOwnToken",
                "Get the request's token, also without a quorum")
            .forMonitoring()
            .buildJson(
                TokenInfo.class,
                exchange -> exchange.runMonitoring(() -> renderToken(exchange.getToken()))),
        Route.defineRoute("GET", "/v1/tokens", ADMIN, "listTokens", "List tokens by name")
            .buildPaged(TokenInfo.class, TokenEndpoints::listTokens),
        Route.defineRoute("POST", "/v1/tokens", ADMIN, "createToken", "Create a token")
            .withBody(TokenRequest.class)
            .buildJson(CreatedToken.class, TokenEndpoints::createToken),
        Route.defineRoute("DELETE", "/v1/tokens/{name}", ADMIN, "revokeToken", "Revoke a token")
            .buildJson(Acknowledgement.class, TokenEndpoints::revokeToken));
  }

  private static CompletableFuture<Page<TokenInfo>> listTokens(Exchange exchange) {
    var paging = new Paging(exchange);
    return exchange.readState(
        _ -> Exchange.MAX_LOOKUP_RECORD_COUNT,
        state ->
            paging.selectByName(
                Streams.stream(state.getTokens()), Token::getName, TokenEndpoints::renderToken));
  }

  private static TokenInfo renderToken(Token token) {
    return new TokenInfo(
        token.getName(),
        TokenRole.valueOf(token.getRole().name()),
        Instant.ofEpochMilli(token.getCreatedAtMs()),
        Values.toInstantOrNull(token.getExpiresAtMs()),
        listNamespaces(token));
  }

  private static CompletableFuture<CreatedToken> createToken(Exchange exchange) {
    TokenRequest request = exchange.parseBody(TokenRequest.class);
    String secret = request.secret() == null ? TokenSecrets.generateSecret() : request.secret();
    if (!SECRET.matcher(secret).matches()) {
      throw new InvalidFieldException(
          "secret", "must be 32 to 128 random letters, digits, '_' or '-'");
    }
    // A repeat must not return a secret other than that of the token that exists.
    exchange.addToRequestHash(secret);
    Token.Builder token =
        Token.newBuilder()
            .setName(Fields.parseName("name", request.name()))
            .setRole(Token.Role.valueOf(Fields.requirePresent("role", request.role()).name()))
            .addAllNamespaces(parseNamespaces(request))
            .setHash(Secrets.hashSecret(secret));
    return submitToken(exchange, token, request)
        .thenApply(
            _ -> new CreatedToken(request.name(), request.role(), request.expiresAt(), secret));
  }

  private static CompletableFuture<?> submitToken(
      Exchange exchange, Token.Builder token, TokenRequest request) {
    try {
      token.setExpiresAtMs(parseExpiry(request, Instant.ofEpochMilli(exchange.readWallMillis())));
    } catch (InvalidFieldException invalid) {
      return Results.acknowledgeRepeat(exchange, invalid);
    }
    return exchange.submitCommand(Command.newBuilder().setPutToken(token));
  }

  private static List<String> listNamespaces(Token token) {
    if (token.getRole() == Token.Role.JOIN || token.getNamespacesCount() > 0) {
      return token.getNamespacesList();
    }
    return List.of(Namespaces.hasAllNamespaces(token) ? Namespaces.ALL : Namespaces.DEFAULT);
  }

  private static List<String> parseNamespaces(TokenRequest request) {
    List<String> names = request.namespaces();
    boolean all = names == null || names.equals(List.of(Namespaces.ALL));
    if (request.role() == TokenRole.ADMIN || request.role() == TokenRole.JOIN) {
      if (!all) {
        throw new InvalidFieldException("namespaces", "only a read or deploy token can be limited");
      }
      return List.of();
    } else if (names != null && names.isEmpty()) {
      throw new InvalidFieldException("namespaces", "must not be empty; omit it for all");
    }
    return all
        ? List.of(Namespaces.ALL)
        : Fields.parseSet("namespaces", names, MAX_NAMESPACE_COUNT, Fields::parseName);
  }

  private static long parseExpiry(TokenRequest request, Instant now) {
    Instant expiry = request.expiresAt();
    if (expiry == null && request.role() == TokenRole.JOIN) {
      throw new InvalidFieldException("expires_at", "is required for a join token");
    } else if (expiry == null) {
      return 0;
    }
    if (!expiry.isAfter(now) || expiry.isAfter(now.plus(MAX_LIFETIME))) {
      throw new InvalidFieldException(
          "expires_at", "must be within the next 100 years, found " + expiry);
    }
    return expiry.toEpochMilli();
  }

  private static CompletableFuture<Acknowledgement> revokeToken(Exchange exchange) {
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setRevokeToken(RevokeToken.newBuilder().setName(exchange.getPathName())));
  }
}
