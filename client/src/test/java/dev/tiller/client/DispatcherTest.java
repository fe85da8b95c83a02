package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the retry and hedging policy against simulated servers, on a manual clock. */
class DispatcherTest {
  private static final int TIMEOUT_MILLIS = 5000;

  private final List<FakeServer> servers =
      IntStream.range(0, 5).mapToObj(_ -> new FakeServer()).toList();
  private final List<Result> results = new ArrayList<>();
  private long nowMillis;
  private final Dispatcher dispatcher =
      new Dispatcher(
          servers.stream().map(server -> new ServerRoute("server", server)).toList(),
          Duration.ofMillis(TIMEOUT_MILLIS),
          Duration.ofMillis(15),
          () -> nowMillis * 1_000_000,
          new Random(1));

  private int writeCount;

  private record Result(long latencyMillis, TillerException failure) {}

  private record Pending(long sentMillis, Transport.Listener listener) {}

  private final class FakeServer implements Transport {
    final List<Pending> pending = new ArrayList<>();
    final List<String> receivedKeys = new ArrayList<>();
    long latencyMillis = 3;
    int status = 200;
    boolean paused;
    boolean refusesConnections;
    boolean dropsConnections;

    @Override
    public void sendRequest(ApiRequest<?> request, String idempotencyKey, Listener listener) {
      boolean probe = request.target.equals("/health/ready");
      pending.add(new Pending(nowMillis, listener));
      if (!probe) {
        receivedKeys.add(idempotencyKey);
      }
    }

    @Override
    public void closeConnection() {}

    void sendReply() {
      while (!paused
          && !pending.isEmpty()
          && nowMillis - pending.getFirst().sentMillis() >= latencyMillis) {
        Transport.Listener listener = pending.removeFirst().listener();
        if (refusesConnections || dropsConnections) {
          listener.onFailure(new IOException("connection failed"), dropsConnections);
        } else {
          String body =
              "{\"status\":%d,\"detail\":\"detail\",\"outcome\":\"%s\"}"
                  .formatted(status, status == 504 ? "unknown" : "refused");
          listener.onReply(new HttpReply(status, new DefaultHttp2Headers(), body.getBytes(UTF_8)));
        }
      }
    }
  }

  @Test
  void healthyServersShareTheLoadWithoutHedges() {
    runLoad(1000, 2);

    assertThat(servers).allSatisfy(server -> assertThat(server.receivedKeys).hasSize(400));
    assertThat(dispatcher.getStatistics().hedgeCount()).isZero();
  }

  @Test
  void pausedServerDelaysFewRequestsBrieflyAndIsUsedAgainAfterItResumes() {
    runLoad(500, 2);
    servers.getFirst().paused = true;
    runLoad(5000, 2);
    assertThat(getMaxLatencyMillis()).isLessThan(30);
    assertThat(dispatcher.getStatistics().hedgeCount()).isBetween(1L, 15L);

    servers.getFirst().paused = false;
    servers.getFirst().receivedKeys.clear();
    runLoad(1000, 2);
    assertThat(servers.getFirst().receivedKeys).hasSizeGreaterThan(350);
    assertThat(results).allSatisfy(result -> assertThat(result.failure()).isNull());
  }

  @Test
  void singleRequestIsHedgedWithTheSameKey() {
    servers.forEach(server -> server.paused = true);
    startWrite();
    servers.forEach(server -> server.paused = !server.receivedKeys.isEmpty());
    runLoad(200, 0);

    assertThat(getMaxLatencyMillis()).isLessThan(100);
    assertThat(servers.stream().flatMap(server -> server.receivedKeys.stream()))
        .containsExactly("key-0", "key-0");
  }

  @Test
  void secondWithoutLeaderCausesFewHedges() {
    runLoad(500, 2);
    servers.forEach(server -> server.paused = true);
    runLoad(1000, 2);
    servers.forEach(server -> server.paused = false);
    runLoad(500, 2);

    assertThat(dispatcher.getStatistics().hedgeCount()).isLessThanOrEqualTo(20);
    assertThat(getMaxLatencyMillis()).isLessThan(1010);
  }

  @Test
  void requestsOnPausedLeaderMoveOnceTheOthersServeAgain() {
    runLoad(500, 2);
    servers.forEach(server -> server.paused = true);
    runLoad(500, 2);
    servers.subList(1, 5).forEach(server -> server.paused = false);
    runLoad(500, 2);
    runLoad(50, 0);

    assertThat(results).hasSize(3000);
    assertThat(getMaxLatencyMillis()).isLessThan(520);
  }

  @Test
  void uniformlySlowClusterIsNotHedgedBeyondTheTokens() {
    servers.forEach(server -> server.latencyMillis = 300);
    runLoad(3000, 2);

    assertThat(dispatcher.getStatistics().hedgeCount()).isLessThanOrEqualTo(40);
  }

  @Test
  void pausedServerIsAlsoDetectedInASlowCluster() {
    servers.forEach(server -> server.latencyMillis = 300);
    runLoad(1000, 2);
    servers.getFirst().paused = true;
    runLoad(3000, 2);
    runLoad(1000, 0);

    assertThat(results).hasSize(8000);
    assertThat(getMaxLatencyMillis()).isLessThan(1000);
  }

  @Test
  void serversThatResumeSlightlyApartCauseFewHedges() {
    servers.forEach(server -> server.paused = true);
    runLoad(1000, 2);
    for (FakeServer server : servers) {
      server.paused = false;
      runLoad(1, 2);
    }
    runLoad(500, 2);

    assertThat(dispatcher.getStatistics().hedgeCount()).isLessThanOrEqualTo(20);
  }

  @Test
  void unavailableServerIsRetriedElsewhereAtOnce() {
    servers.get(0).status = 503;
    servers.get(1).refusesConnections = true;
    runLoad(1000, 2);

    assertThat(results).allSatisfy(result -> assertThat(result.failure()).isNull());
    assertThat(getMaxLatencyMillis()).isLessThanOrEqualTo(9);
    assertThat(dispatcher.getStatistics().retryCount()).isLessThan(10);
  }

  @Test
  void overloadBacksOffAndEndsAsRefused() {
    servers.forEach(server -> server.status = 429);

    TillerException failure = runFailingWrite();

    assertThat(failure.getStatus()).isEqualTo(429);
    assertThat(failure.isOutcomeUnknown()).isFalse();
    assertThat(dispatcher.getStatistics().overloadedCount()).isBetween(6L, 11L);
  }

  @Test
  void refusedConnectionsEndAsRefused() {
    servers.forEach(server -> server.refusesConnections = true);

    assertThat(runFailingWrite().isOutcomeUnknown()).isFalse();
  }

  @Test
  void oneLostResponseMakesTheOutcomeUnknownDespiteLaterRefusals() {
    servers.forEach(server -> server.status = 503);
    servers.get(2).dropsConnections = true;

    assertThat(runFailingWrite().isOutcomeUnknown()).isTrue();
  }

  @Test
  void unansweredAttemptMakesTheOutcomeUnknown() {
    servers.forEach(server -> server.status = 503);
    servers.get(2).paused = true;

    assertThat(runFailingWrite().isOutcomeUnknown()).isTrue();
  }

  @Test
  void retriesWaitOutAnOutageAndResumeWhenItEnds() {
    servers.forEach(server -> server.status = 503);
    runLoad(500, 2);
    long retryCount = dispatcher.getStatistics().retryCount();
    runLoad(2000, 0);
    assertThat(dispatcher.getStatistics().retryCount() - retryCount).isBetween(1L, 60L);

    servers.forEach(server -> server.status = 200);
    runLoad(600, 0);
    assertThat(results).hasSize(1000).allSatisfy(result -> assertThat(result.failure()).isNull());
  }

  @Test
  void successEndsTheBackoffOfRefusedCalls() {
    servers.forEach(server -> server.status = 429);
    runLoad(10, 1);
    runLoad(3500, 0);

    servers.forEach(server -> server.status = 200);
    dispatcher.start(Api.getJob("job"), null, new CompletableFuture<>());
    runLoad(50, 0);
    assertThat(results).hasSize(10);
  }

  @Test
  void refusedReadDelaysNoWrite() {
    servers.forEach(server -> server.status = 429);
    dispatcher.start(Api.listJobs(null, null, null), null, new CompletableFuture<>());
    runLoad(3500, 0);

    servers.forEach(server -> server.status = 200);
    runLoad(10, 1);
    runLoad(2500, 0);

    assertThat(getMaxLatencyMillis()).isEqualTo(3);
  }

  @Test
  void overloadedClusterGetsFewRetriesAndEveryCallEndsAsRefused() {
    servers.forEach(server -> server.status = 429);
    runLoad(1000, 5);
    runLoad(TIMEOUT_MILLIS + 10, 0);

    assertThat(dispatcher.getStatistics().overloadedCount()).isLessThan(2000);
    assertThat(results)
        .hasSize(5000)
        .allSatisfy(result -> assertThat(result.failure().getStatus()).isEqualTo(429));
  }

  @Test
  void queuedWritesAreStillServedWhenMostOfThemExpire() {
    servers.forEach(server -> server.status = 429);
    runLoad(TIMEOUT_MILLIS + 1000, 2);
    servers.forEach(server -> server.status = 200);
    servers.forEach(server -> server.latencyMillis = 200);
    results.clear();
    runLoad(2000, 2);

    assertThat(results).filteredOn(result -> result.failure() == null).hasSizeGreaterThan(1000);
    assertThat(results)
        .noneMatch(result -> result.failure() != null && result.failure().isOutcomeUnknown());
  }

  @Test
  void conflictIsNotRetried() {
    servers.forEach(server -> server.status = 409);

    assertThat(runFailingWrite().getStatus()).isEqualTo(409);
    assertThat(dispatcher.getStatistics().retryCount()).isZero();
  }

  @Test
  void expiredCursorIsTriedOnceOnEachServer() {
    servers.forEach(server -> server.status = 410);

    assertThat(runFailingWrite().getStatus()).isEqualTo(410);
    assertThat(servers).allSatisfy(server -> assertThat(server.receivedKeys).hasSize(1));
  }

  private TillerException runFailingWrite() {
    startWrite();
    runLoad(TIMEOUT_MILLIS + 10, 0);
    assertThat(results).hasSize(1);
    assertThat(results.getFirst().failure()).isNotNull();
    return results.getFirst().failure();
  }

  private void runLoad(int durationMillis, int requestsPerMillisecond) {
    for (int step = 0; step < durationMillis; step++) {
      for (int count = 0; count < requestsPerMillisecond; count++) {
        startWrite();
      }
      nowMillis++;
      servers.forEach(FakeServer::sendReply);
      if (nowMillis % 4 == 0) {
        dispatcher.handleTimers();
      }
    }
  }

  private void startWrite() {
    long startMillis = nowMillis;
    var reply = new CompletableFuture<HttpReply>();
    var _ =
        reply.whenComplete((_, failure) ->
            results.add(new Result(nowMillis - startMillis, (TillerException) failure)));
    dispatcher.start(Api.scaleJob("job-" + writeCount++, 1), "key-" + startMillis, reply);
  }

  private long getMaxLatencyMillis() {
    return results.stream().mapToLong(Result::latencyMillis).max().orElseThrow();
  }
}
