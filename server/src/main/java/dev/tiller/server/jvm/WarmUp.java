package dev.tiller.server.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.controller.WarmUpRun;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.server.http.views.JobViews;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.node.ServerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.ObjectReader;

/** Once a cluster is large enough for it to matter, runs the code of changes and reads once. */
public final class WarmUp implements Runnable {
  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);

  private static final int JOB_COUNT = 3_000;

  private static final int LARGE_WORKER_COUNT = 1_000;
  private static final List<String> PLACEMENTS =
      List.of(
          "",
          ", \"spread\": \"datacenter\"",
          ", \"constraints\": [{\"operator\": \"distinct_hosts\"}]",
          ", \"constraints\": [{\"attribute\": \"name\", \"operator\": \"!=\", \"value\": \"a\"}]");

  private final ServerNode node;
  private boolean started;

  public WarmUp(ServerNode node) {
    this.node = node;
  }

  /** Call it periodically. */
  @Override
  public void run() {
    ClusterState state = node.getLocalState();
    boolean large =
        state.getJobCount() >= JOB_COUNT || state.getWorkers().size() >= LARGE_WORKER_COUNT;
    if (!started && large && node.getStatus().isServing()) {
      started = true;
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .uncaughtExceptionHandler((_, error) -> logger.warn("the warm-up failed", error))
          .start(() -> simulateRequests(state));
    }
  }

  /** Returns the private state in which the jobs were placed. */
  static ClusterState simulateRequests(ClusterState state) {
    ObjectReader reader = ApiJson.createStrictReader(JobDefinition.class);
    List<JobSpec> specs = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      String json =
          """
          {"count": %d, "command": ["true"], "env": {"A": "b"}, "update": {"max_parallel": 0},
           "resources": {"cpu": "10m", "memory": "16MiB"}%s}
          """
              .formatted(1 + index % 7, PLACEMENTS.get(index % PLACEMENTS.size()));
      specs.add(JobSpecParser.parseJob("warm-up-" + index, reader.readValue(json.getBytes(UTF_8))));
    }
    long wallMillis = System.currentTimeMillis();
    ClusterState result =
        WarmUpRun.simulateChanges(state, specs, new SplittableRandom(), wallMillis);
    for (JobSpec spec : specs) {
      JobState job = result.findVisibleJob(spec.getName());
      if (job != null) {
        var _ =
            ApiJson.MAPPER.writeValueAsBytes(
                JobViews.renderDetail(result, job, Visibility.FULL, wallMillis));
      }
    }
    return result;
  }
}
