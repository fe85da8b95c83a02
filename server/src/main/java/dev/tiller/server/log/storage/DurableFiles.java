package dev.tiller.server.log.storage;

import dev.tiller.server.log.storage.DiskHook.Target;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;

/** Creates, replaces and deletes whole files, so that a crash leaves each complete or absent. */
final class DurableFiles {
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /**
   * A large file is synced at this interval. On ext4, a log write that needs a journal commit waits
   * for all ordered data, and any log write queues behind a large writeback.
   */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  /** Smaller writes share one call of the hook for each sync. */
  private static final int LARGE_WRITE_BYTES = 64 << 10;

  private final Disk disk;
  private final DiskHook hook;
  private final Random random;

  DurableFiles(Disk disk, DiskHook hook, Random random) {
    this.disk = disk;
    this.hook = hook;
    this.random = random;
  }

  Disk getDisk() {
    return disk;
  }

  long drawSalt() {
    return random.nextLong();
  }

  /** Returns the names that end in {@code suffix}, sorted. */
  List<String> listFiles(String suffix) throws IOException {
    return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  void beginWrite(Target target) throws IOException {
    hook.beforeWrite(target);
  }

  TemporaryFile createTemporaryFile(Target target) throws IOException {
    return new TemporaryFile(Long.toHexString(random.nextLong()) + TEMPORARY_SUFFIX, target);
  }

  void writeFile(String name, Target target, FileContent content) throws IOException {
    TemporaryFile file = createTemporaryFile(target);
    try {
      content.writeTo(file);
      file.publishAs(name);
    } finally {
      file.deleteIfUnpublished();
    }
  }

  void deleteFile(String name) throws IOException {
    disk.deleteFile(name);
    disk.syncDirectory();
  }

  void deleteTemporaryFiles() throws IOException {
    for (String name : listFiles(TEMPORARY_SUFFIX)) {
      disk.deleteFile(name);
    }
  }

  /** Syncs the files whose names end in {@code suffix}, which another program may have written. */
  void syncFiles(String suffix) throws IOException {
    for (String name : listFiles(suffix)) {
      try (Disk.File file = disk.openFile(name)) {
        syncOrMarkDirty(file);
      }
    }
  }

  /** After a failed sync Linux marks the pages clean, so the next attempt would not write them. */
  private static void syncOrMarkDirty(Disk.File file) throws IOException {
    try {
      file.sync();
    } catch (IOException e) {
      long sizeBytes = file.getSize();
      for (long offset = 0; offset < sizeBytes; offset += LARGE_WRITE_BYTES) {
        int length = (int) Math.min(LARGE_WRITE_BYTES, sizeBytes - offset);
        file.writeBytes(offset, file.readBytes(offset, length));
      }
      throw e;
    }
  }

  /** Removes a damaged file, and keeps a copy for inspection. */
  void discardFile(String name) throws IOException {
    disk.discardFile(name);
    disk.syncDirectory();
  }

  /** A file that is being written. Closing the stream has no effect. */
  final class TemporaryFile extends OutputStream {
    private final String name;
    private final Target target;
    private final Disk.File file;
    private long offset;
    private long syncedOffset;
    private boolean isFinished;

    private TemporaryFile(String name, Target target) throws IOException {
      this.name = name;
      this.target = target;
      file = disk.createFile(name);
    }

    Disk.File getFile() {
      return file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int length) throws IOException {
      if (offset == syncedOffset || length >= LARGE_WRITE_BYTES) {
        beginWrite(target);
      }
      file.writeBytes(offset, ByteBuffer.wrap(bytes, start, length));
      offset += length;
      if (offset - syncedOffset >= SYNC_INTERVAL_BYTES) {
        file.sync();
        syncedOffset = offset;
      }
    }

    /** Gives the file its name, atomically and durably. */
    void publishAs(String newName) throws IOException {
      file.sync();
      disk.renameFile(name, newName);
      isFinished = true;
      file.close();
      disk.syncDirectory();
    }

    void deleteIfUnpublished() throws IOException {
      if (!isFinished) {
        isFinished = true;
        file.close();
        disk.deleteFile(name);
      }
    }
  }
}
