package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.awaitValue;
import static dev.tiller.server.http.ApiFixture.parseBody;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.JobStatus;
import dev.tiller.client.model.TokenPermission;
import dev.tiller.client.model.TokenRequest;
import dev.tiller.client.model.TokenRole;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.CommandResult;
import dev.tiller.core.model.StopJob;
import dev.tiller.protocol.tls.CertificateAuthority;
import dev.tiller.protocol.tls.Credentials;
import dev.tiller.protocol.tls.Identity;
import dev.tiller.protocol.tls.Pem;
import dev.tiller.protocol.tls.Secrets;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.server.TestCluster;
import dev.tiller.server.http.limits.RequestLimits;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiSecurityTest {
  private static final Map<TokenPermission, String> PERMITTED_PATHS =
      Map.of(
          TokenPermission.SCALE, "/v1/jobs/absent/scale",
          TokenPermission.EXEC, "/v1/tasks/99/exec",
          TokenPermission.DRAIN, "/v1/workers/absent/(drain|cordon)",
          TokenPermission.BACKUP, "/v1/cluster/backup");

  private static final String JOB = "{\"command\":[\"run\"],\"count\":0}";

  /** The simulated driver fails the start, with a detail that quotes the invalid duration. */
  private static final String TEMPLATE_WITH_VALUES =
      """
      {"type": "batch", "command": ["run"], "parameters": {"optional": ["REGION"]},
       "restart": {"attempts": 1}, "files": [{"path": "key", "content": "%1$s"}],
       "env": {"PASSWORD": "%1$s", "TILLER_SIMULATED_RUN_MS": "%1$s"}}
      """;

  private static ApiFixture api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    api = new ApiFixture(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    api.close();
  }

  @Test
  void everyOperationRefusesMissingUnknownAndWeakerTokens() {
    String join = createToken("matrix-join", TokenRole.JOIN, Instant.now().plusSeconds(3600));
    String read = createToken("matrix-read", TokenRole.READ, null);
    String deploy = createToken("matrix-deploy", TokenRole.DEPLOY, null);
    Map<TokenPermission, String> secretsByPermission = new EnumMap<>(TokenPermission.class);
    for (TokenPermission permission : PERMITTED_PATHS.keySet()) {
      var request =
          new TokenRequest(
              "matrix-" + permission, TokenRole.READ, null, null, null, List.of(permission));
      secretsByPermission.put(permission, api.cluster.execute(Api.createToken(request)).secret());
    }
    List<String> openPaths = new ArrayList<>();
    for (var path :
        parseBody(api.sendRequest("GET", "/openapi.json", null)).get("paths").properties()) {
      String target = path.getKey().replace("{name}", "absent").replace("{id}", "99");
      for (String lowerCaseMethod : path.getValue().propertyNames()) {
        String method = lowerCaseMethod.toUpperCase(Locale.ROOT);
        if (getStatus(1, null, method, target) != 401) {
          openPaths.add(target);
          continue;
        }
        if (target.equals("/v1/token") && method.equals("DELETE")) {
          assertThat(getStatus(1, "unknown", method, target)).isEqualTo(401);
          assertThat(getStatus(1, join, method, target)).isEqualTo(403);
          assertThat(getStatus(1, read, method, target)).as("no login's token").isEqualTo(409);
          continue;
        }
        // A release's fingerprints and plans would confirm a guess of a redacted value.
        boolean write =
            target.matches("/v1/releases/absent/(jobs|plan|revert)")
                || (!method.equals("GET") && !target.endsWith("/plan"));
        boolean administrative =
            target.matches("/v1/(tokens.*|providers|cluster/backup|cluster/ca/workers)")
                || (write
                    && !target.matches(
                        "/v1/((jobs|batch|releases|tasks|secrets|volumes)/.*|selections)"));
        assertThat(getStatus(1, "unknown", method, target)).as(target).isEqualTo(401);
        assertThat(getStatus(1, join, method, target)).as(target).isEqualTo(403);
        assertThat(getStatus(1, read, method, target) == 403)
            .as("%s %s", method, target)
            .isEqualTo(write || administrative);
        assertThat(getStatus(1, deploy, method, target) == 403)
            .as("%s %s", method, target)
            .isEqualTo(administrative);
        PERMITTED_PATHS.forEach((permission, pattern) ->
            assertThat(getStatus(1, secretsByPermission.get(permission), method, target) == 403)
                .as("%s %s with %s", method, target, permission)
                .isEqualTo((write || administrative) && !target.matches(pattern)));
      }
    }

    assertThat(openPaths)
        .containsExactlyInAnyOrder(
            "/health/live",
            "/health/ready",
            "/openapi.json",
            "/v1/login",
            "/v1/login",
            "/v1/login/start",
            "/.well-known/openid-configuration",
            "/.well-known/jwks.json");
  }

  @Test
  void creationAndRevocationTakeEffectOnEveryServerAtOnce() {
    for (int round = 0; round < 30; round++) {
      int serverId = 1 + round % 3;
      String method = round % 2 == 0 ? "GET" : "DELETE";
      String target = round % 2 == 0 ? "/v1/workers" : "/v1/jobs/absent";
      String secret = createToken("round-" + round, TokenRole.DEPLOY, null);
      assertThat(getStatus(serverId, secret, method, target)).isEqualTo(200);

      api.cluster.execute(Api.revokeToken("round-" + round));
      assertThat(getStatus(serverId, secret, method, target)).isEqualTo(401);
    }
  }

  @Test
  void controllerRefusesAWriteThatAStaleServerAdmitted() {
    String secret = createToken("stale", TokenRole.DEPLOY, null);
    Command admitted =
        Command.newBuilder()
            .setTokenHash(Secrets.hashSecret(secret))
            .setStopJob(StopJob.newBuilder().setName("absent"))
            .build();
    api.cluster.execute(Api.revokeToken("stale"));

    // A loaded machine can take the server out of service for a moment.
    assertThat(
            ApiFixture.awaitValue(
                () -> api.cluster.getServer(1).getNode().submitCommand(admitted).join().getCode(),
                code -> code != CommandResult.Code.UNAVAILABLE))
        .isEqualTo(CommandResult.Code.UNAUTHORIZED);
  }

  @Test
  void tokenStopsWorkingAtItsExpiry() {
    Instant expiry = Instant.now().plusSeconds(2);
    String secret = createToken("brief", TokenRole.READ, expiry);

    awaitValue(() -> getStatus(2, secret, "GET", "/v1/jobs"), status -> status == 401);

    assertThat(Instant.now()).isAfter(expiry.minusMillis(1));
  }

  @Test
  void onlyTheHashOfASecretIsStored() {
    String secret = createToken("hashed", TokenRole.READ, null);

    assertThat(new String(api.cluster.execute(Api.getBackup()), ISO_8859_1))
        .contains(Secrets.hashSecret(secret))
        .doesNotContain(secret);
    assertThat(api.sendRequest("GET", "/v1/tokens", null).body())
        .contains("hashed")
        .doesNotContain(secret, Secrets.hashSecret(secret));
    assertThat(getStatus(1, Secrets.hashSecret(secret), "GET", "/v1/jobs")).isEqualTo(401);
  }

  @Test
  void readTokenSeesNoValueOfAVariableOrFile() {
    String read = createToken("values-read", TokenRole.READ, null);
    String deploy = createToken("values-deploy", TokenRole.DEPLOY, null);
    api.sendRequest("PUT", "/v1/jobs/values", TEMPLATE_WITH_VALUES.formatted("hidden-1"));
    api.sendRequest("PUT", "/v1/jobs/values", TEMPLATE_WITH_VALUES.formatted("hidden-2"));
    String child =
        api.cluster.execute(Api.dispatchJob("values", Map.of("REGION", "hidden-3"))).name();
    api.awaitJob(child, job -> job.status() == JobStatus.FAILED);
    long taskId = api.cluster.execute(Api.listJobTasks(child, null)).items().getFirst().id();

    for (String target :
        List.of(
            "/v1/jobs/values",
            "/v1/jobs/values/versions",
            "/v1/jobs/" + child,
            "/v1/jobs/" + child + "/tasks",
            "/v1/tasks",
            "/v1/tasks/" + taskId,
            "/v1/events")) {
      assertThat(api.sendTo(1, deploy, "GET", target, null).body()).as(target).contains("hidden-");
      assertThat(api.sendTo(1, read, "GET", target, null).body())
          .as(target)
          .contains("<redacted>")
          .doesNotContain("hidden-");
    }
    String correctGuess = planValues(read, "hidden-2");
    assertThat(correctGuess).contains("env.PASSWORD").doesNotContain("hidden-");
    assertThat(planValues(read, "incorrect")).isEqualTo(correctGuess);
    assertThat(planValues(deploy, "incorrect")).contains("hidden-2");
  }

  @Test
  void redactedDefinitionCannotOverwriteTheValues() {
    var response =
        api.sendRequest("PUT", "/v1/jobs/copied", TEMPLATE_WITH_VALUES.formatted("<redacted>"));

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("env.PASSWORD", "read token");
  }

  private static String planValues(String token, String value) {
    return api.sendTo(
            1, token, "POST", "/v1/jobs/values/plan", TEMPLATE_WITH_VALUES.formatted(value))
        .body();
  }

  @Test
  void idempotencyKeysOfTwoTokensAreIndependent() {
    String other = createToken("other", TokenRole.DEPLOY, null);

    assertThat(api.sendRequest("PUT", "/v1/jobs/first", JOB, "Idempotency-Key", "1").statusCode())
        .isEqualTo(200);
    assertThat(
            api.sendTo(1, other, "PUT", "/v1/jobs/second", JOB, "Idempotency-Key", "1")
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void plainHttpIsRefusedBeyondLoopback() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startListener(new InetSocketAddress(0), null))
        .withMessageContaining("requires TLS");
  }

  @Test
  void clientTrustsOnlyItsClustersCertificateForThatHost(@TempDir Path directory) throws Exception {
    CertificateAuthority authority = api.cluster.getFiles().readCertificateAuthority();
    Path caFile = api.cluster.getFiles().getCaCertificateFile();
    Path foreignCaFile = directory.resolve("foreign.pem");
    Pem.writeCertificate(foreignCaFile, CertificateAuthority.generateAuthority().getCertificate());
    int port = TestCluster.createMember(9).getHttpPort();

    try (HttpApiServer server =
        startListener(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
            authority.issueCredentials(new Identity.Server(1), List.of("other.invalid")))) {
      assertThatThrownBy(() -> getClusterOverTls(port, caFile))
          .hasMessageContaining("TLS handshake failed");

      server.updateCredentials(
          authority.issueCredentials(new Identity.Server(1), List.of("127.0.0.1")));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> getClusterOverTls(port, caFile).serverId() == 1);

      assertThatThrownBy(() -> getClusterOverTls(port, foreignCaFile))
          .hasMessageContaining("TLS handshake failed");
    }
  }

  /** N1542. By default, nginx's requests and HAProxy's health checks are HTTP/1.0. */
  @ParameterizedTest
  @CsvSource({"HTTP_1_0, false", "HTTP_1_1, false", "HTTP_1_1, true", "HTTP_2, true"})
  void tlsPortServesEachHttpVersion(HttpVersion version, boolean usesAlpn) throws Exception {
    CertificateAuthority authority = api.cluster.getFiles().readCertificateAuthority();
    int port = FreePorts.findBasePort(1);
    var options =
        new HttpClientOptions()
            .setProtocolVersion(version)
            .setUseAlpn(usesAlpn)
            .setSsl(true)
            .setTrustAll(true);
    Vertx vertx = Vertx.vertx();
    try (HttpApiServer _ =
        startListener(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
            authority.issueCredentials(new Identity.Server(1), List.of("127.0.0.1")))) {
      HttpClientAgent client = vertx.createHttpClient(options);
      HttpClientResponse response =
          client
              .request(HttpMethod.GET, port, "127.0.0.1", "/health/live")
              .compose(HttpClientRequest::send)
              .await();
      client.close().await();

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(response.version()).isEqualTo(version);
    } finally {
      vertx.close().await();
    }
  }

  private static HttpApiServer startListener(InetSocketAddress address, Credentials credentials)
      throws IOException {
    return HttpApiServer.start(
        address,
        credentials,
        api.cluster.getServer(1).getNode(),
        RequestLimits.DEFAULT,
        () -> "",
        null,
        null,
        List.of());
  }

  private static ClusterStatus getClusterOverTls(int port, Path caFile) {
    try (var client =
        new TillerClient(ClientConfig.of("https://127.0.0.1:" + port, api.adminToken, caFile))) {
      return client.execute(Api.getCluster());
    }
  }

  private static String createToken(String name, TokenRole role, Instant expiresAt) {
    return api.cluster.execute(Api.createToken(name, role, expiresAt)).secret();
  }

  private static int getStatus(int serverId, String token, String method, String target) {
    return api.sendTo(serverId, token, method, target, null).statusCode();
  }
}
