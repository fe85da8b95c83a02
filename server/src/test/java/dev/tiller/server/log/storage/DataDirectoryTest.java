package dev.tiller.server.log.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tiller.raft.DiskStatus;
import dev.tiller.raft.Positions;
import dev.tiller.raft.model.Entry;
import dev.tiller.raft.model.HardState;
import dev.tiller.raft.model.Membership;
import dev.tiller.raft.model.Peer;
import dev.tiller.raft.model.SnapshotInfo;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final int SEGMENT_BYTES = 1024;
  private static final Membership MEMBERSHIP =
      Membership.newBuilder().addVoters(Peer.newBuilder().setId(1)).build();
  private static final byte[] SNAPSHOT_BODY = {1, 2, 3, 4, 5};

  @TempDir Path root;
  @TempDir Path markDirectory;

  private final Random random = new Random(1);

  /** Element {@code i} has index {@code i + 1}. */
  private final List<Entry> expected = new ArrayList<>();

  private Path dataDirectory;
  private DataDirectory.Options options;
  private DataDirectory storage;

  @BeforeEach
  void bootstrapDirectory() throws IOException {
    dataDirectory = Files.createDirectories(root.resolve("raft"));
    var disk = new LocalDisk(dataDirectory, markDirectory, 1);
    options =
        new DataDirectory.Options(
            disk, 1, DiskHook.NONE, SEGMENT_BYTES, new Random(2), Runnable::run);
    storage = DataDirectory.open(options);
    storage.markIntact();
  }

  @AfterEach
  void closeStorage() throws IOException {
    storage.close();
  }

  @Test
  void randomOperationsMatchAListAcrossRestarts() throws IOException {
    long term = 1;
    long snapshotIndex = 0;
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(8)) {
        case 0 -> {
          int lastIndexKept = (int) random.nextLong(snapshotIndex, expected.size() + 1);
          storage.getLog().truncateSuffix(lastIndexKept);
          expected.subList(lastIndexKept, expected.size()).clear();
          term++;
        }
        case 1 -> {
          if (expected.size() > snapshotIndex) {
            long previousIndex = snapshotIndex;
            snapshotIndex = random.nextLong(snapshotIndex, expected.size()) + 1;
            saveSnapshot(expected.get((int) snapshotIndex - 1).getTerm(), snapshotIndex);
            storage.getLog().truncatePrefix(previousIndex + 1);
          }
        }
        case 2 -> reopenDirectory();
        default -> appendBatch(term, 1 + random.nextInt(8), random.nextInt(10) == 0 ? 2_000 : 60);
      }
      assertThat(storage.getStatus()).isEqualTo(DiskStatus.INTACT);
      assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(expected.size());
      assertLogIsPrefixAfter(snapshotIndex);
    }
  }

  /** N1625. A server with a full disk opens its directory every second. */
  @Test
  void reopeningAllocatesNoNativeBuffer() throws IOException {
    appendBatch(1, 3, 20);
    reopenDirectory();
    long bufferCount = countNativeBuffers();

    for (int count = 0; count < 50; count++) {
      reopenDirectory();
    }

    // The collector and other threads may change the count a little.
    assertThat(countNativeBuffers()).isLessThan(bufferCount + 25);
  }

  private static long countNativeBuffers() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getCount)
        .sum();
  }

  @Test
  void tornBatchIsDroppedEvenIfItsLaterRecordsSurvived() throws IOException {
    appendBatch(1, 3, 20);
    appendBatch(1, 3, 20);
    corruptEntry(4);

    rebootMachine();

    assertThat(storage.getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(3);
  }

  @Test
  void invalidRecordBeforeALaterBatchIsCorruption() throws IOException {
    appendBatch(1, 3, 20);
    appendBatch(1, 1, 20);
    corruptEntry(3);

    rebootMachine();

    assertThat(storage.getDamage()).contains("index 3 in");
    assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(2);
    assertThat(dataDirectory.resolve("discarded")).isNotEmptyDirectory();
    rebootMachine();
    assertThat(storage.getStatus()).isEqualTo(DiskStatus.DAMAGED);
  }

  @Test
  void markDetectsTheLossOfTheLastBatch() throws IOException {
    appendBatch(1, 3, 20);
    corruptEntry(3);

    reopenDirectory();

    assertThat(storage.getDamage()).contains("high-water mark, index 3");
  }

  @Test
  void markDetectsAnOldVoteAndAnOverwrittenEntry() throws IOException {
    appendBatch(2, 3, 20);
    Map<Path, byte[]> beforeOverwrite = readFiles(dataDirectory);
    Map<Path, byte[]> markBeforeOverwrite = readFiles(markDirectory);
    storage.getLog().truncateSuffix(1);
    expected.subList(1, 3).clear();
    appendBatch(3, 1, 20);
    Map<Path, byte[]> beforeVote = readFiles(dataDirectory);
    Map<Path, byte[]> mark = readFiles(markDirectory);
    storage.saveHardState(HardState.newBuilder().setVotedFor(Peer.newBuilder().setId(2)).build());

    restoreFiles(dataDirectory, beforeVote);
    reopenDirectory();
    assertThat(storage.getDamage()).contains("sequence");

    restoreFiles(dataDirectory, beforeOverwrite);
    restoreFiles(markDirectory, mark);
    reopenDirectory();
    assertThat(storage.getDamage()).contains("high-water mark");

    // The overwrite has changed the metadata too, which the mark now omits.
    restoreFiles(dataDirectory, beforeOverwrite);
    restoreFiles(markDirectory, markBeforeOverwrite);
    new HighWaterMark(new LocalDisk(dataDirectory, markDirectory, 1))
        .setLogPosition(Positions.of(3, 2));
    reopenDirectory();
    assertThat(storage.getDamage()).contains("high-water mark, index 2");
  }

  @Test
  void entriesAfterTheMarkWereNeverAcknowledgedAndAreDropped() throws IOException {
    appendBatch(1, 2, 20);
    Map<Path, byte[]> mark = readFiles(markDirectory);
    appendBatch(1, 2, 20);

    restoreFiles(markDirectory, mark);
    reopenDirectory();

    assertThat(storage.getStatus()).isEqualTo(DiskStatus.INTACT);
    assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(2);
  }

  @Test
  void markFromBeforeTheDirectoryRanElsewhereIsIgnored() throws IOException {
    appendBatch(1, 2, 20);
    Map<Path, byte[]> staleMark = readFiles(markDirectory);
    rebootMachine();
    storage.markIntact();
    appendBatch(1, 2, 20);

    restoreFiles(markDirectory, staleMark);
    reopenDirectory();

    assertThat(storage.getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    assertThat(storage.getLog().getLastPosition().getIndex()).isEqualTo(4);
  }

  @Test
  void crashAfterTheRenameOfTheMetadataLeavesTheDiskIntact() throws IOException {
    appendBatch(1, 2, 20);
    Map<Path, byte[]> markDuringWrite = new TreeMap<>();
    storage.close();
    storage =
        DataDirectory.open(
            new DataDirectory.Options(
                options.disk(),
                1,
                _ -> markDuringWrite.putAll(readFiles(markDirectory)),
                SEGMENT_BYTES,
                random,
                Runnable::run));
    storage.saveHardState(HardState.newBuilder().setTerm(7).build());

    restoreFiles(markDirectory, markDuringWrite);
    for (int startCount = 0; startCount < 2; startCount++) {
      reopenDirectory();
      assertThat(storage.getStatus()).isEqualTo(DiskStatus.INTACT);
      assertThat(storage.readStoredState().hardState().getTerm()).isEqualTo(7);
    }
  }

  @Test
  void crashDuringAnInstallationDropsTheConflictingLog() throws IOException {
    appendBatch(1, 5, 20);
    saveSnapshot(2, 4);

    rebootMachine();

    assertThat(storage.getStatus()).isEqualTo(DiskStatus.UNVERIFIED);
    assertThat(storage.getLog().getLastPosition()).isEqualTo(Positions.of(2, 4));
    assertThat(storage.readStoredState().termStarts()).isEmpty();
  }

  @Test
  void markedEntryThatASnapshotSupersedesIsNotMissed() throws IOException {
    appendBatch(1, 5, 20);
    saveSnapshot(2, 4);

    reopenDirectory();

    assertThat(storage.getStatus()).isEqualTo(DiskStatus.INTACT);
    assertThat(storage.getLog().getLastPosition()).isEqualTo(Positions.of(2, 4));
  }

  /** A server whose log writes have stalled still applies entries and takes snapshots. */
  @Test
  void logThatEndsBeforeTheSnapshotIsNoDamageWithoutASpareSegment() throws IOException {
    appendBatch(1, 5, 20);
    saveSnapshot(1, 9);
    Files.delete(
        readFiles(dataDirectory).keySet().stream()
            .filter(file -> file.toString().endsWith(Segment.SUFFIX))
            .max(Path::compareTo)
            .orElseThrow());

    for (int startCount = 0; startCount < 2; startCount++) {
      rebootMachine();

      assertThat(storage.getDamage()).isEmpty();
      assertThat(storage.getLog().getLastPosition()).isEqualTo(Positions.of(1, 9));
    }
  }

  @Test
  void logStaysInPlaceWhileItsSnapshotIsLost() throws IOException {
    Path snapshotFile = writeLogAfterSnapshot();
    byte[] snapshotBytes = Files.readAllBytes(snapshotFile);
    Files.write(snapshotFile, new byte[0]);
    for (int startCount = 0; startCount < 2; startCount++) {
      rebootMachine();
      storage.getLog().checkWritable();
      assertThat(storage.getStatus()).isEqualTo(DiskStatus.DAMAGED);
    }

    Files.write(snapshotFile, snapshotBytes);
    reopenDirectory();

    assertThat(storage.getLog().getLastPosition()).isEqualTo(Positions.of(1, 61));
    assertLogIsPrefixAfter(1);
  }

  @Test
  void logWithoutItsSnapshotDoesNotReturnAfterAPeersSnapshot() throws IOException {
    Files.delete(writeLogAfterSnapshot());
    rebootMachine();

    saveSnapshot(1, 1);
    reopenDirectory();

    assertThat(storage.getLog().getLastPosition()).isEqualTo(Positions.of(1, 1));
  }

  @Test
  void snapshotReusesNoDamagedPart() throws IOException {
    for (int index = 1; index <= 2; index++) {
      for (Path file : readFiles(dataDirectory).keySet()) {
        if (file.toString().endsWith(StoredSnapshot.PART_SUFFIX)) {
          Files.write(file, new byte[SNAPSHOT_BODY.length]);
        }
      }
      storage
          .getSnapshots()
          .writeSnapshot(
              SnapshotInfo.newBuilder().setPosition(Positions.of(1, index)).build(),
              output -> output.writePart(true, part -> part.write(SNAPSHOT_BODY)));
    }

    reopenDirectory();

    assertThat(storage.getDamage()).isEmpty();
    assertThat(storage.getSnapshots().getLatest().getIndex()).isEqualTo(2);
  }

  @Test
  void newerFormatIsRefusedAndLeftUntouched() throws IOException {
    Path file = dataDirectory.resolve("metadata");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(4, 3);
    var checksum = new CRC32C();
    checksum.update(bytes.array(), 0, bytes.limit() - 4);
    Files.write(file, bytes.putInt(bytes.limit() - 4, (int) checksum.getValue()).array());

    assertThatThrownBy(this::reopenDirectory)
        .isInstanceOf(IncompatibleDataException.class)
        .hasMessageContaining("format version 3");
    assertThat(file).hasBinaryContent(bytes.array());
  }

  /** Damage to any file yields the same data or a report, and never other data or an exception. */
  @Test
  void fuzzedFilesAreNeverMistakenForIntactOnes() throws IOException {
    for (int batch = 0; batch < 15; batch++) {
      appendBatch(1, 3, 60);
    }
    saveSnapshot(1, 12);
    storage.saveHardState(HardState.newBuilder().setTerm(7).build());
    storage.close();
    Map<Path, byte[]> data = readFiles(dataDirectory);
    Map<Path, byte[]> mark = readFiles(markDirectory);
    List<Path> files = List.copyOf(data.keySet());
    int damagedCount = 0;

    for (int trial = 0; trial < 300; trial++) {
      boolean hasMark = trial % 2 == 0;
      restoreFiles(dataDirectory, data);
      restoreFiles(markDirectory, hasMark ? mark : Map.of());
      mutateFile(files.get(random.nextInt(files.size())));
      storage = DataDirectory.open(options);

      StoredSnapshot snapshot = storage.getSnapshots().getLatest();
      if (snapshot.getIndex() != 0) {
        assertThat(storage.getSnapshots().readBody(snapshot, 0).toByteArray())
            .isEqualTo(SNAPSHOT_BODY);
      }
      assertLogIsPrefixAfter(snapshot.getIndex());
      if (storage.getStatus() == DiskStatus.DAMAGED) {
        damagedCount++;
      } else {
        assertThat(storage.getStatus())
            .isEqualTo(hasMark ? DiskStatus.INTACT : DiskStatus.UNVERIFIED);
        assertThat(storage.readStoredState().hardState().getTerm()).isEqualTo(7);
        assertThat(!hasMark || storage.getLog().getLastPosition().getIndex() == expected.size())
            .isTrue();
      }
      storage.close();
    }
    assertThat(damagedCount).isBetween(100, 290);
  }

  private void mutateFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int offset = random.nextInt(bytes.length);
    int endOffset = Math.min(bytes.length, offset + 1 + random.nextInt(200));
    switch (random.nextInt(5)) {
      case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(8));
      case 1 -> Arrays.fill(bytes, offset, endOffset, (byte) (random.nextBoolean() ? 0 : -1));
      case 2 -> bytes = Arrays.copyOf(bytes, offset);
      case 3 ->
          System.arraycopy(bytes, offset, bytes, random.nextInt(offset + 1), endOffset - offset);
      default -> {
        Files.delete(file);
        return;
      }
    }
    Files.write(file, bytes);
  }

  private void appendBatch(long term, int entryCount, int maxPayloadBytes) throws IOException {
    var batch = new ArrayList<Entry>();
    for (int count = 0; count < entryCount; count++) {
      byte[] payload = new byte[random.nextInt(8, maxPayloadBytes)];
      random.nextBytes(payload);
      Entry entry =
          Entry.newBuilder()
              .setTerm(term)
              .setIndex(expected.size() + 1)
              .setData(ByteString.copyFrom(payload))
              .build();
      batch.add(entry);
      expected.add(entry);
    }
    storage.getLog().appendEntries(batch);
  }

  /** Returns the file of the snapshot, which is at index 1. */
  private Path writeLogAfterSnapshot() throws IOException {
    appendBatch(1, 1, 20);
    saveSnapshot(1, 1);
    storage.getLog().resetToPosition(Positions.of(1, 1));
    appendBatch(1, 60, 20);
    return dataDirectory.resolve("0000000000000001.snapshot");
  }

  private void saveSnapshot(long term, long index) throws IOException {
    SnapshotInfo info =
        SnapshotInfo.newBuilder()
            .setPosition(Positions.of(term, index))
            .setMembership(MEMBERSHIP)
            .build();
    storage.getSnapshots().writeSnapshot(info, output -> output.write(SNAPSHOT_BODY));
  }

  private void assertLogIsPrefixAfter(long snapshotIndex) throws IOException {
    for (long index = snapshotIndex + 1;
        index <= storage.getLog().getLastPosition().getIndex();
        index++) {
      assertThat(storage.getLog().readEntries(index, index, 0))
          .containsExactly(expected.get((int) index - 1));
    }
  }

  private void corruptEntry(int index) throws IOException {
    for (Map.Entry<Path, byte[]> file : readFiles(dataDirectory).entrySet()) {
      int offset = Bytes.indexOf(file.getValue(), expected.get(index - 1).getData().toByteArray());
      if (offset >= 0) {
        file.getValue()[offset] ^= 1;
        Files.write(file.getKey(), file.getValue());
      }
    }
  }

  private void reopenDirectory() throws IOException {
    storage.close();
    storage = DataDirectory.open(options);
  }

  private void rebootMachine() throws IOException {
    MoreFiles.deleteDirectoryContents(markDirectory);
    reopenDirectory();
  }

  private Map<Path, byte[]> readFiles(Path directory) throws IOException {
    var contents = new TreeMap<Path, byte[]>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readAllBytes(file));
      }
    }
    return contents;
  }

  private void restoreFiles(Path directory, Map<Path, byte[]> contents) throws IOException {
    storage.close();
    MoreFiles.deleteDirectoryContents(directory);
    for (Map.Entry<Path, byte[]> file : contents.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }
}
