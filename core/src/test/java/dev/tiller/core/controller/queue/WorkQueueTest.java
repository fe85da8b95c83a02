package dev.tiller.core.controller.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.fairness.ShareMeters;
import dev.tiller.core.state.ClusterState;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private enum Kind {
    PLAN
  }

  private record Step(int priority) implements WorkQueue.Item {
    @Override
    public Enum<?> getKind() {
      return Kind.PLAN;
    }

    @Override
    public boolean isBulk() {
      return false;
    }

    @Override
    public int getPriority() {
      return priority;
    }
  }

  private final WorkQueue work =
      new WorkQueue(new ProposedState(ClusterState.EMPTY, 1, 1), new ShareMeters());

  private Stream<Integer> pollPriorities() {
    return Stream.generate(() -> work.pollEntry(/* acceptsBulk= */ true))
        .takeWhile(Objects::nonNull)
        .map(entry -> entry.getItem().item().getPriority());
  }

  private void pollAndReturnItem() {
    var entry = work.pollEntry(/* acceptsBulk= */ true);
    work.returnItem(entry.getFlow(), entry.getItem().item());
  }

  /** N1100. */
  @Test
  void onlyItemWithAPriorityIsPolledAgainAfterItsReturn() {
    work.addItem("job", new Step(50));

    pollAndReturnItem();

    assertThat(pollPriorities()).containsExactly(50);
  }

  @Test
  void returnedItemKeepsItsRankAmongOtherPriorities() {
    work.addItem("low", new Step(10));
    work.addItem("middle", new Step(50));

    pollAndReturnItem();
    work.addItem("high", new Step(90));

    assertThat(pollPriorities()).containsExactly(90, 50, 10);
  }
}
