package dev.tiller.core.state.snapshot;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tiller.core.model.IdempotencyRecord;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.Digests;
import dev.tiller.core.state.FeatureLevels;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.collections.ListMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the contents, jobs and idempotency records of a state that a checkpoint lacks. */
final class ChangeWriter {
  private static final int RECORDS_PER_TRANSACTION = 1024;
  private static final int JOBS_PER_GROUP = 512;

  /** Leaves the other processors of a server to its requests. */
  private static final int MAX_PARALLEL_GROUP_COUNT = 4;

  private record JobChange(@Nullable JobState old, @Nullable JobState updated) {}

  /** Serialized transactions, and what they add to the digest and to the size of the jobs. */
  private record EncodedGroup(List<byte[]> messages, long addedDigest, long addedJobBytes) {}

  private final SnapshotCheckpoint before;
  private final ClusterState state;
  private final MessageWriter output;
  private final ListMapper mapper;
  private final List<JobChange> jobChanges = new ArrayList<>();
  private long jobBytes;

  ChangeWriter(
      SnapshotCheckpoint before, ClusterState state, MessageWriter output, ListMapper mapper) {
    this.before = before;
    this.state = state;
    this.output = output;
    this.mapper = mapper;
    jobBytes = before.jobBytes;
    state.jobs.forEachChange(
        before.jobs, (old, updated) -> jobChanges.add(new JobChange(old, updated)));
  }

  ContentWriter writeContents() throws IOException {
    var writer = new ContentWriter(output);
    writer.writeSection(
        before.contents,
        state.contents,
        sumReferences(JobChange::updated) - sumReferences(JobChange::old));
    return writer;
  }

  private long sumReferences(Function<JobChange, @Nullable JobState> getJob) {
    return ContentStore.sumReferences(
        jobChanges.stream().map(getJob).filter(Objects::nonNull).toList());
  }

  /** The caller must compare the digest of the result with that of the state. */
  SnapshotCheckpoint writeJobsAndKeys() throws IOException {
    long addedDigest = writeGroups(Lists.partition(jobChanges, JOBS_PER_GROUP), this::encodeJobs);
    IdempotencyGeneration empty = IdempotencyGeneration.createEmpty(0);
    // Rotations replace the loaded generations, as they did those of the state.
    if (continues(state.currentGeneration, before.currentGeneration)
        && state.previousGeneration.digest() == before.previousGeneration.digest()) {
      writeKeys(before.currentGeneration, state.currentGeneration);
    } else {
      if (continues(state.previousGeneration, before.currentGeneration)) {
        writeKeys(before.currentGeneration, state.previousGeneration);
      } else {
        writeRotation();
        writeKeys(empty, state.previousGeneration);
      }
      writeRotation();
      writeKeys(empty, state.currentGeneration);
    }
    return new SnapshotCheckpoint(state, before.jobDigest + addedDigest, jobBytes);
  }

  /** A first round has both rotations, as the readers of earlier formats expect. */
  private boolean continues(IdempotencyGeneration generation, IdempotencyGeneration earlier) {
    return !before.equals(SnapshotCheckpoint.NONE)
        && generation.firstSequence() == earlier.firstSequence();
  }

  private void writeRotation() throws IOException {
    output.writeMessage(Snapshot.startTransaction().setRotateIdempotencyRecords(true).build());
  }

  private void writeKeys(IdempotencyGeneration written, IdempotencyGeneration generation)
      throws IOException {
    List<IdempotencyRecord> records = new ArrayList<>();
    generation
        .records()
        .forEachChange(
            written.records(),
            (old, updated) -> {
              if (old == null) {
                records.add(updated);
              }
            });
    long addedDigest =
        writeGroups(Lists.partition(records, RECORDS_PER_TRANSACTION), ChangeWriter::encodeKeys);
    Snapshot.checkDigest(written.digest() + addedDigest, generation.digest());
  }

  /** Returns what {@code groups} add to the digest. */
  private <T> long writeGroups(List<T> groups, Function<T, EncodedGroup> encode)
      throws IOException {
    long addedDigest = 0;
    for (List<T> batch : Iterables.partition(groups, MAX_PARALLEL_GROUP_COUNT)) {
      for (EncodedGroup group : mapper.mapAll(batch, encode)) {
        addedDigest += group.addedDigest();
        jobBytes += group.addedJobBytes();
        for (byte[] message : group.messages()) {
          var _ = output.writeMessage(message);
        }
      }
    }
    return addedDigest;
  }

  private EncodedGroup encodeJobs(List<JobChange> changes) {
    List<byte[]> messages = new ArrayList<>(changes.size());
    long addedDigest = 0;
    long addedBytes = 0;
    for (JobChange change : changes) {
      JobState old = change.old();
      JobState updated = change.updated();
      if (old != null) {
        addedDigest -= old.checksum().getTotal();
        addedBytes -= createTransaction(old).getSerializedSize();
      }
      if (updated != null) {
        messages.add(createTransaction(updated).toByteArray());
        addedDigest += Digests.hashJob(updated);
        addedBytes += messages.getLast().length;
      } else if (old != null) {
        var deletion = JobWrite.newBuilder().setName(old.name()).setDeleteJob(true);
        messages.add(Snapshot.startTransaction().addJobWrites(deletion).build().toByteArray());
      }
    }
    return new EncodedGroup(messages, addedDigest, addedBytes);
  }

  private Transaction createTransaction(JobState job) {
    return Snapshot.startTransaction()
        .addJobWrites(
            JobWrite.newBuilder()
                .setName(job.name())
                .setJob(job.record())
                .addAllPutVersions(
                    FeatureLevels.hasLevel5(state)
                        ? StoredVersions.omitRepeatedParts(job.versions())
                        : job.versions())
                .addAllPutSlots(job.slots().toList()))
        .build();
  }

  private static EncodedGroup encodeKeys(List<IdempotencyRecord> records) {
    return new EncodedGroup(
        List.of(
            Snapshot.startTransaction().addAllIdempotencyRecords(records).build().toByteArray()),
        records.stream().mapToLong(Digests::hashIdempotencyRecord).sum(),
        0);
  }
}
