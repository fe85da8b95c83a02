package dev.tiller.server.log.storage;

import dev.tiller.core.state.RandomAccessBytes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one data directory, and its high-water mark. A write is durable only after {@link
 * File#sync}, and a change of names only after {@link #syncDirectory}. Thread-safe.
 */
public interface Disk {
  /** An open file. It stays readable after it is renamed or deleted. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Returns exactly {@code length} bytes in a heap buffer, or throws. */
    default ByteBuffer readBytes(long offset, int length) throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(length);
      fillBuffer(offset, buffer);
      return buffer.flip();
    }

    /** Reads exactly the remaining bytes of {@code buffer}, or throws. */
    void fillBuffer(long offset, ByteBuffer buffer) throws IOException;

    /** Maps a range within the file. It stays readable after the file is closed or deleted. */
    RandomAccessBytes mapBytes(long offset, long length) throws IOException;

    /** Consumes all of {@code bytes}. */
    void writeBytes(long offset, ByteBuffer bytes) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;
  }

  /** Returns the names of the files, sorted. */
  List<String> listFiles() throws IOException;

  File openFile(String name) throws IOException;

  /** Creates an empty file, or empties an existing one. */
  File createFile(String name) throws IOException;

  /** Atomically replaces {@code newName}. */
  void renameFile(String name, String newName) throws IOException;

  void deleteFile(String name) throws IOException;

  /** Keeps a durable copy of a damaged file for inspection, outside {@link #listFiles}. */
  void preserveFile(String name) throws IOException;

  /** Like {@link #preserveFile} and then {@link #deleteFile}. */
  default void discardFile(String name) throws IOException {
    preserveFile(name);
    deleteFile(name);
  }

  void syncDirectory() throws IOException;

  long getModifiedWallMillis(String name) throws IOException;

  /**
   * Returns memory that survives a crash of the process but not of the machine, and that does not
   * roll back with the files, or null if there is none. It is a direct buffer, which the caller
   * modifies in place.
   */
  @Nullable ByteBuffer openMark() throws IOException;

  /** Atomically creates or replaces that memory. */
  ByteBuffer createMark(byte[] content) throws IOException;

  void deleteMark() throws IOException;

  /** Returns a hash of the bootstrap token, which is lost or restored with the files, or 0. */
  long readTokenHash() throws IOException;

  /** Durably deletes the bootstrap token, if there is one. */
  void deleteToken() throws IOException;
}
