package dev.tiller.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.sun.management.ThreadMXBean;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Task;
import dev.tiller.core.model.Worker;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WorkerStateTest {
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
    slot.setTask(Task.newBuilder().setId(++lastTaskId).setCpuMillis(random.nextInt(1000)));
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
      WorkerState rebuilt = worker.rebuildUsage();
      rebuilt.forEachChangedTask(worker, (taskId, _, _, _) -> fail("taskId=%d differs", taskId));
      assertThat(rebuilt.isUsageCurrent(null)).isTrue();
      assertThat(worker.slots()).hasSize(slots.size()).hasSize(worker.getSlotCount());
      assertThat(worker.isUsageCurrent(null) && worker.isUsageCurrent(before)).isTrue();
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
