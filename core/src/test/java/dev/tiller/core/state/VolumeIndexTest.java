package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.model.Slot;
import dev.tiller.core.state.collections.IntTrie;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VolumeIndexTest {
  @Test
  void agreesWithAScanOfTheSlotsAfterEveryWrite() {
    var random = new SplittableRandom(1);
    for (int workerCount : List.of(1, 3, 40, 400)) {
      List<String> workerNames =
          random.longs(workerCount).mapToObj(bits -> "w" + (bits >>> (bits & 63))).toList();
      IntTrie<Slot> slots = IntTrie.empty();
      VolumeIndex index = VolumeIndex.indexSlots(slots);
      for (int writeCount = 0; writeCount < 4_000; writeCount++) {
        Slot.Builder builder = Slot.newBuilder().setIndex(random.nextInt(300));
        // Phases in which the index grows alternate with phases in which it shrinks.
        if (random.nextInt(10) < (writeCount / 1_000 % 2 == 0 ? 9 : 1)) {
          builder.getVolumeBuilder().setWorkerName(workerNames.get(random.nextInt(workerCount)));
        }
        Slot slot = random.nextInt(10) == 0 ? null : builder.build();
        index = index.replaceSlot(slots.get(builder.getIndex()), slot);
        slots = slots.with(builder.getIndex(), slot);

        String name = workerNames.get(random.nextInt(workerCount));
        List<Slot> expected = slots.toList().stream().filter(Slot::hasVolume).toList();
        assertThat(index.size()).isEqualTo(expected.size());
        assertThat(index.streamSlotIndexes().toArray())
            .isEqualTo(expected.stream().mapToInt(Slot::getIndex).toArray());
        assertThat(index.streamSlotIndexes(name).toArray())
            .isEqualTo(
                expected.stream()
                    .filter(other -> other.getVolume().getWorkerName().equals(name))
                    .mapToInt(Slot::getIndex)
                    .toArray());
      }
    }
  }
}
