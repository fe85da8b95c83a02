package dev.tiller.core.state.snapshot;

import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.releases.ReleaseStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A state, the log index that it reflects, and its serialized form, which is also the backup's. */
public record Snapshot(ClusterState state, long appliedIndex) {
  /** "TILLERSN" in little-endian order. */
  static final long MAGIC = 0x4e5352454c4c4954L;

  /** Has its content before its header, as a sequence of changes. Only 0.3.0 writes it. */
  static final int INCREMENTAL_VERSION = 3;

  /** Has the layout of version 2, whose readers know no record of feature level 3. */
  private static final int LEVEL_3_VERSION = 4;

  /** The same for a state of feature level 4, which 0.3.0 must not restore. */
  private static final int LEVEL_4_VERSION = 5;

  /** Repeats the layout of version 5, in rounds. Each but the last has only changes. */
  static final int ROUNDS_VERSION = 6;

  /** Has the layout of version 5, with {@link StoredVersions}, for a state of feature level 5. */
  static final int LEVEL_5_VERSION = 7;

  /** Repeats the layout of version 7, in rounds. The earlier ones may have version 6. */
  static final int LEVEL_5_ROUNDS_VERSION = 8;

  static final int BUFFER_BYTES = 64 * 1024;

  /**
   * Writes the snapshot.
   *
   * @throws IOException also if the records do not sum to the digest, so that a state that is
   *     damaged in memory never replaces a good snapshot
   */
  public void writeTo(OutputStream stream) throws IOException {
    writeTo(stream, ListMapper.SEQUENTIAL);
  }

  public void writeTo(OutputStream stream, ListMapper mapper) throws IOException {
    var output = new MessageWriter(stream);
    output.writeMagic();
    output.writeMessage(createHeader(getBackupVersion()));
    var changes = new ChangeWriter(SnapshotCheckpoint.NONE, state, output, mapper);
    var _ = changes.writeContents();
    long digest = writeOtherRecords(output);
    finishSnapshot(output, digest + changes.writeJobsAndKeys().getDigest());
  }

  private int getBackupVersion() {
    if (FeatureLevels.hasLevel5(state)) {
      return LEVEL_5_VERSION;
    }
    return FeatureLevels.hasLevel4(state) ? LEVEL_4_VERSION : LEVEL_3_VERSION;
  }

  static int getRoundsVersion(ClusterState state) {
    return FeatureLevels.hasLevel5(state) ? LEVEL_5_ROUNDS_VERSION : ROUNDS_VERSION;
  }

  /** Writes what follows the rounds of {@code checkpoint}, and throws like writeTo. */
  public void writeLastRound(SnapshotCheckpoint checkpoint, OutputStream stream)
      throws IOException {
    var output = new MessageWriter(stream);
    output.writeMessage(createHeader(getRoundsVersion(state)));
    output.endSection();
    finishSnapshot(output, checkpoint.getDigest() + writeOtherRecords(output));
  }

  private void finishSnapshot(MessageWriter output, long digest) throws IOException {
    checkDigest(digest, state.digest);
    output.endSection();
    output.finishStream();
  }

  private SnapshotHeader createHeader(int formatVersion) {
    return SnapshotHeader.newBuilder()
        .setFormatVersion(formatVersion)
        .setAppliedIndex(appliedIndex)
        .setHead(state.head)
        .setLastTaskId(state.lastTaskId)
        .setDigest(state.digest)
        .setPreviousGenerationSequence(state.previousGeneration.firstSequence())
        .setCurrentGenerationSequence(state.currentGeneration.firstSequence())
        .build();
  }

  /**
   * Writes every record that is not in a {@link SnapshotCheckpoint}, and returns their share of the
   * digest. A new kind of record needs only to be added here.
   */
  private long writeOtherRecords(MessageWriter output) throws IOException {
    long digest = Digests.hashClusterRecords(state);
    output.writeMessage(
        startTransaction()
            .setClusterInfo(state.clusterInfo)
            .addAllPutTokens(state.getStoredTokens())
            .addAllPutNamespaces(state.namespaces.records.getValues())
            .addAllIncidents(state.incidents)
            .build());
    digest += state.auditLog.computeDigest();
    writeAuditLog(output);
    digest += state.secrets.computeDigest();
    for (Secret secret : state.secrets) {
      output.writeMessage(startTransaction().addPutSecrets(secret).build());
    }
    digest += state.releases.computeDigestChange(ReleaseStore.EMPTY);
    for (ReleaseWrite write : state.releases.listWrites()) {
      output.writeMessage(startTransaction().addReleaseWrites(write).build());
    }
    for (WorkerState worker : state.workers.toList()) {
      digest += Digests.hashWorker(state, worker);
      output.writeMessage(
          startTransaction()
              .addPutWorkers(worker.worker())
              .addRenewedWorkerIds(worker.id())
              .setRenewalSequence(state.getRenewalSequence(worker.id()))
              .build());
    }
    return digest;
  }

  private void writeAuditLog(MessageWriter output) throws IOException {
    for (AuditChunk chunk : state.auditLog.chunks()) {
      output.writeMessage(
          startTransaction().setAudit(AuditWrite.newBuilder().setSealedChunk(chunk)).build());
    }
    output.writeMessage(
        startTransaction()
            .setAudit(AuditWrite.newBuilder().addAllRecords(state.auditLog.openRecords()))
            .build());
  }

  /** Reads a snapshot, and throws if it is truncated, damaged or of a newer format. */
  public static Snapshot readFrom(InputStream stream) throws IOException {
    var reader = new SnapshotReader(ListMapper.SEQUENTIAL);
    byte[] bytes;
    do {
      bytes = stream.readNBytes(BUFFER_BYTES);
      reader.addBytes(UnsafeByteOperations.unsafeWrap(bytes));
    } while (bytes.length > 0);
    return reader.finishSnapshot();
  }

  static Transaction.Builder startTransaction() {
    return Transaction.newBuilder().setRepair(true);
  }

  static void checkDigest(long actual, long expected) throws IOException {
    if (actual != expected) {
      throw new DamagedStateException(
          "the snapshot's records have digest=%x, expected=%x".formatted(actual, expected));
    }
  }
}
