package dev.tiller.cli;

import static dev.tiller.cli.DevCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.Api;
import dev.tiller.client.ClientConfig;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.TaskAddress;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A service of one real process, behind a real proxy that follows discovery and never retries. */
class ZeroDowntimeTest {
  /** The task dies at the stop signal, without finishing a request. */
  private static final String JOB =
      """
      name: web
      command: [perl, server.pl, "${TILLER_PORT_HTTP}"]
      env: {VERSION: %s}
      resources: {ports: [http]}
      health_check: {type: http, interval: 200ms}
      update: {max_surge: 1, min_healthy: 200ms}
      shutdown_delay: 2s
      files:
        - path: server.pl
          content: |
            use IO::Socket::INET;
            $SIG{PIPE} = 'IGNORE';
            my $listener = IO::Socket::INET->new(LocalAddr => $ENV{TILLER_WORKER_ADDRESS}, LocalPort => $ARGV[0], Listen => 16, ReuseAddr => 1) or die;
            my $body = "$ENV{VERSION} $ENV{TILLER_SLOT} $ENV{TILLER_WORKER}";
            while (my $client = $listener->accept) {
              while (my $line = <$client>) { last if $line !~ /\\S/ }
              print $client "HTTP/1.1 200 OK\\r\\nContent-Length: ", length $body, "\\r\\nConnection: close\\r\\n\\r\\n$body";
            }
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final AtomicBoolean finished = new AtomicBoolean();
  private final Set<String> responses = ConcurrentHashMap.newKeySet();

  @Test
  void singleTaskIsUpdatedAndDrainedWithoutAFailedRequest() throws Exception {
    try (var cluster =
            new DevCluster(
                directory,
                "--servers=1",
                "--workers=2",
                "--base-port=" + FreePorts.findBasePort(300));
        var client = createClient(cluster);
        var proxy = new HaProxy(directory);
        HttpClient http = HttpClient.newHttpClient();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Cli cli = cluster.cli;
      Callable<List<TaskAddress>> discovery = () -> client.listAll(Api.listJobAddresses("web"));
      cli.runSuccessfully("job", "run", cli.writeFile("v1.yaml", JOB.formatted("v1")));
      String oldWorker = discovery.call().getFirst().worker();
      String newWorker = oldWorker.equals("worker-1") ? "worker-2" : "worker-1";
      proxy.setBackends(discovery.call());
      Future<?> follower = threads.submit(() -> followDiscovery(discovery, proxy));
      Future<?> sender = threads.submit(() -> sendRequests(http, proxy));
      try {
        cli.runSuccessfully("job", "run", cli.writeFile("v2.yaml", JOB.formatted("v2")));
        cli.runSuccessfully("worker", "drain", oldWorker);
        waitUntil(() -> sender.isDone() || responses.contains("200 v2 0 " + newWorker));
        waitUntil(() -> cli.readJson("task", "list", "--job=web", "--state=stopping").isEmpty());
      } finally {
        finished.set(true);
      }
      follower.get();
      sender.get();

      assertThat(responses)
          .allMatch(response -> response.startsWith("200 "))
          .contains("200 v1 0 " + oldWorker, "200 v2 0 " + oldWorker, "200 v2 1 " + newWorker);
      assertThat(cli.runSuccessfully("events", "--job=web").lines())
          .as("one event for each of three regular and two extra tasks")
          .filteredOn(line -> line.contains("task.placed"))
          .hasSize(5);
      assertThat(discovery.call()).extracting(TaskAddress::slot).containsExactly(0);
    }
  }

  private Void followDiscovery(Callable<List<TaskAddress>> discovery, HaProxy proxy)
      throws Exception {
    while (!finished.get()) {
      proxy.setBackends(discovery.call());
      Thread.sleep(100);
    }
    return null;
  }

  /** The client repeats no POST request. */
  private Void sendRequests(HttpClient http, HaProxy proxy) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(proxy.getUri())
            .version(HttpClient.Version.HTTP_1_1)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    while (!finished.get()) {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      responses.add(response.statusCode() + " " + response.body());
      Thread.sleep(2);
    }
    return null;
  }

  private static TillerClient createClient(DevCluster cluster) throws IOException {
    Process shell =
        new ProcessBuilder(
                "sh",
                "-c",
                ". \"$0\" && printenv TILLER_ADDR TILLER_TOKEN TILLER_CA_FILE",
                cluster.dataDirectory.resolve("env").toString())
            .start();
    List<String> values = new String(shell.getInputStream().readAllBytes(), UTF_8).lines().toList();
    return new TillerClient(ClientConfig.of(values.get(0), values.get(1), Path.of(values.get(2))));
  }
}
