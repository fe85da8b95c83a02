package dev.tiller.bench;

import static dev.tiller.bench.trace.TraceEvent.Phase.SETUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tiller.bench.trace.TraceJson;
import dev.tiller.cli.dev.JavaCommand;
import dev.tiller.cli.dev.JvmProfile;
import dev.tiller.cli.dev.LocalCluster;
import dev.tiller.client.Api;
import dev.tiller.client.TillerClient;
import dev.tiller.client.model.JobSummary;
import dev.tiller.protocol.transport.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Replays short traces against real server and fleet processes. */
class BenchMainTest {
  private static final String SETUP =
      """
      {"at_ms":0,"phase":"setup","op":"add_workers","count":10,"prefix":"w-a","datacenter":"dc1","cpu":32000,"memory_mb":131072,"meta":{"rack":"r1"}}
      {"at_ms":0,"phase":"setup","op":"add_workers","count":2,"prefix":"w-b","datacenter":"dc1","cpu":32000,"memory_mb":131072,"meta":{"rack":"r2"}}
      {"at_ms":0,"phase":"setup","op":"submit","job":{"id":"j1","type":"service","priority":50,"datacenters":["dc1"],"count":3,"cpu":500,"memory_mb":256,"revision":1,"constraints":[{"attribute":"${meta.rack}","operator":"=","value":"r1"},{"operator":"distinct_hosts"}],"spread":"${meta.rack}","max_parallel":2}}
      {"at_ms":0,"phase":"setup","op":"submit","job":{"id":"agent","type":"system","cpu":100,"memory_mb":64,"revision":1}}
      {"at_ms":5,"phase":"measure","op":"submit","job":{"id":"j2","type":"batch","priority":30,"datacenters":["dc1"],"count":1,"cpu":100,"memory_mb":64,"revision":1,"run_for_ms":500,"exit_code":0}}
      {"at_ms":7,"phase":"measure","op":"scale","job_id":"j1","count":9}
      """;

  @TempDir Path directory;

  @Test
  void guaranteesHoldThroughFaults() throws IOException {
    String faults =
        """
        {"at_ms":500,"phase":"measure","op":"fault","kind":"corrupt","target":"job:j1"}
        {"at_ms":1000,"phase":"measure","op":"fault","kind":"bad_record","target":"job:j1"}
        {"at_ms":2000,"phase":"measure","op":"fault","kind":"kill","target":"leader","duration_ms":2000}
        {"at_ms":3000,"phase":"measure","op":"fault","kind":"pause","target":"follower","duration_ms":2000}
        {"at_ms":6000,"phase":"measure","op":"fault","kind":"wipe","target":"follower","duration_ms":0}
        {"at_ms":7000,"phase":"measure","op":"fault","kind":"drain","target":"workers:w-b","duration_ms":2000}
        {"at_ms":9000,"phase":"measure","op":"fault","kind":"isolate","target":"leader","duration_ms":2000}
        {"at_ms":300,"phase":"measure","op":"fault","kind":"transfer_leader","target":"leader"}
        {"at_ms":0,"phase":"setup","op":"configure","scenario":"custom","round_trip_ms":2}
        {"at_ms":0,"phase":"measure","op":"submit","job":{"id":"far","datacenters":["dc9"],"count":1,"cpu":100,"memory_mb":64,"condition":"remote"}}
        {"at_ms":0,"phase":"measure","op":"await_reason","job_id":"far"}
        {"at_ms":0,"phase":"measure","op":"readers","kind":"list","loops":3,"duration_ms":200}
        """;

    JsonNode result = replayTrace(SETUP + faults + createLoad(120), "--hops");

    assertThat(result.get("changes").asInt()).isEqualTo(123);
    assertThat(result.get("blocked").asInt()).isEqualTo(1);
    assertThat(result.at("/conditions/remote/reason_ms/max").asDouble()).isBetween(1.0, 120_000.0);
    assertThat(result.at("/readers/responses").asInt()).isPositive();
    assertThat(result.at("/readers/failed").asInt()).isZero();
    assertThat(result.get("plans_by_server")).hasSize(5);
    assertThat(result.at("/start_ms/p50").asDouble())
        .as("client, peer and worker links are delayed")
        .isGreaterThan(4);
    assertThat(result.get("elections").asInt()).isPositive();
    assertThat(result.get("failovers").values())
        .anyMatch(failover -> failover.get("election_ms").asInt() > 0);
    assertThat(result.get("server_rss_mib").asDouble()).isPositive();
    assertThat(result.get("serving_after_start_ms").asDouble()).isPositive();
    assertThat(Files.readAllLines(getRecordsFile()))
        .anyMatch(line -> line.contains("\"job\":\"j2\"") && line.contains("\"completed\""))
        .filteredOn(line -> line.contains("\"type\":\"fault\""))
        .hasSize(8);
    assertThat(directory.resolve("work")).isEmptyDirectory();
  }

  /** T4: a server that is killed loses its recording, so this trace kills none. */
  @Test
  void hopsIncludeTheDelayOfTheLinks() throws IOException {
    String delay =
        """
        {"at_ms":0,"phase":"setup","op":"configure","scenario":"custom","round_trip_ms":2}
        """;

    JsonNode result = replayTrace(SETUP + delay + createLoad(60), "--hops");

    JsonNode hops = result.at("/hops_ms/update");
    assertThat(Stream.of("accepted", "started").map(hop -> hops.at("/" + hop + "/p50").asDouble()))
        .as("hops over a link of 1 ms each way")
        .allMatch(millis -> millis >= 1);
  }

  /** Both faults end long before a lease does. */
  @Test
  void faultsOfAllDisksDelayWrites() throws IOException {
    String faults =
        """
        {"at_ms":1000,"phase":"measure","op":"fault","kind":"stall_disk","target":"servers","duration_ms":1500}
        {"at_ms":5000,"phase":"measure","op":"fault","kind":"slow_sync","target":"servers","duration_ms":2000}
        """;

    JsonNode result = replayTrace(SETUP + faults + createLoad(70));

    assertThat(result.get("writes_during_stall").asInt()).isZero();
    assertThat(result.at("/cpu_us_per_change/server-1/total").asInt()).isPositive();
    List<JsonNode> records =
        Files.readAllLines(getRecordsFile()).stream().map(TraceJson.MAPPER::readTree).toList();
    JsonNode slowSync = records.getLast();
    long syncUs = 800_000;
    assertThat(records)
        .filteredOn(record ->
            record.has("version")
                && record.get("send_us").asLong() > slowSync.get("effective_us").asLong()
                && record.get("send_us").asLong() < slowSync.get("end_us").asLong() - syncUs)
        .as("the changes that were sent while syncs were slow")
        .allMatch(
            change -> change.get("ack_us").asLong() - change.get("send_us").asLong() >= syncUs);
  }

  @Test
  void runningClusterIsDrivenWithSeparateFleets() throws IOException {
    int basePort = FreePorts.findBasePort(6);
    try (var cluster =
        LocalCluster.createCluster(directory, 1, basePort, LocalCluster.ServerLauncher.DEFAULT)) {
      cluster.startServers();
      String clusterOption = "--cluster=" + cluster.getFiles().directory();
      List<String> options = new ArrayList<>(List.of(clusterOption, "--serial-changes"));
      for (int port : List.of(basePort + 4, basePort + 5)) {
        String name = "fleet-" + port;
        cluster
            .getProcesses()
            .startProcess(
                name,
                JavaCommand.of(
                    JvmProfile.FLEET,
                    BenchMain.class.getName(),
                    "fleet",
                    clusterOption,
                    "--port=" + port));
        Awaitility.await()
            .atMost(Duration.ofMinutes(1))
            .until(() ->
                Files.readString(cluster.getProcesses().getLogFile(name)).contains("listening"));
        options.add("--fleet=127.0.0.1:" + port);
      }

      String tenants =
          """
          {"at_ms":0,"phase":"setup","op":"configure","scenario":"custom","namespace":"team"}
          {"at_ms":0,"phase":"setup","op":"submit","job":{"id":"backend","count":1,"cpu":10,"memory_mb":16,"ports":["http"],"condition":"other"}}
          {"at_ms":0,"phase":"setup","op":"submit","job":{"id":"proxy","count":1,"cpu":10,"memory_mb":16,"secret":"key","renders":"backend","condition":"other"}}
          {"at_ms":100,"phase":"measure","op":"scale","job_id":"backend","count":2}
          {"at_ms":0,"phase":"measure","op":"flood","kind":"jobs","connections":2,"duration_ms":4000}
          {"at_ms":0,"phase":"measure","op":"flood","kind":"secrets","connections":1,"duration_ms":4000}
          """;
      JsonNode result =
          replayTrace(SETUP + tenants + createLoad(10), options.toArray(String[]::new));

      assertThat(result.get("changes").asInt()).isEqualTo(13);
      assertThat(result.at("/conditions/other/file_age_ms/max").asDouble()).isPositive();
      assertThat(result.get("flood").findValues("writes_per_s"))
          .hasSize(2)
          .allMatch(rate -> rate.asDouble() > 0);
      try (var client = new TillerClient(cluster.getClientConfig())) {
        assertThat(client.listAll(Api.listJobs(null, null, null).withNamespace("other")))
            .map(JobSummary::name)
            .containsExactlyInAnyOrder("backend", "proxy");
      }
      assertThat(result.get("clock_error_ms").asDouble()).isPositive();
      assertThat(result.get("round_trip_ms").asDouble()).isPositive();
      assertThat(result.get("server_rss_mib").isNull()).isTrue();
    }
  }

  @Test
  void packetLossDropsRealPacketsInANetworkNamespace() throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "unshare --net nft list tables").start().waitFor() == 0,
        "needs root and nftables");
    String fault =
        """
        {"at_ms":0,"phase":"measure","op":"fault","kind":"packet_loss","target":"leader","duration_ms":2000}
        """;

    JsonNode result = replayTrace(SETUP + fault + createLoad(20));

    assertThat(result.get("dropped_packets").asInt()).isPositive();
    assertThat(result.get("skipped_faults").asInt()).isZero();
  }

  @Test
  void automaticScaleFollowsTheScarcerResource() {
    assertThat(ScenarioOptions.fitScale(64, 128L << 30)).isEqualTo(1);
    assertThat(ScenarioOptions.fitScale(64, 18L << 30)).isEqualTo(0.5);
    assertThat(ScenarioOptions.fitScale(8, 128L << 30)).isEqualTo(0.2);
    assertThat(ScenarioOptions.fitScale(2, 128L << 30)).isEqualTo(0.01);
  }

  /** Updates one of three jobs, and reads it, every 100 ms. */
  private static String createLoad(int changeCount) {
    var load = new StringBuilder();
    for (int i = 0; i < changeCount; i++) {
      load.append(
          """
          {"at_ms":%1$d,"phase":"measure","op":"submit","job":{"id":"s%2$d","count":%3$d,"cpu":100,"memory_mb":64,"revision":%1$d,"max_parallel":%2$d}}
          {"at_ms":%1$d,"phase":"measure","op":"read","job_id":"s%2$d"}
          """
              .formatted(i * 100, i % 3, 1 + i % 7));
    }
    return load.toString();
  }

  private JsonNode replayTrace(String trace, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("trace.jsonl"), trace);
    List<String> arguments =
        new ArrayList<>(
            List.of("replay", file.toString(), "--work-dir=" + directory.resolve("work")));
    arguments.add("--records=" + getRecordsFile());
    arguments.addAll(List.of(options));
    var output = new StringWriter();

    int status =
        BenchMain.executeCommand(new PrintWriter(output), arguments.toArray(String[]::new));

    assertThat(status).as(output.toString()).isZero();
    JsonNode result = TraceJson.MAPPER.readTree(output.toString().lines().toList().getLast());
    assertThat(result.get("never_started").asInt()).isZero();
    assertThat(result.get("placements").asInt()).isPositive();
    assertThat(output.toString().lines().filter(line -> line.startsWith("slow start: ")))
        .hasSize(10);
    assertGatewaysAreReported(result.get("slowest_starts"));
    return result;
  }

  /** A superseded sample can lack a task, and after an outage all of the slowest samples can. */
  private void assertGatewaysAreReported(JsonNode slowestStarts) throws IOException {
    List<JsonNode> tasks =
        Files.readAllLines(getRecordsFile()).stream()
            .map(TraceJson.MAPPER::readTree)
            .filter(record -> record.get("type").asString().equals("task"))
            .toList();
    assertThat(tasks).anyMatch(task -> task.path("gateway").asInt(0) > 0);
    assertThat(slowestStarts.values())
        .filteredOn(
            start -> start.has("worker") || start.get("outcome").asString().equals("started"))
        .map(BenchMainTest::describePlacement)
        .isSubsetOf(tasks.stream().map(BenchMainTest::describePlacement).toList());
  }

  private static String describePlacement(JsonNode fields) {
    return "job=%s worker=%s gateway=%d"
        .formatted(fields.get("job"), fields.get("worker"), fields.path("gateway").asInt(0));
  }

  private Path getRecordsFile() {
    return directory.resolve("records.jsonl");
  }
}
