package dev.tiller.server.http.routing;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tiller.client.TokenBucket;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.model.Token;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.server.http.limits.RequestLimits;
import dev.tiller.server.http.messages.Caller;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.node.ServerNode;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Checks bearer tokens. The local state admits a request; the check that is linearizable comes
 * later and costs no round trip, in the state that a read uses or in the controller for a write.
 */
final class Authenticator {
  private static final String SCHEME = "Bearer ";

  private final ServerNode node;
  private final RequestLimits limits;
  private final TokenBucket unknownTokenLimiter;
  private final LoadingCache<String, TokenBucket> limitersByHash;

  Authenticator(ServerNode node, RequestLimits limits) {
    this.node = node;
    this.limits = limits;
    this.unknownTokenLimiter = createLimiter(limits.unknownTokensPerSecond());
    this.limitersByHash =
        CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .build(CacheLoader.from(() -> createLimiter(limits.requestsPerSecondPerToken())));
  }

  /** Returns the token in the {@code authorization} header, if it may use {@code route}. */
  CompletableFuture<Caller> authenticateRequest(@Nullable String authorization, Route route) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ProblemException(
          401, "the request needs the header \"Authorization: Bearer TOKEN\"");
    }
    String secret = authorization.substring(SCHEME.length()).strip();
    String hash = Secrets.hashSecret(secret);
    Token localToken = node.findLocalToken(hash);
    if (localToken != null) {
      if (!limitersByHash.getUnchecked(hash).tryAcquire(System.nanoTime())) {
        throw new ProblemException(
            429,
            "the token exceeds %d requests per second on this server"
                .formatted(limits.requestsPerSecondPerToken()));
      }
      return CompletableFuture.completedFuture(
          new Caller(
              checkRole(requireUnexpired(localToken, node.readWallMillis()), route), secret));
    }
    if (!unknownTokenLimiter.tryAcquire(System.nanoTime())) {
      throw new ProblemException(429, "too many requests have unknown tokens");
    }
    // The token may have been created through another server a moment ago.
    return node.readState()
        .thenApply(current ->
            new Caller(
                checkRole(requireUnexpired(current.findToken(hash), node.readWallMillis()), route),
                secret));
  }

  static Token requireUnexpired(@Nullable Token token, long nowMillis) {
    if (token == null || (token.getExpiresAtMs() != 0 && token.getExpiresAtMs() <= nowMillis)) {
      throw ProblemException.createUnauthorized();
    }
    return token;
  }

  private static Token checkRole(Token token, Route route) {
    Token.Role required = Objects.requireNonNull(route.role);
    Token.Role role = token.getRole();
    boolean permitted =
        switch (role) {
          case ADMIN -> true;
          case DEPLOY -> required != Token.Role.ADMIN;
          case READ -> required == Token.Role.READ;
          case JOIN, UNRECOGNIZED -> false;
        };
    if (!permitted && !token.getPermissionsList().contains(route.permission)) {
      throw new ProblemException(
          403,
          "the token has the %s role; this request needs %s%s"
              .formatted(
                  ApiJson.formatEnum(role),
                  ApiJson.formatEnum(required),
                  route.describePermission()));
    }
    return token;
  }

  private static TokenBucket createLimiter(int requestsPerSecond) {
    return new TokenBucket(requestsPerSecond, System.nanoTime());
  }
}
