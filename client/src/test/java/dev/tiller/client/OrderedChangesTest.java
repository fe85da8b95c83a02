package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The real dispatcher against a model of the cluster's rule for predecessors, on a manual clock.
 */
class OrderedChangesTest {
  private static final int TIMEOUT_MILLIS = 4000;
  private static final int ONE_WAY_MILLIS = 2;
  private static final int PREDECESSOR_TIMEOUT_MILLIS = 500;

  private record Action(long dueMillis, int number, Runnable task) {}

  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::dueMillis).thenComparingInt(Action::number));
  private final List<FakeServer> servers =
      IntStream.range(0, 3).mapToObj(_ -> new FakeServer()).toList();
  private final Map<String, Integer> statusesByKey = new HashMap<>();
  private final List<Integer> appliedCounts = new ArrayList<>();
  private final List<CompletableFuture<HttpReply>> results = new ArrayList<>();
  private final Random random = new Random(1);
  private long nowMillis;
  private int actionCount;
  private long maxLatencyMillis;
  private int invalidCount = -1;
  private int lostCount = -1;
  private int faultPercent;
  private final Dispatcher dispatcher =
      new Dispatcher(
          servers.stream().map(server -> new ServerRoute("server", server)).toList(),
          Duration.ofMillis(TIMEOUT_MILLIS),
          Duration.ofMillis(15),
          () -> nowMillis * 1_000_000,
          new Random(1));

  private final class FakeServer implements Transport {
    long pausedUntilMillis;

    @Override
    public void sendRequest(ApiRequest<?> request, String key, Listener listener) {
      long delayMillis = Math.max(ONE_WAY_MILLIS, pausedUntilMillis - nowMillis);
      if (key == null) {
        schedule(delayMillis, () -> sendReply(200, listener));
      } else if (getCount(request) == invalidCount) {
        schedule(delayMillis, () -> sendReply(400, listener));
      } else if (getCount(request) == lostCount) {
        schedule(delayMillis, () -> sendReply(504, listener));
      } else if (random.nextInt(100) >= faultPercent) {
        schedule(delayMillis, () -> decideRequest(request, key, listener, 0));
      } else {
        injectFault(request, key, listener);
      }
    }

    @Override
    public void closeConnection() {}
  }

  @Test
  void eachChangeOfABusyJobTakesOneRoundTrip() {
    submitChanges(1000);
    runFor(10);

    assertThat(appliedCounts).hasSize(1000).isSorted();
    assertThat(maxLatencyMillis).isEqualTo(2 * ONE_WAY_MILLIS);
  }

  @Test
  void changesBehindAPausedServerMoveTogether() {
    submitChanges(100);
    for (FakeServer server : servers) {
      server.pausedUntilMillis = nowMillis + 300;
      submitChanges(1000);
    }
    runFor(400);

    assertThat(appliedCounts).hasSize(3100).isSorted();
    assertThat(maxLatencyMillis).isLessThan(50);
  }

  @Test
  void invalidChangeFailsOnlyItself() {
    invalidCount = 1;
    submitChanges(4);
    runFor(2 * PREDECESSOR_TIMEOUT_MILLIS);

    assertThat(appliedCounts).containsExactly(0, 2, 3);
  }

  @Test
  void successorsOfAnUnknownOutcomeAreRefused() {
    lostCount = 1;
    submitChanges(2);
    runFor(TIMEOUT_MILLIS / 2);
    submitChanges(2);
    runFor(TIMEOUT_MILLIS);

    assertThat(appliedCounts).containsExactly(0);
    assertThat(getFailure(1).isOutcomeUnknown()).isTrue();
    assertThat(List.of(getFailure(2), getFailure(3)))
        .noneMatch(TillerException::isOutcomeUnknown)
        .allSatisfy(failure -> assertThat(failure).hasMessageContaining("an earlier change"));
  }

  @Test
  void changeWithTheCallersKeyWaitsAndKeepsThatKey() {
    submitChanges(1);
    dispatcher.start(
        Api.scaleJob("job", 1).withIdempotencyKey("own"), "own", new CompletableFuture<>());
    runFor(20);

    assertThat(appliedCounts).containsExactly(0, 1);
    assertThat(statusesByKey).containsOnlyKeys("key-0", "own");
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void orderAndOutcomesHoldUnderRandomFaults(int seed) {
    random.setSeed(seed);
    faultPercent = 1 + seed * 2;
    invalidCount = random.nextInt(200);
    for (int burst = 0; burst < 30; burst++) {
      submitChanges(random.nextInt(20));
      runFor(random.nextInt(100));
    }
    runFor(2 * TIMEOUT_MILLIS);

    assertThat(appliedCounts).isNotEmpty().isSorted().doesNotHaveDuplicates();
    assertThat(dispatcher.getActiveCallCount()).isZero();
    for (int count = 0; count < results.size(); count++) {
      boolean succeeded = !results.get(count).isCompletedExceptionally();
      if (succeeded || !getFailure(count).isOutcomeUnknown()) {
        assertThat(appliedCounts.contains(count)).as("count=%d", count).isEqualTo(succeeded);
      }
    }
  }

  private void injectFault(ApiRequest<?> request, String key, Transport.Listener listener) {
    long delayMillis = random.nextInt(1500);
    switch (random.nextInt(4)) {
      case 0 -> schedule(ONE_WAY_MILLIS, () -> sendReply(429, listener));
      case 1 -> schedule(ONE_WAY_MILLIS, () -> sendReply(503, listener));
      case 2 -> schedule(delayMillis, () -> decideRequest(request, key, listener, 0));
      default -> {
        schedule(ONE_WAY_MILLIS, () -> listener.onFailure(new IOException("closed"), true));
        schedule(delayMillis, () -> decideRequest(request, key, null, 0));
      }
    }
  }

  private void decideRequest(
      ApiRequest<?> request, String key, Transport.Listener listener, int waitedMillis) {
    String predecessor = request.getPredecessorKey();
    if (!statusesByKey.containsKey(key)) {
      if (predecessor != null
          && !statusesByKey.containsKey(predecessor)
          && waitedMillis < PREDECESSOR_TIMEOUT_MILLIS) {
        schedule(1, () -> decideRequest(request, key, listener, waitedMillis + 1));
        return;
      }
      boolean ordered = predecessor == null || statusesByKey.getOrDefault(predecessor, 424) != 424;
      statusesByKey.put(key, ordered ? 200 : 424);
      if (ordered) {
        appliedCounts.add(getCount(request));
      }
    }
    if (listener != null) {
      sendReply(statusesByKey.get(key), listener);
    }
  }

  private void sendReply(int status, Transport.Listener listener) {
    String body =
        "{\"status\":%d,\"detail\":\"detail\",\"outcome\":\"%s\"}"
            .formatted(status, status == 504 ? "unknown" : "refused");
    schedule(
        ONE_WAY_MILLIS,
        () ->
            listener.onReply(
                new HttpReply(status, new DefaultHttp2Headers(), body.getBytes(UTF_8))));
  }

  /** Scales one job once a millisecond. Each change's count is its index. */
  private void submitChanges(int changeCount) {
    for (int index = 0; index < changeCount; index++) {
      long startMillis = nowMillis;
      var result = new CompletableFuture<HttpReply>();
      var _ =
          result.thenRun(
              () -> maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - startMillis));
      dispatcher.start(Api.scaleJob("job", results.size()), "key-" + results.size(), result);
      results.add(result);
      runFor(1);
    }
  }

  private void runFor(int millis) {
    for (int step = 0; step < millis; step++) {
      nowMillis++;
      while (!actions.isEmpty() && actions.element().dueMillis() <= nowMillis) {
        actions.remove().task().run();
      }
      if (nowMillis % 4 == 0) {
        dispatcher.handleTimers();
      }
    }
  }

  private void schedule(long delayMillis, Runnable task) {
    actions.add(new Action(nowMillis + delayMillis, actionCount++, task));
  }

  private TillerException getFailure(int count) {
    return (TillerException) results.get(count).exceptionNow();
  }

  private static int getCount(ApiRequest<?> request) {
    return Integer.parseInt(new String(request.body, UTF_8).replaceAll("\\D", ""));
  }
}
