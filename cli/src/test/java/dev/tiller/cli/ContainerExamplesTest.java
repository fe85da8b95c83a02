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
        Stream.of("bin/docker-registry", "bin/pasta", "sbin/nginx", "sbin/haproxy", "bin/psql")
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

  private static String runQuery(String query) throws Exception {
    String url = "postgresql://postgres:s3cret@127.0.0.1:" + findPort("database", "sql");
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
