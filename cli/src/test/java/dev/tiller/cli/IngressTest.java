package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.ingress.TraefikOptions;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Runs examples/ingress: the teams "maps" and "billing" behind a real Traefik and a real HAProxy.
 */
class IngressTest {
  private static final Path EXAMPLES = Path.of("..", "examples", "ingress").toAbsolutePath();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static DevCluster cluster;
  private static Cli cli;
  private static Process traefikProcess;
  private static InetSocketAddress traefik;
  private static InetSocketAddress haproxy;

  @BeforeAll
  static void startProxies() throws Exception {
    int basePort = FreePorts.findBasePort(302);
    cluster = new DevCluster(directory, "--servers=1", "--workers=2", "--base-port=" + basePort);
    cli = cluster.cli;
    for (String namespace : List.of("ops", "maps", "billing")) {
      cli.runSuccessfully("namespace", "put", namespace);
    }
    cli.runSuccessfully("job", "run", "--namespace=ops", EXAMPLES.resolve("haproxy.yaml"));
    JsonNode address = cli.readJson("job", "addresses", "--namespace=ops", "haproxy").get(0);
    haproxy =
        new InetSocketAddress(
            InetAddress.ofLiteral(address.get("address").asString()),
            address.at("/ports/http").asInt());
    traefik = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), basePort + 300);
    String token =
        cli.readJson("token", "create", "traefik", "--role=read", "--namespace=ops")
            .get("secret")
            .asString();
    Path tlsOptions =
        Files.writeString(
            directory.resolve("tls.yaml"),
            "tls: {options: {mutual: {clientAuth: {clientAuthType: RequireAnyClientCert}}}}");
    traefikProcess =
        new ProcessBuilder(
                "sh",
                "-c",
                """
                . "$0" && exec traefik --global.checknewversion=false --api.insecure \
                  --entrypoints.web.address="127.0.0.1:$1" \
                  --providers.http.endpoint="$TILLER_ADDR/v1/discovery/traefik?namespace=ops" \
                  --providers.http.headers.Authorization="Bearer $2" \
                  --providers.http.tls.ca="$TILLER_CA_FILE" --providers.http.pollinterval=1s \
                  --providers.file.filename="$3" \
                  --entrypoints.traefik.address="127.0.0.1:$(($1 + 1))"
                """,
                cluster.dataDirectory.resolve("env").toString(),
                Integer.toString(traefik.getPort()),
                token,
                tlsOptions.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("traefik.log").toFile())
            .start();
  }

  @AfterAll
  static void stopProxies() throws Exception {
    try (var _ = cluster) {
      if (traefikProcess != null) {
        traefikProcess.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void twoTeamsAreUpdatedWithoutAFailedRequest() throws Exception {
    List<String> teams = List.of("maps", "billing");
    Map<String, Integer> responseCounts = new ConcurrentHashMap<>();
    var finished = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      runJobs(threads, teams, "v1");
      List<Future<?>> senders = new ArrayList<>();
      try {
        for (String team : teams) {
          for (InetSocketAddress proxy : List.of(traefik, haproxy)) {
            String host = team + ".example.com";
            waitForResponse(proxy, host, "/", "200 %s v1".formatted(team));
            String label = (proxy.equals(traefik) ? "traefik " : "haproxy ") + host + " ";
            senders.add(
                threads.submit(() -> {
                  while (!finished.get()) {
                    responseCounts.merge(
                        label + sendRequest(proxy, "POST", host, "/"), 1, Integer::sum);
                    Thread.sleep(10);
                  }
                  return null;
                }));
          }
        }
        Cli.Result takeover =
            runJob(
                "billing",
                createJob("billing", "v1")
                    .replace("billing.example.com", "maps.example.com/login"));
        assertThat(takeover.stderr() + takeover.stdout())
            .contains("route=maps.example.com/login overlaps");
        runJobs(threads, teams, "v2");
        waitUntil(
            () -> cli.readJson("task", "list", "--namespace=*", "--state=stopping").isEmpty());
      } finally {
        finished.set(true);
      }
      for (Future<?> sender : senders) {
        sender.get();
      }
    }

    List<String> expected = new ArrayList<>();
    for (String proxy : List.of("traefik", "haproxy")) {
      for (String team : teams) {
        expected.add("%s %s.example.com 200 %s v1".formatted(proxy, team, team));
        expected.add("%s %s.example.com 200 %s v2".formatted(proxy, team, team));
      }
    }
    assertThat(responseCounts).containsOnlyKeys(expected);
    assertThat(cli.runSuccessfully("job", "exports", "--namespace=ops"))
        .containsPattern("maps +web +2 +maps.example.com/");

    // A rule without a host gets no request for a claimed host, whatever its priority.
    submitTags(
        "fallback",
        List.of(
            "traefik.http.routers.all.rule=PathPrefix(`/`)",
            "traefik.http.routers.all.priority=999999999"));
    waitForResponse(traefik, "other.example.com", "/", "503 no available server");
    assertThat(sendRequest(traefik, "GET", "maps.example.com", "/")).isEqualTo("200 maps v2");

    for (String team : teams) {
      cli.runSuccessfully("job", "stop", "--purge", "--detach", "--namespace=" + team, "web");
    }
    cli.runSuccessfully("job", "stop", "--purge", "--namespace=billing", "fallback");
    waitForResponse(traefik, "maps.example.com", "/", "404 404 page not found");
  }

  @Test
  void fallbackGetsNoRequestForTheHostOfARuleThatAlsoMatchesOtherHosts() throws Exception {
    // A job without tasks answers 503, and this one 403.
    submitTags(
        "maps",
        "mixed",
        List.of(
            "traefik.http.routers.r.rule=Host(`mixed.example.com`) || PathPrefix(`/tiles`)",
            "traefik.http.routers.r.middlewares=deny",
            "traefik.http.middlewares.deny.ipallowlist.sourcerange=192.0.2.1"));
    submitTags(
        "billing",
        "api",
        List.of(
            "traefik.http.routers.r.rule=PathPrefix(`/api`)",
            "traefik.http.routers.r.priority=999999999"));
    try {
      waitForResponse(traefik, "other.example.com", "/api", "503 no available server");

      assertThat(sendRequest(traefik, "GET", "mixed.example.com", "/api")).startsWith("403");
      assertThat(sendRequest(traefik, "GET", "other.example.com", "/tiles")).startsWith("403");
      assertThat(sendRequest(traefik, "GET", "other.example.com", "/")).startsWith("404");
    } finally {
      cli.runSuccessfully("job", "stop", "--purge", "--namespace=maps", "mixed");
      cli.runSuccessfully("job", "stop", "--purge", "--namespace=billing", "api");
    }
  }

  /** X2, N1782: Traefik uses its default options for a host to which two routers give others. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host(`mutual.example.com`) && Path(`/a`) && Path(`/b`)",
        "HostRegexp(`.+`) && !Host(`Mutual.example.com`)",
        "Host(`other.example.com`) && !(Host(`mutual.example.com`) || Host(`*.example.com`))",
        "Host(`mutual.example.com.`)",
        "Host(`*.example.com`)",
        "Host(`*`)"
      })
  void noRuleOfAnotherTeamEndsTheCheckOfClientCertificates(String rule) throws Exception {
    submitTags(
        "maps",
        "mutual",
        List.of(
            "traefik.http.routers.r.rule=Host(`mutual.example.com`)",
            "traefik.http.routers.r.tls.options=mutual@file"));
    submitTags(
        "billing",
        "open",
        List.of(
            "traefik.http.routers.r.rule=" + rule,
            "traefik.http.routers.r.tls=true",
            "traefik.http.routers.probe.rule=Host(`open.example.com`)",
            "traefik.http.routers.probe.tls=true"));
    try {
      waitUntil(() -> sendTlsRequest("open.example.com").equals("503"));

      assertThat(sendTlsRequest("mutual.example.com")).isEqualTo("000");
    } finally {
      cli.runSuccessfully("job", "stop", "--purge", "--namespace=billing", "open");
      cli.runSuccessfully("job", "stop", "--purge", "--namespace=maps", "mutual");
      waitUntil(() -> sendTlsRequest("open.example.com").equals("404"));
    }
  }

  /** Returns the status, or 000 without a response. It presents no client certificate. */
  private static String sendTlsRequest(String host) {
    String address = host + ":" + traefik.getPort();
    String command =
        "curl --silent --insecure --noproxy * --max-time 30 --output /dev/null --write-out %%{http_code} --resolve %s:127.0.0.1 https://%s/"
            .formatted(address, address);
    try (InputStream output =
        new ProcessBuilder(Splitter.on(' ').splitToList(command)).start().getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** N1716, V2, X4 and N1729. */
  @Test
  void routeGoesToTheLongestPathThatHasTasks() throws Exception {
    try {
      runRoutedJob("site", "[shop.example.com, www.with.an.alias.shop.example.com]", 1);
      runRoutedJob("m-api", "[shop.example.com/api]", 1);
      runRoutedJob("a-api", "[shop.example.com/api]", 0);
      runRoutedJob("z-api", "[shop.example.com/api]", 0);
      runRoutedJob("old", "[shop.example.com/old, old.example.com]", 0);
      waitForResponse(traefik, "shop.example.com", "/old", "503 no available server");
      cli.runSuccessfully("job", "stop", "--namespace=maps", "old");

      for (InetSocketAddress proxy : List.of(traefik, haproxy)) {
        waitForResponse(proxy, "shop.example.com", "/old", "200 maps site");
        waitForResponse(proxy, "shop.example.com", "/api", "200 maps m-api");
        assertThat(sendRequest(proxy, "GET", "old.example.com", "/")).startsWith("503");
      }

      // The new tasks never become healthy, so the route depends on the old one.
      String renamedPort =
          createRoutedJob("m-api", "[shop.example.com/api, renamed.example.com]", 1)
              .replace("ports: [http]", "ports: [web]")
              .replace("server.port=http", "server.port=web");
      Path file = Files.writeString(directory.resolve("renamed.yaml"), renamedPort);
      cli.runSuccessfully("job", "run", "--detach", "--namespace=maps", file);
      waitForResponse(traefik, "renamed.example.com", "/", "200 maps m-api");
    } finally {
      for (String name : List.of("site", "m-api", "a-api", "z-api", "old")) {
        cli.runCommand("job", "stop", "--purge", "--detach", "--namespace=maps", name);
      }
    }
  }

  private static String createRoutedJob(String name, String routes, int count) throws IOException {
    return createJob("maps", name)
        .replace("name: web", "name: " + name)
        .replaceFirst("count: \\d+", "count: " + count)
        .replace("[maps.example.com]", routes)
        .replace("tags: [", "tags: [traefik.http.services.s.loadbalancer.server.port=http, ");
  }

  private static void runRoutedJob(String name, String routes, int count) throws Exception {
    Cli.Result result = runJob("maps", createRoutedJob(name, routes, count));
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  /** One option that Traefik cannot decode would freeze the routes of every team. */
  @Test
  void traefikDecodesEverySupportedOption() throws Exception {
    List<String> tags = new ArrayList<>();
    for (var option : new TreeMap<>(TraefikOptions.getTypes()).entrySet()) {
      String key = option.getKey().replaceFirst("\\.", ".all.");
      tags.add("traefik.http.%s=%s".formatted(key, createValue(key, option.getValue())));
    }
    tags.addAll(
        List.of(
            "traefik.http.routers.all.tls.domains[7].sans=a.example.com",
            "traefik.http.routers.bare.rule=Host(`options.example.com`) && PathRegexp(`(`)",
            "traefik.http.routers.bare.tls=true",
            "traefik.http.middlewares.bare.compress=true",
            "traefik.http.middlewares.empty.headers.customRequestHeaders.X-Removed=",
            "traefik.http.middlewares.empty.headers.customResponseHeaders.0=null",
            "traefik.http.middlewares.0.addprefix.prefix=",
            "traefik.http.services.bare.loadbalancer.sticky=true",
            "traefik.http.routers.bare.service=bare"));
    submitTags("All.options", tags);

    waitUntil(() -> readTraefikState().at("/routers/billing:All.options:all@http").isObject());
    JsonNode state = readTraefikState();
    assertThat(state.at("/routers/billing:All.options:all@http/tls/domains")).hasSize(2);
    assertThat(state.at("/middlewares/billing:All.options:all@http/addPrefix/prefix").asString())
        .isEqualTo("{{ \"a\": [b] }} # \\ 'c'");

    cli.runSuccessfully("job", "stop", "--purge", "--namespace=billing", "All.options");
    waitUntil(() -> !readTraefikState().toString().contains("All.options"));
  }

  private static String createValue(String key, TraefikOptions.Type type) {
    return switch (key.substring(key.lastIndexOf('.') + 1)) {
      case "rule" -> "Host(`options.example.com`)";
      case "service" -> "all";
      case "middlewares", "options", "serverstransport" -> "absent@file";
      case "port", "scheme" -> "http";
      default ->
          switch (type) {
            case TEXT -> "{{ \"a\": [b] }} # \\ 'c'";
            case LIST -> "a, *b";
            case BOOLEAN, SECTION -> "true";
            case INTEGER -> "999999999";
            case DURATION -> "999999h999999h";
          };
    };
  }

  private static JsonNode readTraefikState() {
    var api = new InetSocketAddress(traefik.getAddress(), traefik.getPort() + 1);
    String response = sendRequest(api, "GET", "localhost", "/api/rawdata");
    return ApiJson.MAPPER.readTree(response.startsWith("200 ") ? response.substring(4) : "{}");
  }

  private static void submitTags(String name, List<String> tags) throws Exception {
    submitTags("billing", name, tags);
  }

  private static void submitTags(String team, String name, List<String> tags) throws Exception {
    List<String> allTags = new ArrayList<>(tags);
    allTags.add("traefik.enable=true");
    Cli.Result result =
        runJob(
            team,
            "{name: %s, count: 0, command: [run], resources: {ports: [http]}, export: {to: [ops]}, tags: %s}"
                .formatted(name, ApiJson.MAPPER.writeValueAsString(allTags)));
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  private static void runJobs(ExecutorService threads, List<String> teams, String version)
      throws Exception {
    List<Future<Cli.Result>> results = new ArrayList<>();
    for (String team : teams) {
      results.add(threads.submit(() -> runJob(team, createJob(team, version))));
    }
    for (Future<Cli.Result> result : results) {
      assertThat(result.get().exitCode()).as(result.get().toString()).isZero();
    }
  }

  /** The tag would add a line to HAProxy's configuration if a template could show it. */
  private static String createJob(String team, String version) throws IOException {
    return Files.readString(EXAMPLES.resolve("web.yaml"))
        .replace("maps.example.com", team + ".example.com")
        .replace("VERSION: v1", "VERSION: " + version)
        .replace("{max_surge: 1}", "{max_surge: 2, max_parallel: 2, min_healthy: 500ms}")
        .replace("tags: [", "tags: [balance=leastconn, '} bad \\n {{id}}', ");
  }

  private static Cli.Result runJob(String namespace, String definition) throws Exception {
    Path file = Files.writeString(Files.createTempFile(directory, "job", ".yaml"), definition);
    return cli.runCommand("job", "run", "--namespace=" + namespace, file);
  }

  private static void waitForResponse(
      InetSocketAddress proxy, String host, String path, String expected) {
    waitUntil(() -> sendRequest(proxy, "GET", host, path).equals(expected));
  }

  /**
   * Returns the status and the body, or the error. It never retries, and no proxy repeats a POST.
   */
  private static String sendRequest(
      InetSocketAddress proxy, String method, String host, String path) {
    try (var socket = new Socket()) {
      socket.connect(proxy);
      socket.setSoTimeout((int) Cli.TIMEOUT.toMillis());
      String request =
          "%s %s HTTP/1.0\r\nHost: %s\r\nContent-Length: 0\r\n\r\n".formatted(method, path, host);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8)
          .replaceFirst("(?s)^HTTP/\\S+ (\\d+).*?\r\n\r\n", "$1 ")
          .strip();
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
