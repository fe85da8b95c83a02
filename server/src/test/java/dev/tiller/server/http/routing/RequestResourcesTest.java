package dev.tiller.server.http.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.TestCluster;
import dev.tiller.server.admission.ShareContext;
import dev.tiller.server.http.limits.ReadLane;
import dev.tiller.server.http.limits.ReadPacer;
import dev.tiller.server.http.limits.RequestLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One namespace saturates each resource, and never releases what it holds. */
class RequestResourcesTest {
  private static final Flow FLOOD = new Flow("flood", "token");
  private static final Flow OTHER = new Flow("other", "token");

  private long nowNanos;
  private long replicaDelayNanos;
  private final RequestResources resources =
      new RequestResources(
          new ShareContext(_ -> 1, new ShareMeters(), () -> nowNanos),
          RequestLimits.DEFAULT,
          2,
          () -> replicaDelayNanos);
  private final CompletableFuture<Boolean> endOfTest = new CompletableFuture<>();

  @AfterEach
  void closeResources() {
    endOfTest.complete(true);
    resources.close();
  }

  @Test
  void longScansDelayNoScanOfAnotherFlow() {
    List<CompletableFuture<ReadLane.Permit>> scans =
        Stream.generate(() -> resources.scans.acquirePermit(FLOOD, "planJob")).limit(2000).toList();
    assertThat(scans).filteredOn(CompletableFuture::isDone).hasSize(2);

    assertThat(resources.scans.acquirePermit(OTHER, "listJobs")).isCompleted();
    assertThat(resources.scans.acquirePermit(new Flow("flood", "second"), "listJobs"))
        .isCompleted();
  }

  /** Runs scans of 100 ms without a break, and returns how many were admitted in a minute. */
  private int countScans(long delayNanosPerScan) {
    int scanCount = 0;
    var scan = resources.scans.acquirePermit(FLOOD, "planJob");
    for (int step = 0; step < 600; step++) {
      nowNanos += 100_000_000;
      if (scan.state() == Future.State.SUCCESS) {
        replicaDelayNanos += delayNanosPerScan;
        scan.join().release();
        scanCount++;
      }
      if (scan.isDone()) {
        scan = resources.scans.acquirePermit(FLOOD, "planJob");
      }
      resources.expireWaiters();
    }
    return scanCount;
  }

  @Test
  void scansThatDelayTheReplicaGetOnlyTheirShareOfItsTime() {
    long shareNanos = 60_000_000_000L / ReadPacer.DELAY_DIVISOR;

    countScans(/* delayNanosPerScan= */ 30_000_000);

    assertThat(replicaDelayNanos)
        .isBetween(shareNanos, shareNanos + 2 * ReadPacer.MAX_CREDIT_NANOS);
    assertThat(resources.scans.acquirePermit(OTHER, "listJobs")).isCompleted();
  }

  @Test
  void scansThatHardlyDelayTheReplicaNeverWait() {
    assertThat(countScans(/* delayNanosPerScan= */ 1_000_000)).isEqualTo(600);
  }

  @Test
  void waitAfterALongDelayIsBounded() {
    var scan = resources.scans.acquirePermit(FLOOD, "planJob");
    replicaDelayNanos += 60_000_000_000L;
    scan.join().release();

    nowNanos += ReadPacer.MAX_WAIT_NANOS - 1;
    var nextScan = resources.scans.acquirePermit(FLOOD, "listJobs");
    assertThat(nextScan).isNotDone();
    nowNanos++;
    resources.expireWaiters();
    assertThat(nextScan).isCompleted();
  }

  @Test
  void newestScanOfAFlowGoesFirst() {
    List<CompletableFuture<ReadLane.Permit>> scans =
        Stream.generate(() -> resources.scans.acquirePermit(FLOOD, "planJob")).limit(5).toList();

    scans.getFirst().join().release();

    assertThat(scans)
        .map(CompletableFuture::isDone)
        .containsExactly(true, true, false, false, true);
  }

  @Test
  void largeBodiesDelayNoBodyOfAnotherNamespace() {
    for (int count = 0; count < 300; count++) {
      var _ = resources.runParser(FLOOD, () -> completedFuture(endOfTest.join()));
    }

    assertThat(resources.runParser(OTHER, () -> completedFuture(true)))
        .succeedsWithin(TestCluster.TIMEOUT);
  }

  @Test
  void logReadsOfASilentWorkerDelayNoneOfAnother() {
    for (int count = 0; count < 100; count++) {
      var _ = resources.runLogRead(FLOOD, "silent", () -> endOfTest);
    }

    assertThat(resources.runLogRead(FLOOD, "healthy", () -> completedFuture(true)))
        .succeedsWithin(TestCluster.TIMEOUT);
  }

  @Test
  void unreadResponsesLeaveMemoryForAnotherNamespace() {
    int admittedCount = 0;
    while (admittedCount < 1000 && reserveResponse(FLOOD)) {
      admittedCount++;
    }

    assertThat(admittedCount).isBetween(50, 128);
    assertThat(reserveResponse(OTHER)).isTrue();
  }

  private boolean reserveResponse(Flow flow) {
    return resources.unsentResponses.reserveMemory(flow, 256 << 10, true, () -> {}) != null;
  }
}
