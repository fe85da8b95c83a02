package dev.tiller.server.replica;

import com.google.common.hash.Hashing;
import dev.tiller.core.model.Attestation;
import dev.tiller.core.model.Leases;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When this server had applied which sequence, by its own monotonic clock. Every age that it gives
 * is a lower bound, also after {@link #encode} and {@link #decode}, which leave out the time
 * between. Thread-safe.
 */
public final class ApplyTimeline {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int SAMPLE_BYTES = 2 * Long.BYTES;

  private static final long RETENTION_NANOS =
      2 * Leases.getExpiryMillis(Leases.MAX_LEASE_MILLIS) * 1_000_000;

  /** Old samples are dropped as long as no age falls short by more than one part in this many. */
  private static final int RESOLUTION = 256;

  private static final int SAMPLES_PER_COMPACTION = 256;

  // Keys count from originNanos, so that they are ordered even if the clock's values wrap.
  private final TreeMap<Long, Long> sequencesByTime = new TreeMap<>();
  private final long originNanos;
  private int addedCount;

  public ApplyTimeline(long originNanos) {
    this.originNanos = originNanos;
  }

  /** Returns an empty timeline if {@code bytes} is empty, damaged or of another format. */
  static ApplyTimeline decode(byte[] bytes, long nowNanos) {
    var timeline = new ApplyTimeline(nowNanos);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length >= HEADER_BYTES
        && buffer.getInt() == computeChecksum(bytes)
        && buffer.getInt() == FORMAT_VERSION) {
      while (buffer.remaining() >= SAMPLE_BYTES) {
        timeline.sequencesByTime.put(-buffer.getLong(), buffer.getLong());
      }
    }
    return timeline;
  }

  synchronized byte[] encode(long nowNanos) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + sequencesByTime.size() * SAMPLE_BYTES);
    buffer.putInt(0).putInt(FORMAT_VERSION);
    sequencesByTime.forEach(
        (time, sequence) -> buffer.putLong(nowNanos - originNanos - time).putLong(sequence));
    return buffer.putInt(0, computeChecksum(buffer.array())).array();
  }

  private static int computeChecksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes, Integer.BYTES, bytes.length - Integer.BYTES).asInt();
  }

  /** Records that {@code sequence} had applied by {@code nowNanos}. */
  public synchronized void recordSequence(long sequence, long nowNanos) {
    Map.Entry<Long, Long> last = sequencesByTime.lastEntry();
    if (last == null || last.getValue() < sequence) {
      sequencesByTime.put(nowNanos - originNanos, sequence);
      if (++addedCount % SAMPLES_PER_COMPACTION == 0) {
        dropOldSamples(nowNanos - originNanos);
      }
    }
  }

  private void dropOldSamples(long now) {
    List<Long> times = new ArrayList<>(sequencesByTime.keySet());
    long keptTime = times.getFirst();
    for (int index = 1; index < times.size() - 1; index++) {
      long nextTime = times.get(index + 1);
      if (nextTime - keptTime <= (now - nextTime) / RESOLUTION) {
        sequencesByTime.remove(times.get(index));
      } else {
        keptTime = times.get(index);
      }
    }
    Long oldestNeeded = sequencesByTime.floorKey(now - RETENTION_NANOS);
    if (oldestNeeded != null) {
      sequencesByTime.headMap(oldestNeeded).clear();
    }
  }

  /** Returns, for each sampled sequence, how many milliseconds ago it had applied. */
  public synchronized NavigableMap<Long, Long> getAgesBySequence(long nowNanos) {
    TreeMap<Long, Long> ages = new TreeMap<>();
    sequencesByTime.forEach(
        (time, sequence) -> ages.put(sequence, (nowNanos - originNanos - time) / 1_000_000));
    return ages;
  }

  /** Attests the highest sequence that had applied {@code elapsedMillis} ago, if there is one. */
  public synchronized @Nullable Attestation createAttestation(
      int serverId, long elapsedMillis, long nowNanos) {
    Map.Entry<Long, Long> sample =
        sequencesByTime.floorEntry(nowNanos - originNanos - elapsedMillis * 1_000_000);
    return sample == null
        ? null
        : Attestation.newBuilder()
            .setServerId(serverId)
            .setSequence(sample.getValue())
            .setElapsedMs(elapsedMillis)
            .build();
  }

  /**
   * Forgets all samples if one is above {@code currentSequence}. They are then of a history that
   * has gone back, and would make new renewals and commands seem old.
   */
  synchronized void clearIfAhead(long currentSequence) {
    if (!sequencesByTime.isEmpty() && sequencesByTime.lastEntry().getValue() > currentSequence) {
      clear();
    }
  }

  synchronized void clear() {
    sequencesByTime.clear();
  }
}
