package dev.tiller.core.state.collections;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.state.JobState;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashTrieTest {
  @Test
  void joinedPartitionsEqualATrieOfAllKeys() {
    HashTrie<Long, Long> empty = HashTrie.createEmpty(key -> key, HashCommon::mix);
    HashTrie<Long, Long> expected = empty;
    var partitions = new ArrayList<>(Collections.nCopies(HashTrie.PARTITION_COUNT, empty));
    for (long key = 0; key < 300; key++) {
      HashTrie<Long, Long> joined = HashTrie.joinPartitions(partitions);
      assertThat(joined).hasSize(joined.size()).containsExactlyElementsOf(expected);
      expected.forEach(value -> assertThat(joined.get(value)).isEqualTo(value));

      expected = expected.with(key, key);
      int index = empty.getPartitionIndex(key);
      partitions.set(index, partitions.get(index).with(key, key));
    }
  }

  @Test
  void agreesWithAMapAndReportsItsChanges() {
    Random random = new Random(1);
    Map<String, JobState> expected = new HashMap<>();
    Map<String, JobState> mirror = new HashMap<>();
    // Names that differ only in leading zeros collide.
    HashTrie<String, JobState> table =
        HashTrie.createEmpty(JobState::name, name -> HashCommon.mix(Long.parseLong(name)));
    for (int round = 0; round < 100; round++) {
      HashTrie<String, JobState> before = table;
      for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
        String name = "0".repeat(random.nextInt(20) / 18) + random.nextInt(500);
        JobState job = random.nextInt(100) < round ? null : JobState.createEmpty(name);
        table = table.with(name, job);
        expected.compute(name, (_, _) -> job);
        assertThat(table.get(name)).isSameAs(job);
      }
      table.forEachChange(
          before,
          (old, job) -> {
            String name = (job == null ? old : job).name();
            assertThat(mirror.get(name)).isSameAs(old).isNotSameAs(job);
            mirror.compute(name, (_, _) -> job);
          });

      assertThat(mirror).hasSize(table.size()).hasSameSizeAs(expected);
      assertThat(table).hasSize(table.size());
      table.forEach(job ->
          assertThat(job).isSameAs(expected.get(job.name())).isSameAs(mirror.get(job.name())));
    }
  }
}
