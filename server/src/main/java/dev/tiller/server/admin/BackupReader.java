package dev.tiller.server.admin;

import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.core.state.snapshot.ChunkFile;
import dev.tiller.core.state.snapshot.Snapshot;
import dev.tiller.core.state.snapshot.SnapshotReader;
import dev.tiller.core.state.snapshot.SnapshotVerifier;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An open backup file, which may be larger than the heap. */
public final class BackupReader implements RandomAccessBytes, AutoCloseable {
  private final Path path;
  private final RandomAccessFile file;
  private final long size;

  public BackupReader(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new IOException("the backup file %s does not exist".formatted(path));
    }
    this.path = path;
    size = Files.size(path);
    file = new RandomAccessFile(path.toFile(), "r");
  }

  /** Throws if the file is truncated, fails a checksum or is not a backup. */
  public void verifyBackup() throws IOException {
    SnapshotVerifier.verifySnapshot(this);
  }

  /** The state reads its jobs' contents from the file, until this reader is closed. */
  Snapshot readSnapshot() throws IOException {
    try {
      var reader = new SnapshotReader(ListMapper.SEQUENTIAL);
      reader.addFile(new ChunkFile(this));
      return reader.finishSnapshot();
    } catch (IOException | UncheckedIOException e) {
      throw new IOException("cannot read the backup %s: %s".formatted(path, e.getMessage()), e);
    }
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public synchronized void copyTo(long offset, byte[] target, int length) {
    try {
      file.seek(offset);
      file.readFully(target, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
