package dev.tiller.client;

import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/**
 * Lower bounds of the monotonic clocks of the servers behind one address, which can be that of a
 * load balancer. A write carries them, so that its server can tell how long it was in transit.
 */
final class ServerClocks {
  /** The status of a write that has no reading of its server's clock. */
  static final int MISSING_READING_STATUS = 428;

  static final int MAX_CLOCK_COUNT = 16;

  /** The bound from an older reading is usually more than 1 s too low. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** NTP can slew each of two clocks by 10%, and they drift by 2%. */
  private static final double MIN_RELATIVE_RATE = 0.8;

  private record Reading(long serverMillis, long receivedNanos) {
    long getLowerBoundMillis(long nowNanos) {
      return serverMillis
          + TimeUnit.NANOSECONDS.toMillis((long) ((nowNanos - receivedNanos) * MIN_RELATIVE_RATE));
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - receivedNanos > MAX_AGE_NANOS;
    }
  }

  private final Map<String, Reading> readingsByClockId = new HashMap<>();

  /** {@code header} is a response's Tiller-Clock, which an error page of a proxy lacks. */
  void recordReading(@Nullable CharSequence header, long nowNanos) {
    String text = header == null ? "" : header.toString();
    int separatorIndex = text.indexOf(':');
    long serverMillis = NumberUtils.toLong(text.substring(separatorIndex + 1), -1);
    if (separatorIndex <= 0 || serverMillis < 0) {
      return;
    }
    removeExpiredReadings(nowNanos);
    String clockId = text.substring(0, separatorIndex);
    Reading previous = readingsByClockId.get(clockId);
    // A delayed response gives a lower bound than an earlier, prompt one.
    if (previous == null
        ? readingsByClockId.size() < MAX_CLOCK_COUNT
        : previous.getLowerBoundMillis(nowNanos) <= serverMillis) {
      readingsByClockId.put(clockId, new Reading(serverMillis, nowNanos));
    }
  }

  /**
   * Returns the value of Tiller-Clock for a request that is sent now. It is empty if none. A
   * reading older than {@code timeoutMillis} is omitted, because its low bound could use up that
   * timeout.
   */
  String formatReadings(long nowNanos, long timeoutMillis) {
    long maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    removeExpiredReadings(nowNanos);
    var header = new StringJoiner(",");
    readingsByClockId.forEach((clockId, reading) -> {
      if (nowNanos - reading.receivedNanos() <= maxAgeNanos) {
        header.add(clockId + ':' + reading.getLowerBoundMillis(nowNanos));
      }
    });
    return header.toString();
  }

  /**
   * Returns whether a server other than the one that sent {@code replyHeader} would accept a write
   * with {@code sentHeader}. Each is a Tiller-Clock.
   */
  static boolean includesOtherServer(
      @Nullable CharSequence sentHeader, @Nullable CharSequence replyHeader) {
    return sentHeader != null
        && (replyHeader == null
            || Stream.of(sentHeader.toString().split(",", -1))
                .anyMatch(reading -> !parseClockId(reading).equals(parseClockId(replyHeader))));
  }

  private static String parseClockId(CharSequence reading) {
    return StringUtils.substringBefore(reading.toString(), ':');
  }

  private void removeExpiredReadings(long nowNanos) {
    readingsByClockId.values().removeIf(reading -> reading.isExpired(nowNanos));
  }
}
