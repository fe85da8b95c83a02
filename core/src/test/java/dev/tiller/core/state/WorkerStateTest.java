package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.sun.management.ThreadMXBean;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import dev.tiller.core.state.WorkerState.SlotPage;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerStateTest {
  private static final int PORT_LIMIT = 5_000;

  private int maxPortCount;
  private final Random random = new Random(1);
  private final Map<Integer, Slot> slots = new HashMap<>();
  private WorkerState worker = WorkerState.createIdle(Worker.getDefaultInstance(), 1);
  private long lastTaskId;

  private void writeSlot(int index, Slot slot) {
    Slot old = slot == null ? slots.remove(index) : slots.put(index, slot);
    worker = worker.replaceSlot("job", old, slot, 1);
  }

  private void startTask(int index) {
    Slot.Builder slot = Slot.newBuilder().setIndex(index);
    if (slots.containsKey(index) && random.nextBoolean()) {
      slot.addPredecessors(slots.get(index).getTask());
    }
    Task.Builder task = Task.newBuilder().setId(++lastTaskId).setCpuMillis(random.nextInt(1000));
    random.ints(random.nextInt(maxPortCount + 1), 1, PORT_LIMIT).forEach(task::addPorts);
    slot.setTask(task);
    writeSlot(index, slot.build());
  }

  private Map<Long, Slot> getSlotsByTask() {
    Map<Long, Slot> byTask = new HashMap<>();
    for (Slot slot : slots.values()) {
      Slots.getLiveTasks(slot).forEach(task -> byTask.put(task.getId(), slot));
    }
    return byTask;
  }

  @Test
  void agreesWithAMapWhileItGrowsAndShrinks() {
    maxPortCount = 2;
    Map<Long, Slot> mirror = new HashMap<>();
    for (int round = 0; round < 60; round++) {
      WorkerState before = worker;
      for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
        int index = random.nextInt(round < 10 ? 60 : 3000);
        if (random.nextInt(60) < round - 10) {
          writeSlot(index, null);
        } else {
          startTask(index);
        }
      }
      worker.forEachChangedTask(
          before,
          (taskId, _, oldSlot, newSlot) -> {
            assertThat(mirror.get(taskId)).isSameAs(oldSlot).isNotSameAs(newSlot);
            mirror.compute(taskId, (_, _) -> newSlot);
          });

      assertThat(mirror).isEqualTo(getSlotsByTask());
      mirror.forEach((id, slot) -> assertThat(worker.findSlotOfTask(id).slot()).isSameAs(slot));
      Set<Integer> expectedPorts = new HashSet<>();
      slots
          .values()
          .forEach(slot ->
              Slots.getLiveTasks(slot).forEach(task -> expectedPorts.addAll(task.getPortsList())));
      assertThat(
              IntStream.range(0, PORT_LIMIT)
                  .filter(worker::usesPort)
                  .boxed()
                  .collect(Collectors.toSet()))
          .isEqualTo(expectedPorts);
      WorkerState rebuilt = worker.rebuildUsage();
      rebuilt.forEachChangedTask(worker, (taskId, _, _, _) -> fail("taskId=%d differs", taskId));
      assertThat(rebuilt.isUsageCurrent(null)).isTrue();
      assertThat(worker.slots()).hasSize(slots.size()).hasSize(worker.getSlotCount());
      assertThat(worker.countLiveTasks())
          .isEqualTo(slots.values().stream().mapToInt(Slots::countLiveTasks).sum());
      assertThat(worker.isUsageCurrent(null) && worker.isUsageCurrent(before)).isTrue();
    }
  }

  @Test
  void pagesIncludeEveryUnchangedSlotWhileLeavesSplit() {
    for (int slotCount : new int[] {0, 1, 64, 65, 1_900, 5_000}) {
      Map.copyOf(slots).keySet().forEach(index -> writeSlot(index, null));
      IntStream.range(0, slotCount).forEach(this::startTask);
      IntStream.range(0, slotCount / 2).forEach(this::startTask);
      Set<Slot> unreadSlots = new HashSet<>(slots.values());

      long cursor = SlotPage.FIRST_CURSOR;
      do {
        SlotPage page = worker.readSlotPage(cursor);
        assertThat(page.slots()).hasSizeLessThan(100).doesNotHaveDuplicates();
        page.slots().forEach(assigned -> unreadSlots.remove(assigned.slot()));
        cursor = page.nextCursor();
        IntStream.range(0, 20).forEach(_ -> startTask(slots.size()));
      } while (cursor != SlotPage.FIRST_CURSOR);

      assertThat(unreadSlots).as("slotCount=%d", slotCount).isEmpty();
    }
  }

  @Test
  void writeAllocatesAboutAsMuchOnAWorkerWithTenTimesTheTasks() {
    assertThat(measureWriteBytes(20_000)).isLessThan(2 * measureWriteBytes(2_000));
  }

  private long measureWriteBytes(int slotCount) {
    Map.copyOf(slots).keySet().forEach(index -> writeSlot(index, null));
    for (int index = 0; index < slotCount; index++) {
      startTask(index);
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < 1000; index++) {
      startTask(index);
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
