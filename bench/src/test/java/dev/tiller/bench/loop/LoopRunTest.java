package dev.tiller.bench.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.bench.trace.TraceJson;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class LoopRunTest {
  private static final int CHANGE_COUNT = 1_000;

  private final LoopWorkload workload = LoopWorkload.generateWorkload(0.01, 1, CHANGE_COUNT);
  private final LoopRun run = new LoopRun(workload, 20, 1, /* isSerial= */ false);

  @Test
  void measuresEveryStageAndConverges() {
    run.setUpCluster();
    ObjectNode result = run.measureChanges(workload.changes());

    assertThat(run.checkResult(result)).isEmpty();
    assertThat(result.get("changes").asInt()).isEqualTo(CHANGE_COUNT);
    assertThat(result.get("starts").asInt()).isGreaterThan(CHANGE_COUNT);
    assertThat(result.at("/decide/allocated_kb").asDouble()).isPositive();
    assertThat(result.at("/apply/cpu_us").asDouble()).isPositive();
  }

  @Test
  void reportsJobsWhoseChangesWereLost() {
    run.setUpCluster();
    run.sendChanges(workload.changes().subList(0, CHANGE_COUNT / 2));

    assertThat(run.checkResult(TraceJson.MAPPER.createObjectNode()))
        .isNotEmpty()
        .allMatch(violation -> violation.matches("job=wave/.* has liveCount=.*, expected \\d+"));
  }
}
