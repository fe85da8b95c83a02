package dev.tiller.core.state.snapshot;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.ReleaseWrite;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.releases.ReleaseStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** A state, the log index that it reflects, and its serialized form, which is also the backup's. */
public record Snapshot(ClusterState state, long appliedIndex) {
  /** "TILLERSN" in little-endian order. */
  static final long MAGIC = 0x4e5352454c4c4954L;

  /** Has its content before its header, as a sequence of changes. */
  static final int INCREMENTAL_VERSION = 3;

  /** Has the layout of version 2, whose readers know no record of feature level 3. */
  private static final int LEVEL_3_VERSION = 4;

  /** The same for a state of feature level 4, which 0.3.0 must not restore. */
  static final int LEVEL_4_VERSION = 5;

  static final int BUFFER_BYTES = 64 * 1024;
  private static final int RECORDS_PER_TRANSACTION = 1024;
  private static final int JOBS_PER_GROUP = 512;

  /** Leaves the other processors of a server to its requests. */
  private static final int MAX_PARALLEL_GROUP_COUNT = 4;

  /** Serialized transactions, and their records' share of the digest. */
  private record EncodedGroup(List<byte[]> messages, long digest) {}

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
    output.writeMessage(
        createHeader(FeatureLevels.hasLevel4(state) ? LEVEL_4_VERSION : LEVEL_3_VERSION));
    var _ = ContentCheckpoint.NONE.writeChanges(state, output);
    output.writeMessage(ContentList.getDefaultInstance());
    writeTransactions(output, mapper);
  }

  /** Writes what follows {@link ContentCheckpoint#appendChanges}, and throws like writeTo. */
  public void writeRecords(OutputStream stream, ListMapper mapper) throws IOException {
    var output = new MessageWriter(stream);
    output.writeMessage(ContentList.getDefaultInstance());
    output.writeMessage(createHeader(INCREMENTAL_VERSION));
    writeTransactions(output, mapper);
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

  private void writeTransactions(MessageWriter output, ListMapper mapper) throws IOException {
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
    digest +=
        writeGroups(
            output,
            mapper,
            Iterables.partition(state.getJobs(), JOBS_PER_GROUP),
            Snapshot::encodeJobs);
    for (IdempotencyGeneration generation :
        List.of(state.previousGeneration, state.currentGeneration)) {
      output.writeMessage(startTransaction().setRotateIdempotencyRecords(true).build());
      digest +=
          writeGroups(
              output,
              mapper,
              Iterables.partition(generation.records(), RECORDS_PER_TRANSACTION),
              Snapshot::encodeIdempotencyRecords);
    }
    checkDigest(digest, state.digest);
    output.writeMessage(Transaction.getDefaultInstance());
    output.finishStream();
  }

  /** Returns the sum of the digests of {@code groups}. */
  private static <T> long writeGroups(
      MessageWriter output, ListMapper mapper, Iterable<T> groups, Function<T, EncodedGroup> encode)
      throws IOException {
    long digest = 0;
    for (List<T> batch : Iterables.partition(groups, MAX_PARALLEL_GROUP_COUNT)) {
      for (EncodedGroup group : mapper.mapAll(batch, encode)) {
        digest += group.digest();
        for (byte[] message : group.messages()) {
          output.writeMessage(message);
        }
      }
    }
    return digest;
  }

  private static EncodedGroup encodeJobs(List<JobState> jobs) {
    List<byte[]> messages = new ArrayList<>(jobs.size());
    long digest = 0;
    for (JobState job : jobs) {
      digest += Digests.hashJob(job);
      JobWrite.Builder write =
          JobWrite.newBuilder()
              .setName(job.name())
              .setJob(job.record())
              .addAllPutVersions(job.versions())
              .addAllPutSlots(job.slots().toList());
      messages.add(startTransaction().addJobWrites(write).build().toByteArray());
    }
    return new EncodedGroup(messages, digest);
  }

  private static EncodedGroup encodeIdempotencyRecords(List<IdempotencyRecord> records) {
    return new EncodedGroup(
        List.of(startTransaction().addAllIdempotencyRecords(records).build().toByteArray()),
        records.stream().mapToLong(Digests::hashIdempotencyRecord).sum());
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

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static Transaction.Builder startTransaction() {
    return Transaction.newBuilder().setRepair(true);
  }

  static void checkDigest(long actual, long expected) throws IOException {
    if (actual != expected) {
      throw new IOException(
          "the snapshot's records have digest=%x, expected=%x".formatted(actual, expected));
    }
  }
}
