package dev.tiller.core.state.apply;

import static dev.tiller.core.state.apply.Transactions.createTransaction;
import static dev.tiller.core.state.apply.Transactions.putJob;
import static dev.tiller.core.state.apply.Transactions.recordKey;
import static dev.tiller.core.state.apply.Transactions.startTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.ChainHead;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.Scrubber;
import dev.tiller.core.state.scrub.SlotLists;
import dev.tiller.core.state.scrub.StateComparison;
import dev.tiller.core.state.snapshot.ChunkFile;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotCheckpoint;
import dev.tiller.core.state.snapshot.SnapshotReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotRoundsTest {
  private static final String COMMAND = "a".repeat(400);

  private final Random random = new Random(1);
  private final List<byte[]> rounds = new ArrayList<>();
  private ClusterState state = Transactions.createWorkers();
  private SnapshotCheckpoint checkpoint = SnapshotCheckpoint.NONE;

  SnapshotRoundsTest() {
    applyTransaction(
        Transaction.newBuilder()
            .addAllRenewedWorkerIds(List.of(0, 1, 2))
            .setRenewalSequence(1)
            .build());
  }

  private void applyTransaction(Transaction transaction) {
    long sequence = state.getSequence() + 1;
    state =
        TransactionApplier.applyTransaction(
                state, transaction.toBuilder().setRepair(true).build(), sequence)
            .withHead(ChainHead.newBuilder().setSequence(sequence).build());
  }

  private void applyRandomChange() {
    // Some names exceed the prefix from which a load reads them.
    int number = random.nextInt(40);
    String name = "team-%d/%s%d".formatted(number % 3, "j".repeat(number * 4), number);
    boolean exists = state.findJob(name) != null;
    applyTransaction(
        switch (random.nextInt(exists ? 12 : 3)) {
          case 0, 1, 2 -> putJob(state, name, String.valueOf(random.nextInt(20)));
          case 3 -> createTransaction(JobWrite.newBuilder().setName(name).setDeleteJob(true));
          case 4 -> Transaction.newBuilder().setRotateIdempotencyRecords(true).build();
          case 5, 6, 7 -> recordKey(random.nextLong());
          default -> {
            int taskId = (int) state.getLastTaskId() + 1;
            yield startTask(name, random.nextInt(5), taskId, random.nextInt(3), 1000 + taskId);
          }
        });
  }

  private SnapshotCheckpoint.Round appendRound() throws IOException {
    var output = new ByteArrayOutputStream();
    SnapshotCheckpoint.Round round = checkpoint.appendRound(state, output, ListMapper.SEQUENTIAL);
    checkpoint = round.getCheckpoint();
    rounds.add(output.toByteArray());
    return round;
  }

  private List<byte[]> listFiles() throws IOException {
    var output = new ByteArrayOutputStream();
    new Snapshot(state, 1).writeLastRound(checkpoint, output);
    List<byte[]> files = new ArrayList<>(rounds);
    files.add(output.toByteArray());
    return files;
  }

  private static ClusterState loadStream(byte[] bytes) throws IOException {
    return Snapshot.readFrom(ByteString.copyFrom(bytes).newInput()).state();
  }

  private byte[] concatenateFiles() throws IOException {
    return Bytes.concat(listFiles().toArray(byte[][]::new));
  }

  /** Continues from the files, as a restarted server does. */
  private void restartFromFiles() throws IOException {
    var reader = new SnapshotReader(ListMapper.SEQUENTIAL);
    for (byte[] file : listFiles()) {
      reader.addFile(new ChunkFile(RandomAccessBytes.wrap(file)));
    }
    state = reader.finishSnapshot().state();
    checkpoint = reader.getCheckpoint();
  }

  private static ByteString writeBackup(ClusterState state) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    new Snapshot(state, 1).writeTo(output);
    return output.toByteString();
  }

  private static List<String> readCommand(ClusterState state, String name) {
    JobSpec spec = state.unpackSpec(state.findJob(name).getSpec());
    return spec.getTask().getCommandList();
  }

  @Test
  void roundsLoadAsTheLatestStateInEveryDerivedRecord() throws IOException {
    for (int round = 0; round < 100; round++) {
      for (int count = random.nextInt(25); count > 0; count--) {
        applyRandomChange();
      }
      appendRound();

      ClusterState expected = SlotLists.rebuildSlotLists(state, ListMapper.SEQUENTIAL);
      assertThat(StateComparison.findDifference(expected, loadStream(concatenateFiles()))).isNull();
    }
  }

  @Test
  void roundsContinueFromALoadedState() throws IOException {
    for (int round = 0; round < 60; round++) {
      for (int count = random.nextInt(25); count > 0; count--) {
        applyRandomChange();
      }
      appendRound();
      ByteString expected = writeBackup(state);

      restartFromFiles();

      assertThat(writeBackup(state)).isEqualTo(expected);
      assertThat(state.getContents().chunks).noneMatch(chunk -> chunk.data().isInHeap());
    }
  }

  @Test
  void roundAfterALoadHasOnlyTheChanges() throws IOException {
    for (int number = 0; number < 100; number++) {
      applyTransaction(putJob(state, "job-" + number, "command " + number));
      applyTransaction(recordKey(number));
    }
    appendRound();
    restartFromFiles();
    applyTransaction(startTask("job-7", 0, 1, 0, 1000));
    applyTransaction(recordKey(100));

    appendRound();

    assertThat(rounds.getFirst().length).isGreaterThan(100_000);
    assertThat(rounds.getLast().length).isLessThan(400);
  }

  @Test
  void everyFlippedBitAndTruncationFailsTheLoadOrChangesNothing() throws IOException {
    for (int round = 0; round < 3; round++) {
      applyTransaction(putJob(state, "job-" + round % 2, "a"));
      applyTransaction(startTask("job-0", round, round + 1, 0, 1000 + round));
      applyTransaction(recordKey(round));
      appendRound();
    }
    byte[] bytes = concatenateFiles();
    ByteString expected = writeBackup(state);
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] truncated = Arrays.copyOf(bytes, offset);
      assertThatThrownBy(() -> loadStream(truncated)).isInstanceOf(IOException.class);
      byte[] damaged = bytes.clone();
      damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      ClusterState loaded;
      try {
        loaded = loadStream(damaged);
      } catch (IOException _) {
        continue;
      }
      // The bit was in a record that a later round replaces.
      assertThat(writeBackup(loaded)).isEqualTo(expected);
    }
  }

  @Test
  void chunkThatIsDamagedInItsFileIsNeitherReadNorWritten() throws IOException {
    applyTransaction(putJob(state, "job", "a"));
    SnapshotCheckpoint.Round round = appendRound();
    byte[] file = rounds.getLast();
    var _ = round.moveChunksTo(RandomAccessBytes.wrap(file));
    assertThat(readCommand(state, "job")).contains(COMMAND);

    file[Bytes.indexOf(file, COMMAND.getBytes(StandardCharsets.UTF_8)) + 100] = 'b';

    assertThatThrownBy(() -> readCommand(state, "job")).hasMessageContaining("is damaged");
    assertThatThrownBy(() -> state.unpackTemplate(state.findJob("job").getSpec().getTask()))
        .hasMessageContaining("is damaged");
    assertThatThrownBy(() -> writeBackup(state)).hasMessageContaining("fails its checksums");
    assertThat(new Scrubber().scrubState(state, true).digestMismatch()).isTrue();
  }

  @Test
  void earlierStateKeepsItsChunksWhenTheirFileIsClosed() throws IOException {
    applyTransaction(putJob(state, "job", "a"));
    ClusterState earlier = state;
    SnapshotCheckpoint.Round round = appendRound();
    ChunkFile file = round.moveChunksTo(RandomAccessBytes.wrap(rounds.getLast()));
    applyTransaction(createTransaction(JobWrite.newBuilder().setName("job").setDeleteJob(true)));

    file.close();
    Arrays.fill(rounds.getLast(), (byte) 0);

    assertThat(readCommand(earlier, "job")).contains(COMMAND);
  }
}
