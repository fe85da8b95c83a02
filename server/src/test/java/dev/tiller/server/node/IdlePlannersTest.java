package dev.tiller.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tiller.core.decision.ControllerCounters;
import dev.tiller.core.model.Command;
import dev.tiller.core.model.Evaluation;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.protocol.wire.Evaluations;
import dev.tiller.server.context.NodeContext;
import dev.tiller.server.context.NodeCounters;
import dev.tiller.server.context.ServerEnvironment;
import dev.tiller.server.planning.EarlyPlanner;
import dev.tiller.server.planning.PlannerService;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class IdlePlannersTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private ClusterState state = createState();
  private long nowNanos;

  private static ClusterState createState() {
    return ClusterState.EMPTY.withWorker(WorkerState.createIdle(Worker.getDefaultInstance(), 1));
  }

  private NodeContext createContext() {
    ServerEnvironment environment =
        Reflection.newProxy(
            ServerEnvironment.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getExecutor" -> (Executor) tasks::add;
                  case "readNanos" -> nowNanos;
                  default -> null;
                });
    return new NodeContext(
        1,
        environment,
        () -> null,
        new SplittableRandom(1),
        new NodeCounters(new ControllerCounters(_ -> {})),
        (_, _) -> {});
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private void assertReplacedStateIsReleased(Runnable handleTimers) {
    runTasks();
    var oldWorker = new WeakReference<>(state.findWorker(0));
    state = createState();
    System.gc();
    assertThat(oldWorker.refersTo(null)).as("released before any timer").isFalse();

    for (int second = 0; second < 3; second++) {
      nowNanos += 1_000_000_000;
      handleTimers.run();
      runTasks();
    }
    System.gc();
    assertThat(oldWorker.refersTo(null)).as("released after the timers").isTrue();
    // The planners stay reachable until here.
    handleTimers.run();
  }

  @Test
  void plannersReleaseAReplacedState() {
    var service = new PlannerService(createContext(), () -> state);
    service.planEvaluations(
        1,
        Evaluations.newBuilder()
            .addEvaluations(Evaluation.newBuilder().setJobName("quick"))
            .addEvaluations(Evaluation.newBuilder().setJobName("thorough").setBackground(true))
            .build());

    assertReplacedStateIsReleased(service::handleTimers);
  }

  @Test
  void earlyPlannerReleasesAReplacedState() {
    var planner = new EarlyPlanner(createContext(), () -> state);
    Command.Builder command = Command.newBuilder();
    command.getPutJobBuilder().getSpecBuilder().setName("job").setCount(1);
    planner.createPlan(command.build());

    assertReplacedStateIsReleased(planner::handleTimers);
  }
}
