package dev.tiller.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.client.json.ApiJson;
import dev.tiller.client.model.ClusterStatus;
import dev.tiller.client.model.Problem;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  private final List<Reply> scheduledReplies = new ArrayList<>();
  private int writeCount;
  private long registryMillis;
  private int probeCount;

  private record Result(long latencyMillis, TillerException failure) {}

  private record Pending(long sentMillis, Transport.Listener listener) {}

  private record Reply(long dueMillis, Runnable delivery) {}

  private final class FakeServer implements Transport {
    final List<Pending> pending = new ArrayList<>();
    final List<Listener> pendingProbes = new ArrayList<>();
    final List<String> receivedKeys = new ArrayList<>();
    long latencyMillis = 3;
    int status = 200;
    byte[] body;
    int maxPendingCount = Integer.MAX_VALUE;
    boolean paused;
    boolean answersProbesAtOnce;
    boolean refusesConnections;
    boolean dropsConnections;
    boolean hasInvalidCertificate;
    boolean neverConnects;
    boolean isBehindLoadBalancer;
    boolean prefersOthers;

    @Override
    public void sendRequest(ApiRequest<?> request, String idempotencyKey, Listener listener) {
      boolean probe = request.target.equals("/health/ready");
      if (probe) {
        probeCount++;
      } else {
        receivedKeys.add(idempotencyKey);
      }
      if (request.target.contains("tagged")) {
        scheduleReply(registryMillis, listener, 503, "image");
      } else if ("flood".equals(request.getNamespace())) {
        scheduleReply(latencyMillis, listener, 429, null);
      } else if (!probe && pending.size() >= maxPendingCount) {
        scheduleReply(1, listener, 429, null);
      } else if (probe && answersProbesAtOnce) {
        pendingProbes.add(listener);
      } else {
        pending.add(new Pending(nowMillis, listener));
      }
    }

    @Override
    public boolean isConnected() {
      return !hasInvalidCertificate && !refusesConnections && !neverConnects;
    }

    @Override
    public boolean mayHaveSent(Listener listener) {
      return isConnected();
    }

    @Override
    public void closeConnection() {}

    @Override
    public void cancelRequest(Listener listener) {
      pending.removeIf(request -> request.listener().equals(listener));
    }

    void sendReply() {
      while (!paused && !pendingProbes.isEmpty()) {
        pendingProbes.removeFirst().onReply(createReply(200, null));
      }
      while (!paused
          && !pending.isEmpty()
          && nowMillis - pending.getFirst().sentMillis() >= latencyMillis) {
        Transport.Listener listener = pending.removeFirst().listener();
        if (isBehindLoadBalancer && status >= 400) {
          listener.onAmbiguousRefusal();
        }
        if (hasInvalidCertificate) {
          listener.onFailure(new CertificateException("invalid certificate"), false);
        } else if (refusesConnections || dropsConnections) {
          listener.onFailure(new IOException("connection failed"), dropsConnections);
        } else if (body != null) {
          listener.onReply(new HttpReply(status, new DefaultHttp2Headers(), body));
        } else {
          HttpReply reply = createReply(status, null);
          reply.headers().setBoolean(ApiHeaders.PREFER_OTHER, prefersOthers);
          listener.onReply(reply);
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
  void serverThatPrefersOthersGetsRequestsOnlyIfTheyFail() {
    FakeServer leader = servers.getFirst();
    leader.prefersOthers = true;
    runLoad(2500, 2);
    assertThat(leader.receivedKeys).hasSizeBetween(1, 2);
    assertThat(probeCount).isEqualTo(2);

    servers.subList(1, 5).forEach(server -> server.refusesConnections = true);
    runLoad(200, 2);
    assertThat(getMaxLatencyMillis()).isLessThan(50);
    assertThat(results).hasSizeGreaterThan(5350);

    servers.forEach(server -> server.refusesConnections = false);
    leader.prefersOthers = false;
    runLoad(4000, 2);
    leader.receivedKeys.clear();
    runLoad(1000, 2);
    assertThat(leader.receivedKeys).hasSize(400);
  }

  @Test
  void silenceOfAServerThatPrefersOthersDelaysNoRequest() {
    servers.getFirst().prefersOthers = true;
    runLoad(100, 2);

    servers.getFirst().paused = true;
    runLoad(3000, 2);

    assertThat(getMaxLatencyMillis()).isEqualTo(3);
  }

  /** N891. */
  @Test
  void serverWithABacklogGetsNoRequestUntilTheOthersHaveNearlyAsMany() {
    FakeServer busy = servers.getFirst();
    busy.paused = true;
    for (int count = 0; count < 1000; count++) {
      startWrite();
      nowMillis += 3;
      servers.forEach(FakeServer::sendReply);
    }

    assertThat(busy.pending).hasSize(65);
  }

  @Test
  void pausedServerDelaysFewRequestsBrieflyAndReturnsGraduallyAfterItResumes() {
    runLoad(500, 2);
    servers.getFirst().paused = true;
    runLoad(5000, 2);
    assertThat(getMaxLatencyMillis()).isLessThan(30);
    assertThat(dispatcher.getStatistics().hedgeCount()).isBetween(1L, 15L);

    servers.getFirst().paused = false;
    servers.getFirst().receivedKeys.clear();
    runLoad(1000, 2);
    assertThat(servers.getFirst().receivedKeys).hasSizeBetween(20, 150);
    runLoad(1500, 2);
    servers.getFirst().receivedKeys.clear();
    runLoad(1000, 2);
    assertThat(servers.getFirst().receivedKeys).hasSize(400);
    assertThat(results).allSatisfy(result -> assertThat(result.failure()).isNull());
  }

  /** N576. */
  @ParameterizedTest
  @CsvSource({"401, true", "408, true", "502, true", "400, false", "403, false", "409, false"})
  void onlyARefusalOfTheRequestItselfRulesOutADeliveryToAnotherServer(
      int status, boolean isOutcomeUnknown) {
    servers.forEach(server -> {
      server.status = status;
      server.isBehindLoadBalancer = true;
    });

    assertThat(runFailingWrite().isOutcomeUnknown()).isEqualTo(isOutcomeUnknown);
  }

  /** N578. */
  @Test
  void invalidCertificatesOfAMinorityDoNotFailAWriteDuringAnElection() {
    servers.forEach(server -> server.status = 503);
    List<FakeServer> minority = servers.subList(0, 2);
    minority.forEach(server -> server.hasInvalidCertificate = true);
    startWrite();
    runLoad(3500, 0);
    assertThat(minority.stream().flatMap(server -> server.receivedKeys.stream()))
        .hasSizeGreaterThanOrEqualTo(servers.size());
    servers.forEach(server -> server.status = 200);
    runLoad(1000, 0);

    assertThat(results).singleElement().extracting(Result::failure).isNull();
  }

  /** N596. */
  @Test
  void writeThatOnlyWaitsForAConnectionIsRefusedWithInvalidCertificates() {
    servers.forEach(server -> server.hasInvalidCertificate = true);
    servers.getFirst().neverConnects = true;
    servers.getFirst().paused = true;

    TillerException failure = runFailingWrite();

    assertThat(servers.getFirst().receivedKeys).isNotEmpty();
    assertThat(failure).hasMessageContaining("TLS handshake failed");
    assertThat(failure.isOutcomeUnknown()).isFalse();
  }

  /** N597. */
  @Test
  void invalidCertificatesOfAMinorityDoNotFailAWriteWhileTheOthersRestart() {
    servers.forEach(server -> server.refusesConnections = true);
    servers.subList(0, 2).forEach(server -> server.hasInvalidCertificate = true);
    startWrite();
    runLoad(3500, 0);
    servers.forEach(server -> server.refusesConnections = false);
    runLoad(1000, 0);

    assertThat(results).singleElement().extracting(Result::failure).isNull();
  }

  /** N623. */
  @Test
  void failureNamesInvalidCertificatesOfAMinorityIfTheOthersAreDown() {
    servers.forEach(server -> server.refusesConnections = true);
    servers.subList(0, 2).forEach(server -> server.hasInvalidCertificate = true);

    assertThat(runFailingWrite()).hasMessageContaining("check the CA certificate");
  }

  @Test
  void invalidCertificatesFailAWriteEarlyAlsoIfAServerIsDown() {
    servers.forEach(server -> server.hasInvalidCertificate = true);
    servers.getFirst().hasInvalidCertificate = false;
    servers.getFirst().refusesConnections = true;

    assertThat(runFailingWrite()).hasMessageContaining("TLS handshake failed");
    assertThat(getMaxLatencyMillis()).isLessThan(1000);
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

  @Test
  void concurrentReadsFindTheOnlyServerThatHasTheEvents() {
    servers.subList(1, 5).forEach(server -> server.status = 410);
    var replies = IntStream.range(0, 20).mapToObj(_ -> startEventRead(Duration.ZERO)).toList();
    runLoad(1000, 0);

    assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cursorExpiresOnlyIfAnUnreachableServerDoesNotReturn(boolean returns) {
    servers.subList(1, 5).forEach(server -> server.status = 410);
    servers.getFirst().refusesConnections = true;
    var reply = startEventRead(Duration.ZERO);
    runLoad(1000, 0);
    servers.getFirst().refusesConnections = !returns;
    runLoad(TIMEOUT_MILLIS, 0);

    assertThat(servers.getFirst().receivedKeys).hasSizeLessThan(20);
    if (returns) {
      assertThat(reply).isCompleted();
    } else {
      assertThat(((TillerException) reply.exceptionNow()).getStatus()).isEqualTo(410);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterStatusLacksAQuorumOnlyIfNoServerHasOne(boolean hasQuorum) {
    servers.getFirst().refusesConnections = true;
    for (FakeServer server : servers) {
      boolean linearizable = hasQuorum && server.equals(servers.getLast());
      server.body =
          ApiJson.MAPPER.writeValueAsBytes(
              new ClusterStatus(
                  1, linearizable, 1, 1, 3, List.of(), 0, 0L, 0, 0, 0, false, null, null, null));
    }
    for (int index = 0; index < servers.size(); index++) {
      var reply = startRequest(Api.getCluster());
      runLoad(200, 0);

      assertThat(Api.getCluster().decoder.apply(reply.resultNow()).linearizable())
          .isEqualTo(hasQuorum);
    }
  }

  @Test
  void serverTimeDoesNotExtendTheTimeoutWhileNoServerHasTheRequest() {
    servers.forEach(server -> server.refusesConnections = true);
    var reply = startRequest(Api.getBackup());
    runLoad(TIMEOUT_MILLIS + 20, 0);

    assertThat(reply).isCompletedExceptionally();
  }

  @Test
  void longPollIsRetriedIfItsServerFailsAfterTheTimeout() {
    servers.forEach(server -> server.latencyMillis = 2 * TIMEOUT_MILLIS);
    var reply = startEventRead(Duration.ofSeconds(30));
    servers.forEach(server -> server.dropsConnections = !server.receivedKeys.isEmpty());
    runLoad(5 * TIMEOUT_MILLIS, 0);

    assertThat(reply).isCompleted();
  }

  @Test
  void rebalanceAndVolumeDeletionAreOrderedWithTheirJobsChanges() {
    assertThat(List.of(Api.rebalanceJob("web"), Api.deleteVolume("web", 0)))
        .extracting(ApiRequest::getOrderingKey)
        .containsOnly(Api.scaleJob("web", 1).getOrderingKey());
  }

  @ParameterizedTest
  @CsvSource({"2000, 1, 20", "50, 500, 500"})
  void bytesInFlightGrowOnlyWhileAnswersArePrompt(int latencyMillis, int minCount, int maxCount) {
    servers.forEach(server -> server.latencyMillis = latencyMillis);
    ApiRequest<?> request = Api.putSecret("large", "x".repeat(50_000));
    for (int index = 0; index < 500; index++) {
      dispatcher.start(request, "key-" + index, new CompletableFuture<>());
    }
    runLoad(500, 0);

    assertThat(servers.stream().flatMap(server -> server.receivedKeys.stream()).distinct().count())
        .isBetween((long) minCount, (long) maxCount);
  }

  private CompletableFuture<HttpReply> startEventRead(Duration wait) {
    return startRequest(Api.readEvents("1", null, null, wait));
  }

  private CompletableFuture<HttpReply> startRequest(ApiRequest<?> request) {
    var reply = new CompletableFuture<HttpReply>();
    dispatcher.start(request, null, reply);
    return reply;
  }

  @Test
  void pausedServerIsFoundByProbesWithoutWaitingForASlowCluster() {
    for (FakeServer server : servers) {
      server.latencyMillis = 300;
      server.answersProbesAtOnce = true;
    }
    runLoad(1000, 2);
    servers.getFirst().paused = true;
    runLoad(1000, 2);
    runLoad(1000, 0);

    assertThat(results).hasSize(4000);
    assertThat(getMaxLatencyMillis()).isLessThan(2 * 300 + 150);
    assertThat(probeCount).isLessThan(3 * 20 * servers.size() + 20);
  }

  @Test
  void pausesThatAreShortBesideTheClustersLatencyCauseFewHedges() {
    for (FakeServer server : servers) {
      server.latencyMillis = 600;
      server.answersProbesAtOnce = true;
    }
    runLoad(2000, 2);
    for (int index = 0; index < 20; index++) {
      servers.get(index % servers.size()).paused = true;
      runLoad(150, 2);
      servers.get(index % servers.size()).paused = false;
      runLoad(150, 2);
    }

    assertThat(dispatcher.getStatistics().hedgeCount()).isLessThan(50);
  }

  @Test
  void unequalQueuesOfOverloadedServersCauseFewHedges() {
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).latencyMillis = 200 + 150L * index;
      servers.get(index).answersProbesAtOnce = true;
    }
    runLoad(2000, 2);
    long hedgeCount = dispatcher.getStatistics().hedgeCount();
    runLoad(5000, 2);

    assertThat(dispatcher.getStatistics().hedgeCount() - hedgeCount).isLessThan(100);
  }

  @Test
  void overloadedServersThatAnswerInBurstsCauseFewHedges() {
    servers.forEach(server -> server.answersProbesAtOnce = true);
    var random = new Random(1);
    long hedgeCount = 0;
    for (int index = 0; index < 30; index++) {
      servers.forEach(server -> server.latencyMillis = 150);
      servers.get(random.nextInt(servers.size())).latencyMillis = 900;
      runLoad(index < 3 ? 300 : 700, 1);
      hedgeCount = index == 3 ? dispatcher.getStatistics().hedgeCount() : hedgeCount;
    }

    assertThat(dispatcher.getStatistics().hedgeCount() - hedgeCount).isLessThan(100);
  }

  @Test
  void twoSlowServersGetNoRequestsForAsLongAsTheyAreSlow() {
    runLoad(500, 2);
    servers.subList(0, 2).forEach(server -> server.latencyMillis = 103);
    runLoad(200, 2);
    servers.forEach(server -> server.receivedKeys.clear());
    runLoad(10_000, 2);

    assertThat(servers.subList(0, 2)).allMatch(server -> server.receivedKeys.isEmpty());
    assertThat(getMaxLatencyMillis()).isLessThan(30);
  }

  @Test
  void windowKeepsServersBusyWithFewRefusals() {
    for (FakeServer server : servers) {
      server.latencyMillis = 100;
      server.maxPendingCount = 100;
      server.answersProbesAtOnce = true;
    }
    runLoad(3000, 10);

    assertThat(results).hasSizeGreaterThan(3 * 5000 * 85 / 100);
    ClientStatistics statistics = dispatcher.getStatistics();
    assertThat(statistics.retryCount() + statistics.hedgeCount()).isLessThan(results.size() / 20);
  }

  @Test
  void resendsThatFailAreLimitedToTheBudget() {
    for (FakeServer server : servers) {
      server.status = 504;
      server.answersProbesAtOnce = true;
    }
    runLoad(4000, 2);

    ClientStatistics statistics = dispatcher.getStatistics();
    assertThat(statistics.retryCount() + statistics.hedgeCount()).isLessThanOrEqualTo(2000 + 50);

    // The budget is empty, and the backlog still drains within a few round trips.
    servers.forEach(server -> server.status = 200);
    runLoad(900, 0);
    assertThat(dispatcher.getActiveCallCount()).isZero();
  }

  /** N700. The servers hold 250 requests at once, so 2,000 take at least eight round trips. */
  @ParameterizedTest
  @CsvSource({"504, true", "504, false", "429, true", "429, false"})
  void refusedBurstDrainsAtTheServersRateAfterFailuresHaveEmptiedTheBudget(
      int failureStatus, boolean isWrite) {
    for (FakeServer server : servers) {
      server.status = failureStatus;
      server.answersProbesAtOnce = true;
    }
    for (int index = 0; index < 1000; index++) {
      var _ = startRequest(Api.getJob("job"));
    }
    runLoad(TIMEOUT_MILLIS + 10, 0);
    for (FakeServer server : servers) {
      server.status = 200;
      server.latencyMillis = 100;
      server.maxPendingCount = 50;
    }
    runLoad(1000, 0);

    var replies =
        IntStream.range(0, 2000)
            .mapToObj(index -> isWrite ? Api.scaleJob("job-" + index, 1) : Api.getJob("job"))
            .map(this::startRequest)
            .toList();
    runLoad(20 * 100, 0);

    assertThat(replies.stream().filter(reply -> reply.state() == State.SUCCESS).count())
        .isEqualTo(2000);
  }

  @Test
  void refusedReadsAreResentWithinTheBudgetAndDelayNoFailover() {
    servers.forEach(server -> server.answersProbesAtOnce = true);
    for (int index = 0; index < 3000; index++) {
      var _ = startRequest(Api.getJob("job").withNamespace("flood"));
    }
    runLoad(1000, 0);
    assertThat(dispatcher.getStatistics().retryCount()).isBetween(1000L, 1000L + 20);

    servers.getFirst().dropsConnections = true;
    runLoad(1, 1000);
    runLoad(20, 0);

    assertThat(results).hasSize(1000).allMatch(result -> result.failure() == null);
  }

  @Test
  void refusedNamespaceDelaysNoWriteToAnother() {
    for (int count = 0; count < 100; count++) {
      dispatcher.start(
          Api.scaleJob("job-" + count, 1).withNamespace("flood"), "key", new CompletableFuture<>());
    }
    runLoad(1000, 2);

    assertThat(getMaxLatencyMillis()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 700, 2600, 4000})
  void unavailableRegistryEndsAsRefusedAndAvoidsNoServer(int lookupMillis) {
    registryMillis = lookupMillis;
    var tagged = new CompletableFuture<HttpReply>();
    runLoad(100, 2);
    dispatcher.start(Api.scaleJob("tagged", 1), "tagged-key", tagged);
    runLoad(TIMEOUT_MILLIS, 2);

    var failure = (TillerException) tagged.exceptionNow();
    assertThat(failure.getStatus()).isEqualTo(503);
    assertThat(failure.isOutcomeUnknown()).isFalse();
    assertThat(getMaxLatencyMillis()).isEqualTo(3);
    assertThat(servers)
        .allSatisfy(server -> assertThat(server.receivedKeys).hasSizeBetween(2030, 2050));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 401, 404, 408})
  void refusalByOneServerWaitsForTheOtherAttempt(int status) {
    FakeServer first = startWriteOnPausedServer(status);
    runLoad(1000, 0);
    assertThat(results).isEmpty();

    first.paused = false;
    runLoad(10, 0);

    assertThat(results).singleElement().extracting(Result::failure).isNull();
    assertThat(servers.stream().flatMap(server -> server.receivedKeys.stream())).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"400, false", "503, false", "504, true"})
  void refusalByOneServerIsFinalOnlyIfTheOtherAttemptIsRefused(
      int status, boolean expectedUnknown) {
    FakeServer first = startWriteOnPausedServer(400);
    runLoad(1000, 0);
    first.status = status;
    first.paused = false;
    runLoad(10, 0);

    assertThat(results.getFirst().failure().getStatus()).isEqualTo(400);
    assertThat(results.getFirst().failure().isOutcomeUnknown()).isEqualTo(expectedUnknown);
  }

  @Test
  void refusalThatTheClusterRecordedWaitsForNoOtherAttempt() {
    startWriteOnPausedServer(409);
    runLoad(200, 0);

    assertThat(results.getFirst().failure().isOutcomeUnknown()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, 400", "true, 503", "false, 400", "false, 500"})
  void writeThatAProxyMayStillDeliverFailsOnlyOnceItHasExpired(boolean isReset, int otherStatus) {
    FakeServer first = startWriteOnPausedServer(otherStatus);
    assertThat(first.pending.getFirst().listener().getTimeoutMillis()).isEqualTo(TIMEOUT_MILLIS);
    first.paused = false;
    first.dropsConnections = isReset;
    first.status = 502;
    first.body = "<html>Bad Gateway</html>".getBytes(UTF_8);

    runLoad(TIMEOUT_MILLIS - 1, 0);
    assertThat(results).isEmpty();

    runLoad(10, 0);
    assertThat(results.getFirst().failure().isOutcomeUnknown()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 502})
  void readThatAProxyFailsIsRetriedOnAnotherServer(int status) {
    for (FakeServer server : servers.subList(0, 4)) {
      server.status = status;
      server.body = "<html>Error</html>".getBytes(UTF_8);
    }
    var replies = Stream.generate(CompletableFuture<HttpReply>::new).limit(5).toList();

    replies.forEach(reply -> dispatcher.start(Api.getJob("job"), null, reply));
    runLoad(100, 0);

    assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompleted());
  }

  @Test
  void writeThatIsNeverSentDoesNotReportAnotherWritesRefusal() {
    FakeServer first = startWriteOnPausedServer(409);
    Transport.Listener cancelled = first.pending.getFirst().listener();
    runLoad(200, 0);
    cancelled.onFailure(new IOException("the stream was reset"), true);
    servers.forEach(server -> server.paused = true);
    var replies = Stream.generate(CompletableFuture<HttpReply>::new).limit(200).toList();

    for (int index = 0; index < replies.size(); index++) {
      dispatcher.start(Api.scaleJob("web", index), "key-" + index, replies.get(index));
    }
    runLoad(TIMEOUT_MILLIS + 10, 0);

    assertThat(((TillerException) replies.getLast().exceptionNow()).getStatus()).isNotEqualTo(409);
  }

  @Test
  void writeThatTimesOutCancelsItsAttempts() {
    servers.forEach(server -> server.latencyMillis = 2 * TIMEOUT_MILLIS);
    servers.forEach(server -> server.answersProbesAtOnce = true);

    assertThat(runFailingWrite().isOutcomeUnknown()).isTrue();
    assertThat(servers).allSatisfy(server -> assertThat(server.pending).isEmpty());
  }

  /** Returns the server of the first attempt. The others answer with {@code otherStatus}. */
  private FakeServer startWriteOnPausedServer(int otherStatus) {
    startWrite();
    for (FakeServer server : servers) {
      server.paused = !server.receivedKeys.isEmpty();
      server.status = server.paused ? 200 : otherStatus;
    }
    return servers.stream().filter(server -> server.paused).findFirst().orElseThrow();
  }

  private void scheduleReply(
      long delayMillis, Transport.Listener listener, int status, String field) {
    scheduledReplies.add(
        new Reply(nowMillis + delayMillis, () -> listener.onReply(createReply(status, field))));
  }

  private static HttpReply createReply(int status, String field) {
    Problem.Outcome outcome = status == 504 ? Problem.Outcome.UNKNOWN : Problem.Outcome.REFUSED;
    return new HttpReply(
        status,
        new DefaultHttp2Headers().set("tiller-final", Boolean.toString(status == 409)),
        ApiJson.MAPPER.writeValueAsBytes(
            new Problem("about:blank", "title", status, "detail", outcome, field)));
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
      List<Reply> due =
          scheduledReplies.stream().filter(reply -> reply.dueMillis() <= nowMillis).toList();
      scheduledReplies.removeIf(reply -> reply.dueMillis() <= nowMillis);
      due.forEach(reply -> reply.delivery().run());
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
