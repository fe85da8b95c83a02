package dev.tiller.server.http;

import static dev.tiller.server.http.ApiFixture.defineJob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.Iterables;
import dev.tiller.client.Api;
import dev.tiller.client.TillerException;
import dev.tiller.client.model.ExecRequest;
import dev.tiller.client.model.JobType;
import dev.tiller.client.model.TaskUsage;
import dev.tiller.client.model.TaskUsagePage;
import dev.tiller.core.model.WorkerInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageApiTest {
  @Test
  void pagesCoverEachTaskOnceAndOlderWorkersAreNotAsked(@TempDir Path directory) throws Exception {
    try (var api = new ApiFixture(directory, 1)) {
      WorkerInfo.Builder worker =
          WorkerInfo.newBuilder()
              .setDatacenter("dc1")
              .setAddress("127.0.0.1")
              .setCpuMillis(1000)
              .setMemoryMib(1024);
      api.addWorkers(
          IntStream.range(0, 128).mapToObj(index -> worker.setName("w" + index).build()).toList());
      api.cluster.execute(Api.putJob(defineJob("agent").type(JobType.SYSTEM).build()));
      api.awaitJob("agent", job -> job.tasks().running() == 130);

      TaskUsagePage first = api.cluster.execute(Api.listTaskUsage(null, null, null));
      TaskUsagePage last =
          api.cluster.execute(Api.listTaskUsage("agent", null, first.nextPageToken()));

      assertThat(first.items()).hasSize(128);
      assertThat(last.nextPageToken()).isNull();
      assertThat(Iterables.concat(first.items(), last.items()))
          .allMatch(row -> row.usage() == null && row.error().contains("older than 0.4.0"))
          .map(TaskUsage::worker)
          .hasSize(130)
          .doesNotHaveDuplicates();
      assertThat(api.sendRequest("GET", "/v1/discovery/prometheus/workers", null).body())
          .isEqualTo("[]");
      // N1777: discovery passes its namespace on to each target.
      assertThat(api.sendRequest("GET", "/v1/workers/w0/metrics?namespace=*", null).body())
          .contains("older than 0.4.0");
      var start = ExecRequest.openTerminal(List.of("sh"), new ExecRequest.Terminal(24, 80));
      assertThatExceptionOfType(TillerException.class)
          .isThrownBy(
              () -> api.cluster.execute(Api.execInTask(first.items().getFirst().id(), start)))
          .withMessageContaining("has no terminals");
    }
  }
}
