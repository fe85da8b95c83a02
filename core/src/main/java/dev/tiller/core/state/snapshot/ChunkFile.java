package dev.tiller.core.state.snapshot;

import dev.tiller.core.state.ChunkData;
import dev.tiller.core.state.RandomAccessBytes;
import java.util.ArrayList;
import java.util.List;

/** A mapped file of a snapshot, and every chunk that has been in it. */
public final class ChunkFile {
  private final RandomAccessBytes bytes;
  private final ArrayList<ChunkData> chunks = new ArrayList<>();

  public ChunkFile(RandomAccessBytes bytes) {
    this.bytes = bytes;
  }

  RandomAccessBytes getBytes() {
    return bytes;
  }

  synchronized void addChunks(List<ChunkData> added) {
    chunks.addAll(added);
  }

  /** An old state may still be read, so the chunks that no later file has move to the heap. */
  public synchronized void close() {
    chunks.forEach(chunk -> chunk.detachFrom(bytes));
    chunks.clear();
    bytes.close();
  }
}
