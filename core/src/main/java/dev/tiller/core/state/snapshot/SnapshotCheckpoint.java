package dev.tiller.core.state.snapshot;

import dev.tiller.core.model.SnapshotHeader;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.ContentStore;
import dev.tiller.core.state.IdempotencyGeneration;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.core.state.collections.HashTrie;
import dev.tiller.core.state.collections.ListMapper;
import java.io.IOException;
import java.io.OutputStream;

/**
 * The contents, jobs and idempotency records that a sequence of partial rounds holds. A later
 * snapshot reuses those rounds, and appends one with its changes. See journal/snapshot-rounds.md.
 */
public final class SnapshotCheckpoint {
  /** The checkpoint before the first round. */
  public static final SnapshotCheckpoint NONE = new SnapshotCheckpoint(ClusterState.EMPTY, 0, 0);

  /** The serialized id, lengths and job count of a chunk. */
  private static final int CHUNK_OVERHEAD_BYTES = 25;

  private static final int TYPICAL_KEY_BYTES = 40;

  /** A round that has been written. */
  public static final class Round {
    private final SnapshotCheckpoint checkpoint;
    private final ContentWriter contents;

    private Round(SnapshotCheckpoint checkpoint, ContentWriter contents) {
      this.checkpoint = checkpoint;
      this.contents = contents;
    }

    public SnapshotCheckpoint getCheckpoint() {
      return checkpoint;
    }

    /** Moves the round's new chunks to {@code bytes}, which is the round as it was written. */
    public ChunkFile moveChunksTo(RandomAccessBytes bytes) {
      return contents.moveChunksTo(bytes);
    }
  }

  final ContentStore contents;
  final HashTrie<String, JobState> jobs;
  final IdempotencyGeneration previousGeneration;
  final IdempotencyGeneration currentGeneration;
  final long jobDigest;
  final long jobBytes;

  SnapshotCheckpoint(ClusterState state, long jobDigest, long jobBytes) {
    contents = state.contents;
    jobs = state.jobs;
    previousGeneration = state.previousGeneration;
    currentGeneration = state.currentGeneration;
    this.jobDigest = jobDigest;
    this.jobBytes = jobBytes;
  }

  /**
   * Returns the size of rounds beyond which one new round should replace them. A load skips the
   * replaced jobs but reads the deleted chunks, so it allows for more of the former.
   */
  public long computeMaxRoundBytes(ClusterState state) {
    long contentBytes =
        state.contents.getByteCount() + state.contents.getChunkCount() * CHUNK_OVERHEAD_BYTES;
    long keyCount =
        (long) state.previousGeneration.records().size() + state.currentGeneration.records().size();
    return contentBytes * 5 / 4 + 2 * (jobBytes + keyCount * TYPICAL_KEY_BYTES);
  }

  /**
   * Writes the changes from this checkpoint to {@code state}, as a partial round. {@link
   * Snapshot#writeLastRound} completes the snapshot.
   *
   * @throws IOException also if a changed record or chunk is damaged
   */
  public Round appendRound(ClusterState state, OutputStream stream, ListMapper mapper)
      throws IOException {
    var output = new MessageWriter(stream);
    if (equals(NONE)) {
      output.writeMagic();
    }
    output.writeMessage(
        SnapshotHeader.newBuilder()
            .setFormatVersion(Snapshot.getRoundsVersion(state))
            .setIsPartial(true)
            .build());
    var changes = new ChangeWriter(this, state, output, mapper);
    ContentWriter contentWriter = changes.writeContents();
    SnapshotCheckpoint checkpoint = changes.writeJobsAndKeys();
    output.endSection();
    output.finishStream();
    return new Round(checkpoint, contentWriter);
  }

  /** Returns the share of the digest of the records that were written. */
  long getDigest() {
    return jobDigest + previousGeneration.digest() + currentGeneration.digest();
  }
}
