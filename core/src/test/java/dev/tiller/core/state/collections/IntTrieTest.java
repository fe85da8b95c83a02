package dev.tiller.core.state.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class IntTrieTest {
  @Test
  void behavesAsASortedMapAndReportsExactlyTheChangedKeys() {
    Random random = new Random(1);
    for (int keyLimit : new int[] {3, 40, 2_000, Integer.MAX_VALUE}) {
      IntTrie<String> trie = IntTrie.empty();
      TreeMap<Integer, String> expected = new TreeMap<>();
      for (int round = 0; round < 100; round++) {
        IntTrie<String> oldTrie = trie;
        TreeMap<Integer, String> old = new TreeMap<>(expected);
        for (int step = 0; step < 20; step++) {
          int randomKey = random.nextInt(keyLimit);
          String value = random.nextInt(3) == 0 ? null : round + "/" + step;
          int key =
              value == null
                  ? Objects.requireNonNullElse(expected.floorKey(randomKey), randomKey)
                  : randomKey;
          trie = round % 2 == 0 ? trie.with(key, value) : trie.with(key, value, oldTrie);
          expected.compute(key, (_, _) -> value);
          assertThat(trie.get(key)).isEqualTo(value);
        }
        TreeSet<Integer> expectedKeys = new TreeSet<>(old.keySet());
        expectedKeys.addAll(expected.keySet());
        expectedKeys.removeIf(key -> Objects.equals(old.get(key), expected.get(key)));
        List<Integer> changedKeys = new ArrayList<>();
        trie.forEachChangedKey(oldTrie, changedKeys::add);

        assertThat(changedKeys).isEqualTo(List.copyOf(expectedKeys));
        assertThat(trie.size()).isEqualTo(expected.size());
        assertThat(trie.toList()).isEqualTo(List.copyOf(expected.values()));
        assertThat(oldTrie.toList()).isEqualTo(List.copyOf(old.values()));
      }
    }
  }

  @Test
  void copyOfSortedEqualsSingleWrites() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<Integer> keys =
          random
              .ints(random.nextInt(300), 0, 1 << random.nextInt(31))
              .sorted()
              .distinct()
              .boxed()
              .toList();
      IntTrie<Integer> written = IntTrie.empty();
      for (Integer key : keys) {
        written = written.with(key, key);
      }
      IntTrie<Integer> copy = IntTrie.copyOfSorted(keys, key -> key);

      assertThat(copy.toList()).isEqualTo(keys).hasSize(copy.size());
      copy.forEachChangedKey(written, key -> fail("key=%d differs", key));
    }
  }
}
