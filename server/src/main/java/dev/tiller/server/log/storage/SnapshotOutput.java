package dev.tiller.server.log.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.raft.model.SnapshotInfo;
import dev.tiller.server.log.model.SnapshotPart;
import dev.tiller.server.log.storage.DiskHook.Target;
import dev.tiller.server.log.storage.DurableFiles.TemporaryFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Receives the body of a snapshot: optionally a part, which later snapshots can reuse, and then the
 * bytes of the snapshot's own file. Closing the stream has no effect.
 */
public final class SnapshotOutput extends OutputStream {
  /** Runs on the thread that has written the snapshot. */
  public interface Action {
    void run() throws IOException;
  }

  private final DurableFiles directory;
  private final SnapshotInfo info;
  private final long replacedIndex;
  private final List<SnapshotPart> reusableParts;
  private final List<SnapshotPart> parts = new ArrayList<>();
  private final TemporaryFile file;
  private final CRC32C checksum = new CRC32C();
  private @Nullable TemporaryFile partFile;
  private @Nullable OutputStream ownOutput;
  private int ownOffset;
  private Action afterPublication = () -> {};

  SnapshotOutput(
      DurableFiles directory,
      SnapshotInfo info,
      long replacedIndex,
      List<SnapshotPart> reusableParts)
      throws IOException {
    this.directory = directory;
    this.info = info;
    this.replacedIndex = replacedIndex;
    this.reusableParts = reusableParts;
    file = directory.createTemporaryFile(Target.SNAPSHOT);
  }

  public long getIndex() {
    return info.getPosition().getIndex();
  }

  /** Returns the index of the stored snapshot, which this one replaces. */
  public long getReplacedIndex() {
    return replacedIndex;
  }

  /** Returns the parts of the stored snapshot, or an empty list if they cannot be reused. */
  public List<SnapshotPart> getReusableParts() {
    return reusableParts;
  }

  /**
   * Starts the body with {@code content}, after the reusable parts if {@code reusesParts}.
   *
   * @return the parts of this snapshot
   */
  public List<SnapshotPart> writePart(boolean reusesParts, FileContent content) throws IOException {
    checkState(ownOutput == null && partFile == null, "a part must start the body");
    TemporaryFile newFile = directory.createTemporaryFile(Target.SNAPSHOT);
    partFile = newFile;
    var partChecksum = new CRC32C();
    try (OutputStream output = openBuffer(newFile, partChecksum)) {
      content.writeTo(output);
    }
    if (reusesParts) {
      parts.addAll(reusableParts);
    }
    long byteCount = newFile.getFile().getSize();
    if (byteCount == 0) {
      newFile.deleteIfUnpublished();
      partFile = null;
    } else {
      parts.add(
          SnapshotPart.newBuilder()
              .setId(directory.drawSalt())
              .setByteCount(byteCount)
              .setChecksum((int) partChecksum.getValue())
              .build());
    }
    return List.copyOf(parts);
  }

  /** Runs {@code action} once the snapshot is durable, and has replaced the previous one. */
  public void runAfterPublication(Action action) {
    afterPublication = action;
  }

  Action getAfterPublication() {
    return afterPublication;
  }

  /** Maps what {@link #writePart} has written. Call it after the publication. */
  public RandomAccessBytes mapNewPart() throws IOException {
    checkState(partFile != null, "the snapshot has no new part");
    return StoredSnapshot.mapPart(directory.getDisk(), parts.getLast());
  }

  @Override
  public void write(int value) throws IOException {
    startOwnFile().write(value);
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    startOwnFile().write(bytes, start, length);
  }

  StoredSnapshot finishBody() throws IOException {
    startOwnFile().flush();
    long ownBytes = file.getFile().getSize() - ownOffset;
    file.write(Ints.toByteArray((int) checksum.getValue()));
    return new StoredSnapshot(info, List.copyOf(parts), ownOffset, ownBytes);
  }

  /** The new part is durable before the file that names it. */
  void publishFiles(StoredSnapshot snapshot) throws IOException {
    if (partFile != null) {
      partFile.publishAs(StoredSnapshot.getPartName(parts.getLast()));
    }
    file.publishAs(snapshot.getName());
  }

  void deleteUnpublishedFiles() throws IOException {
    try {
      file.deleteIfUnpublished();
    } finally {
      if (partFile != null) {
        partFile.deleteIfUnpublished();
      }
    }
  }

  private OutputStream startOwnFile() throws IOException {
    if (ownOutput == null) {
      byte[] header = StoredSnapshot.encodeHeader(info, parts);
      file.write(header);
      ownOffset = header.length;
      ownOutput = openBuffer(file, checksum);
    }
    return ownOutput;
  }

  private static OutputStream openBuffer(TemporaryFile target, CRC32C targetChecksum) {
    return new BufferedOutputStream(
        new CheckedOutputStream(target, targetChecksum), StoredSnapshot.BUFFER_BYTES);
  }
}
