package dev.tiller.server.http.endpoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.TaskAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiscoveryEndpointsTest {
  @ParameterizedTest
  @CsvSource({
    "w1, w1:80",
    "w1:7401, w1:80",
    "fd00::1, [fd00::1]:80",
    "[fd00::1]:7401, [fd00::1]:80",
    "http://w1, ''"
  })
  void noAddressOfAWorkerFailsTheListOfTargets(String workerAddress, String expectedTarget) {
    String json =
        """
        {"task_id": 1, "slot": 0, "worker": "w1", "datacenter": "dc1", "address": "%s",
         "ports": {"http": 80}, "tags": []}
        """
            .formatted(workerAddress);
    List<String> targets = new ArrayList<>();

    DiscoveryEndpoints.forEachTargetGroup(
        "web",
        ApiJson.MAPPER.readValue(json, TaskAddress.class),
        null,
        group -> targets.addAll(group.targets()));

    assertThat(String.join(",", targets)).isEqualTo(expectedTarget);
  }
}
