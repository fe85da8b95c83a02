package dev.tiller.core.fairness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final long MAX_DEBT = 1_000;
  private static final Flow HEAVY = new Flow("heavy", "ci");
  private static final Flow FIRST = new Flow("light", "first");
  private static final Flow SECOND = new Flow("light", "second");

  /** Each item is its own cost. */
  private final FairQueue<Integer> queue =
      new FairQueue<>(namespace -> namespace.equals("heavy") ? 3 : 1, MAX_DEBT);

  private void addItems(Flow flow, int count, int cost) {
    for (int index = 0; index < count; index++) {
      queue.addItem(flow, index, cost);
    }
  }

  private Map<Flow, Integer> serveItems(int count) {
    Map<Flow, Integer> costs = new HashMap<>();
    for (int index = 0; index < count; index++) {
      var entry = queue.pollEntry();
      queue.chargeFlow(entry.getFlow(), entry.getItem());
      costs.merge(entry.getFlow(), entry.getItem(), Integer::sum);
    }
    return costs;
  }

  @Test
  void bulkFlagServesFlowsInTheSameOrderAsAPredicate() {
    var flagged = new FairQueue<Integer>(_ -> 1, MAX_DEBT);
    var reference = new FairQueue<Integer>(_ -> 1, MAX_DEBT);
    var random = new Random(1);
    for (int index = 0; index < 20_000; index++) {
      if (random.nextInt(100) < 45) {
        var flow = new Flow("namespace" + random.nextInt(4), "token" + random.nextInt(3));
        boolean isBulk = index % 2 == 0;
        flagged.addItem(flow, index, index, isBulk);
        reference.addItem(flow, index, index);
        continue;
      }
      boolean acceptsBulk = random.nextBoolean();
      var expected = reference.pollEligibleItem(true, item -> acceptsBulk || item % 2 != 0);
      var actual = flagged.pollEligibleItem(acceptsBulk, _ -> true);
      if (expected == null) {
        assertThat(actual).isNull();
      } else {
        assertThat(actual.getItem()).isEqualTo(expected.getItem());
        int cost = random.nextInt(100);
        flagged.chargeFlow(actual.getFlow(), cost);
        reference.chargeFlow(expected.getFlow(), cost);
      }
    }
  }

  @Test
  void namespacesShareCostByWeightAndTheirFlowsEqually() {
    addItems(HEAVY, 10_000, 7);
    addItems(FIRST, 10_000, 1);
    addItems(SECOND, 10_000, 20);

    Map<Flow, Integer> costs = serveItems(5_000);

    assertThat(costs.get(FIRST)).isCloseTo(costs.get(SECOND), within(20));
    assertThat(costs.get(HEAVY)).isCloseTo(3 * (costs.get(FIRST) + costs.get(SECOND)), within(70));
  }

  @Test
  void idleFlowIsServedAtOnceButHasNoCredit() {
    addItems(HEAVY, 10_000, 1);
    serveItems(5_000);
    addItems(FIRST, 1_000, 1);

    assertThat(serveItems(1)).containsOnlyKeys(FIRST);
    assertThat(serveItems(400).get(FIRST)).isCloseTo(100, within(1));
  }

  @Test
  void repeatedChargesDoNotStarveAWaitingFlow() {
    addItems(FIRST, 1, 1);
    addItems(SECOND, 10_000, 1);

    for (int count = 0; count < MAX_DEBT + 2; count++) {
      queue.chargeFlow(FIRST, 10);
      serveItems(1);
    }

    assertThat(queue.countItems(FIRST)).isZero();
  }

  @Test
  void ineligibleFlowIsSkippedAndEarnsNoCredit() {
    addItems(FIRST, 1_000, 1);
    addItems(SECOND, 1_000, 1);

    for (int count = 0; count < 500; count++) {
      assertThat(queue.pollEntry(SECOND::equals).getFlow()).isEqualTo(SECOND);
      queue.chargeFlow(SECOND, 1);
    }

    assertThat(serveItems(100).get(FIRST)).isCloseTo(50, within(1));
  }

  @Test
  void subjectKeepsItsTurnUntilItHasBeenChargedTheTurnCost() {
    var turns = new FairQueue<Integer>(_ -> 1, MAX_DEBT, 0, 3);
    for (int index = 0; index < 10; index++) {
      turns.addItem(FIRST, "cheap", 1);
      turns.addItem(FIRST, "costly", 5);
    }

    int[] costs = new int[8];
    for (int index = 0; index < costs.length; index++) {
      costs[index] = turns.pollEntry().getItem();
      turns.chargeFlow(FIRST, costs[index]);
    }

    assertThat(costs).containsExactly(1, 1, 1, 5, 1, 1, 1, 5);
  }

  @Test
  void nextItemPrecedesTheOthersOfItsFlowOnce() {
    var turns = new FairQueue<String>(_ -> 1, MAX_DEBT);
    turns.addItem(FIRST, "a", "a1");
    turns.addItem(FIRST, "a", "a2");
    turns.addItem(FIRST, "b", "b1");
    List<String> served = new ArrayList<>(List.of(turns.pollEntry().getItem()));

    turns.addNextItem(FIRST, "a", "next");
    while (!turns.isEmpty()) {
      served.add(turns.pollEntry().getItem());
    }

    assertThat(served).containsExactly("a1", "next", "b1", "a2");
  }

  @Test
  void flowThatWasIdleGoesFirstUntilItHasSpentItsCredit() {
    var saving = new FairQueue<Flow>(_ -> 1, MAX_DEBT, 100, 0);
    List<Flow> served = new ArrayList<>();
    for (int index = 0; index < 1_500; index++) {
      saving.addItem(HEAVY, 0, HEAVY);
      for (int count = 0; index == 1_000 && count < 500; count++) {
        saving.addItem(FIRST, 0, FIRST);
      }
      served.add(saving.pollEntry().getItem());
      saving.chargeFlow(served.getLast(), 1);
    }

    assertThat(served.subList(1_000, 1_100)).containsOnly(FIRST);
    assertThat(served.subList(1_100, 1_500)).filteredOn(FIRST::equals).hasSizeBetween(199, 201);
  }

  @Test
  void laterChargeDelaysAFlowByAtMostTheMaximumDebt() {
    queue.chargeFlow(FIRST, 1_000_000);
    addItems(FIRST, 1, 1);
    addItems(SECOND, 10_000, 1);

    assertThat(serveItems((int) MAX_DEBT)).containsOnlyKeys(SECOND);
    assertThat(serveItems(1)).containsOnlyKeys(FIRST);
  }

  @Test
  void subjectsTakeTurnsAndKeepTheirOrder() {
    List.of(1, 2, 3).forEach(item -> queue.addItem(FIRST, "busy", item));
    queue.addItem(FIRST, "quiet", 4);

    List<Integer> items = new ArrayList<>();
    while (!queue.isEmpty()) {
      items.add(queue.pollEntry().getItem());
    }
    assertThat(items).containsExactly(1, 4, 2, 3);
  }

  @Test
  void excessIsTakenFromTheFlowThatIsFurthestOverItsShare() {
    addItems(HEAVY, 25, 1);
    addItems(FIRST, 2, 1);
    addItems(SECOND, 8, 1);

    assertThat(queue.pollExcessEntry().getFlow()).isEqualTo(SECOND);
    assertThat(queue.pollExcessEntry().getFlow()).isEqualTo(SECOND);
    assertThat(queue.pollExcessEntry().getFlow()).isEqualTo(HEAVY);
    assertThat(queue.countItems(SECOND)).isEqualTo(6);
  }

  @Test
  void everyItemLeavesExactlyOnceAmongManyFlows() {
    var random = new Random(3);
    List<FairQueue.Entry<Integer>> queued = new ArrayList<>();
    for (int step = 0; step < 50_000; step++) {
      var flow = new Flow("n" + random.nextInt(300), "t" + random.nextInt(300));
      int action = random.nextInt(7);
      if (action < 3 || queued.isEmpty()) {
        queued.add(queue.addItem(flow, random.nextInt(3), step));
      } else if (action == 3) {
        queue.chargeFlow(flow, random.nextInt(100));
      } else if (action == 4) {
        var entry = queued.remove(random.nextInt(queued.size()));
        assertThat(queue.removeEntry(entry)).isTrue();
        assertThat(queue.removeEntry(entry)).isFalse();
      } else {
        assertThat(queued.remove(action == 5 ? queue.pollEntry() : queue.pollExcessEntry()))
            .isTrue();
      }
      assertThat(queue.size()).isEqualTo(queued.size());
    }
  }
}
