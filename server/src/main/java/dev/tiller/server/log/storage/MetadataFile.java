package dev.tiller.server.log.storage;

import dev.tiller.raft.model.Epoch;
import dev.tiller.server.log.model.Metadata;
import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The durable term, vote and recovery state. Each update replaces the file atomically. */
final class MetadataFile {
  static final String FILE_NAME = "metadata";

  private final DurableFiles directory;
  private final HighWaterMark mark;
  private final EpochFile epochFile;
  private final int serverId;
  private volatile Metadata metadata = Metadata.getDefaultInstance();
  private volatile long incarnation;

  MetadataFile(DurableFiles directory, HighWaterMark mark, int serverId) {
    this.directory = directory;
    this.mark = mark;
    this.serverId = serverId;
    epochFile = new EpochFile(directory);
  }

  /** Returns what is durable. */
  Metadata get() {
    return metadata;
  }

  /** Each later update records {@code newIncarnation}. */
  void setIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
  }

  void updateMetadata(Consumer<Metadata.Builder> change) throws IOException {
    Metadata.Builder builder = metadata.toBuilder();
    if (incarnation != 0) {
      builder.setIncarnation(incarnation);
    }
    change.accept(builder);
    long sequence = Math.max(metadata.getSequence(), mark.getMetadataSequence()) + 1;
    Metadata updated = builder.setServerId(serverId).setSequence(sequence).build();
    byte[] content = FileHeader.METADATA.encodeHeader(updated.toByteArray()).array();
    mark.beginMetadataWrite(sequence);
    directory.writeFile(FILE_NAME, Target.METADATA, output -> output.write(content));
    mark.setMetadataSequence(sequence);
    metadata = updated;
    updateEpochFile();
  }

  /** The file that replaces lost metadata has no hard state, and leaves the epoch file as it is. */
  void updateEpochFile() throws IOException {
    if (metadata.getHardState().hasEpoch()) {
      epochFile.recordEpoch(metadata.getHardState().getEpoch());
    }
  }

  /** Changes no file. Returns null if neither the metadata nor the epoch file has an epoch. */
  @Nullable Epoch readEpoch() throws IOException {
    try {
      if (loadFile() && metadata.hasHardState()) {
        return metadata.getHardState().getEpoch();
      }
    } catch (IOException _) {
      // The epoch file exists for this case.
    }
    return epochFile.findEpoch();
  }

  /**
   * Records the last segment that holds entries, or 0, so that its loss is detected without a mark.
   * Call it after the first entries of a segment are durable, and before its deletion.
   */
  void recordLastSegment(long fileNumber) throws IOException {
    if (fileNumber != metadata.getLastSegmentNumber()) {
      updateMetadata(builder -> builder.setLastSegmentNumber(fileNumber));
    }
  }

  /** Returns false if there is no file. */
  boolean loadFile() throws IOException {
    if (!directory.getDisk().listFiles().contains(FILE_NAME)) {
      return false;
    }
    try (Disk.File file = directory.getDisk().openFile(FILE_NAME)) {
      metadata = Metadata.parseFrom(FileHeader.METADATA.readPayload(file, FILE_NAME));
    }
    if (metadata.getServerId() != serverId) {
      throw new IncompatibleDataException(
          "the data directory belongs to server %d, but this is server %d"
              .formatted(metadata.getServerId(), serverId));
    }
    return true;
  }
}
