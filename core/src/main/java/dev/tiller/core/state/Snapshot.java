package dev.tiller.core.state;

import com.google.common.collect.Iterables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.tiller.core.model.AuditChunk;
import dev.tiller.core.model.AuditWrite;
import dev.tiller.core.model.Content;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Secret;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** A state, the log index that it reflects, and its serialized form, which is also the backup's. */
public record Snapshot(ClusterState state, long appliedIndex) {
  /** "TILLERSN" in little-endian order. */
  private static final long MAGIC = 0x4e5352454c4c4954L;

  private static final int FORMAT_VERSION = 2;
  private static final int BUFFER_BYTES = 64 * 1024;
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
            .setContentCount(state.contents.getChunkCount())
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
      for (var entries : Iterables.partition(generation.records(), RECORDS_PER_TRANSACTION)) {
        Transaction.Builder transaction = startTransaction();
        for (var entry : entries) {
          digest += Digests.hashIdempotencyRecord(entry.value());
          transaction.addIdempotencyRecords(entry.value());
        }
        output.writeMessage(transaction.build());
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
    for (var entries : Iterables.partition(state.contents.chunks, CHUNKS_PER_LIST)) {
      ContentList.Builder list = ContentList.newBuilder();
      for (var entry : entries) {
        if (!entry.value().isIntact()) {
          throw new IOException("content=%s fails its checksum".formatted(entry.key()));
        }
        list.addContents(entry.key().toContent(entry.value().data()));
      }
      output.writeMessage(list.build());
    }
  }

  /** Returns chunks that no job refers to yet, in a map that is edited in place. */
  private static ContentStore readContents(CodedInputStream input, long count) throws IOException {
    var chunks = ContentStore.EMPTY.chunks.linear();
    long byteCount = 0;
    while (chunks.size() < count) {
      for (Content content : ContentList.parseFrom(readMessage(input)).getContentsList()) {
        chunks = chunks.put(ContentId.of(content), ContentStore.Chunk.create(content.getData()));
        byteCount += content.getData().size();
      }
    }
    return new ContentStore(chunks, byteCount);
  }

  /** Reads a snapshot, and throws if it is truncated, damaged or of a newer format. */
  public static Snapshot readFrom(InputStream stream) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(stream, BUFFER_BYTES);
    if (input.readFixed64() != MAGIC) {
      throw new IOException("the data is not a Tiller snapshot or backup");
    }
    SnapshotHeader header = SnapshotHeader.parseFrom(readMessage(input));
    if (header.getFormatVersion() < 1 || header.getFormatVersion() > FORMAT_VERSION) {
      throw new IOException(
          "snapshot formatVersion=%d is not supported; this build reads versions 1 to %d"
              .formatted(header.getFormatVersion(), FORMAT_VERSION));
    }
    ClusterState state = new ClusterState(ClusterState.EMPTY);
    state.contents = readContents(input, header.getContentCount());
    // Without workers, a job's write edits no slot list. Building each list once is much faster.
    List<Transaction> workerTransactions = new ArrayList<>();
    for (Transaction transaction = Transaction.parseFrom(readMessage(input));
        transaction.getRepair();
        transaction = Transaction.parseFrom(readMessage(input))) {
      if (transaction.getPutWorkersCount() > 0) {
        workerTransactions.add(transaction);
      } else {
        state = restoreRecords(state, transaction, header);
      }
    }
    for (Transaction transaction : workerTransactions) {
      state = restoreRecords(state, transaction, header);
    }
    state.contents =
        new ContentStore(state.contents.chunks.forked(), state.contents.getByteCount());
    state = SlotLists.rebuildSlotLists(state);
    checkDigest(state.digest, header.getDigest());
    state = state.withHead(header.getHead());
    state.lastTaskId = header.getLastTaskId();
    state.previousGeneration =
        state.previousGeneration.withFirstSequence(header.getPreviousGenerationSequence());
    state.currentGeneration =
        state.currentGeneration.withFirstSequence(header.getCurrentGenerationSequence());
    return new Snapshot(state, header.getAppliedIndex());
  }

  private static ClusterState restoreRecords(
      ClusterState state, Transaction transaction, SnapshotHeader header) throws IOException {
    try {
      return TransactionApplier.applyTransaction(
          state, transaction, header.getHead().getSequence());
    } catch (RuntimeException exception) {
      throw new IOException("the snapshot holds an invalid record", exception);
    }
  }

  private static byte[] readMessage(CodedInputStream input) throws IOException {
    input.resetSizeCounter();
    byte[] bytes = input.readByteArray();
    if (input.readFixed32() != computeChecksum(bytes)) {
      throw new IOException("a message of %d bytes fails its checksum".formatted(bytes.length));
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes) {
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

  private static void checkDigest(long actual, long expected) throws IOException {
    if (actual != expected) {
      throw new IOException(
          "the snapshot's records have digest=%x, expected=%x".formatted(actual, expected));
    }
  }
}
