package dev.tiller.server.login;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.client.model.LoginChallenge;
import dev.tiller.core.model.IdentityProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** X30 to X36: what real providers document, on a mock. */
class OidcClientTest {
  /** The last request's body, and " basic" if it had an Authorization header. */
  private final Map<String, String> requestsByPath = new ConcurrentHashMap<>();

  private HttpServer server;
  private String issuer;

  @BeforeEach
  void startProvider() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    issuer = "http://127.0.0.1:" + server.getAddress().getPort();
    serveJson(
        "/device",
        200,
        "{'device_code':'d','user_code':'U','verification_url':'https://a.test','expires_in':60}");
    serveJson("/token", 400, "{'error':'slow_down'}");
    serveJson("/keys", 503, "{}");
    server.start();
  }

  @AfterEach
  void stopProvider() {
    server.stop(0);
  }

  private void serveJson(String path, int status, String body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            requestsByPath.put(
                path,
                new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                    + (exchange.getRequestHeaders().containsKey("authorization") ? " basic" : ""));
            exchange.getResponseHeaders().set("content-type", "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
          }
        });
  }

  private OidcClient createClient(String metadata) throws IOException {
    serveJson(
        "/.well-known/openid-configuration",
        200,
        ("{'issuer':'ISSUER','jwks_uri':'ISSUER/keys','token_endpoint':'ISSUER/token',"
                + "'device_authorization_endpoint':'ISSUER/device',%s}")
            .formatted(metadata)
            .replace("ISSUER", issuer));
    return new OidcClient(
        IdentityProvider.newBuilder().setIssuer(issuer).setClientId("id").setAudience("a").build());
  }

  @ParameterizedTest
  @CsvSource({
    "client_secret_basic, ' basic', ' basic'",
    "client_secret_post, client_secret=value, client_secret=value",
    "client_secret_basic client_secret_post, client_secret=value, ' basic'"
  })
  void clientAuthenticatesByAListedMethod(String methods, String deviceText, String tokenText)
      throws Exception {
    OidcClient client =
        createClient(
            "'token_endpoint_auth_methods_supported':['%s']"
                .formatted(methods.replace(" ", "','")));

    assertThat(client.startDeviceFlow("value").url()).isEqualTo("https://a.test");
    assertThat(client.redeemDeviceCode("d", null, "value").slowsDown()).isTrue();

    assertThat(requestsByPath.get("/device")).contains("client_id=id", deviceText);
    assertThat(requestsByPath.get("/token")).contains(tokenText);
  }

  @Test
  void deviceFlowUsesPkceIfTheProviderHasIt() throws Exception {
    OidcClient client = createClient("'code_challenge_methods_supported':['S256']");

    LoginChallenge challenge = client.startDeviceFlow(null);
    String verifier = challenge.request().codeVerifier();
    assertThat(client.redeemDeviceCode("d", verifier, null).claims()).isNull();

    assertThat(requestsByPath.get("/device"))
        .contains(
            "code_challenge="
                + CodeChallenge.compute(CodeChallengeMethod.S256, new CodeVerifier(verifier)));
    assertThat(requestsByPath.get("/token")).contains("code_verifier=" + verifier);
  }

  @Test
  void jwtIsNeverRefusedBecauseTheKeysCouldNotBeRead() throws IOException {
    OidcClient client = createClient("'scopes_supported':['openid']");
    String jwt =
        new JWSHeader.Builder(JWSAlgorithm.RS256).keyID("k").build().toBase64URL()
            + "."
            + Base64URL.encode("{}")
            + ".AAAA";

    for (int attempt = 0; attempt < 5; attempt++) {
      assertThatThrownBy(() -> client.verifyJwt(jwt)).isInstanceOf(IOException.class);
    }
  }
}
