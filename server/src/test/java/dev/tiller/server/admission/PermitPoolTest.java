package dev.tiller.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.fairness.ShareMeters.Resource;
import dev.tiller.server.admission.PermitPool.Permit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PermitPoolTest {
  private static final long TIMEOUT_NANOS = 1_000_000_000;
  private static final Flow FLOOD = new Flow("flood", "token");
  private static final Flow OTHER = new Flow("other", "token");
  private static final Flow TRIPLE = new Flow("triple", "token");
  private static final Map<String, Integer> WEIGHTS = Map.of("triple", 3, "heavy", 1000);

  private final ShareMeters meters = new ShareMeters();
  private long nowNanos;
  private final ShareContext context =
      new ShareContext(name -> WEIGHTS.getOrDefault(name, 1), meters, () -> nowNanos);
  private final PermitPool pool = new PermitPool(context, Resource.WRITES, 96, "permits");

  @Test
  void noFlowOrNamespaceTakesEveryPermit() {
    assertThat(takeAllPermits(FLOOD)).hasSize(64);
    assertThat(takeAllPermits(new Flow("flood", "second"))).hasSize(21);
    assertThat(takeAllPermits(new Flow("flood", "third"))).isEmpty();
    assertThat(takeAllPermits(new Flow("heavy", "token"))).hasSize(8);
    assertThat(takeAllPermits(OTHER)).hasSize(1);
  }

  @Test
  void onlyTheFlowOverItsShareWaitsAndIsRefusedAtItsTimeout() {
    takeAllPermits(FLOOD);
    var waiting = pool.acquirePermit(FLOOD, "job", 1, TIMEOUT_NANOS);

    assertThat(pool.acquirePermit(OTHER, "job", 1, TIMEOUT_NANOS)).isCompleted();
    nowNanos += TIMEOUT_NANOS - 1;
    pool.expireWaiters();
    assertThat(waiting).isNotDone();
    nowNanos++;
    pool.expireWaiters();
    assertThat(waiting.exceptionNow()).hasMessageContaining("namespace=flood");
    assertThat(meters.getMeter(Resource.WRITES, FLOOD).refusedCount.sum()).isEqualTo(2);
    assertThat(meters.getMeter(Resource.WRITES, OTHER).refusedCount.sum()).isZero();
  }

  @Test
  void fullQueueRefusesTheFlowThatFilledIt() {
    var single = new PermitPool(context, Resource.WRITES, 1, "permits");
    Permit held = single.takePermit(FLOOD, 1);
    List<CompletableFuture<Permit>> waiting = new ArrayList<>();
    for (int count = 0; count < 10_000; count++) {
      waiting.add(single.acquirePermit(FLOOD, count, 1, TIMEOUT_NANOS));
    }

    var other = single.acquirePermit(OTHER, "job", 1, TIMEOUT_NANOS);
    nowNanos += 1000;
    held.release();

    assertThat(other).isCompleted();
    assertThat(waiting).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1809);
  }

  @Test
  void waitingFlowsGetTimeInProportionToTheirWeights() {
    var single = new PermitPool(context, Resource.WRITES, 1, "permits");
    Map<Flow, Long> heldNanosByFlow = Map.of(FLOOD, 20_000_000L, TRIPLE, 5_000_000L);
    var granted = new ArrayDeque<Map.Entry<Flow, Permit>>();
    for (int count = 0; count < 2000; count++) {
      for (Flow flow : List.of(FLOOD, TRIPLE)) {
        var _ =
            single
                .acquirePermit(flow, count, 1, TIMEOUT_NANOS)
                .thenAccept(permit -> granted.add(Map.entry(flow, permit)));
      }
    }

    Multiset<Flow> served = HashMultiset.create();
    while (served.size() < 1300) {
      var next = granted.remove();
      served.add(next.getKey());
      nowNanos += heldNanosByFlow.get(next.getKey());
      next.getValue().release();
    }

    assertThat(served.count(FLOOD)).isBetween(98, 104);
  }

  @Test
  void permitGrowsOnlyWithinItsShareUnlessItIsTheOnlyOne() {
    Permit only = pool.takePermit(FLOOD, 1);
    only.addUnits(89);
    only.release();
    only.release();
    pool.takePermit(FLOOD, 32);
    Permit second = pool.takePermit(FLOOD, 1);
    second.addUnits(31);

    assertThatThrownBy(() -> second.addUnits(1)).isInstanceOf(RefusedException.class);
    second.release();
    assertThat(takeAllPermits(FLOOD)).hasSize(32);
  }

  private List<Permit> takeAllPermits(Flow flow) {
    List<Permit> permits = new ArrayList<>();
    try {
      while (true) {
        permits.add(pool.takePermit(flow, 1));
      }
    } catch (RefusedException _) {
      return permits;
    }
  }
}
