package dev.tiller.server.log.driver;

import dev.tiller.server.log.driver.TestCluster.Server;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlaps faults under load. {@code -Dtiller.raft.seeds=N} runs more seeds. */
class RandomFaultTest {
  private static final int FAULT_COUNT = 20;
  private static final CompactionPolicy FREQUENT_SNAPSHOTS =
      new CompactionPolicy(100_000, Duration.ZERO, 1 << 30, Duration.ofMillis(100));

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("tiller.raft.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedValuesSurviveOverlappingFaults(long seed) throws Exception {
    var random = new Random(seed);
    try (var cluster = new TestCluster(directory, 5, FREQUENT_SNAPSHOTS)) {
      cluster.startServers(cluster.getServers());
      cluster.assertConverged();
      // Recovery needs three undamaged peers, so only two servers ever lose their disks.
      List<Server> unreliable = cluster.getServers().subList(0, 2);
      var isDone = new AtomicBoolean();
      var load =
          CompletableFuture.runAsync(() -> runLoad(cluster, isDone), Thread.ofPlatform()::start);
      try {
        for (int count = 0; count < FAULT_COUNT; count++) {
          injectFault(cluster, random, unreliable.get(random.nextInt(2)));
          Thread.sleep(random.nextInt(400));
        }
      } finally {
        isDone.set(true);
        cluster.healNetwork();
        cluster.getServers().forEach(server -> server.diskHook = DiskHook.NONE);
      }
      load.join();

      cluster.assertConverged();
    }
  }

  private static void runLoad(TestCluster cluster, AtomicBoolean isDone) {
    try {
      while (!isDone.get()) {
        cluster.tryCommitValues(5, 500);
        Thread.sleep(2);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void injectFault(TestCluster cluster, Random random, Server unreliable)
      throws IOException {
    Server any = cluster.getServers().get(random.nextInt(5));
    Server target = random.nextBoolean() ? any : cluster.findLeader().orElse(any);
    switch (random.nextInt(10)) {
      case 0 -> cluster.isolateServers(List.of(target));
      case 1 -> cluster.cutLink(target, cluster.getServers().get(random.nextInt(5)));
      case 2 -> {
        target.stop();
        target.start();
      }
      case 3 -> {
        target.stop();
        target.loseVolatileStorage();
        target.start();
      }
      case 4 -> {
        unreliable.stop();
        unreliable.wipeDisk();
        unreliable.start();
      }
      case 5 ->
          target.diskHook =
              _ -> {
                target.diskHook = DiskHook.NONE;
                throw new IOException("Input/output error");
              };
      case 6 -> {
        var _ = target.log.transferLeadership(any.getId());
      }
      default -> cluster.healNetwork();
    }
  }
}
