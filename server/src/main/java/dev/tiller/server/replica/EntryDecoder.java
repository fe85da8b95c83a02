package dev.tiller.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tiller.core.model.Entry;
import dev.tiller.core.state.apply.EntrySummary;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a backlog of committed entries ahead of the replica's thread. That thread never waits for
 * a result: it decodes any entry that is not ready itself. See journal/restart-phases.md.
 */
final class EntryDecoder {
  record DecodedEntry(long index, Entry entry, EntrySummary summary) {}

  private final Executor executor;
  private final Queue<DecodedEntry> decodedEntries = new ConcurrentLinkedQueue<>();
  private volatile long takenIndex;

  /** {@code executor} must run its tasks in order. */
  EntryDecoder(Executor executor) {
    this.executor = executor;
  }

  /** Call it from one thread, with increasing values of {@code index}. */
  void submitEntry(long index, ByteString bytes) {
    executor.execute(() -> decodeEntry(index, bytes));
  }

  /** Returns null unless the entry at {@code index} is ready. Discards all earlier entries. */
  @Nullable DecodedEntry takeEntry(long index) {
    takenIndex = index;
    while (!decodedEntries.isEmpty() && decodedEntries.element().index() <= index) {
      DecodedEntry decoded = decodedEntries.remove();
      if (decoded.index() == index) {
        return decoded;
      }
    }
    return null;
  }

  private void decodeEntry(long index, ByteString bytes) {
    if (index <= takenIndex) {
      return;
    }
    Entry entry;
    try {
      entry = Entry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      // The replica decodes the entry again, and rejects it.
      return;
    }
    // Each record memoizes its size, which the digest needs.
    var _ = entry.getSerializedSize();
    decodedEntries.add(new DecodedEntry(index, entry, EntrySummary.summarizeEntry(entry)));
  }
}
