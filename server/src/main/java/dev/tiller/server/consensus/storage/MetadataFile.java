package dev.tiller.server.consensus.storage;

import dev.tiller.server.consensus.model.Metadata;
import dev.tiller.server.consensus.storage.DiskHook.Target;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The durable term, vote and recovery state. Each update replaces the file atomically. */
public final class MetadataFile {
  private static final String FILE_NAME = "metadata";

  private final Disk disk;
  private final HighWaterMark mark;
  private final int serverId;
  private volatile Metadata metadata = Metadata.getDefaultInstance();
  private volatile long lastWriteMillis;

  MetadataFile(Disk disk, HighWaterMark mark, int serverId) {
    this.disk = disk;
    this.mark = mark;
    this.serverId = serverId;
  }

  /** Returns what is durable. */
  public Metadata get() {
    return metadata;
  }

  /** Returns how long the last update took. */
  public long getLastWriteMillis() {
    return lastWriteMillis;
  }

  public synchronized void updateMetadata(Consumer<Metadata.Builder> change) throws IOException {
    long startNanos = System.nanoTime();
    Metadata.Builder builder = metadata.toBuilder();
    change.accept(builder);
    long sequence = Math.max(metadata.getSequence(), mark.getMetadataSequence()) + 1;
    Metadata updated = builder.setServerId(serverId).setSequence(sequence).build();
    byte[] content = FileHeader.METADATA.encodeHeader(updated.toByteArray()).array();
    disk.publishFile(
        disk.writeTemporaryFile(Target.METADATA, output -> output.write(content)), FILE_NAME);
    mark.setMetadataSequence(sequence);
    metadata = updated;
    lastWriteMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Enters {@code term} without a vote, if it is later than the stored term. */
  public synchronized void advanceTerm(long term) throws IOException {
    if (term > metadata.getTerm()) {
      updateMetadata(builder -> builder.setTerm(term).clearVotedFor());
    }
  }

  static boolean existsIn(Disk disk) {
    return Files.exists(disk.resolveFile(FILE_NAME));
  }

  void loadFile() throws IOException {
    Path file = disk.resolveFile(FILE_NAME);
    try (FileChannel channel = FileChannel.open(file)) {
      metadata = Metadata.parseFrom(FileHeader.METADATA.readPayload(channel, file));
    }
    if (metadata.getServerId() != serverId) {
      throw new IncompatibleDataException(
          "%s belongs to server %d, but this is server %d"
              .formatted(file, metadata.getServerId(), serverId));
    }
  }
}
