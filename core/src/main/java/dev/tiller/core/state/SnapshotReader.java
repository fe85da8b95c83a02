package dev.tiller.core.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.ContentId;
import dev.tiller.core.model.ContentList;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ContentStore.Chunk;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Builds a state from a snapshot. Messages are decoded and hashed in batches, possibly on many
 * threads, and then added in order. See journal/snapshot-load.md.
 */
final class SnapshotReader {
  private static final int BATCH_BYTES = 2 << 20;

  /** A transaction, or in place of its only write a finished job. */
  private sealed interface Part {}

  private record OtherRecords(Transaction transaction) implements Part {}

  private record DecodedJob(JobState job, VersionWriter versions, long digest) implements Part {}

  private final CodedInputStream input;
  private final ListMapper mapper;
  private final SnapshotHeader header;
  // Without workers, a job's write edits no slot list. Building each list once is much faster.
  private final List<Transaction> workerTransactions = new ArrayList<>();
  private ClusterState state = new ClusterState(ClusterState.EMPTY);
  private boolean ended;

  private SnapshotReader(InputStream stream, ListMapper mapper) throws IOException {
    this.input = CodedInputStream.newInstance(stream, Snapshot.BUFFER_BYTES);
    this.mapper = mapper;
    if (input.readFixed64() != Snapshot.MAGIC) {
      throw new IOException("the data is not a Tiller snapshot or backup");
    }
    this.header = SnapshotHeader.parseFrom(readMessage(input));
    if (header.getFormatVersion() < 1 || header.getFormatVersion() > Snapshot.FORMAT_VERSION) {
      throw new IOException(
          "snapshot formatVersion=%d is not supported; this build reads versions 1 to %d"
              .formatted(header.getFormatVersion(), Snapshot.FORMAT_VERSION));
    }
  }

  static Snapshot readSnapshot(InputStream stream, ListMapper mapper) throws IOException {
    SnapshotReader reader = new SnapshotReader(stream, mapper);
    try {
      reader.readContents();
      reader.readRecords();
    } catch (RuntimeException exception) {
      throw new IOException("the snapshot holds an invalid record", exception);
    }
    return reader.finishSnapshot();
  }

  private void readContents() throws IOException {
    HashTrie<ContentId, Chunk> chunks = state.contents.chunks.createEditable();
    long byteCount = 0;
    while (!ended && header.getFormatVersion() > 1) {
      for (List<Chunk> list : decodeBatch(SnapshotReader::decodeChunks)) {
        for (Chunk chunk : list) {
          chunks = chunks.with(chunk.getId(), chunk);
          byteCount += chunk.bytes().length;
        }
      }
    }
    ended = false;
    state.contents = new ContentStore(chunks, byteCount);
  }

  private void readRecords() throws IOException {
    state.jobs = state.jobs.createEditable();
    while (!ended) {
      for (Part part : decodeBatch(SnapshotReader::decodePart)) {
        switch (part) {
          case DecodedJob decoded -> addJob(decoded);
          case OtherRecords(Transaction transaction) when transaction.getPutWorkersCount() > 0 ->
              workerTransactions.add(transaction);
          case OtherRecords(Transaction transaction) -> applyTransaction(transaction);
        }
      }
    }
    workerTransactions.forEach(this::applyTransaction);
  }

  private void addJob(DecodedJob decoded) {
    JobState job = decoded.job();
    state.digest += decoded.digest();
    state.recordChargeBytes += decoded.versions().addedChargeBytes;
    if (header.getFormatVersion() == 1) {
      state.contents =
          state.contents.replaceVersions(List.of(), job.versions(), decoded.versions().contents);
    }
    state.replaceJob(null, job, true);
  }

  private void applyTransaction(Transaction transaction) {
    state = TransactionApplier.applyTransaction(state, transaction, header.getHead().getSequence());
    if (transaction.getRotateIdempotencyRecords()) {
      state.currentGeneration =
          new IdempotencyGeneration(0, state.currentGeneration.records().createEditable(), 0, 0);
    }
  }

  private Snapshot finishSnapshot() throws IOException {
    Snapshot.checkDigest(state.digest, header.getDigest());
    state.jobs = state.jobs.freeze();
    state.contents =
        new ContentStore(state.contents.chunks.freeze(), state.contents.getByteCount());
    state.lastTaskId = header.getLastTaskId();
    state.previousGeneration =
        state.previousGeneration.freeze(header.getPreviousGenerationSequence());
    state.currentGeneration = state.currentGeneration.freeze(header.getCurrentGenerationSequence());
    return new Snapshot(
        SlotLists.rebuildSlotLists(state, mapper).withHead(header.getHead()),
        header.getAppliedIndex());
  }

  /** Reads up to the empty message that ends a section. */
  private <T> List<T> decodeBatch(Function<byte[], T> decode) throws IOException {
    List<byte[]> messages = new ArrayList<>();
    for (int byteCount = 0; byteCount < BATCH_BYTES && !ended; ) {
      byte[] bytes = readMessage(input);
      ended = bytes.length == 0;
      if (!ended) {
        messages.add(bytes);
        byteCount += bytes.length;
      }
    }
    return mapper.mapAll(messages, decode);
  }

  private static byte[] readMessage(CodedInputStream input) throws IOException {
    input.resetSizeCounter();
    byte[] bytes = input.readByteArray();
    if (input.readFixed32() != Snapshot.computeChecksum(bytes)) {
      throw new IOException("a message of %d bytes fails its checksum".formatted(bytes.length));
    }
    return bytes;
  }

  private static List<Chunk> decodeChunks(byte[] bytes) {
    try {
      // The bytes are not shared, and each chunk is copied out of them.
      CodedInputStream aliasing = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      aliasing.enableAliasing(true);
      ContentList list = ContentList.parseFrom(aliasing);
      List<Chunk> chunks = new ArrayList<>(list.getContentsCount());
      for (int index = 0; index < list.getContentsCount(); index++) {
        chunks.add(Chunk.create(list.getContents(index), list.getJobCounts(index)));
      }
      return chunks;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Part decodePart(byte[] bytes) {
    Transaction transaction;
    try {
      transaction = Transaction.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
    if (transaction.getJobWritesCount() != 1) {
      return new OtherRecords(transaction);
    }
    JobWrite write = transaction.getJobWrites(0);
    long nameHash = Digests.hashName(write.getName());
    VersionWriter writer = new VersionWriter(nameHash, List.of());
    List<JobVersion> versions = writer.writeVersions(write);
    long digest =
        writer.addedDigest + Digests.hashRecord(nameHash + Digests.JOB_SEED, write.getJob());
    for (Slot slot : write.getPutSlotsList()) {
      digest += Digests.hashRecord(nameHash + Digests.SLOT_SEED, slot);
    }
    IntTrie<Slot> slots = IntTrie.copyOfSorted(write.getPutSlotsList(), Slot::getIndex);
    return new DecodedJob(
        new JobState(
            write.getName(), write.getJob(), versions, slots, JobSummary.countSlots(slots)),
        writer,
        digest);
  }
}
