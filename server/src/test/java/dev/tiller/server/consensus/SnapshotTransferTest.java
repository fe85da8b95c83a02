package dev.tiller.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.consensus.VirtualTimeCluster.Server;
import dev.tiller.server.consensus.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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

      // A server of version 0.2.0 retries at this rate.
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
