package dev.tiller.server.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import dev.tiller.client.json.ApiJson;
import dev.tiller.core.ingress.TraefikTags;
import dev.tiller.server.ingress.TraefikConfiguration.Job;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TraefikConfigurationTest {
  private enum Status {
    SERVING,
    EMPTY,
    STOPPED
  }

  private static Job createJob(String id, Status status, String rule) {
    return new Job(
        id,
        new TraefikTags(id, List.of("traefik.http.routers.r.rule=" + rule), List.of()),
        status == Status.STOPPED,
        _ -> status == Status.SERVING ? Stream.of("http://127.0.0.1:1") : Stream.of());
  }

  private static JsonNode writeJobs(Job... jobs) {
    var output = new ByteArrayOutputStream();
    TraefikConfiguration.writeJobs(() -> Stream.of(jobs), output);
    return ApiJson.MAPPER.readTree(output.toByteArray());
  }

  @Test
  void routersRankByPathThenByTasksAndStoppedJobsOnlyAboveFallbacks() {
    JsonNode routers =
        writeJobs(
                createJob("stoppedFallback", Status.STOPPED, "PathPrefix(`/long/path`)"),
                createJob("fallback", Status.SERVING, "PathPrefix(`/`)"),
                createJob("stopped", Status.STOPPED, "Host(`a.com`) && PathPrefix(`/api/v2`)"),
                createJob("site", Status.SERVING, "Host(`a.com`) || Host(`www.long.name.a.com`)"),
                createJob("renamed", Status.EMPTY, "Host(`a.com`) && PathPrefix(`/api`)"),
                createJob("api", Status.SERVING, "Host(`a.com`)&&PathPrefix(`/api`)"),
                createJob("exact", Status.EMPTY, "Host(`a.com`) && Path(`/api/x`)"))
            .at("/http/routers");

    List<Map.Entry<String, JsonNode>> ranked =
        routers.properties().stream()
            .filter(router -> !router.getKey().equals("site:r:2"))
            .sorted(Comparator.comparingInt(router -> -router.getValue().get("priority").asInt()))
            .toList();
    assertThat(ranked)
        .map(router -> router.getValue().get("service").asString())
        .containsExactly(
            "exact", "api", "renamed", "site", "stopped", "fallback", "stoppedFallback");
    assertThat(ranked)
        .map(router -> router.getValue().get("priority").asInt())
        .doesNotHaveDuplicates()
        .doesNotContain(0);
  }

  /** N2016: the router of the long alternative outranks other jobs' paths below /api. */
  @Test
  void routerLendsItsPriorityToNoOtherAlternative() {
    String rule = "Host(`a.com`) && (PathPrefix(`/api`) || Header(`X-Requested-With`, `script`))";
    JsonNode routers = writeJobs(createJob("web", Status.SERVING, rule)).at("/http/routers");

    assertThat(routers.at("/web:r/rule").asString()).endsWith("&& PathPrefix(`/api`)");
    assertThat(routers.at("/web:r:2/rule").asString()).endsWith("&& !PathPrefix(`/api`)");
  }

  @Test
  void configurationWithoutJobsIsAnEmptyObject() {
    assertThat(writeJobs()).hasToString("{}");
  }

  /** N1748: the response grows with the product of services and tasks. */
  @Test
  void eachServiceIsWrittenBeforeTheNextOneIsListed() {
    List<String> tags = new ArrayList<>(List.of("traefik.http.routers.r.service=s0"));
    for (int index = 0; index < 10; index++) {
      tags.add("traefik.http.services.s%d.loadbalancer.passhostheader=true".formatted(index));
    }
    var output = new CountingOutputStream(OutputStream.nullOutputStream());
    List<Long> writtenByteCounts = new ArrayList<>();
    var job =
        new Job(
            "web",
            new TraefikTags("web", tags, List.of()),
            false,
            _ -> {
              writtenByteCounts.add(output.getCount());
              return IntStream.range(0, 2000).mapToObj(port -> "http://127.0.0.1:" + port);
            });

    TraefikConfiguration.writeJobs(() -> Stream.of(job), output);

    assertThat(writtenByteCounts.getLast()).isGreaterThan(output.getCount() * 8 / 10);
  }
}
