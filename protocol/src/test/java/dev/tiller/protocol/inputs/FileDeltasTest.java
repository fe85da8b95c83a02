package dev.tiller.protocol.inputs;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.protocol.wire.FileDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileDeltasTest {
  @Test
  void deltaReproducesAnyText() {
    List<String> words =
        List.of("\n", ",", "é", "è", "😀", "a", "server 10.0.0.1:", "server 10.0.0.2:");
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      List<String> parts =
          new ArrayList<>(random.ints(random.nextInt(40), 0, 8).mapToObj(words::get).toList());
      String base = String.join("", parts);
      for (int count = random.nextInt(4); count > 0; count--) {
        parts.add(random.nextInt(parts.size() + 1), words.get(random.nextInt(8)));
        parts.remove(random.nextInt(parts.size()));
      }
      String target =
          String.join("", parts.subList(0, parts.size() - random.nextInt(2) * parts.size() / 3));

      assertThat(FileDeltas.applyDelta(base, computeDelta(base, target))).isEqualTo(target);
    }
  }

  @Test
  void sizeFollowsTheChangedEntriesWhereverTheyAre() {
    for (String separator : List.of("\n", ",")) {
      List<String> entries =
          new ArrayList<>(
              IntStream.range(0, 3000).mapToObj("server 10.0.0.1:%d check"::formatted).toList());
      String base = String.join(separator, entries);
      entries.set(0, "server 10.0.0.2:1 check");
      entries.remove(1500);
      entries.add(2900, "server 10.0.0.3:1 check");

      assertThat(computeDelta(base, String.join(separator, entries)).getSerializedSize())
          .isLessThan(200);
    }
  }

  private static FileDelta computeDelta(String base, String target) {
    return FileDeltas.computeDelta(copyFromUtf8(base), copyFromUtf8(target));
  }
}
