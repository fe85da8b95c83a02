package dev.tiller.server.jvm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.JobDefinition;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.server.http.views.JobViews;
import dev.tiller.server.http.views.Visibility;
import dev.tiller.server.jobspec.JobSpecParser;
import dev.tiller.server.leader.WarmUpRun;
import dev.tiller.server.node.ServerNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.ObjectReader;

/** Once a cluster is large enough for it to matter, runs the code of changes and reads once. */
public final class WarmUp implements Runnable {
  public static final String THREAD_NAME = "warm-up";

  private static final Logger logger = LoggerFactory.getLogger(WarmUp.class);

  private static final int JOB_COUNT = 3_000;

  private static final int SYSTEM_JOB_INTERVAL = 1_000;
  private static final int BATCH_JOB_INTERVAL = 13;

  private static final int LARGE_WORKER_COUNT = 1_000;
  private static final List<String> PLACEMENTS =
      List.of(
          "",
          ", \"spread\": \"datacenter\"",
          ", \"constraints\": [{\"operator\": \"distinct_hosts\"}]",
          ", \"constraints\": [{\"attribute\": \"name\", \"operator\": \"!=\", \"value\": \"a\"}]");

  /** Their number has no common factor with that of {@link #PLACEMENTS}. */
  private static final List<String> UPDATE_POLICIES =
      List.of(
          "\"max_parallel\": 0",
          "\"max_parallel\": 2, \"min_healthy\": \"0s\"",
          "\"max_parallel\": 3, \"min_healthy\": \"0s\", \"max_surge\": 2");

  /** A variable of this length is stored as a chunk. */
  private static final int LARGE_VALUE_LENGTH = 2_000;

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
          .name(THREAD_NAME)
          .daemon()
          .uncaughtExceptionHandler((_, error) -> logger.warn("the warm-up failed", error))
          .start(() -> simulateRequests(state));
    }
  }

  private static String createJobJson(ClusterState state, int index) {
    return """
    {"command": ["true"], "env": {"A": "%s"},
     "resources": {"cpu": "10m", "memory": "16MiB", "ports": [%s]}, %s}
    """
        .formatted(
            "b".repeat(index % 5 < 3 ? LARGE_VALUE_LENGTH : 1) + index,
            index % 11 < 6 ? "\"http\"" : "",
            createTypeFields(state, index));
  }

  /** The first job of another type would otherwise discard much of the compiled code. */
  private static String createTypeFields(ClusterState state, int index) {
    WorkerState worker = index % SYSTEM_JOB_INTERVAL == 0 ? state.findWorker(0) : null;
    if (worker != null) {
      return """
      "type": "system", "constraints": [{"attribute": "name", "operator": "=", "value": %s}]
      """
          .formatted(ApiJson.MAPPER.writeValueAsString(worker.info().getName()));
    }
    String count = "\"count\": " + (1 + index % 7) + PLACEMENTS.get(index % PLACEMENTS.size());
    return index % BATCH_JOB_INTERVAL == 0
        ? count + ", \"type\": \"batch\""
        : count + ", \"update\": {" + UPDATE_POLICIES.get(index % UPDATE_POLICIES.size()) + "}";
  }

  /** Returns the private state in which the jobs were placed. */
  static ClusterState simulateRequests(ClusterState state) {
    ObjectReader reader = ApiJson.createStrictReader(JobDefinition.class);
    List<JobSpec> specs = new ArrayList<>();
    for (int index = 0; index < JOB_COUNT; index++) {
      String json = createJobJson(state, index);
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
