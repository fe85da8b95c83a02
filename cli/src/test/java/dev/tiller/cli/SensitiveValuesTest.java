package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.tiller.client.json.ApiJson;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Plants marked values in the jobs of the namespace "team", makes their tasks fail in every way,
 * and searches for the marks wherever they must not be. No task prints a value to its own log.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SensitiveValuesTest {
  /** A job has failed as intended once its tasks' list contains {@code expectedText}. */
  private record Failure(String name, String expectedText, String fields) {}

  // Each value repeats its mark, so that a part of the value is found too.
  private static final String SECRET_MARK = "Qz7Sx";
  private static final String VARIABLE_MARK = "Qz7Vx";
  private static final String FILE_MARK = "Qz7Fx";
  private static final String URL_MARK = "Qz7Ux";
  private static final List<String> MARKS =
      List.of(SECRET_MARK, VARIABLE_MARK, FILE_MARK, URL_MARK);

  private static final String MISSING_PROGRAM = "command: ['absent ${SECRET} ${VARIABLE}']";
  private static final String SLEEP = "command: [sleep, '600']\n";
  private static final byte[] ARCHIVE = "no archive".repeat(100).getBytes(UTF_8);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static Process registry;
  private static HttpServer artifactServer;
  private static DevCluster cluster;
  private static int port;
  private static String deployToken;
  private static List<Failure> failures;

  @BeforeAll
  static void provokeFailures() throws Exception {
    assumeTrue(
        Stream.of("docker-registry", "skopeo", "umoci", "busybox")
            .allMatch(name -> Files.exists(Path.of("/usr/bin", name))),
        "the packages that .ci/run installs are missing");
    startServers();
    Cli cli = cluster.cli;
    cli.runSuccessfully("namespace", "put", "team");
    deployToken = createToken("deploy", "team");
    putSecret("password", "%s\"%s\n%s".formatted(SECRET_MARK, SECRET_MARK, SECRET_MARK.repeat(90)));
    putSecret("key", (SECRET_MARK + "-first").repeat(3));
    failures = listFailures();
    var file = new StringBuilder();
    for (Failure failure : failures) {
      file.append(formatJob(failure));
    }
    cli.runSuccessfully(
        "job", "run", "--namespace=team", "--detach", cli.writeFile("jobs.yaml", file.toString()));

    waitUntil(() -> readAsDeployer("/v1/jobs/rotated/tasks").contains("running"));
    putSecret("key", (SECRET_MARK + "+second").repeat(3));
    for (Failure failure : failures) {
      Awaitility.await(failure.name())
          .atMost(Cli.TIMEOUT)
          .until(() ->
              readAsDeployer("/v1/jobs/" + failure.name() + "/tasks")
                  .contains(failure.expectedText()));
    }
    waitUntil(() -> readAsDeployer("/v1/jobs/half").matches("(?s)(?=.*given up).*\"healthy\":1.*"));
    Path release = Files.createDirectory(directory.resolve("release"));
    Files.writeString(
        release.resolve("job.yaml"), formatJob(new Failure("released", "", MISSING_PROGRAM)));
    cli.runCommand("apply", "--namespace=team", "--release=team", release);
    assertThat(readAsDeployer("/v1/releases/team")).contains("halted");
    cli.runSuccessfully("worker", "drain", "--detach", "worker-1");
  }

  @AfterAll
  static void stopServers() throws Exception {
    if (registry != null) {
      registry.destroy();
      artifactServer.stop(0);
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void deployTokenSeesTheCausesWithoutTheSecrets() throws Exception {
    for (String path : List.of("/v1/jobs/half", "/v1/workers/worker-1", "/v1/jobs/check/tasks")) {
      assertThat(readAsDeployer(path)).contains(VARIABLE_MARK, FILE_MARK, "key=<redacted>");
    }
    searchRoutes(deployToken, List.of("GET"), List.of(SECRET_MARK));
  }

  @Test
  void noRouteShowsAValueToAReadToken() throws Exception {
    String token = createToken("read", "team");

    Map<JsonNode, List<Integer>> statusesByOperation =
        searchRoutes(token, List.of("GET", "PUT", "POST", "DELETE"), MARKS);

    statusesByOperation.forEach((operation, statuses) -> {
      // Only the token of a login can log out.
      if (operation.path("description").asString("").contains("read role")
          && !operation.get("operationId").asString().equals("logOut")) {
        assertThat(statuses).as("statuses of %s", operation.get("operationId")).contains(200);
      }
    });
    assertThat(sendRequest(token, "GET", "/v1/jobs/init-exit/tasks?namespace=team", "").body())
        .contains("init command migrate: exit code 3");
  }

  @Test
  void noRouteShowsAValueToAnotherNamespace() throws Exception {
    searchRoutes(createToken("deploy", "default"), List.of("GET", "PUT", "POST", "DELETE"), MARKS);
  }

  /** Runs last, since it stops the jobs. */
  @Test
  @Order(Integer.MAX_VALUE)
  void noFileHoldsASecretOnceTheTasksHaveEnded() throws Exception {
    Path workers = cluster.dataDirectory.resolve("workers");
    assertThat(findFiles(workers, SECRET_MARK)).as("files of a running task").isNotEmpty();
    Path backup = cluster.dataDirectory.resolve("backup");
    cluster.cli.runSuccessfully("cluster", "backup", backup);

    for (Failure failure : failures) {
      sendRequest(deployToken, "DELETE", "/v1/jobs/" + failure.name() + "?namespace=team", "");
    }

    waitUntil(
        () -> !readAsDeployer("/v1/tasks").matches("(?s).*\"(starting|running|stopping)\".*"));
    waitUntil(() ->
        findFiles(workers, SECRET_MARK).stream()
            .noneMatch(file -> file.toString().contains("/sandboxes/")));
    assertThat(findFiles(cluster.dataDirectory, SECRET_MARK)).isEmpty();
    // The search can read the formats of the backup and the log.
    assertThat(findFiles(cluster.dataDirectory, VARIABLE_MARK))
        .contains(backup)
        .anyMatch(file -> file.toString().contains("/raft/"));
  }

  private static List<Failure> listFailures() throws IOException {
    String repository = "127.0.0.1:%d/test/tools".formatted(port + 99);
    String image = "image: '%s'\n".formatted(repository);
    String printAll = "echo $VARIABLE; cat plain conf/rendered; echo $SECRET; exit 1";
    return List.of(
        new Failure("start", "not found", MISSING_PROGRAM),
        new Failure("image-start", "not found", image + MISSING_PROGRAM),
        new Failure(
            "image-pull",
            "manifest unknown",
            "image: '%s@sha256:%s'".formatted(repository, "0".repeat(64))),
        new Failure(
            "init-start",
            "not found",
            SLEEP + "init: [{name: migrate, %s}]".formatted(MISSING_PROGRAM)),
        new Failure(
            "init-exit",
            "exit code 3",
            SLEEP + "init: [{name: migrate, command: [sh, -c, 'exit 3']}]"),
        new Failure(
            "sidecar-start",
            "not found",
            image + SLEEP + "sidecars: [{name: proxy, %s}]".formatted(MISSING_PROGRAM)),
        new Failure(
            "sidecar-exit",
            "exited before",
            SLEEP + "sidecars: [{name: proxy, command: ['true']}]"),
        new Failure("check", "unhealthy", SLEEP + formatCheck(printAll)),
        new Failure("image-check", "unhealthy", image + SLEEP + formatCheck(printAll)),
        new Failure(
            "check-start",
            "exit code 127",
            SLEEP
                + formatCheck("").replaceFirst("command: .*]", "command: ['absent \\${SECRET}']")),
        new Failure(
            "truncated", "unhealthy", SLEEP + formatCheck("printf %194s%s . \"$SECRET\"; exit 1")),
        new Failure("rotated", "unhealthy", SLEEP + formatCheck("! grep second conf/rendered")),
        // The healthy slot blocks the drain, whose reason is the other's crash loop.
        new Failure(
            "half",
            "unhealthy",
            SLEEP + "count: 2\n" + formatCheck("[ $TILLER_SLOT = 0 ] && exit; " + printAll)),
        new Failure("artifact-absent", "404", SLEEP + formatArtifact("absent", "0".repeat(64))),
        new Failure(
            "artifact-hash", "expected 1111", SLEEP + formatArtifact("slow", "1".repeat(64))),
        new Failure(
            "artifact-unpack",
            "cannot unpack the artifact",
            SLEEP + formatArtifact("slow", "" + Hashing.sha256().hashBytes(ARCHIVE))),
        new Failure("exit", "\"exit_code\":4", "command: [sh, -c, 'exit 4', '${SECRET}']"),
        new Failure("signal", "signal 9", "command: [sh, -c, 'kill -9 $$']"),
        new Failure("timeout", "timed_out", SLEEP + "type: batch\ntimeout: 1s"),
        new Failure(
            "disk",
            "disk limit",
            "command: [sh, -c, 'head -c 2M /dev/urandom >big']\nresources: {disk: 1MiB}"));
  }

  private static String formatJob(Failure failure) {
    return """
    ---
    name: %s
    env: {VARIABLE: %s}
    secrets: {SECRET: password}
    files:
      - {path: plain, content: %s}
      - {path: conf/rendered, template: "key={{secrets.key}}", on_change: none}
    stop_timeout: 0s
    restart: {attempts: 3, delay: 100ms}
    %s
    """
        .formatted(failure.name(), VARIABLE_MARK.repeat(3), FILE_MARK.repeat(3), failure.fields());
  }

  private static String formatCheck(String script) {
    return "health_check: {type: command, command: [sh, -c, '%s'], interval: 200ms, timeout: 20s, start_period: 0s, failure_threshold: 1}"
        .formatted(script);
  }

  private static String formatArtifact(String directoryName, String sha256) {
    return "artifacts: [{url: 'http://%3$s:%3$s@127.0.0.1:%1$d/%2$s/%3$s.tar?token=%3$s', sha256: '%4$s'}]"
        .formatted(artifactServer.getAddress().getPort(), directoryName, URL_MARK, sha256);
  }

  private static void startServers() throws Exception {
    port = FreePorts.findBasePort(300);
    artifactServer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    artifactServer.createContext(
        "/slow",
        exchange -> {
          // A worker reports only a download that takes a while.
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
          exchange.sendResponseHeaders(200, ARCHIVE.length);
          exchange.getResponseBody().write(ARCHIVE);
          exchange.close();
        });
    artifactServer.start();
    registry =
        new ProcessBuilder("../bin/lib/test-registry.sh", "" + directory, "" + (port + 99), "tools")
            .redirectErrorStream(true)
            .start();
    Files.writeString(
        directory.resolve("dev.env"),
        "export TILLER_REGISTRY_NAMESPACES=team REGISTRY_AUTH_FILE=" + directory + "/auth.json");
    cluster =
        new DevCluster(
            directory,
            "--servers=1",
            "--workers=1",
            "--base-port=" + port,
            "--worker-option=--cpu=64",
            "--worker-option=--memory=64GiB");
    assertThat(registry.inputReader(UTF_8).readLine()).isEqualTo("ready");
  }

  /**
   * Calls each route that the router describes, with every name and id that can fill its path.
   *
   * @return the status codes of each OpenAPI operation
   */
  private static Map<JsonNode, List<Integer>> searchRoutes(
      String token, List<String> methods, List<String> marks) throws Exception {
    Map<JsonNode, List<Integer>> statusesByOperation = new LinkedHashMap<>();
    List<String> leaks = new ArrayList<>();
    JsonNode paths =
        ApiJson.MAPPER.readTree(sendRequest(token, "GET", "/openapi.json", "").body()).get("paths");
    for (Map.Entry<String, JsonNode> path : paths.properties()) {
      for (String method : methods) {
        JsonNode operation = path.getValue().get(method.toLowerCase(Locale.ROOT));
        if (operation == null) {
          continue;
        }
        String body = operation.has("requestBody") ? "{\"command\": [\"true\"]}" : "";
        for (HttpResponse<String> response :
            listTargets(path.getKey(), operation).stream()
                .gather(
                    Gatherers.mapConcurrent(8, target -> sendRequest(token, method, target, body)))
                .toList()) {
          statusesByOperation
              .computeIfAbsent(operation, _ -> new ArrayList<>())
              .add(response.statusCode());
          if (marks.stream().anyMatch((response.headers().map() + response.body())::contains)) {
            leaks.add(method + " " + response.uri());
          }
        }
      }
    }
    assertThat(leaks).isEmpty();
    return statusesByOperation;
  }

  private static List<String> listTargets(String path, JsonNode operation) throws Exception {
    List<String> values = new ArrayList<>(List.of("worker-1", "team", "password"));
    if (path.contains("{id}")) {
      values = ApiJson.MAPPER.readTree(readAsDeployer("/v1/tasks")).findValuesAsString("id");
    } else if (path.startsWith("/v1/jobs/")) {
      values = failures.stream().map(Failure::name).toList();
    }
    List<String> parameters = operation.get("parameters").findValuesAsString("name");
    List<String> queries =
        new ArrayList<>(
            parameters.contains("namespace")
                ? List.of("namespace=team", "namespace=*")
                : List.of(""));
    if (parameters.contains("stream")) {
      List.copyOf(queries).forEach(query -> queries.add(query + "&stream=stderr"));
    }
    String limit = parameters.contains("limit") ? "&limit=1000" : "";
    return values.stream()
        .map(value -> path.replaceFirst("\\{\\w+}", value))
        .distinct()
        .flatMap(filled -> queries.stream().map(query -> filled + "?" + query + limit))
        .toList();
  }

  private static String createToken(String role, String namespace) throws Exception {
    return cluster
        .cli
        .runSuccessfully(
            "token", "create", role + "-" + namespace, "--role=" + role, "--namespace=" + namespace)
        .strip();
  }

  private static void putSecret(String name, String value) throws Exception {
    String body = ApiJson.MAPPER.writeValueAsString(Map.of("value", value));
    assertThat(
            sendRequest(deployToken, "PUT", "/v1/secrets/" + name + "?namespace=team", body)
                .statusCode())
        .isEqualTo(200);
  }

  private static String readAsDeployer(String path) throws Exception {
    return sendRequest(
            deployToken, "GET", path + (path.contains("workers") ? "" : "?namespace=team"), "")
        .body();
  }

  private static HttpResponse<String> sendRequest(
      String token, String method, String target, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + target))
            .header("Authorization", "Bearer " + token)
            .method(
                method,
                body.isEmpty()
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body))
            .build();
    return Awaitility.await()
        .atMost(Cli.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(
            () -> HTTP.send(request, HttpResponse.BodyHandlers.ofString(ISO_8859_1)),
            response -> response.statusCode() != 429 && response.statusCode() != 503);
  }

  /** grep tolerates files that are deleted during the search. */
  private static List<Path> findFiles(Path root, String mark) throws IOException {
    String script = "grep -rlsF --devices=skip -- \"$0\" \"$1\"; :";
    return Programs.runProgram(List.of("sh", "-c", script, mark, "" + root))
        .lines()
        .map(Path::of)
        .toList();
  }
}
