package dev.tiller.simulator;

import static dev.tiller.simulator.EventQueue.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.server.log.model.SnapshotPart;
import dev.tiller.server.log.storage.DataDirectory;
import dev.tiller.server.log.storage.Disk;
import dev.tiller.server.log.storage.SnapshotStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots that share their parts, under the faults of a disk. */
class IncrementalSnapshotTest extends DirectedTest {
  private static final int BASE_FILE_BYTES = 100_000;
  private static final int SMALL_FILE_BYTES = 1_000;

  private final Random random = new Random(1);
  private final Map<String, String> expectedFiles = new HashMap<>();

  @BeforeEach
  void start() {
    startCluster(3, 2);
    putJob("base", BASE_FILE_BYTES);
  }

  @Test
  void snapshotStoresOnlyTheChunksThatChanged() {
    Server server = getFollower();
    takeSnapshot(server);
    putJob("small", SMALL_FILE_BYTES);
    takeSnapshot(server);
    execute(Jobs.putJob(Jobs.createService("without-content", 0)));
    takeSnapshot(server);

    List<SnapshotPart> parts = restartAndReadParts(server);

    assertThat(parts).hasSize(3);
    assertThat(parts.get(0).getByteCount()).isGreaterThan(BASE_FILE_BYTES);
    assertThat(parts.get(1).getByteCount()).isBetween(1_000L, 1_500L);
    assertThat(parts.get(2).getByteCount()).isLessThan(400);
  }

  @Test
  void restartedServerReusesItsParts() {
    Server server = getFollower();
    takeSnapshot(server);
    SnapshotPart basePart = restartAndReadParts(server).getFirst();
    putJob("small", SMALL_FILE_BYTES);
    takeSnapshot(server);

    assertThat(restartAndReadParts(server)).hasSize(2).startsWith(basePart);
  }

  @Test
  void chunksLeaveTheHeapAndReplacedPartsAreUnmapped() {
    Server server = getFollower();
    ClusterState first = server.getNode().getLocalState();
    for (int version = 0; version < 40; version++) {
      putJob("base", 10_000);
      cluster.runFor(SECOND / 10);
      takeSnapshot(server);

      assertThat(server.getNode().getLocalState().getContents().chunks)
          .noneMatch(chunk -> chunk.data().isInHeap());
      assertThat(server.disk.mappedFiles).hasSameSizeAs(server.disk.listFiles(".part"));
    }
    assertThat(readFiles(first).get("base")).hasSize(BASE_FILE_BYTES);
  }

  /** N1620 and N1622. The fetched bytes are parsed from the disk, and stay there. */
  @Test
  void fetchedStateIsMappedInPlaceOfTheDeletedParts() {
    Server server = getFollower();
    takeSnapshot(server);
    putJob("small", SMALL_FILE_BYTES);
    takeSnapshot(server);
    cluster.runUntilSettled();

    server.getLog().suspendDelivery();
    cluster.runFor(SECOND / 100);
    fetchFromLeader(server);

    assertThat(server.getLog().getLoadedSnapshotCount()).isEqualTo(2);
    assertThat(server.disk.mappedFiles).hasSize(1);
    assertThat(server.getNode().getLocalState().getContents().chunks)
        .noneMatch(chunk -> chunk.data().isInHeap());
    assertThat(readFiles(server.getNode().getLocalState())).isEqualTo(expectedFiles);
  }

  /** N1620. The server stores the fetched snapshot, but keeps its own state. */
  @Test
  void partsThatAFetchHasDeletedAreUnmappedBeforeTheNextSnapshotNeedsTheirSpace() {
    Server server = getFollower();
    takeSnapshot(server);
    putJob("small", SMALL_FILE_BYTES);
    cluster.runFor(SECOND / 10);
    fetchFromLeader(server);
    assertThat(server.getLog().getLoadedSnapshotCount()).isOne();
    assertThat(server.disk.listFiles(".part")).isEmpty();
    putJob("small", SMALL_FILE_BYTES);
    cluster.runFor(SECOND / 10);

    List<Integer> mappedCounts = new ArrayList<>();
    // The first operation creates the snapshot's own file, and the second its part.
    server.disk.interruptOperation(
        2,
        () -> {
          mappedCounts.add(server.disk.mappedFiles.size());
          server.losePower();
        });
    server.getLog().requestSnapshot();
    cluster.runUntil("the snapshot", SECOND, () -> !server.isUp());
    server.start();

    assertThat(mappedCounts).containsExactly(0);
  }

  private void fetchFromLeader(Server server) {
    Server leader = cluster.findLeader();
    var fetch = server.getLog().fetchSnapshot(leader.id, leader.getLog().getStatus().commitIndex());
    cluster.runUntil("the fetch", 10 * SECOND, fetch::isDone);
    cluster.runUntilSettled();
  }

  /** N1626. */
  @ParameterizedTest(name = "isForced={0}")
  @ValueSource(booleans = {false, true})
  void serverThatBecomesTheSoleVoterMovesItsChunksToTheHeap(boolean isForced) {
    Server server = cluster.findLeader();
    takeSnapshot(server);

    if (isForced) {
      cluster.operator.forceRecovery(List.of(server));
    } else {
      for (int count = 0; count < 2; count++) {
        cluster.operator.removeServer(getFollower());
        cluster.runFor(2 * SECOND);
      }
    }
    cluster.runFor(5 * SECOND);

    ClusterState state = server.getNode().getLocalState();
    assertThat(state.getClusterInfo().getMembersList()).hasSize(1);
    assertThat(state.getContents().chunks).allMatch(chunk -> chunk.data().isInHeap());
  }

  @ParameterizedTest(name = "isLeader={0}")
  @ValueSource(booleans = {false, true})
  void serverWhoseMappedPartIsCorruptedReloadsFromAPeer(boolean isLeader) {
    Server server = isLeader ? cluster.findLeader() : getFollower();
    takeSnapshot(server);

    server.disk.flipBit(server.disk.listFiles(".part").getFirst(), BASE_FILE_BYTES / 2);
    cluster.logChecker.expectReload(server.id);
    server.getLog().requestSnapshot();

    assertThatThrownBy(() -> readFiles(server.getNode().getLocalState()))
        .hasMessageContaining("is damaged");
    cluster.runUntil(
        "the reload", 10 * SECOND, () -> server.getNode().getCounters().reloads.sum() == 1);
    cluster.runUntilSettled();
    assertThat(readFiles(server.getNode().getLocalState())).isEqualTo(expectedFiles);
    putJob("small", SMALL_FILE_BYTES);
    takeSnapshot(server);
    assertThat(restartAndReadParts(server)).isNotEmpty();
  }

  @Test
  void partsAreRewrittenOnceTheyHoldManyDeletedChunks() {
    Server server = getFollower();
    for (int version = 0; version < 40; version++) {
      putJob("changing", 10_000);
      takeSnapshot(server);
    }
    long contentBytes = cluster.getState().getContents().getByteCount();

    List<SnapshotPart> parts = restartAndReadParts(server);

    assertThat(parts.stream().mapToLong(SnapshotPart::getByteCount).sum())
        .isLessThan(contentBytes * 14 / 10);
    assertThat(server.disk.listFiles(".part")).hasSameSizeAs(parts);
  }

  @Test
  void powerLossAtAnyStepOfASnapshotLeavesAValidOne() {
    Server server = getFollower();
    List<Boolean> rewriteOutcomes = new ArrayList<>();
    for (int operationCount = 1; operationCount < 60; operationCount++) {
      takeSnapshot(server);
      // Even counts interrupt an append, and odd ones the rewrite after a deletion.
      if (operationCount % 2 == 1) {
        restartAndReadParts(server);
        putJob("deleted", BASE_FILE_BYTES);
        takeSnapshot(server);
        execute(Jobs.stopJob("deleted", true));
        expectedFiles.remove("deleted");
      }
      putJob("changing", SMALL_FILE_BYTES);
      server.disk.interruptOperation((operationCount + 1) / 2, server::losePower);
      server.getLog().requestSnapshot();
      cluster.runUntil("the power loss", 20 * SECOND, () -> !server.isUp());
      List<SnapshotPart> parts = restartAndReadParts(server);
      assertThat(parts).isNotEmpty();
      if (operationCount % 2 == 1) {
        rewriteOutcomes.add(parts.size() == 1);
      }
    }
    assertThat(rewriteOutcomes)
        .as("whether one part had replaced the others, at each power loss during a rewrite")
        .contains(false, true);
  }

  @Test
  void failedSyncsAndAFullDiskLeaveAValidSnapshot() {
    Server server = getFollower();
    for (int round = 0; round < 20; round++) {
      takeSnapshot(server);
      putJob("changing", SMALL_FILE_BYTES);
      server.disk.syncFailurePercent = round % 4 == 0 ? 0 : 40;
      server.disk.fullCount = round % 4 == 0 ? 1 : 0;
      server.getLog().requestSnapshot();
      cluster.runFor(2 * SECOND);
      server.disk.syncFailurePercent = 0;
      server.disk.fullCount = 0;
      cluster.runUntilSettled();
      putJob("changing", SMALL_FILE_BYTES);
      takeSnapshot(server);
      assertThat(restartAndReadParts(server)).isNotEmpty();
    }
  }

  @Test
  void copiedPartsSurviveAPowerLoss() {
    Server server = getFollower();
    takeSnapshot(server);
    server.crashProcess(true);
    server.disk.copyFilesWithoutSync();
    server.runOffline(options -> DataDirectory.open(options).close());

    assertThat(restartAndReadParts(server)).isNotEmpty();
  }

  @ParameterizedTest(name = "isDeleted={0}")
  @ValueSource(booleans = {false, true})
  void serverWithADamagedPartRecoversFromThePartsOfAPeer(boolean isDeleted) {
    cluster.servers.forEach(this::takeSnapshot);
    putJob("small", SMALL_FILE_BYTES);
    cluster.servers.forEach(this::takeSnapshot);
    Server server = getFollower();
    server.crashProcess(true);
    server.runOffline(options -> {
      String name = server.disk.listFiles(".part").getFirst();
      Disk disk = options.disk();
      if (isDeleted) {
        disk.deleteFile(name);
      } else {
        disk.openFile(name).writeBytes(500, ByteBuffer.wrap("CORRUPTION".getBytes(UTF_8)));
      }
      try (DataDirectory storage = DataDirectory.open(options)) {
        assertThat(storage.getDamage()).contains(name);
      }
    });

    server.start();
    cluster.runUntilSettled();

    assertThat(readFiles(server.getNode().getLocalState())).isEqualTo(expectedFiles);
  }

  private void putJob(String name, int fileBytes) {
    var text = new StringBuilder();
    random.ints(fileBytes, 'a', 'z' + 1).forEach(text::appendCodePoint);
    JobSpec.Builder spec = Jobs.createService(name, 0);
    spec.getTaskBuilder().addFilesBuilder().setPath("data").setContent(text.toString());
    execute(Jobs.putJob(spec));
    expectedFiles.put(name, text.toString());
  }

  private void takeSnapshot(Server server) {
    long index = cluster.findLeader().getLog().getStatus().commitIndex();
    cluster.runUntil(
        "the snapshot is stored",
        10 * SECOND,
        () -> {
          server.getLog().requestSnapshot();
          return server.getLog().getStatus().snapshotIndex() >= index;
        });
  }

  /** Cuts the power, and checks that the stored snapshot loads with all chunks of its jobs. */
  private List<SnapshotPart> restartAndReadParts(Server server) {
    server.losePower();
    List<SnapshotPart> parts = new ArrayList<>();
    server.runOffline(options -> {
      try (DataDirectory storage = DataDirectory.open(options)) {
        assertThat(storage.getDamage()).isEmpty();
        SnapshotStore store = storage.getSnapshots();
        parts.addAll(store.getLatest().parts());
        ByteString body = ByteString.EMPTY;
        ByteString next;
        do {
          next = store.readBody(store.getLatest(), body.size());
          body = body.concat(next);
        } while (!next.isEmpty());
        Snapshot snapshot = Snapshot.readFrom(body.newInput());
        assertThat(readFiles(snapshot.state())).containsEntry("base", expectedFiles.get("base"));
      }
    });
    server.start();
    cluster.runUntilSettled();
    assertThat(readFiles(server.getNode().getLocalState())).isEqualTo(expectedFiles);
    return parts;
  }

  private static Map<String, String> readFiles(ClusterState state) {
    Map<String, String> files = new HashMap<>();
    for (var job : state.getJobs()) {
      for (var file : state.unpackSpec(job.getSpec()).getTask().getFilesList()) {
        files.put(job.name(), file.getContent());
      }
    }
    return files;
  }
}
