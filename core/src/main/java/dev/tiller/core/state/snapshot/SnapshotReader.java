package dev.tiller.core.state.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentChange;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobChecksum;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.JobSummary;
import dev.tiller.core.state.StateBudget;
import dev.tiller.core.state.VolumeIndex;
import dev.tiller.core.state.apply.PendingHashes;
import dev.tiller.core.state.apply.TransactionApplier;
import dev.tiller.core.state.apply.VersionWriter;
import dev.tiller.core.state.collections.IntTrie;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.scrub.SlotLists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a state from a snapshot, as its bytes arrive. Messages are decoded and hashed in batches,
 * possibly on many threads, and then added in order. See journal/snapshot-load.md.
 */
public final class SnapshotReader {
  private static final int BATCH_BYTES = 2 << 20;

  /** A transaction, or in place of its only write a finished job. */
  private sealed interface Part {}

  private record OtherRecords(Transaction transaction) implements Part {}

  private record DecodedJob(JobState job, VersionWriter versions) implements Part {}

  /** An empty message ends the contents and the records. */
  private enum Section {
    HEADER,
    CONTENTS,
    /** Format version 3 has only its number in the first header. */
    SECOND_HEADER,
    RECORDS,
    END
  }

  private final MessageBuffer buffer = new MessageBuffer();
  private final ListMapper mapper;
  private final ContentLoader contents;
  // Without workers, a job's write edits no slot list. Building each list once is much faster.
  private final List<Transaction> workerTransactions = new ArrayList<>();
  private List<Part> decodedParts = List.of();
  private Section section = Section.HEADER;
  private SnapshotHeader header = SnapshotHeader.getDefaultInstance();
  private ClusterState state = new ClusterState(ClusterState.EMPTY);

  public SnapshotReader(ListMapper mapper) {
    this.mapper = mapper;
    state.jobs = state.jobs.createEditable();
    contents = new ContentLoader(mapper);
  }

  /** Throws if the snapshot is damaged or of a newer format. The reader is then unusable. */
  public void addBytes(ByteString bytes) throws IOException {
    buffer.addBytes(bytes);
    if (buffer.getByteCount() >= BATCH_BYTES) {
      readMessages();
    }
  }

  /** Throws like {@link #addBytes}, and also if the snapshot is truncated. */
  public Snapshot finishSnapshot() throws IOException {
    readMessages();
    if (section != Section.END) {
      throw new IOException("the snapshot is truncated in section=" + section);
    }
    return buildSnapshot();
  }

  private void readMessages() throws IOException {
    List<ByteString> messages = buffer.takeMessages();
    try {
      for (int index = 0; index < messages.size(); ) {
        index += readSection(messages.subList(index, messages.size()));
      }
    } catch (RuntimeException exception) {
      throw new IOException("the snapshot holds an invalid record", exception);
    }
  }

  /** Returns how many of {@code messages} belong to the current section. */
  private int readSection(List<ByteString> messages) throws IOException {
    if (section == Section.END) {
      throw new IOException("the snapshot has messages after its end");
    }
    if (section == Section.HEADER || section == Section.SECOND_HEADER) {
      readHeader(messages.getFirst());
      return 1;
    }
    List<ByteString> batch = messages.stream().takeWhile(bytes -> !bytes.isEmpty()).toList();
    if (section == Section.CONTENTS) {
      contents.addMessages(batch);
    } else {
      addRecords(batch);
    }
    if (batch.size() == messages.size()) {
      return batch.size();
    }
    if (section == Section.RECORDS) {
      insertParts(decodedParts);
      workerTransactions.forEach(this::applyTransaction);
      section = Section.END;
    } else {
      state.contents = contents.buildStore();
      boolean isIncremental = header.getFormatVersion() == Snapshot.INCREMENTAL_VERSION;
      section = isIncremental ? Section.SECOND_HEADER : Section.RECORDS;
    }
    return batch.size() + 1;
  }

  private void readHeader(ByteString bytes) throws IOException {
    header = SnapshotHeader.parseFrom(bytes);
    int version = header.getFormatVersion();
    if (version < 1 || version > Snapshot.LEVEL_4_VERSION) {
      throw new IOException(
          "snapshot formatVersion=%d is not supported; this build reads versions 1 to %d"
              .formatted(version, Snapshot.LEVEL_4_VERSION));
    }
    section = section == Section.HEADER && version > 1 ? Section.CONTENTS : Section.RECORDS;
  }

  /** Decodes {@code messages} while the previous batch is inserted. */
  private void addRecords(List<ByteString> messages) {
    List<Part> previousParts = decodedParts;
    mapper.runAll(
        () -> insertParts(previousParts),
        () -> decodedParts = mapper.mapAll(messages, SnapshotReader::decodePart));
  }

  private void insertParts(List<Part> parts) {
    for (Part part : parts) {
      switch (part) {
        case DecodedJob decoded -> addJob(decoded);
        case OtherRecords(Transaction transaction) when transaction.getPutWorkersCount() > 0 ->
            workerTransactions.add(transaction);
        case OtherRecords(Transaction transaction) -> applyTransaction(transaction);
      }
    }
  }

  private void addJob(DecodedJob decoded) {
    JobState job = decoded.job();
    state.digest += job.checksum().getTotal();
    StateBudget.chargeVersions(
        state, job.name(), decoded.versions().addedChargeBytes, List.of(), job.versions());
    if (header.getFormatVersion() == 1) {
      state.contents =
          state.contents.applyChange(
              ContentChange.compareVersions(
                  List.of(), job.versions(), decoded.versions().contents));
    }
    state.replaceJob(null, job, true);
    job.slots().forEach(slot -> state.countSlot(null, slot));
  }

  private void applyTransaction(Transaction transaction) {
    state = TransactionApplier.applyTransaction(state, transaction, header.getHead().getSequence());
    if (transaction.getRotateIdempotencyRecords()) {
      state.currentGeneration =
          new IdempotencyGeneration(0, state.currentGeneration.records().createEditable(), 0, 0);
    }
  }

  private Snapshot buildSnapshot() throws IOException {
    Snapshot.checkDigest(state.digest, header.getDigest());
    state.jobs = state.jobs.freeze();
    state.lastTaskId = header.getLastTaskId();
    state.previousGeneration =
        state.previousGeneration.freeze(header.getPreviousGenerationSequence());
    state.currentGeneration = state.currentGeneration.freeze(header.getCurrentGenerationSequence());
    return new Snapshot(
        SlotLists.rebuildSlotLists(state, mapper).withHead(header.getHead()),
        header.getAppliedIndex());
  }

  private static Part decodePart(ByteString bytes) {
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
    var hashes = new PendingHashes();
    VersionWriter writer = new VersionWriter(nameHash, List.of(), hashes);
    List<JobVersion> versions = writer.writeVersions(write);
    long definitionSum =
        writer.addedDigest
            + hashes.computeSum()
            + Digests.hashRecord(nameHash + Digests.JOB_SEED, write.getJob());
    IntTrie<Slot> slots = IntTrie.copyOfSorted(write.getPutSlotsList(), Slot::getIndex);
    return new DecodedJob(
        new JobState(
            write.getName(),
            write.getJob(),
            versions,
            slots,
            JobSummary.countSlots(slots),
            VolumeIndex.indexSlots(slots),
            new JobChecksum(definitionSum, Digests.hashSlots(write.getName(), slots))),
        writer);
  }
}
