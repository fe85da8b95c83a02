package dev.tiller.core.planner;

import static dev.tiller.core.planner.SchedulerFixtures.createResources;
import static dev.tiller.core.planner.SchedulerFixtures.createSlot;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.Occupancy;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class OccupancyCacheTest {
  @Test
  void countsFollowChangesOfTheSlotsAndOfTheJobsCount() {
    var random = new Random(1);
    var cache = new OccupancyCache(new WorkMeter(Effort.UNLIMITED));
    IntTrie<Slot> slots = IntTrie.empty();
    for (int step = 0; step < 1000; step++) {
      Slot.Builder slot =
          createSlot(random.nextInt(8), createResources(1, 1, 0)).toBuilder()
              .setIndex(random.nextInt(50));
      if (random.nextInt(4) == 0) {
        slot.getTaskBuilder().setStopReason(StopReason.UPDATED);
      }
      slots = slots.with(slot.getIndex(), random.nextInt(4) == 0 ? null : slot.build());
      var job = new JobState("job", Job.getDefaultInstance(), List.of(), slots, null);
      int slotCount = random.nextInt(60);

      OccupancyCache.Counts counts = cache.countTasks(job, slotCount);

      Occupancy expected = Occupancies.listTasks(job, slotCount);
      assertThat(Map.copyOf(counts.lasting))
          .isEqualTo(countIds(expected.getLastingWorkerIdsList()));
      assertThat(Map.copyOf(counts.temporary))
          .isEqualTo(countIds(expected.getTemporaryWorkerIdsList()));
    }
  }

  private static Map<Integer, Integer> countIds(List<Integer> ids) {
    return ids.stream().collect(Collectors.toMap(id -> id, _ -> 1, Integer::sum));
  }
}
