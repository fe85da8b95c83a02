package dev.tiller.server.http.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.fairness.Flow;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.server.admission.ShareContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventLoopSharesTest {
  private static final long TASK_NANOS = 100_000;

  private final Queue<Runnable> afterPoll = new ArrayDeque<>();
  private long nowNanos;
  private final EventLoopShares shares =
      new EventLoopShares(
          new ShareContext(_ -> 1, new ShareMeters(), () -> nowNanos), afterPoll::add);

  @Test
  void requestWaitsForASliceAndNotForAFlood() {
    List<Integer> floodOrder = new ArrayList<>();
    IntStream.range(0, 3600)
        .forEach(index ->
            shares.executeTask(
                new Flow("flood", "token"),
                () -> {
                  nowNanos += TASK_NANOS;
                  floodOrder.add(index);
                }));
    List<Long> startTimes = new ArrayList<>();

    shares.executeTask(new Flow("other", "token"), () -> startTimes.add(nowNanos));
    while (!afterPoll.isEmpty()) {
      long sliceStartNanos = nowNanos;
      afterPoll.remove().run();
      assertThat(nowNanos - sliceStartNanos).isLessThan(EventLoopShares.SLICE_NANOS + TASK_NANOS);
    }

    assertThat(startTimes.getFirst()).isLessThan(2 * EventLoopShares.SLICE_NANOS);
    assertThat(floodOrder).hasSize(3600).isSorted();
  }
}
