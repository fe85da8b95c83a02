package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.createConstraint;
import static dev.tiller.core.planner.SchedulerFixtures.createEvaluation;
import static dev.tiller.core.planner.SchedulerFixtures.createUniformCluster;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Constraint.Operator;
import dev.tiller.core.model.Placement;
import dev.tiller.core.state.ClusterState;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerMemoryTest {
  /** Evaluates 500 distinct constraints, each of which takes about 300 kB if it is retained. */
  static final class Workload {
    private Workload() {}

    public static void main(String[] arguments) {
      Operator operator = Operator.valueOf(arguments[0]);
      ClusterState state = createUniformCluster(1, 1);
      var planner = new Planner(new Random(1), Effort.UNLIMITED);
      var matcher = new ClassMatcher();
      for (int index = 0; index < 500; index++) {
        String text = "\\pL".repeat(82) + index;
        String[] values =
            IntStream.range(0, operator == Operator.IN ? 1000 : 1)
                .mapToObj(number -> text + "-" + number)
                .toArray(String[]::new);
        Placement placement =
            Placement.newBuilder()
                .addConstraints(createConstraint("name", operator, values))
                .build();
        planner.createPlan(state, createEvaluation(1, 1).setPlacement(placement).build(), 0);
        if (operator == Operator.REGEXP) {
          matcher.addClass(index, placement);
        }
      }
      assertThat(matcher.matchWorker(state.findWorker(0).info()).size()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"REGEXP", "IN"})
  void largeConstraintsFitASmallHeap(String operator) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Workload.class.getName(),
                operator)
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }
}
