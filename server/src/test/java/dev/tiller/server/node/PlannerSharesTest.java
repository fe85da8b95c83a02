package dev.tiller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Plan;
import dev.tiller.core.state.ClusterState;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.planning.PlannerService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How flows share a server's planners, whose threads here are one queue of tasks. */
class PlannerSharesTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Long> plannedIds = new ArrayList<>();
  private final PlannerService service =
      new PlannerService(createContext(), () -> ClusterState.EMPTY);

  private NodeContext createContext() {
    ServerEnvironment environment =
        Reflection.newProxy(
            ServerEnvironment.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getExecutor" -> (Executor) tasks::add;
                  case "readNanos" -> 0L;
                  default -> null;
                });
    return new NodeContext(
        1,
        environment,
        () -> null,
        new SplittableRandom(1),
        new NodeCounters(new ControllerCounters(_ -> {})),
        (_, message) ->
            message.getPlans().getPlansList().stream()
                .filter(plan -> !plan.getDeferred())
                .map(Plan::getEvaluationId)
                .forEach(plannedIds::add));
  }

  @ParameterizedTest
  @CsvSource({
    "300, light/job, false",
    "3000, light/job, false",
    "3000, heavy/job, false",
    "3000, light/job, true"
  })
  void evaluationPassesAnotherFlowsBacklog(int backlogCount, String jobName, boolean background) {
    Evaluation.Builder evaluation =
        Evaluation.newBuilder().setTaskCount(1).setTokenName("batch").setBackground(background);
    Evaluations.Builder message = Evaluations.newBuilder().setTerm(1);
    for (int id = 1; id <= backlogCount; id++) {
      message.addEvaluations(evaluation.setId(id).setJobName("heavy/job" + id));
    }
    message.addEvaluations(evaluation.setId(0).setJobName(jobName).setTokenName("deploy"));

    service.planEvaluations(1, message.build());
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(plannedIds).hasSize(backlogCount + 1);
    assertThat(plannedIds.indexOf(0L)).isEqualTo(1);
  }
}
