package dev.tiller.server.log.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.server.log.driver.TestCluster.Server;
import dev.tiller.server.log.storage.DiskHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest {
  @TempDir Path directory;

  private TestCluster startCompactingCluster(int serverCount, long minLogBytes) throws Exception {
    var policy =
        new CompactionPolicy(minLogBytes, Duration.ZERO, Long.MAX_VALUE, Duration.ofMillis(100));
    var cluster = new TestCluster(directory, serverCount, policy);
    cluster.startServers(cluster.getServers());
    return cluster;
  }

  @Test
  void logGrowthTriggersSnapshotsAndDiskUseStaysFlat() throws Exception {
    try (var cluster = startCompactingCluster(1, 4 << 20)) {
      Server server = cluster.awaitLeader();
      for (int round = 0; round < 12; round++) {
        long snapshotIndex = server.log.getStatus().snapshotIndex();
        cluster.commitValues(5, 1 << 20);
        cluster.waitUntil(
            "a snapshot", () -> server.log.getStatus().snapshotIndex() > snapshotIndex);
      }

      cluster.waitUntil("the deletion of segments", () -> server.listFiles(".log").size() <= 4);
      cluster.waitUntil(
          "the deletion of snapshots", () -> server.listFiles(".snapshot").size() == 1);
      server.stop();
      server.start();
      cluster.assertConverged();
      assertThat(server.listener.loadCount).hasValue(1);
    }
  }

  @Test
  void minIntervalCountsFromTheSnapshotAndNotFromARestart() throws Exception {
    var policy =
        new CompactionPolicy(1_000, Duration.ofHours(1), Long.MAX_VALUE, Duration.ofMillis(100));
    try (var cluster = new TestCluster(directory, 1, policy)) {
      cluster.startServers(cluster.getServers());
      Server server = cluster.awaitLeader();
      cluster.commitValues(1);
      server.takeSnapshot();
      long snapshotIndex = server.log.getStatus().snapshotIndex();
      server.stop();
      server.start();
      cluster.commitValues(100, 1_000);
      Thread.sleep(500);
      assertThat(server.log.getStatus().snapshotIndex()).isEqualTo(snapshotIndex);

      server.stop();
      Files.setLastModifiedTime(
          server.listFiles(".snapshot").getFirst(),
          FileTime.from(Instant.now().minus(policy.minInterval())));
      server.start();

      cluster.waitUntil("a snapshot", () -> server.log.getStatus().snapshotIndex() > snapshotIndex);
    }
  }

  @Test
  void restartDeletesTheCoveredSegmentsThatAreOlderThanTheRetention() throws Exception {
    var policy =
        new CompactionPolicy(
            Long.MAX_VALUE, Duration.ofSeconds(9), Long.MAX_VALUE, Duration.ofMillis(100));
    try (var cluster = new VirtualTimeCluster(directory, 1, policy)) {
      VirtualTimeCluster.Server server = cluster.getServer(1);
      for (int count = 0; count < 4; count++) {
        cluster.commitValue(VirtualTimeCluster.SEGMENT_BYTES * 2 / 3);
      }
      server.takeSnapshot();
      server.stop();
      cluster.runFor(policy.getRetention());
      List<Path> segments = server.listFiles(".log");
      for (Path segment : segments.subList(0, 2)) {
        long expiredMillis = server.readWallMillis() - policy.getRetention().toMillis();
        Files.setLastModifiedTime(segment, FileTime.fromMillis(expiredMillis));
      }

      server.start();
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(server.listFiles(".log")).startsWith(segments.get(2), segments.get(3));
    }
  }

  @Test
  void followerBehindByLessThanOneIntervalCatchesUpFromTheLog() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server follower = cluster.getServersExcept(leader).getFirst();
      leader.takeSnapshot();
      cluster.assertConverged();
      follower.stop();
      cluster.commitValues(10_000, 100);
      leader.takeSnapshot();
      leader.log.requestSnapshot();
      leader.stop();
      leader.start();

      follower.start();

      cluster.assertConverged();
      assertThat(follower.listener.loadCount).hasValue(0);
    }
  }

  /** Row 22 of the failure reports: compaction outran each installation, indefinitely. */
  @Test
  void slowInstallationUnderLoadNeedsNoSecondSnapshot() throws Exception {
    try (var cluster = startCompactingCluster(3, 50_000)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server follower = cluster.getServersExcept(leader).getFirst();
      follower.stop();
      leader.listener.snapshotPaddingBytes = 1 << 20;
      while (leader.listener.captureCount.get() < 4) {
        cluster.commitValues(100, 1_000);
      }
      var isInstalling = new AtomicBoolean();
      follower.diskHook =
          target -> {
            if (target == DiskHook.Target.SNAPSHOT && follower.listener.loadCount.get() == 0) {
              isInstalling.set(true);
              LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            }
          };

      follower.start();
      long entriesDuringInstallation = 0;
      while (follower.listener.loadCount.get() == 0) {
        cluster.commitValues(100, 1_000);
        entriesDuringInstallation += isInstalling.get() ? 100 : 0;
        assertThat(entriesDuringInstallation).isLessThan(300_000);
        Thread.sleep(5);
      }

      cluster.assertConverged();
      assertThat(follower.listener.loadCount).hasValue(1);
      assertThat(entriesDuringInstallation * 1_000).isGreaterThan(2 << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchCancelsTheLoadOfAnOlderSnapshotWhichResumesIfTheFetchFails(boolean failsFetch)
      throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server follower = cluster.getServersExcept(leader).getFirst();
      follower.takeSnapshot();
      follower.stop();
      cluster.commitValues(10);
      leader.takeSnapshot();
      var loadAllowed = new CompletableFuture<Void>();
      var listener = new RecordingListener();
      listener.beforeLoad = loadAllowed::join;
      follower.diskHook =
          target -> {
            if (failsFetch && target == DiskHook.Target.SNAPSHOT) {
              throw new IOException("No space left on device");
            }
          };
      follower.start(listener);
      long index = leader.log.getStatus().snapshotIndex();
      cluster.waitUntil("the log", () -> follower.log.getStatus().commitIndex() >= index);

      CompletableFuture<Boolean> fetch = follower.log.fetchSnapshot(leader.getId(), index);
      // The first chunk arrives meanwhile.
      Thread.sleep(1_000);
      loadAllowed.complete(null);

      assertThat(fetch.get()).isTrue();
      cluster.assertConverged();
      // The status is published once a tick.
      long lastIndex = follower.listener.getLastIndex();
      cluster.waitUntil("the status", () -> follower.log.getStatus().commitIndex() >= lastIndex);
      assertThat(follower.log.getStatus().snapshotIndex() == index).isEqualTo(!failsFetch);
      assertThat(listener.loadCount).hasValue(1);
    }
  }

  @Test
  void corruptSnapshotIsReplacedFromAPeer() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.commitValues(100);
      cluster.assertConverged();
      Server leader = cluster.awaitLeader();
      Server follower = cluster.getServersExcept(leader).getFirst();
      follower.stop();
      for (int count = 0; count < 2; count++) {
        cluster.commitValues(10);
        leader.takeSnapshot();
      }
      Path snapshot = leader.listFiles(".snapshot").getFirst();
      RecoveryTest.flipByte(snapshot, 500);

      follower.start();

      cluster.assertConverged();
      assertThat(leader.dataDirectory.resolve("discarded").resolve(snapshot.getFileName()))
          .exists();
    }
  }

  @Test
  void snapshotThatTheListenerRefusesIsReplacedFromAPeer() throws Exception {
    try (var cluster = TestCluster.start(directory, 3)) {
      cluster.assertConverged();
      Server follower = cluster.getServersExcept(cluster.awaitLeader()).getFirst();
      follower.takeSnapshot();
      follower.stop();
      var listener = new RecordingListener();
      listener.refusesSnapshots = true;

      follower.start(listener);

      cluster.assertConverged();
      assertThat(follower.dataDirectory.resolve("discarded")).isNotEmptyDirectory();
    }
  }

  /** Protobuf throws such an exception for a record that has changed in memory. */
  @Test
  void snapshotThatCannotBeEncodedIsAbandoned() throws IOException {
    try (var cluster = new VirtualTimeCluster(directory, 1)) {
      cluster.commitValue();
      var failureCount = new AtomicInteger();
      cluster.getServer(1).diskHook =
          target -> {
            if (target == DiskHook.Target.SNAPSHOT && failureCount.getAndIncrement() == 0) {
              throw new IllegalStateException("Did not write as much data as expected.");
            }
          };

      cluster.getServer(1).takeSnapshot();

      assertThat(failureCount).hasValueGreaterThan(1);
    }
  }
}
