package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.CRC32C;

/** A state, the log index that it reflects, and its serialized form, which is also the backup's. */
public record Snapshot(ClusterState state, long appliedIndex) {
  /** "TILLERSN" in little-endian order. */
  static final long MAGIC = 0x4e5352454c4c4954L;

  static final int FORMAT_VERSION = 2;
  static final int BUFFER_BYTES = 64 * 1024;
  private static final int CHUNKS_PER_LIST = 64;
  private static final int RECORDS_PER_TRANSACTION = 1024;

  /**
   * Writes the snapshot.
   *
   * @throws IOException also if the records do not sum to the digest, so that a state that is
   *     damaged in memory never replaces a good snapshot
   */
  public void writeTo(OutputStream stream) throws IOException {
    MessageWriter output = new MessageWriter(stream);
    output.writeMessage(
        SnapshotHeader.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setAppliedIndex(appliedIndex)
            .setHead(state.head)
            .setLastTaskId(state.lastTaskId)
            .setDigest(state.digest)
            .setPreviousGenerationSequence(state.previousGeneration.firstSequence())
            .setCurrentGenerationSequence(state.currentGeneration.firstSequence())
            .build());
    writeContents(output);
    long digest = Digests.hashClusterRecords(state);
    output.writeMessage(
        startTransaction()
            .setClusterInfo(state.clusterInfo)
            .addAllPutTokens(state.getTokens())
            .addAllPutNamespaces(state.namespaces.records.values())
            .addAllIncidents(state.incidents)
            .build());
    digest += state.auditLog.computeDigest();
    writeAuditLog(output);
    digest += state.secrets.computeDigest();
    for (Secret secret : state.secrets) {
      output.writeMessage(startTransaction().addPutSecrets(secret).build());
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
    for (JobState job : state.getJobs()) {
      digest += Digests.hashJob(job);
      JobWrite.Builder write =
          JobWrite.newBuilder()
              .setName(job.name())
              .setJob(job.job())
              .addAllPutVersions(job.versions())
              .addAllPutSlots(job.slots().toList());
      output.writeMessage(startTransaction().addJobWrites(write).build());
    }
    for (IdempotencyGeneration generation :
        List.of(state.previousGeneration, state.currentGeneration)) {
      output.writeMessage(startTransaction().setRotateIdempotencyRecords(true).build());
      for (var records : Iterables.partition(generation.records(), RECORDS_PER_TRANSACTION)) {
        digest += records.stream().mapToLong(Digests::hashIdempotencyRecord).sum();
        output.writeMessage(startTransaction().addAllIdempotencyRecords(records).build());
      }
    }
    checkDigest(digest, state.digest);
    output.writeMessage(Transaction.getDefaultInstance());
    output.finishStream();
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

  private void writeContents(MessageWriter output) throws IOException {
    if (!state.contents.isIntact(state.getJobs())) {
      throw new IOException("the stored content fails its checksums or reference counts");
    }
    for (var chunks : Iterables.partition(state.contents.chunks, CHUNKS_PER_LIST)) {
      ContentList.Builder list = ContentList.newBuilder();
      for (ContentStore.Chunk chunk : chunks) {
        list.addContents(chunk.getId().toContent(chunk.getData())).addJobCounts(chunk.jobCount());
      }
      output.writeMessage(list.build());
    }
    output.writeMessage(ContentList.getDefaultInstance());
  }

  /** Reads a snapshot, and throws if it is truncated, damaged or of a newer format. */
  public static Snapshot readFrom(InputStream stream) throws IOException {
    return readFrom(stream, ListMapper.SEQUENTIAL);
  }

  public static Snapshot readFrom(InputStream stream, ListMapper mapper) throws IOException {
    return SnapshotReader.readSnapshot(stream, mapper);
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static final class MessageWriter {
    private final CodedOutputStream output;

    MessageWriter(OutputStream stream) throws IOException {
      output = CodedOutputStream.newInstance(stream, BUFFER_BYTES);
      output.writeFixed64NoTag(MAGIC);
    }

    void writeMessage(MessageLite message) throws IOException {
      byte[] bytes = message.toByteArray();
      output.writeByteArrayNoTag(bytes);
      output.writeFixed32NoTag(computeChecksum(bytes));
    }

    void finishStream() throws IOException {
      output.flush();
    }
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
