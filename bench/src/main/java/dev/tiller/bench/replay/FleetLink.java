package dev.tiller.bench.replay;

import com.google.common.net.HostAndPort;
import dev.tiller.bench.control.ControlClient;
import dev.tiller.bench.control.ControlClient.Exchange;
import dev.tiller.bench.control.wire.ControlRequest;
import dev.tiller.bench.control.wire.FetchEvents;
import dev.tiller.bench.control.wire.ReadClock;
import dev.tiller.bench.control.wire.TaskEvent;
import dev.tiller.bench.control.wire.TaskEvents;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The replayer's view of one fleet process. */
final class FleetLink {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
  private static final int MIN_PING_COUNT = 4;
  private static final int MAX_PING_COUNT = 32;

  /** Pings of many fleets at once would queue behind each other, and widen the error bound. */
  private static final Semaphore pingPermits = new Semaphore(16, true);

  private final ControlClient control;
  private final HostAndPort address;

  /** Null if the process shares this host's clock. */
  private final @Nullable RemoteClock clock;

  private final List<Exchange> firstPings = new ArrayList<>();
  private long nextBatchNumber;

  /** 0 before the first sample, which therefore takes the most pings. */
  private long minRoundTripNanos;

  FleetLink(ControlClient control, HostAndPort address, boolean remote) {
    this.control = control;
    this.address = address;
    this.clock = remote ? new RemoteClock() : null;
  }

  void sendRequest(ControlRequest.Builder request, Duration timeout) throws IOException {
    control.sendRequest(address, request, timeout);
  }

  /** Passes each new event, with its time on this host's clock, to {@code consumer}. */
  synchronized void fetchEvents(ObjLongConsumer<TaskEvent> consumer) throws IOException {
    TaskEvents batch;
    do {
      var request =
          ControlRequest.newBuilder()
              .setFetchEvents(FetchEvents.newBuilder().setBatchNumber(nextBatchNumber));
      batch = control.sendRequest(address, request, FETCH_TIMEOUT).response().getEvents();
      sampleClock();
      nextBatchNumber++;
      for (TaskEvent event : batch.getEventsList()) {
        long nanos = event.getClockNanos();
        consumer.accept(event, clock == null ? nanos : clock.convertToLocal(nanos));
      }
    } while (batch.getTruncated());
  }

  /** Takes the fastest of several pings, and sends more while they are unusually slow. */
  synchronized void sampleClock() throws IOException {
    if (clock == null) {
      return;
    }
    pingPermits.acquireUninterruptibly();
    try {
      addFastestSample(clock);
    } finally {
      pingPermits.release();
    }
  }

  private void addFastestSample(RemoteClock clock) throws IOException {
    Exchange fastest = sendPing();
    firstPings.add(fastest);
    for (int count = 1; count < MAX_PING_COUNT; count++) {
      if (count >= MIN_PING_COUNT && computeRoundTrip(fastest) <= 2 * minRoundTripNanos) {
        break;
      }
      Exchange exchange = sendPing();
      fastest = computeRoundTrip(exchange) < computeRoundTrip(fastest) ? exchange : fastest;
    }
    if (minRoundTripNanos == 0 || computeRoundTrip(fastest) < minRoundTripNanos) {
      minRoundTripNanos = computeRoundTrip(fastest);
    }
    clock.addSample(
        fastest.sentNanos(), fastest.response().getClockNanos(), fastest.receivedNanos());
  }

  /** Returns the round trip of each sample's first ping that was sent at a selected time. */
  synchronized List<Long> listRoundTripNanos(LongPredicate selectsNanos) {
    return firstPings.stream()
        .filter(ping -> selectsNanos.test(ping.sentNanos()))
        .map(FleetLink::computeRoundTrip)
        .toList();
  }

  synchronized long getClockErrorNanos() {
    return clock == null ? 0 : clock.getMaxErrorNanos();
  }

  private Exchange sendPing() throws IOException {
    return control.sendRequest(
        address,
        ControlRequest.newBuilder().setReadClock(ReadClock.getDefaultInstance()),
        FETCH_TIMEOUT);
  }

  private static long computeRoundTrip(Exchange exchange) {
    return exchange.receivedNanos() - exchange.sentNanos();
  }
}
