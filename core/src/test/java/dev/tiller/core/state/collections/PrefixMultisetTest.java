package dev.tiller.core.state.collections;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PrefixMultisetTest {
  private final Random random = new Random(1746);

  private String createKey() {
    var key = new StringBuilder();
    random.ints(random.nextInt(7), 'a', 'd').forEach(key::appendCodePoint);
    return key.toString();
  }

  private static PrefixMultiset createMultiset(List<String> keys) {
    PrefixMultiset multiset = PrefixMultiset.EMPTY;
    for (String key : keys) {
      multiset = multiset.addCount(key, 1);
    }
    return multiset;
  }

  @Test
  void behavesLikeAListAndLeavesEarlierVersionsUnchanged() {
    List<String> keys = new ArrayList<>();
    PrefixMultiset multiset = PrefixMultiset.EMPTY;
    for (int step = 0; step < 5000; step++) {
      PrefixMultiset previous = multiset;
      PrefixMultiset previousCopy = createMultiset(keys.reversed());
      boolean removesElement = random.nextInt(40) < keys.size();
      String key = removesElement ? keys.get(random.nextInt(keys.size())) : createKey();
      if (removesElement || random.nextInt(5) == 0) {
        keys.remove(key);
        multiset = multiset.addCount(key, -1);
      } else {
        keys.add(key);
        multiset = multiset.addCount(key, 1);
      }

      String query = createKey();
      assertThat(multiset.countOverlaps(query))
          .isEqualTo(
              keys.stream()
                  .filter(other -> other.startsWith(query) || query.startsWith(other))
                  .count());
      assertThat(previous).isEqualTo(previousCopy);
      int splitIndex = keys.size() / 2;
      assertThat(
              createMultiset(keys.subList(0, splitIndex))
                  .addAll(createMultiset(keys.subList(splitIndex, keys.size()))))
          .isEqualTo(multiset);
    }
  }
}
