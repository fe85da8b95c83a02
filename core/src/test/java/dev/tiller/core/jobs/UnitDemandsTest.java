package dev.tiller.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.jobs.UnitDemands.Trigger;
import dev.tiller.core.jobs.UnitDemands.Turn;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class UnitDemandsTest {
  private record Demand(long keptCount, long minCount, Trigger trigger) {}

  @Test
  void queriesAgreeWithAScanOfTheQueue() {
    var random = new Random(1);
    var demands = new UnitDemands();
    NavigableMap<Turn, Demand> expected = new TreeMap<>();
    for (int step = 0; step < 20_000; step++) {
      var turn = new Turn(random.nextInt(20), "job" + random.nextInt(4));
      if (expected.remove(turn) != null) {
        demands.removeDemand(turn);
      } else {
        Trigger trigger =
            switch (random.nextInt(13)) {
              case 0 -> Trigger.THRESHOLD_REACHED;
              case 1 -> Trigger.THRESHOLD_MISSED;
              default -> Trigger.NONE;
            };
        expected.put(turn, new Demand(random.nextInt(4), random.nextInt(1, 9), trigger));
        demands.addDemand(turn, expected.get(turn).keptCount, expected.get(turn).minCount, trigger);
      }

      assertThat(demands.sumKeptBefore(turn))
          .isEqualTo(expected.headMap(turn).values().stream().mapToLong(Demand::keptCount).sum());
      long freeCount = random.nextInt(80);
      assertThat(demands.findTriggered(freeCount)).isEqualTo(scanQueue(expected, freeCount));
    }
  }

  private static Turn scanQueue(NavigableMap<Turn, Demand> demands, long freeCount) {
    long remainingCount = freeCount;
    for (Turn turn : demands.keySet()) {
      Demand demand = demands.get(turn);
      boolean hasUnits = demand.minCount <= remainingCount;
      if (demand.trigger == (hasUnits ? Trigger.THRESHOLD_REACHED : Trigger.THRESHOLD_MISSED)) {
        return turn;
      }
      remainingCount -= demand.keptCount;
    }
    return null;
  }
}
