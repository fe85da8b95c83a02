package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import dev.tiller.protocol.transport.FreePorts;
import dev.tiller.worker.supervisor.process.Linux;
import dev.tiller.worker.supervisor.process.Programs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs examples/containers, with images from a registry on loopback that requires a password. */
class ContainerExamplesTest {
  private static final Path EXAMPLES = Path.of("..", "examples", "containers");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static Process registry;
  private static String repository;
  private static DevCluster cluster;
  private static Cli cli;

  @BeforeAll
  static void startCluster() throws Exception {
    assumeTrue(Linux.isRoot(), "the images switch users, which needs a root worker");
    assumeTrue(
        Stream.of(
                "bin/docker-registry",
                "bin/pasta",
                "sbin/nginx",
                "sbin/haproxy",
                "bin/psql",
                "bin/redis-cli")
            .allMatch(name -> Files.exists(Path.of("/usr", name))),
        "the packages that .ci/run installs are missing");
    int port = FreePorts.findBasePort(300);
    repository = "127.0.0.1:" + (port + 99) + "/test/";
    registry =
        new ProcessBuilder(
                "../bin/lib/test-registry.sh",
                "" + directory,
                "" + (port + 99),
                "nginx",
                "nginx-next",
                "haproxy",
                "redis",
                "postgres")
            .redirectErrorStream(true)
            .start();
    Files.writeString(
        directory.resolve("dev.env"), "export REGISTRY_AUTH_FILE=" + directory + "/auth.json");
    cluster = new DevCluster(directory, "--servers=1", "--workers=2", "--base-port=" + port);
    cli = cluster.cli;
    assertThat(registry.inputReader(UTF_8).readLine()).isEqualTo("ready");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (registry != null) {
      registry.destroy();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void movedTagRollsOutBehindTheProxyWithoutAFailedRequest() throws Exception {
    Path file = copyExample("web.yaml");
    cli.runSuccessfully("job", "run", file);
    assertThat(cli.readJson("job", "status", "web").at("/definition/image").asString())
        .endsWith("nginx:latest@" + Files.readString(directory.resolve("nginx.digest")));
    int port = findPort("proxy", "http");
    waitUntil(() -> fetchPage(port).equals("nginx"));
    Queue<String> pages = new ConcurrentLinkedQueue<>();
    var stopped = new AtomicBoolean();
    var load =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.get()) {
                pages.add(fetchPage(port));
              }
            },
            Thread::startVirtualThread);

    Programs.runProgram(
        List.of(
            "skopeo",
            "copy",
            "--authfile=" + directory.resolve("auth.json"),
            "--dest-tls-verify=false",
            "oci:" + directory.resolve("layers") + ":nginx-next",
            "docker://" + repository + "nginx:latest"));
    cli.runSuccessfully("job", "run", file);
    waitUntil(() -> cli.readJson("task", "list", "--job=web", "--state=stopping").isEmpty());
    stopped.set(true);
    load.join();

    System.out.println(pages.size() + " requests during the rollout");
    assertThat(pages.stream().distinct()).containsExactly("nginx", "nginx-next");
    assertThat(fetchPage(port)).isEqualTo("nginx-next");
    assertThat(findPort("proxy", "http")).isEqualTo(port);
    cli.runSuccessfully("job", "delete", "web", "proxy");
  }

  @Test
  void databaseKeepsItsRowsThroughAnUpdateAndARestartOfItsWorker() throws Exception {
    cli.runSuccessfully("secret", "put", "database-password", "s3cret");
    Path file = copyExample("database.yaml");
    cli.runSuccessfully("job", "run", file);
    runQuery("create table trucks as select 'T-17' as name");

    Files.writeString(file, Files.readString(file).replace("512MiB", "600MiB"));
    cli.runSuccessfully("job", "run", file);
    assertThat(runQuery("select name from trucks")).isEqualTo("T-17");

    JsonNode task = cli.readJson("task", "list", "--job=database", "--state=running").get(0);
    ProcessHandle agent = cluster.getProcess(task.get("worker").asString());
    List<String> command =
        Splitter.on('\0')
            .omitEmptyStrings()
            .splitToList(Files.readString(Path.of("/proc/" + agent.pid() + "/cmdline")));
    agent.destroy();
    agent.onExit().join();
    assertThat(cli.readJson("job", "addresses", "database")).isEmpty();
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("REGISTRY_AUTH_FILE", directory + "/auth.json");
    Process restarted = builder.redirectOutput(directory.resolve("restart.log").toFile()).start();
    try {
      waitUntil(() -> !cli.readJson("job", "addresses", "database").isEmpty());
      assertThat(runQuery("select name from trucks")).isEqualTo("T-17");
    } finally {
      restarted.destroy();
      restarted.waitFor();
    }
  }

  @Test
  void nginxReloadsATemplateAtAnAbsolutePath() throws Exception {
    cli.runSuccessfully("secret", "put", "greeting", "first and longer");
    runJob(
        """
        name: site
        image: REPOSITORY/nginx:latest
        args: [nginx, -c, /etc/nginx/site.conf]
        env: {LISTEN: "0.0.0.0:${TILLER_PORT_HTTP}"}
        resources: {ports: [http], cpu_limit: unlimited}
        cap_drop: [all]
        cap_add: [chown, setuid, setgid, kill]
        health_check: {type: tcp}
        update: {min_healthy: 0s}
        files:
          - path: /entrypoint.d/listen.sh
            executable: true
            content: echo "listen $LISTEN;" >/etc/nginx/listen.conf
          - path: /etc/nginx/site.conf
            on_change: SIGHUP
            template: |
              user app app; daemon off; events {}
              http { access_log off; server { include listen.conf; return 200 "{{secrets.greeting}}"; } }
        """);
    int port = findPort("site", "http");
    assertThat(fetchPage(port)).isEqualTo("first and longer");

    cli.runSuccessfully("secret", "put", "greeting", "second");

    waitUntil(() -> fetchPage(port).equals("second"));
    cli.runSuccessfully("job", "delete", "site");
  }

  @Test
  void redisTakesArgumentsFromAnEnvFileAndKeepsItsDataInASubPath() throws Exception {
    cli.runSuccessfully("secret", "put", "cache-password", "a#b $c");
    String job =
        """
        name: cache
        image: REPOSITORY/redis:latest
        args: [/data/redis.conf, --port, "${TILLER_PORT_REDIS}", --requirepass, "${PASSWORD}"]
        resources: {ports: [redis], memory: 32MiB, memory_limit: 256MiB, cpu_limit: 1}
        volumes: [{name: data, sub_path: redis/v1, path: /data}]
        health_check: {type: tcp}
        update: {min_healthy: 0s}
        files:
          - {path: /data/redis.conf, content: "appendonly yes\\nappendfsync always"}
          - {path: cache.env, env: true, template: "PASSWORD={{secrets.cache-password}}"}
        """;
    runJob(job);
    assertThat(runRedisCommand("set", "truck", "T-17")).isEqualTo("OK");
    assertThat(runRedisCommand("setrange", "large", "64000000", "x")).isEqualTo("64000001");

    runJob(job.replace("cpu_limit: 1", "cpu_limit: 2"));

    waitUntil(() -> runRedisCommand("get", "truck").equals("T-17"));
    cli.runSuccessfully("job", "delete", "cache");
  }

  @Test
  void postgresTakesArgumentsAndAnInitialScript() throws Exception {
    runJob(
        """
        name: orders
        image: REPOSITORY/postgres:latest
        args: [postgres, -c, max_connections=17]
        env: {POSTGRES_PASSWORD: s3cret, PGPORT: "${TILLER_PORT_SQL}"}
        resources: {ports: [sql], cpu_limit: 2}
        volumes: [{name: data, sub_path: pg, path: /var/lib/postgresql/data}]
        files: [{path: /initdb.d/1.sql, content: "create table orders as select 7 as id"}]
        health_check: {type: command, command: [pg_isready, --host, 127.0.0.1], timeout: 10s}
        update: {min_healthy: 0s}
        """);

    assertThat(runQuery("orders", "select id, current_setting('max_connections') from orders"))
        .isEqualTo("7|17");
    cli.runSuccessfully("job", "delete", "orders");
  }

  @Test
  void jobWithARestrictedCapabilityWaitsForAWorkerThatAllowsIt() throws Exception {
    String job =
        "{name: tracer, image: '%snginx:latest', cap_add: [sys_ptrace]}".formatted(repository);
    cli.runSuccessfully("job", "run", "--detach", cli.writeFile("tracer.yaml", job));

    waitUntil(() ->
        cli.runSuccessfully("job", "status", "tracer").contains("capability.cap_add.SYS_PTRACE"));
  }

  @Test
  void jobSaysWhatTheRegistryOrTheWorkersLack() throws Exception {
    Path unknown = cli.writeFile("unknown.yaml", "{name: a, image: '" + repository + "nginx:2'}");
    assertThat(cli.runCommand("job", "run", unknown).stderr())
        .contains("cannot resolve", "manifest unknown");

    String job = "{name: maps, command: [ls], volumes: [{host_volume: maps, path: /maps}]}";
    cli.runSuccessfully("job", "run", "--detach", cli.writeFile("maps.yaml", job));
    waitUntil(
        () -> cli.runSuccessfully("job", "status", "maps").contains("capability.host_volume.maps"));
  }

  private static Path copyExample(String name) throws IOException {
    return cli.writeFile(
        name,
        Files.readString(EXAMPLES.resolve(name))
            .replaceAll("docker.io/library/(\\w+):\\S+", repository + "$1:latest"));
  }

  private static int findPort(String job, String name) throws Exception {
    return cli.readJson("job", "addresses", job).at("/0/ports/" + name).asInt();
  }

  private static void runJob(String job) throws Exception {
    cli.runSuccessfully(
        "job", "run", cli.writeFile("job.yaml", job.replace("REPOSITORY/", repository)));
  }

  private static String runRedisCommand(String... arguments) throws Exception {
    List<String> command =
        new ArrayList<>(List.of("redis-cli", "--no-auth-warning", "-a", "a#b $c"));
    Collections.addAll(command, "-p", "" + findPort("cache", "redis"));
    Collections.addAll(command, arguments);
    return Programs.runProgram(command);
  }

  private static String runQuery(String query) throws Exception {
    return runQuery("database", query);
  }

  private static String runQuery(String job, String query) throws Exception {
    String url = "postgresql://postgres:s3cret@127.0.0.1:" + findPort(job, "sql");
    return Programs.runProgram(List.of("psql", "-XAt", "--command", query, url));
  }

  /** Returns the body of a successful response, or else the failure. It never retries. */
  private static String fetchPage(int port) {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8)
          .replaceFirst("(?s)^HTTP/1.1 200 .*\r\n\r\n", "");
    } catch (IOException e) {
      return e.toString();
    }
  }
}
