package dev.tiller.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.LoginApi;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.AuditEntry;
import dev.tiller.client.model.LoginRequest;
import dev.tiller.client.model.LoginResult;
import dev.tiller.client.model.LoginStart;
import dev.tiller.client.model.TokenPermission;
import dev.tiller.client.model.TokenRole;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins against a provider that signs whatever a test asks for. */
@SuppressWarnings("JavaUtilDate")
class LoginApiTest {
  private static final String PROVIDER =
      """
      {"issuer": "ISSUER", "client_id": "tiller", "audience": "production", "rules": [
        {"claims": {"groups": "debug"}, "role": "read", "namespaces": ["a"], "permissions": ["exec"]},
        {"claims": {"groups": "staff"}, "role": "read", "namespaces": ["b"]},
        {"claims": {"groups": "a", "/git/ref": "main"}, "role": "deploy", "namespaces": ["a"]},
        {"claims": {"groups": "b"}, "role": "deploy", "namespaces": ["b"]},
        {"claims": {"/email": "owner@example.com"}, "role": "admin"},
        {"claims": {"email": "root@example.com"}, "role": "admin"}]}
      """;

  private static ApiFixture api;
  private static HttpServer server;
  private static String issuer;
  private static RSAKey key;
  private static volatile String idToken;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 3);
    key = new RSAKeyGenerator(2048).keyID("k").generate();
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    serveJson(
        "/.well-known/openid-configuration",
        () ->
            """
            {"issuer": "%1$s", "jwks_uri": "%1$s/keys", "token_endpoint": "%1$s/token",
             "authorization_endpoint": "%1$s/authorize"}\
            """
                .formatted(issuer));
    serveJson("/keys", () -> new JWKSet(key).toString());
    serveJson(
        "/token",
        () ->
            "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"id_token\": \"%s\"}"
                .formatted(idToken));
    server.start();
    putProvider("sso", issuer);
  }

  private static void serveJson(String path, Supplier<String> body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("content-type", "application/json");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.get().getBytes(UTF_8));
          }
        });
  }

  private static void putProvider(String name, String url) {
    var response = api.sendRequest("PUT", "/v1/providers/" + name, PROVIDER.replace("ISSUER", url));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  @AfterAll
  static void stopServers() {
    server.stop(0);
    api.close();
  }

  private static JWTClaimsSet.Builder createClaims(String... groups) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .subject("user-1")
        .audience("production")
        .issueTime(new Date())
        .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
        .claim("email", "user@example.com")
        .claim("groups", List.of(groups));
  }

  private static String signJwt(
      JWSAlgorithm algorithm, JWSSigner signer, JWTClaimsSet.Builder claims) throws JOSEException {
    var jwt = new SignedJWT(new JWSHeader.Builder(algorithm).keyID("k").build(), claims.build());
    jwt.sign(signer);
    return jwt.serialize();
  }

  private static String signJwt(JWTClaimsSet.Builder claims) throws JOSEException {
    return signJwt(JWSAlgorithm.RS256, new RSASSASigner(key), claims);
  }

  private static LoginResult exchangeJwt(String provider, String jwt) {
    return api.cluster.execute(LoginApi.finishLogin(LoginRequest.ofJwt(provider, jwt)));
  }

  private static LoginResult logIn(JWTClaimsSet.Builder claims) throws JOSEException {
    return exchangeJwt("sso", signJwt(claims));
  }

  private static TillerClient createClient(LoginResult login) {
    return new TillerClient(ClientConfig.of(api.getUrl(2), login.secret(), null));
  }

  @Test
  void highestRoleGetsTheNamespacesOfItsRules() throws Exception {
    var claims = createClaims("staff", "a", "b");
    assertThat(logIn(claims).token().namespaces()).containsExactly("b");

    LoginResult login = logIn(claims.claim("git", Map.of("ref", "main")));

    assertThat(login.token().role()).isEqualTo(TokenRole.DEPLOY);
    assertThat(login.token().namespaces()).containsExactly("a", "b");
    assertThat(login.token().name()).startsWith("sso:user@example.com:");
    LoginRequest lower = LoginRequest.ofJwt("sso", signJwt(claims)).withRole(TokenRole.READ);
    assertThat(api.cluster.execute(LoginApi.finishLogin(lower)).token().role())
        .isEqualTo(TokenRole.READ);
  }

  @Test
  void permissionDoesNotSpreadToTheNamespaceOfAnotherRule() throws Exception {
    LoginResult login = logIn(createClaims("debug", "staff"));

    assertThat(login.token().permissions()).containsExactly(TokenPermission.EXEC);
    assertThat(login.token().namespaces()).containsExactly("a");
  }

  @Test
  void auditLogNamesTheTokenOfALoginAndItsLogout() throws Exception {
    LoginResult login = logIn(createClaims("b"));
    try (TillerClient client = createClient(login)) {
      client.execute(LoginApi.logOut());
    }

    String name = login.token().name();
    assertThat(api.cluster.execute(Api.listAuditEntries(null, name, null, null)).items())
        .extracting(AuditEntry::action, AuditEntry::subject)
        .containsExactly(tuple("logout", name), tuple("login", name));
  }

  @Test
  void deletedNamespaceLeavesTheRules() throws Exception {
    api.sendRequest("PUT", "/v1/namespaces/retired", "{}");
    api.sendRequest(
        "PUT",
        "/v1/providers/teams",
        """
        {"issuer": "%s", "audience": "production", "rules": [
          {"claims": {"groups": "one"}, "role": "deploy", "namespaces": ["retired"]},
          {"claims": {"groups": "two"}, "role": "deploy", "namespaces": ["a", "retired"]}]}
        """
            .formatted(issuer));
    assertThat(exchangeJwt("teams", signJwt(createClaims("one"))).token().namespaces())
        .containsExactly("retired");

    api.cluster.execute(Api.deleteNamespace("retired"));

    assertThatThrownBy(() -> exchangeJwt("teams", signJwt(createClaims("one"))))
        .hasMessageContaining("no rule");
    assertThat(exchangeJwt("teams", signJwt(createClaims("two"))).token().namespaces())
        .containsExactly("a");
    api.cluster.execute(LoginApi.deleteProvider("teams"));
  }

  @Test
  void clientSecretIsDeletedOnlyByForce() {
    api.cluster.execute(Api.putSecret("oidc", "value"));
    String provider =
        "{\"issuer\": \"%s\", \"client_id\": \"tiller\", \"client_secret\": \"default/oidc\"}"
            .formatted(issuer);
    api.sendRequest("PUT", "/v1/providers/confidential", provider);

    assertThatThrownBy(() -> api.cluster.execute(Api.deleteSecret("oidc")))
        .hasMessageContaining("provider=confidential uses secret=oidc");
    assertThat(api.sendRequest("DELETE", "/v1/secrets/oidc?force=true", null).statusCode())
        .isEqualTo(200);
    api.cluster.execute(LoginApi.deleteProvider("confidential"));
  }

  @Test
  void unverifiedAddressMatchesNoPointer() throws Exception {
    JWTClaimsSet.Builder claims = createClaims().claim("email", "owner@example.com");
    for (Object verified : List.of(false, "false", "False", 0)) {
      assertThatThrownBy(() -> logIn(claims.claim("email_verified", verified)))
          .hasMessageContaining("no rule");
    }

    assertThat(logIn(claims.claim("email_verified", true)).token().role())
        .isEqualTo(TokenRole.ADMIN);
  }

  /** N1774: the deletion removes the namespace from the rules that the login has already read. */
  @Test
  void loginThatOverlapsTheDeletionOfItsNamespaceGetsNoToken() throws Exception {
    String slowIssuer = issuer + "/slow";
    assertThat(api.sendRequest("PUT", "/v1/namespaces/former", "{}").statusCode()).isEqualTo(200);
    serveJson(
        "/slow/.well-known/openid-configuration",
        () -> {
          var _ = api.sendRequest("DELETE", "/v1/namespaces/former", null);
          return "{\"issuer\": \"%s\", \"jwks_uri\": \"%s/keys\"}".formatted(slowIssuer, issuer);
        });
    String provider = PROVIDER.replace("ISSUER", slowIssuer).replace("[\"b\"]", "[\"former\"]");
    assertThat(api.sendRequest("PUT", "/v1/providers/slow", provider).statusCode()).isEqualTo(200);
    String jwt =
        signJwt(JWSAlgorithm.RS256, new RSASSASigner(key), createClaims("b").issuer(slowIssuer));

    try {
      assertThatThrownBy(() -> exchangeJwt("slow", jwt))
          .hasMessageContaining("has changed during the login");
    } finally {
      var _ = api.sendRequest("DELETE", "/v1/providers/slow", null);
    }
  }

  @Test
  void eachInvalidJwtIsRefusedWithItsCause() throws Exception {
    assertThatThrownBy(() -> logIn(createClaims("other"))).hasMessageContaining("no rule");
    assertThatThrownBy(() ->
            logIn(createClaims().claim("email", "root@example.com").claim("email_verified", false)))
        .hasMessageContaining("no rule");
    assertThatThrownBy(() -> logIn(createClaims("b").issuer("https://example.com")))
        .hasMessageContaining("iss");
    assertThatThrownBy(() -> logIn(createClaims("b").audience("tiller")))
        .hasMessageContaining("aud");
    assertThatThrownBy(() -> logIn(createClaims("b").expirationTime(new Date(1000))))
        .hasMessageContaining("Expired");
    assertThatThrownBy(() -> logIn(createClaims("b").expirationTime(null)))
        .hasMessageContaining("exp");
    String symmetric =
        signJwt(
            JWSAlgorithm.HS256,
            new MACSigner(key.toRSAPublicKey().getEncoded()),
            createClaims("b"));
    assertThatThrownBy(() -> exchangeJwt("sso", symmetric)).hasMessageContaining("algorithm");
    assertThatThrownBy(
            () -> exchangeJwt("sso", new PlainJWT(createClaims("b").build()).serialize()))
        .hasMessageContaining("Unsecured");
    String forged =
        signJwt(
            JWSAlgorithm.RS256,
            new RSASSASigner(new RSAKeyGenerator(2048).generate()),
            createClaims("b"));
    assertThatThrownBy(() -> exchangeJwt("sso", forged)).hasMessageContaining("signature");
  }

  @Test
  void idTokenMustHaveTheNonceAndTheClientOfItsLogin() throws Exception {
    LoginRequest request =
        api.cluster
            .execute(LoginApi.startLogin(new LoginStart("sso", "http://127.0.0.1/callback")))
            .request()
            .withCode("c");

    idToken = signJwt(createClaims("b").audience("tiller").claim("nonce", "other"));
    assertThatThrownBy(() -> api.cluster.execute(LoginApi.finishLogin(request)))
        .hasMessageContaining("nonce");
    idToken = signJwt(createClaims("b").claim("nonce", request.nonce()));
    assertThatThrownBy(() -> api.cluster.execute(LoginApi.finishLogin(request)))
        .hasMessageContaining("audience");
    idToken = signJwt(createClaims("b").audience("tiller").claim("nonce", request.nonce()));
    assertThat(api.cluster.execute(LoginApi.finishLogin(request)).token().role())
        .isEqualTo(TokenRole.DEPLOY);
  }

  @Test
  void outageStopsOnlyLoginsAndDeletionRevokesTheTokens() throws Exception {
    putProvider("brief", issuer);
    String jwt = signJwt(createClaims().claim("email", "root@example.com"));
    try (TillerClient client = createClient(exchangeJwt("brief", jwt))) {
      putProvider("brief", issuer + "/absent");
      assertThatThrownBy(() -> exchangeJwt("brief", jwt))
          .hasMessageContaining("cannot use the provider brief");
      assertThat(client.listAll(Api.listTokens())).isNotEmpty();

      api.cluster.execute(LoginApi.deleteProvider("brief"));

      assertThatThrownBy(() -> client.listAll(Api.listTokens())).hasMessageContaining("token");
    }
  }

  @Test
  void subjectKeepsOnlyItsNewestTokens() throws Exception {
    String jwt = signJwt(createClaims("b").subject("loop").claim("email", null));
    for (int count = 0; count < 260; count++) {
      exchangeJwt("sso", jwt);
    }

    assertThat(api.cluster.execute(Api.listTokens().withPage(1000, null)).items())
        .filteredOn(token -> token.name().startsWith("sso:loop:"))
        .hasSize(256);
  }
}
