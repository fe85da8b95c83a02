package dev.tiller.core.state.snapshot;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobLinks;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.SlotLists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a state from a snapshot of any format. It first sorts the messages by their kind, and then
 * builds contents, jobs and idempotency records by partition. Any other record is applied as a
 * transaction, and needs no code here. See journal/snapshot-rounds.md.
 */
public final class SnapshotReader {
  private static final int BATCH_BYTES = 2 << 20;

  /** An empty message ends the contents and the records. */
  private enum Section {
    HEADER,
    CONTENTS,
    /** Format version 3 has only its number in the first header. */
    SECOND_HEADER,
    RECORDS,
    END
  }

  private final ListMapper mapper;
  private final ContentLoader contents;
  private final List<StoredMessage> jobMessages = new ArrayList<>();
  private final List<StoredMessage> workerMessages = new ArrayList<>();
  private final List<StoredMessage> otherMessages = new ArrayList<>();
  private List<StoredMessage> previousKeyMessages = new ArrayList<>();
  private List<StoredMessage> currentKeyMessages = new ArrayList<>();
  private ByteString pendingBytes = ByteString.EMPTY;
  private int nextBatchBytes = BATCH_BYTES;
  private boolean hasMagic;
  private Section section = Section.HEADER;
  private SnapshotHeader header = SnapshotHeader.getDefaultInstance();
  private @Nullable SnapshotCheckpoint checkpoint;

  public SnapshotReader(ListMapper mapper) {
    this.mapper = mapper;
    contents = new ContentLoader(mapper);
  }

  /**
   * Adds the next bytes of a stream, which must not change afterwards. Throws if the snapshot is
   * damaged or of a newer format. The reader is then unusable.
   */
  public void addBytes(ByteString bytes) throws IOException {
    pendingBytes = pendingBytes.concat(bytes);
    if (pendingBytes.size() >= nextBatchBytes) {
      scanPendingBytes();
    }
  }

  /** Like {@link #addBytes}, for whole messages. The state will refer to the chunks in the file. */
  public void addFile(ChunkFile file) throws IOException {
    if (scanMessages(file.getBytes(), file) < file.getBytes().getSize()) {
      throw new IOException("a file of the snapshot is truncated in section=" + section);
    }
  }

  /** Throws like {@link #addBytes}, and also if the snapshot is truncated. */
  public Snapshot finishSnapshot() throws IOException {
    scanPendingBytes();
    if (section != Section.END) {
      throw new IOException("the snapshot is truncated in section=" + section);
    }
    try {
      return new Snapshot(buildState(), header.getAppliedIndex());
    } catch (RuntimeException exception) {
      throw describeFailure(exception);
    }
  }

  /** Returns what the partial rounds of the finished snapshot hold, or null if it has none. */
  public @Nullable SnapshotCheckpoint getCheckpoint() {
    return checkpoint;
  }

  private void scanPendingBytes() throws IOException {
    byte[] batch = pendingBytes.toByteArray();
    int endOffset = (int) scanMessages(RandomAccessBytes.wrap(batch), null);
    pendingBytes = ByteString.copyFrom(batch, endOffset, batch.length - endOffset);
    nextBatchBytes = BATCH_BYTES + 2 * pendingBytes.size();
  }

  /** Returns the offset after the last complete message. */
  private long scanMessages(RandomAccessBytes bytes, @Nullable ChunkFile file) throws IOException {
    List<StoredMessage> messages = new ArrayList<>();
    long startOffset = hasMagic ? 0 : StoredMessage.skipMagic(bytes);
    hasMagic = true;
    long endOffset = StoredMessage.scanMessages(bytes, startOffset, messages);
    List<StoredMessage> contentMessages = new ArrayList<>();
    try {
      for (StoredMessage message : messages) {
        if (section == Section.END) {
          throw new IOException("the snapshot has messages after its end");
        } else if (section == Section.HEADER || section == Section.SECOND_HEADER) {
          readHeader(message);
        } else if (message.length() == 0) {
          endSection(message);
        } else if (section == Section.CONTENTS) {
          contentMessages.add(message);
        } else {
          addRecords(message);
        }
      }
      contents.addMessages(contentMessages, file);
    } catch (RuntimeException exception) {
      throw describeFailure(exception);
    }
    return endOffset;
  }

  private static IOException describeFailure(RuntimeException exception) {
    return exception instanceof UncheckedIOException
            && exception.getCause() instanceof IOException cause
        ? cause
        : new IOException("the snapshot holds an invalid record", exception);
  }

  private void readHeader(StoredMessage message) throws IOException {
    header = new StoredMessage.Reader().parseMessage(message, SnapshotHeader.parser());
    int version = header.getFormatVersion();
    if (version < 1 || version > Snapshot.LEVEL_5_ROUNDS_VERSION) {
      throw new IOException(
          "snapshot formatVersion=%d is not supported; this build reads versions 1 to %d"
              .formatted(version, Snapshot.LEVEL_5_ROUNDS_VERSION));
    }
    section = section == Section.HEADER && version > 1 ? Section.CONTENTS : Section.RECORDS;
  }

  private void endSection(StoredMessage message) {
    var _ = new StoredMessage.Reader().readBytes(message);
    if (section == Section.RECORDS) {
      section = header.getIsPartial() ? Section.HEADER : Section.END;
    } else {
      boolean isIncremental = header.getFormatVersion() == Snapshot.INCREMENTAL_VERSION;
      section = isIncremental ? Section.SECOND_HEADER : Section.RECORDS;
    }
  }

  private void addRecords(StoredMessage message) {
    switch (message.firstTag() >> 3) {
      case Transaction.JOB_WRITES_FIELD_NUMBER -> jobMessages.add(message);
      case Transaction.PUT_WORKERS_FIELD_NUMBER -> workerMessages.add(message);
      case Transaction.IDEMPOTENCY_RECORDS_FIELD_NUMBER -> currentKeyMessages.add(message);
      case Transaction.ROTATE_IDEMPOTENCY_RECORDS_FIELD_NUMBER -> {
        previousKeyMessages.forEach(new StoredMessage.Reader()::readBytes);
        previousKeyMessages = currentKeyMessages;
        currentKeyMessages = Lists.newArrayList(message);
      }
      default -> otherMessages.add(message);
    }
  }

  private ClusterState buildState() throws IOException {
    ClusterState base = applyTransactions(ClusterState.EMPTY, otherMessages);
    List<JobLoader> partitions = new ArrayList<>();
    ClusterState[] withWorkers = {base};
    var loaded = new ClusterState(base);
    boolean packsVersions = header.getFormatVersion() == 1;
    mapper.runAll(
        () -> withWorkers[0] = applyTransactions(base, workerMessages),
        () -> partitions.addAll(JobLoader.loadPartitions(base, jobMessages, packsVersions, mapper)),
        () -> loaded.contents = contents.buildStore(),
        () -> loadKeys(loaded));
    var state = new ClusterState(withWorkers[0]);
    List<ClusterState> forks = partitions.stream().map(partition -> partition.fork).toList();
    state.joinJobs(base, forks);
    long jobDigest = state.digest - withWorkers[0].digest;
    state.jobLinks = JobLinks.joinPartitions(Lists.transform(forks, fork -> fork.jobLinks));
    state.contents = loaded.contents;
    for (JobLoader partition : partitions) {
      for (var change : partition.contentChanges) {
        state.contents = state.contents.applyChange(change);
      }
    }
    state.previousGeneration = loaded.previousGeneration;
    state.currentGeneration = loaded.currentGeneration;
    state.digest += state.previousGeneration.digest() + state.currentGeneration.digest();
    Snapshot.checkDigest(state.digest, header.getDigest());
    state.lastTaskId = header.getLastTaskId();
    if (header.getFormatVersion() == Snapshot.ROUNDS_VERSION
        || header.getFormatVersion() == Snapshot.LEVEL_5_ROUNDS_VERSION) {
      long jobBytes = partitions.stream().mapToLong(partition -> partition.byteCount).sum();
      checkpoint = new SnapshotCheckpoint(state, jobDigest, jobBytes);
    }
    return SlotLists.rebuildSlotLists(state, mapper).withHead(header.getHead());
  }

  private void loadKeys(ClusterState state) {
    state.previousGeneration =
        KeyLoader.loadGeneration(
            previousKeyMessages, header.getPreviousGenerationSequence(), mapper);
    state.currentGeneration =
        KeyLoader.loadGeneration(currentKeyMessages, header.getCurrentGenerationSequence(), mapper);
  }

  private ClusterState applyTransactions(ClusterState base, List<StoredMessage> messages) {
    var reader = new StoredMessage.Reader();
    ClusterState state = base;
    for (StoredMessage message : messages) {
      Transaction transaction = reader.parseMessage(message, Transaction.parser());
      state =
          TransactionApplier.applyTransaction(state, transaction, header.getHead().getSequence());
    }
    return state;
  }
}
