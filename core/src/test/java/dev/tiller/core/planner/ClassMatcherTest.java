package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.createRandomPlacement;
import static dev.tiller.core.planner.SchedulerFixtures.createRandomWorker;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Placement;
import dev.tiller.core.model.WorkerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClassMatcherTest {
  @Test
  void workerMatchesExactlyTheClassesWhoseConstraintsItPasses() {
    var random = new Random(1);
    var matcher = new ClassMatcher();
    Map<Long, Placement> placementsById = new HashMap<>();
    for (long classId = 1; classId <= 500; classId++) {
      placementsById.put(classId, createRandomPlacement(random));
      matcher.addClass(classId, placementsById.get(classId));
      long removedId = random.nextLong(classId + 1);
      placementsById.remove(removedId);
      matcher.removeClass(removedId);
      WorkerInfo worker = createRandomWorker(random.nextInt(20), random).getInfo();

      assertThat(List.copyOf(matcher.matchWorker(worker)))
          .containsExactlyInAnyOrderElementsOf(
              placementsById.keySet().stream()
                  .filter(id -> Fit.matchesPlacement(worker, placementsById.get(id)))
                  .toList());
    }
  }
}
