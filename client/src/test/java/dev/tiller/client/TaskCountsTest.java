package dev.tiller.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobSummary.TaskCounts;
import org.junit.jupiter.api.Test;

class TaskCountsTest {
  @Test
  void countsOfAServerOfVersion030HaveNoUnknownTask() {
    String json =
        """
        {"starting": 1, "running": 2, "healthy": 2, "stopping": 0, "completed": 0, "failed": 0}
        """;

    assertThat(ApiJson.MAPPER.readValue(json, TaskCounts.class))
        .isEqualTo(new TaskCounts(1, 2, 2, 0, 0, 0, 0));
  }
}
