package dev.tiller.server.http.endpoints;

import static dev.tiller.client.json.InvalidFieldException.quoteValue;
import static dev.tiller.core.model.Token.Role.READ;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tiller.client.TokenSecrets;
import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.Acknowledgement;
import dev.tiller.client.model.LoginChallenge;
import dev.tiller.client.model.LoginOptions;
import dev.tiller.client.model.LoginRequest;
import dev.tiller.client.model.LoginResult;
import dev.tiller.client.model.LoginStart;
import dev.tiller.core.controller.commands.IdentityProviders;
import dev.tiller.core.model.AuditRecord;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.IdentityProvider;
import dev.tiller.core.model.RevokeToken;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.Token;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.server.http.messages.ProblemException;
import dev.tiller.server.http.routing.Exchange;
import dev.tiller.server.http.routing.Route;
import dev.tiller.server.http.writes.AuditRecords;
import dev.tiller.server.jobspec.Fields;
import dev.tiller.server.login.LoginException;
import dev.tiller.server.login.LoginRules;
import dev.tiller.server.login.OidcClient;
import dev.tiller.server.login.TokenGrants;
import dev.tiller.server.node.ServerNode;
import dev.tiller.server.secrets.SecretsKeyFile;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The routes of a login, which need no token, and that of a logout. */
public final class LoginEndpoints {
  /** Bounds the requests that anonymous callers, or a provider that hangs, keep open. */
  private static final int MAX_CALL_COUNT_PER_PROVIDER = 32;

  private static final int NAME_SUFFIX_LENGTH = 8;

  /** A step that may wait for the provider. */
  private interface ProviderCall<T> {
    T run(IdentityProvider provider, OidcClient client, @Nullable String clientSecret)
        throws IOException, LoginException;
  }

  private final ServerNode node;
  private final SecretsKeyFile keyFile;
  private final Map<String, Semaphore> permitsByProvider = new ConcurrentHashMap<>();
  private final Cache<IdentityProvider, OidcClient> clients =
      CacheBuilder.newBuilder().maximumSize(16).expireAfterWrite(Duration.ofHours(1)).build();

  public LoginEndpoints(ServerNode node, SecretsKeyFile keyFile) {
    this.node = node;
    this.keyFile = keyFile;
  }

  public List<Route> createRoutes() {
    return List.of(
        Route.defineRoute(
                "GET",
                "/v1/login",
                null,
                "getLoginOptions",
                "List the providers through which people log in")
            .buildJson(LoginOptions.class, _ -> CompletableFuture.completedFuture(listOptions())),
        Route.defineRoute("POST", "/v1/login/start", null, "startLogin", "Begin a person's login")
            .withBody(LoginStart.class)
            .buildJson(LoginChallenge.class, this::startLogin),
        Route.defineRoute(
                "POST", "/v1/login", null, "finishLogin", "Exchange a code or a JWT for a token")
            .withBody(LoginRequest.class)
            .buildJson(LoginResult.class, this::finishLogin),
        Route.defineRoute(
                "DELETE",
                "/v1/token",
                READ,
                "logOut",
                "Revoke the request's token, if a login created it")
            .buildJson(Acknowledgement.class, LoginEndpoints::logOut));
  }

  private LoginOptions listOptions() {
    return new LoginOptions(
        node.getLocalState().getClusterInfo().getIdentityProvidersList().stream()
            .filter(provider -> !provider.getClientId().isEmpty())
            .map(IdentityProvider::getName)
            .toList());
  }

  private CompletableFuture<LoginChallenge> startLogin(Exchange exchange) {
    LoginStart start = exchange.parseBody(LoginStart.class);
    String redirectUri = start.redirectUri();
    return callProvider(
        start.provider(),
        (_, client, secret) ->
            redirectUri == null
                ? client.startDeviceFlow(secret)
                : client.startCodeFlow(URI.create(redirectUri)));
  }

  private CompletableFuture<LoginResult> finishLogin(Exchange exchange) {
    LoginRequest request = exchange.parseBody(LoginRequest.class);
    return callProvider(
        request.provider(),
        (provider, client, secret) -> {
          OidcClient.Redemption redemption = readClaims(request, client, secret);
          JsonNode claims = redemption.claims();
          return claims == null
              ? new LoginResult(null, null, redemption.slowsDown() ? true : null)
              : issueToken(provider, claims, request).join();
        });
  }

  private static OidcClient.Redemption readClaims(
      LoginRequest request, OidcClient client, @Nullable String clientSecret)
      throws IOException, LoginException {
    if (request.jwt() != null) {
      return new OidcClient.Redemption(client.verifyJwt(request.jwt()), /* slowsDown= */ false);
    } else if (request.deviceCode() != null) {
      return client.redeemDeviceCode(request.deviceCode(), request.codeVerifier(), clientSecret);
    }
    return client.redeemCode(
        Fields.requirePresent("code", request.code()),
        URI.create(Fields.requirePresent("redirect_uri", request.redirectUri())),
        Fields.requirePresent("code_verifier", request.codeVerifier()),
        Fields.requirePresent("nonce", request.nonce()),
        clientSecret);
  }

  private CompletableFuture<LoginResult> issueToken(
      IdentityProvider provider, JsonNode claims, LoginRequest request) {
    String username = LoginRules.getUsername(provider, claims);
    Token.Builder token =
        LoginRules.findGrant(
            provider,
            claims,
            request.role() == null ? null : Token.Role.valueOf(request.role().name()));
    if (token == null) {
      throw new ProblemException(
          403,
          "no rule of the provider %s gives %s %s; the JWT has the claims %s"
              .formatted(
                  provider.getName(),
                  username,
                  request.role() == null
                      ? "a role"
                      : "the role " + ApiJson.formatEnum(request.role()),
                  claims.propertyNames()));
    }
    String secret = TokenSecrets.generateSecret();
    String hash = Secrets.hashSecret(secret);
    long nowMillis = node.readWallMillis();
    // No name that an admin chooses has a colon.
    token
        .setName(
            String.join(":", provider.getName(), username, hash.substring(0, NAME_SUFFIX_LENGTH)))
        .setHash(hash)
        .setProviderName(provider.getName())
        .setSubject(Secrets.hashSecret(claims.path("sub").asString()))
        .setCreatedAtMs(nowMillis)
        .setExpiresAtMs(nowMillis + provider.getTokenTtlMs());
    Command.Builder command =
        Command.newBuilder()
            .setPutToken(token)
            .setProviderHash(IdentityProviders.hashProvider(provider));
    command.setAudit(
        AuditRecords.describeCommand(command.build(), "", "")
            .setAction("login")
            .setTokenName(token.getName()));
    return node.submitCommand(command.build())
        .thenApply(ProblemException::requireSuccess)
        .thenApply(_ -> new LoginResult(TokenGrants.renderToken(token.build()), secret, null));
  }

  /** Runs {@code call} on a virtual thread, with the provider of a state that is current. */
  private <T> CompletableFuture<T> callProvider(@Nullable String name, ProviderCall<T> call) {
    String providerName = Fields.requirePresent("provider", name);
    return node.readState()
        .thenCompose(state -> {
          IdentityProvider provider = IdentityProviders.findProvider(state, providerName);
          if (provider == null) {
            throw new ProblemException(404, "there is no provider " + quoteValue(providerName));
          }
          Semaphore permits =
              permitsByProvider.computeIfAbsent(
                  providerName, _ -> new Semaphore(MAX_CALL_COUNT_PER_PROVIDER));
          if (!permits.tryAcquire()) {
            throw new ProblemException(
                429, "too many logins wait for the provider " + providerName);
          }
          return CompletableFuture.supplyAsync(
                  () -> runCall(state, provider, call), Thread::startVirtualThread)
              .whenComplete((_, _) -> permits.release());
        });
  }

  private <T> T runCall(ClusterState state, IdentityProvider provider, ProviderCall<T> call) {
    try {
      OidcClient client = clients.getIfPresent(provider);
      if (client == null) {
        client = new OidcClient(provider);
        clients.put(provider, client);
      }
      return call.run(provider, client, readClientSecret(state, provider));
    } catch (LoginException refusal) {
      throw new ProblemException(403, String.valueOf(refusal.getMessage()));
    } catch (IllegalArgumentException invalid) {
      throw new ProblemException(400, String.valueOf(invalid.getMessage()));
    } catch (IOException failure) {
      throw new ProblemException(
          502,
          "cannot use the provider %s at %s: %s"
              .formatted(provider.getName(), provider.getIssuer(), failure.getMessage()));
    }
  }

  private @Nullable String readClientSecret(ClusterState state, IdentityProvider provider)
      throws IOException {
    if (provider.getClientSecretName().isEmpty()) {
      return null;
    }
    Secret secret = state.getSecrets().findSecret(provider.getClientSecretName());
    if (secret == null) {
      throw new IOException("the secret that its client_secret names does not exist");
    }
    return keyFile.decryptSecret(secret).strip();
  }

  private static CompletableFuture<Acknowledgement> logOut(Exchange exchange) {
    Token token = exchange.getToken();
    if (token.getProviderName().isEmpty()) {
      throw new ProblemException(
          409, "no login has created this token, so only an admin can revoke it");
    }
    return Results.submitAndAcknowledge(
        exchange,
        Command.newBuilder()
            .setRevokeToken(RevokeToken.newBuilder().setName(token.getName()))
            .setAudit(AuditRecord.newBuilder().setAction("logout").setSubject(token.getName())));
  }
}
