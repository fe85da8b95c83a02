package dev.tiller.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RandomSeedsTest {
  private static final int SEED_COUNT = 200;

  @Test
  void fixedSeedsKeepEveryGuarantee() {
    List<String> failures =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(RandomSeedsTest::findFailure)
            .filter(Objects::nonNull)
            .toList();

    assertThat(failures).isEmpty();
  }

  @Test
  void fixedSeedsWithDownloadsKeepEveryGuarantee() {
    assertThat(
            LongStream.range(-SEED_COUNT / 4, 0)
                .parallel()
                .mapToObj(RandomSeedsTest::findFailure)
                .filter(Objects::nonNull))
        .isEmpty();
  }

  @Test
  void fixedSeedsWithDevicesKeepEveryGuarantee() {
    List<String> failures =
        LongStream.range(0, 100)
            .parallel()
            .mapToObj(index -> findFailure(Cluster.Options.FIRST_DEVICE_SEED + index))
            .filter(Objects::nonNull)
            .toList();

    assertThat(failures).isEmpty();
  }

  @Test
  void fixedSeedsWithGangsKeepEveryGuarantee() {
    List<String> failures =
        LongStream.range(0, 100)
            .parallel()
            .mapToObj(index -> findFailure(RandomRun.FIRST_GANG_SEED + 2 * index))
            .filter(Objects::nonNull)
            .toList();

    assertThat(failures).isEmpty();
  }

  @Test
  void fixedSeedsWithSmallBoundsKeepEveryGuarantee() {
    assertThat(
            LongStream.range(0, 30)
                .parallel()
                .mapToObj(index -> findFailure(Cluster.Options.FIRST_SMALL_BOUNDS_SEED + index))
                .filter(Objects::nonNull))
        .isEmpty();
  }

  @Test
  void fixedSeedsWithADisagreeingReplayKeepEveryGuarantee() {
    assertThat(
            LongStream.range(0, 70)
                .parallel()
                .mapToObj(index -> findFailure(RandomRun.FIRST_REPLAY_SEED + index))
                .filter(Objects::nonNull))
        .isEmpty();
  }

  @Test
  void seedsWithSmallBoundsPassEachOfThem() {
    List<String> fields =
        List.of(
            "rewritten_chunk",
            "drop_oldest_chunk",
            "rotate_idempotency_records",
            "delete_job",
            "incidents {");
    Multiset<String> counts = HashMultiset.create();
    for (int index = 0; index < 4; index++) {
      RandomRun.runSeed(
          Cluster.Options.FIRST_SMALL_BOUNDS_SEED + index,
          line -> fields.stream().filter(line::contains).forEach(counts::add));
    }

    assertThat(counts).containsAll(fields);
    assertThat(counts.count("rewritten_chunk")).isGreaterThan(400);
    assertThat(counts.count("rotate_idempotency_records")).isGreaterThan(8);
    assertThat(counts.count("incidents {")).isGreaterThan(4 * 1000);
  }

  /** N565: in this seed, a late canary made a rollout's status alternate without end. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void lateCanaryOfASystemJobDoesNotLoopTheLeader() {
    assertThat(findFailure(6_039_447)).isNull();
  }

  private static String findFailure(long seed) {
    try {
      RandomRun.runSeed(seed, null);
      return null;
    } catch (RuntimeException | Violation failure) {
      return SeedRunner.describeFailure(seed, failure);
    }
  }

  @Test
  void aSeedReplaysTheSameTrace() {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();

    long tracedHash = RandomRun.runSeed(7, first::add).events.getHistoryHash();
    RandomRun.runSeed(7, second::add);

    assertThat(first).hasSizeGreaterThan(100).isEqualTo(second);
    assertThat(RandomRun.runSeed(7, null).events.getHistoryHash()).isEqualTo(tracedHash);
    assertThat(RandomRun.runSeed(8, null).events.getHistoryHash()).isNotEqualTo(tracedHash);
  }

  /** The other JVM gives all objects one identity hash, and has its own salt for Set.of. */
  @Test
  void historiesDoNotDependOnHashOrder() throws IOException {
    int seedCount = 20;
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=2",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                SeedRunner.class.getName(),
                "0",
                Integer.toString(seedCount))
            .redirectErrorStream(true)
            .start();

    long expected =
        LongStream.range(0, seedCount)
            .map(seed -> RandomRun.runSeed(seed, null).events.getHistoryHash())
            .sum();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("historyHash=%x".formatted(expected));
  }
}
