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
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Token;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Paging;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.login.TokenGrants;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The routes of tokens. */
public final class TokenEndpoints {
  private static final Pattern SECRET = Pattern.compile("[A-Za-z0-9_-]{32,128}");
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
                exchange ->
                    exchange.runMonitoring(() -> TokenGrants.renderToken(exchange.getToken()))),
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
                Streams.stream(state.getTokens()), Token::getName, TokenGrants::renderToken));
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
        TokenGrants.parseGrant("", request.role(), request.namespaces(), request.permissions())
            .setName(Fields.parseName("name", request.name()))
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
