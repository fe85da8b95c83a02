package dev.tiller.server.http.writes;

import com.google.common.base.Splitter;
import dev.tiller.client.ApiHeaders;
import dev.tiller.client.json.InvalidFieldException;
import dev.tiller.server.http.messages.Parameter;
import dev.tiller.server.http.messages.ProblemException;
import io.vertx.core.MultiMap;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Dates writes by this process's monotonic clock. Every response has a reading of it, and a client
 * returns that with its timeout. No wall clock is involved. Thread-safe.
 */
public final class ServerClock {
  /** NTP can slew each of two clocks by 10%, and they drift by 2%. */
  private static final double MIN_RELATIVE_RATE = 0.8;

  private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(365);
  private static final Splitter READING_SPLITTER = Splitter.on(',').trimResults();

  /**
   * When a write's client stops waiting for it.
   *
   * @param transitMillis an upper bound of the time before the write reached this server, or 0
   * @param remainingNanos returns a lower bound of the time until the client's timeout
   */
  public record Deadline(long transitMillis, LongSupplier remainingNanos) {
    public static final Deadline NONE = new Deadline(0, () -> Long.MAX_VALUE);

    public boolean hasPassed() {
      return remainingNanos.getAsLong() <= 0;
    }

    public void requireNotPassed() {
      if (hasPassed()) {
        throw new ProblemException(503, "the request has outlasted its Tiller-Timeout-Ms");
      }
    }
  }

  /** Differs for each server and each start. */
  private final String readingPrefix =
      HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12) + ':';

  private final LongSupplier clock;
  private final long originNanos;

  public ServerClock(LongSupplier clock) {
    this.clock = clock;
    this.originNanos = clock.getAsLong();
  }

  /** Returns the value of a response's Tiller-Clock. */
  public String formatReading() {
    return readingPrefix + TimeUnit.NANOSECONDS.toMillis(readNanos());
  }

  /** Throws if the write has a timeout that has passed, or no reading to count it from. */
  public Deadline parseDeadline(MultiMap headers) {
    String timeout = headers.get(ApiHeaders.TIMEOUT);
    if (timeout == null) {
      return Deadline.NONE;
    }
    long timeoutMillis = Parameter.parseLong("Tiller-Timeout-Ms", timeout);
    if (timeoutMillis < 0) {
      throw new InvalidFieldException(
          "Tiller-Timeout-Ms", "must not be negative, found " + timeout);
    }
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(readNanos());
    // A client whose clock is faster than MIN_RELATIVE_RATE allows can extrapolate into the future.
    long sentMillis = Math.clamp(parseOwnReading(headers), 0, nowMillis);
    long deadlineNanos =
        TimeUnit.MILLISECONDS.toNanos(
            sentMillis + (long) (Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS) * MIN_RELATIVE_RATE));
    var deadline = new Deadline(nowMillis - sentMillis, () -> deadlineNanos - readNanos());
    deadline.requireNotPassed();
    return deadline;
  }

  private long parseOwnReading(MultiMap headers) {
    for (String reading :
        READING_SPLITTER.split(String.join(",", headers.getAll(ApiHeaders.CLOCK)))) {
      if (reading.startsWith(readingPrefix)) {
        return Parameter.parseLong("Tiller-Clock", reading.substring(readingPrefix.length()));
      }
    }
    throw new ProblemException(
        428,
        "Tiller-Timeout-Ms needs a reading of this server's clock; repeat the request with this"
            + " response's Tiller-Clock");
  }

  private long readNanos() {
    return clock.getAsLong() - originNanos;
  }
}
