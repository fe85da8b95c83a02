package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.raft.Operation;
import dev.tiller.server.log.driver.VirtualTimeCluster.Server;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots and compaction with full disks and slow links. */
class SnapshotTransferTest {
  private static final int SNAPSHOT_BYTES = 8 << 20;
  private static final DiskHook NO_SPACE_FOR_SNAPSHOTS =
      target -> {
        if (target == DiskHook.Target.SNAPSHOT) {
          throw new IOException("No space left on device");
        }
      };

  @TempDir Path directory;

  @Test
  void fetchesThatKeepFailingDoNotStopTheLeadersSnapshots() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      Server leader = cluster.getServer(1);
      Server follower = cluster.getServer(3);
      follower.diskHook = NO_SPACE_FOR_SNAPSHOTS;
      cluster.commitValue();

      // The leader must not rely on the follower's backoff.
      for (int attempt = 0; attempt < 20; attempt++) {
        var _ = follower.log.fetchSnapshot(1, 1);
        cluster.runFor(Duration.ofMillis(250));
        leader.log.requestSnapshot();
      }

      assertThat(leader.log.getStatus().snapshotIndex()).isEqualTo(leader.listener.getLastIndex());
    }
  }

  @Test
  void followerWithoutSpaceForASnapshotBacksOffAndSaysWhy() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      int snapshotBytes = 100_000;
      Server follower = cluster.getServer(3);
      long value = compactLogWithout(cluster, follower, snapshotBytes);
      follower.diskHook = NO_SPACE_FOR_SNAPSHOTS;
      follower.start();
      cluster.runFor(Duration.ofMinutes(1));

      assertThat(follower.receivedChunkBytes / snapshotBytes).isLessThan(20);
      assertThat(follower.getRecoveryDetail()).contains("No space left on device");

      follower.diskHook = DiskHook.NONE;
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(follower.listener.getValues()).contains(value);
      assertThat(follower.getRecoveryDetail()).isEmpty();
    }
  }

  @Test
  void serverThatIsFullOfItsOwnLogDeletesWhatItsSnapshotCovers() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1)) {
      Server server = cluster.getServer(1);
      for (int count = 0; count < 6; count++) {
        cluster.commitValue(VirtualTimeCluster.SEGMENT_BYTES);
      }
      server.takeSnapshot();
      server.stop();
      server.diskHook =
          target -> {
            if (target == DiskHook.Target.SEGMENT && server.listFiles(".log").size() >= 5) {
              throw new IOException("No space left on device");
            }
          };
      server.start();

      cluster.commitValue();
      assertThat(server.listener.getValues()).hasSize(7);
    }
  }

  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(ints = {1, 10, 40})
  void fetchOverASlowLinkReceivesFewBytesTwice(int megabitsPerSecond) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      Server follower = cluster.getServer(3);
      long value = compactLogWithout(cluster, follower, SNAPSHOT_BYTES);
      follower.inboundBitsPerSecond = megabitsPerSecond * 1_000_000L;
      follower.start();

      cluster.runUntil(
          "the fetch",
          () ->
              follower.listener.containsValue(value)
                  || follower.receivedChunkBytes >= 2L * SNAPSHOT_BYTES);

      assertThat(follower.receivedChunkBytes).isLessThan(2L * SNAPSHOT_BYTES);
    }
  }

  /** N1624. The fetch takes 67 s, and the replay of what was written meanwhile 100 s. */
  @Test
  void followerOnASlowLinkCatchesUpAfterOneFetch() throws IOException {
    var compaction =
        new CompactionPolicy(1 << 20, Duration.ofSeconds(5), 1 << 30, Duration.ofSeconds(1));
    try (var cluster = new VirtualTimeCluster(directory, 3, compaction)) {
      int snapshotBytes = 16 << 20;
      Server follower = cluster.getServer(3);
      follower.stop();
      cluster.getServer(1).listener.snapshotPaddingBytes = snapshotBytes;
      LongSupplier commitLoad =
          () -> {
            cluster.runFor(Duration.ofMillis(500));
            return cluster.commitValue(75_000);
          };
      for (int count = 0; count < 80; count++) {
        var _ = commitLoad.getAsLong();
      }
      follower.inboundBitsPerSecond = 2_000_000;
      follower.start();

      long value = 0;
      for (int count = 0; count < 600 && !follower.listener.containsValue(value - 3); count++) {
        value = commitLoad.getAsLong();
      }

      assertThat(follower.receivedChunkBytes).isBetween(1L * snapshotBytes, snapshotBytes * 5L / 4);
      assertThat(follower.listener.containsValue(value - 3)).isTrue();
    }
  }

  /** N1628. The larger snapshot takes more than the 10 minutes that a voter has to catch up. */
  @ParameterizedTest(name = "{0} MiB")
  @ValueSource(ints = {6, 80})
  void voterIsAddedOverASlowLink(int snapshotMebibytes) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      Server added = cluster.getServer(3);
      cluster.executeOperation(new Operation.RemoveServer(3));
      compactLogWithout(cluster, added, snapshotMebibytes << 20);
      added.inboundBitsPerSecond = 1_000_000;
      added.start();

      var result =
          cluster
              .awaitLeader()
              .log
              .submitOperation(
                  ReplicatedLog.ANY_TERM,
                  new Operation.AddServer(3, Peers.formatAddress(added.member), true));
      for (int minute = 0; minute < 15 && !result.isDone(); minute++) {
        cluster.runFor(Duration.ofMinutes(1));
      }

      assertThat(result)
          .isCompletedWithValueMatching(
              finished -> finished.outcome() == Operation.Outcome.APPLIED);
    }
  }

  /** N1628. The entries would take 32 s. */
  @Test
  void followerReceivesNoEntriesThatItsFetchedSnapshotCovers() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      Server follower = cluster.getServer(3);
      follower.stop();
      cluster.commitValue();
      cluster.getServer(1).takeSnapshot();
      for (int count = 0; count < 20; count++) {
        cluster.commitValue(200_000);
      }
      cluster.getServer(1).takeSnapshot();
      long value = cluster.commitValue();
      follower.inboundBitsPerSecond = 1_000_000;
      follower.start();

      assertThat(cluster.runUntil("the value", () -> follower.listener.containsValue(value)))
          .isLessThan(Duration.ofSeconds(5));
    }
  }

  @ParameterizedTest(name = "the source has restarted: {0}")
  @ValueSource(booleans = {false, true})
  void removedServerGetsNoSnapshot(boolean restartsSource) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 3)) {
      Server removed = cluster.getServer(3);
      cluster.executeOperation(new Operation.RemoveServer(3));
      long value = compactLogWithout(cluster, removed, 0);
      if (restartsSource) {
        cluster.getServer(1).stop();
        cluster.getServer(1).start();
      }
      removed.start();
      cluster.runFor(Duration.ofSeconds(1));

      var fetch = removed.log.fetchSnapshot(1, 1);
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(fetch).isCompletedWithValue(true);
      assertThat(removed.listener.getValues()).doesNotContain(value);

      cluster.executeOperation(
          new Operation.AddServer(3, Peers.formatAddress(removed.member), true));
      assertThat(removed.listener.getValues()).contains(value);
    }
  }

  /** Three segments, the spare one and two that are partly used, take the rest of the 16 MiB. */
  @ParameterizedTest(name = "{0} KiB/s")
  @ValueSource(ints = {100, 350})
  void logStaysWithinTheDocumentedBound(int kibibytesPerSecond) throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1, CompactionPolicy.DEFAULT)) {
      int entryBytes = kibibytesPerSecond << 10;
      long maxLogBytes = 0;
      for (int second = 0; second < 200; second++) {
        cluster.commitValue(entryBytes);
        cluster.runFor(Duration.ofSeconds(1));
        long logBytes = 0;
        for (Path segment : cluster.getServer(1).listFiles(".log")) {
          logBytes += Files.size(segment);
        }
        maxLogBytes = Math.max(maxLogBytes, logBytes);
      }

      assertThat(maxLogBytes + 3L * DataDirectory.DEFAULT_SEGMENT_BYTES)
          .isLessThan(80L * entryBytes + (16 << 20));
    }
  }

  @Test
  void snapshotIsLoadedAgainAfterAReadError() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1)) {
      Server server = cluster.getServer(1);
      long value = cluster.commitValue();
      server.takeSnapshot();
      server.stop();
      Path file = server.listFiles(".snapshot").getFirst();
      byte[] content = Files.readAllBytes(file);

      // The start has verified the file, and the load comes later.
      server.start();
      Files.write(file, new byte[0]);
      cluster.runFor(Duration.ofMillis(100));
      Files.write(file, content);

      cluster.runUntil("the load", () -> server.listener.containsValue(value));
    }
  }

  /** Leaves {@code follower} stopped and in need of a snapshot. Returns the last value. */
  private static long compactLogWithout(
      VirtualTimeCluster cluster, Server follower, int snapshotBytes) {
    Server leader = cluster.awaitLeader();
    follower.stop();
    cluster.commitValue();
    leader.takeSnapshot();
    leader.listener.snapshotPaddingBytes = snapshotBytes;
    long value = cluster.commitValue();
    leader.takeSnapshot();
    return value;
  }
}
