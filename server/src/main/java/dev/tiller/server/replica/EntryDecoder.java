package dev.tiller.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tiller.core.model.Entry;
import dev.tiller.core.state.apply.EntrySummary;
import dev.tiller.core.state.apply.PartitionedEntry;
import dev.tiller.core.state.collections.ListMapper;
import dev.tiller.server.log.driver.CommittedEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a backlog of committed entries ahead of the replica's thread. That thread never waits for
 * a result: it decodes any entry that is not ready itself. See journal/restart-phases.md.
 */
final class EntryDecoder {
  record DecodedEntry(long index, PartitionedEntry partitioned, EntrySummary summary) {
    Entry entry() {
      return partitioned.getEntry();
    }
  }

  /** The approximate speed of decoding. */
  private static final int BYTES_PER_MICROSECOND = 160;

  private final Executor executor;
  private final Queue<DecodedEntry> decodedEntries = new ConcurrentLinkedQueue<>();
  private volatile long takenIndex;

  /** {@code executor} must run its tasks in order. */
  EntryDecoder(Executor executor) {
    this.executor = executor;
  }

  /** Call it from one thread, with increasing values of {@code index}. */
  void submitEntry(long index, ByteString bytes) {
    executor.execute(() -> {
      DecodedEntry decoded = index <= takenIndex ? null : decodeEntry(index, bytes);
      if (decoded != null) {
        decodedEntries.add(decoded);
      }
    });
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

  /** Decodes the entries that are not ready with {@code mapper}. An undecodable one is null. */
  List<@Nullable DecodedEntry> takeEntries(List<CommittedEntry> entries, ListMapper mapper) {
    List<@Nullable DecodedEntry> decoded = new ArrayList<>(entries.size());
    List<Integer> missingPositions = new ArrayList<>();
    for (CommittedEntry entry : entries) {
      decoded.add(takeEntry(entry.index()));
      if (decoded.getLast() == null) {
        missingPositions.add(decoded.size() - 1);
      }
    }
    int missingBytes =
        missingPositions.stream().mapToInt(position -> entries.get(position).bytes().length).sum();
    mapper
        .sizeForWork(missingBytes / BYTES_PER_MICROSECOND)
        .forEach(
            missingPositions,
            position -> {
              CommittedEntry entry = entries.get(position);
              ByteString bytes = UnsafeByteOperations.unsafeWrap(entry.bytes());
              decoded.set(position, decodeEntry(entry.index(), bytes));
            });
    return decoded;
  }

  private static @Nullable DecodedEntry decodeEntry(long index, ByteString bytes) {
    try {
      Entry entry = Entry.parseFrom(bytes);
      return new DecodedEntry(
          index, new PartitionedEntry(entry), EntrySummary.summarizeEntry(entry));
    } catch (InvalidProtocolBufferException _) {
      // The replica decodes the entry again, and rejects it.
      return null;
    }
  }
}
