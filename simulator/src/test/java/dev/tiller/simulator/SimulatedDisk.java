package dev.tiller.simulator;

import dev.tiller.core.state.RandomAccessBytes;
import dev.tiller.server.log.storage.Disk;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One data directory and its high-water mark, which can fail, fill up, lose power and roll back.
 */
final class SimulatedDisk {
  /** What a copy of the medium holds. */
  record Image(Map<String, SimulatedFile> files, long tokenHash) {
    static final Image EMPTY = new Image(Map.of(), 0);
  }

  /** While positive, no file can be created or grow. */
  int fullCount;

  /** The share of the syncs of files that fail. */
  int syncFailurePercent;

  /** The duration of each sync of the log's writer thread, of a file or of the directory. */
  long syncNanos;

  /** The file of each open mapping of the running process. */
  final List<SimulatedFile> mappedFiles = new ArrayList<>();

  long syncCount;
  long tokenHash;

  private final EventQueue events;
  private final Clock clock;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedChanges = new ArrayList<>();
  private ByteBuffer mark;
  private int markCreationCount;
  private Mount mount;
  private int remainingOperationCount;
  private Runnable interruption;

  SimulatedDisk(EventQueue events, Clock clock) {
    this.events = events;
    this.clock = clock;
  }

  /** Returns one process's access, which ends that of the previous process. */
  Disk mount() {
    mappedFiles.clear();
    mount = new Mount();
    return mount;
  }

  void unmount() {
    mount = null;
    interruption = null;
  }

  List<String> listFiles(String suffix) {
    return files.keySet().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  boolean isFailing() {
    return fullCount > 0 || syncFailurePercent > 0;
  }

  /** Each completed recovery creates the mark. */
  int getMarkCreationCount() {
    return markCreationCount;
  }

  /** Runs {@code action}, which must end the process, instead of its n-th next change. */
  void interruptOperation(int operationCount, Runnable action) {
    remainingOperationCount = operationCount;
    interruption = action;
  }

  /** Returns what a power loss would leave now. Changes of names persist in order. */
  Image takeImage() {
    Map<String, SimulatedFile> names = new TreeMap<>(durableFiles);
    unsyncedChanges.stream()
        .limit(events.random.nextInt(unsyncedChanges.size() + 1))
        .forEach(change -> change.accept(names));
    names.replaceAll((_, file) -> file.copyAfterPowerLoss(events.random));
    return new Image(names, tokenHash);
  }

  /** Replaces the files, and keeps the mark. */
  void restoreImage(Image image) {
    files.clear();
    files.putAll(image.files());
    files.replaceAll((_, file) -> file.copyAfterPowerLoss(events.random));
    tokenHash = image.tokenHash();
    persistNames();
  }

  /** Replaces each file with a copy whose name and content are unsynced, as scp leaves it. */
  void copyFilesWithoutSync() {
    files.replaceAll((_, file) -> file.copyWithoutSync());
    durableFiles.clear();
    unsyncedChanges.clear();
    files.forEach((name, file) -> unsyncedChanges.add(names -> names.put(name, file)));
  }

  void losePower() {
    restoreImage(takeImage());
    mark = null;
  }

  /** Flips one bit, or deletes one file. Returns whether it has changed a mapped file's bytes. */
  boolean corruptFile() {
    if (files.isEmpty()) {
      return false;
    }
    String name = events.drawElement(List.copyOf(files.keySet()));
    SimulatedFile file = files.get(name);
    events.traceLine(() -> "the file " + name + " is corrupted");
    if (file.getSize() == 0 || events.drawPercent(15)) {
      files.remove(name);
      durableFiles.remove(name);
      return false;
    }
    file.flipBit(events.random.nextInt(file.getSize()), events.random.nextInt(Byte.SIZE));
    return mappedFiles.contains(file);
  }

  void flipBit(String name, int offset) {
    files.get(name).flipBit(offset, 0);
  }

  private void persistNames() {
    durableFiles.clear();
    durableFiles.putAll(files);
    unsyncedChanges.clear();
  }

  private final class Mount implements Disk {
    @Override
    public List<String> listFiles() throws IOException {
      checkMounted();
      return List.copyOf(files.keySet());
    }

    @Override
    public File openFile(String name) throws IOException {
      return new OpenFile(getFile(name));
    }

    @Override
    public File createFile(String name) throws IOException {
      checkSpace();
      var file = new SimulatedFile(clock.readWallMillis());
      changeNames(names -> names.put(name, file));
      return new OpenFile(file);
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
      SimulatedFile file = getFile(name);
      changeNames(names -> {
        names.remove(name);
        names.put(newName, file);
      });
    }

    @Override
    public void deleteFile(String name) throws IOException {
      changeNames(names -> names.remove(name));
    }

    @Override
    public void preserveFile(String name) throws IOException {
      beginChange();
    }

    @Override
    public void syncDirectory() throws IOException {
      beginChange();
      syncCount++;
      persistNames();
    }

    @Override
    public long getModifiedWallMillis(String name) throws IOException {
      return getFile(name).createdWallMillis;
    }

    @Override
    public ByteBuffer openMark() throws IOException {
      checkMounted();
      return mark;
    }

    @Override
    public ByteBuffer createMark(byte[] content) throws IOException {
      beginChange();
      markCreationCount++;
      mark = ByteBuffer.allocateDirect(content.length).put(0, content);
      return mark;
    }

    @Override
    public void deleteMark() throws IOException {
      beginChange();
      mark = null;
    }

    @Override
    public long readTokenHash() {
      return tokenHash;
    }

    @Override
    public void deleteToken() throws IOException {
      beginChange();
      tokenHash = 0;
    }

    private SimulatedFile getFile(String name) throws IOException {
      checkMounted();
      if (!files.containsKey(name)) {
        throw new NoSuchFileException(name);
      }
      return files.get(name);
    }

    private void changeNames(Consumer<Map<String, SimulatedFile>> change) throws IOException {
      beginChange();
      change.accept(files);
      unsyncedChanges.add(change);
    }

    private void beginChange() throws IOException {
      checkMounted();
      if (interruption != null && --remainingOperationCount == 0) {
        interruption.run();
        checkMounted();
      }
    }

    private void checkMounted() throws IOException {
      if (!equals(mount)) {
        throw new IOException("the process has ended");
      }
    }

    private void checkSpace() throws IOException {
      if (fullCount > 0) {
        throw new IOException("No space left on device");
      }
    }

    private final class OpenFile implements File {
      private final SimulatedFile file;
      private boolean isClosed;

      OpenFile(SimulatedFile file) {
        this.file = file;
      }

      @Override
      public long getSize() throws IOException {
        checkOpen();
        return file.getSize();
      }

      @Override
      public void fillBuffer(long offset, ByteBuffer buffer) throws IOException {
        int length = buffer.remaining();
        if (offset + length > getSize()) {
          throw new EOFException("offset=%d length=%d".formatted(offset, length));
        }
        buffer.put(file.readBytes((int) offset, length));
      }

      /** Like a real mapping, it shows later corruption of the file. */
      @Override
      public RandomAccessBytes mapBytes(long start, long size) throws IOException {
        checkOpen();
        mappedFiles.add(file);
        return new RandomAccessBytes() {
          private boolean isUnmapped;

          @Override
          public long getSize() {
            return size;
          }

          @Override
          public void copyTo(long offset, byte[] target, int length) {
            if (isUnmapped || offset + length > size) {
              throw new Violation("offset=%d length=%d is not mapped", offset, length);
            }
            file.readBytes((int) (start + offset), length).get(target, 0, length);
          }

          @Override
          public void close() {
            isUnmapped = true;
            mappedFiles.remove(file);
          }
        };
      }

      @Override
      public void writeBytes(long offset, ByteBuffer bytes) throws IOException {
        if (offset + bytes.remaining() > getSize()) {
          checkSpace();
        }
        beginChange();
        file.writeBytes((int) offset, bytes);
      }

      @Override
      public void truncate(long size) throws IOException {
        checkOpen();
        beginChange();
        file.resize((int) Math.min(size, file.getSize()));
      }

      @Override
      public void sync() throws IOException {
        checkOpen();
        beginChange();
        syncCount++;
        if (events.drawPercent(syncFailurePercent)) {
          file.failSync();
          throw new IOException("Input/output error");
        }
        file.sync();
      }

      @Override
      public void close() {
        isClosed = true;
      }

      private void checkOpen() throws IOException {
        checkMounted();
        if (isClosed) {
          throw new ClosedChannelException();
        }
      }
    }
  }
}
