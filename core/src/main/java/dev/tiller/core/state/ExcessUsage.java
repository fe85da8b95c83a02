package dev.tiller.core.state;

import dev.tiller.core.model.NamedCounts;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import org.jspecify.annotations.Nullable;

/**
 * Derived: what a job's live tasks hold beyond the {@link Allowance} of their slots. An empty slot
 * may start at any time, so it does not offset a surplus or larger task in another.
 *
 * @param beyondSlots counts a slot that the allowance does not cover in full
 * @param beyondSize counts, of every slot, only what exceeds the allowance's task size
 */
record ExcessUsage(Amount beyondSlots, Amount beyondSize) {
  static final ExcessUsage NONE = new ExcessUsage(Amount.ZERO, Amount.ZERO);

  /** The resources that have a quota. */
  record Amount(long cpuMillis, long memoryMib, NamedCounts devices) {
    static final Amount ZERO = new Amount(0, 0, NamedCounts.NONE);

    Amount plus(Amount other, long factor) {
      return other.equals(ZERO)
          ? this
          : new Amount(
              cpuMillis + factor * other.cpuMillis,
              memoryMib + factor * other.memoryMib,
              devices.plus(other.devices.times(factor)));
    }

    Amount min(Amount other) {
      return new Amount(
          Math.min(cpuMillis, other.cpuMillis),
          Math.min(memoryMib, other.memoryMib),
          devices.min(other.devices));
    }
  }

  /** Each slot with an index below {@code slotCount} may start a task of this size. */
  record Allowance(int slotCount, int cpuMillis, int memoryMib, NamedCounts devices) {
    static final Allowance NONE = new Allowance(0, 0, 0, NamedCounts.NONE);

    /** The {@code slotCount} of a system job, which may start one task on each worker. */
    static final int PER_WORKER = -1;

    Amount getTaskSize() {
      return new Amount(cpuMillis, memoryMib, devices);
    }

    /** A system job can still have a former service's slots, many of them on one worker. */
    boolean coversSlot(Slot slot) {
      return slotCount == PER_WORKER
          ? Slots.countLiveTasks(slot) > 0
              && Slots.getLiveTask(slot, 0).getWorkerId() == slot.getIndex()
          : slot.getIndex() < slotCount;
    }
  }

  /**
   * Returns the excess of {@code job}, given that this is the excess of {@code old}. It visits
   * every slot only if the size of the tasks has changed, or a scaling concerns as many slots.
   */
  ExcessUsage update(
      @Nullable JobState old, Allowance oldAllowance, @Nullable JobState job, Allowance allowance) {
    if (job == null || allowance.slotCount == 0 || job.slots().size() == 0) {
      return NONE;
    }
    int firstIndex = Math.min(oldAllowance.slotCount, allowance.slotCount);
    int endIndex = Math.max(oldAllowance.slotCount, allowance.slotCount);
    var sum = new Sum();
    if (old == null
        || firstIndex == 0
        || (firstIndex == Allowance.PER_WORKER && endIndex != Allowance.PER_WORKER)
        || endIndex - firstIndex > job.slots().size()
        || oldAllowance.cpuMillis != allowance.cpuMillis
        || oldAllowance.memoryMib != allowance.memoryMib
        || !oldAllowance.devices.equals(allowance.devices)) {
      job.slots().forEach(slot -> sum.addSlot(slot, allowance, 1));
      return new ExcessUsage(sum.beyondSlots, sum.beyondSize);
    }
    job.slots()
        .forEachChangedKey(
            old.slots(),
            index -> {
              sum.addSlot(old.slots().get(index), oldAllowance, -1);
              sum.addSlot(job.slots().get(index), oldAllowance, 1);
            });
    for (int index = firstIndex; index < endIndex; index++) {
      Slot slot = job.slots().get(index);
      sum.addSlot(slot, oldAllowance, -1);
      sum.addSlot(slot, allowance, 1);
    }
    return new ExcessUsage(
        beyondSlots.plus(sum.beyondSlots, 1), beyondSize.plus(sum.beyondSize, 1));
  }

  private static final class Sum {
    Amount beyondSlots = Amount.ZERO;
    Amount beyondSize = Amount.ZERO;

    void addSlot(@Nullable Slot slot, Allowance allowance, long sign) {
      if (slot != null) {
        WorkerUsage held = WorkerUsage.ofSlot(slot);
        var excess =
            new Amount(
                Math.max(0, held.cpuMillis() - allowance.cpuMillis),
                Math.max(0, held.memoryMib() - allowance.memoryMib),
                held.devices().minus(allowance.devices).max(NamedCounts.NONE));
        beyondSize = beyondSize.plus(excess, sign);
        beyondSlots =
            beyondSlots.plus(
                allowance.coversSlot(slot)
                    ? excess
                    : new Amount(held.cpuMillis(), held.memoryMib(), held.devices()),
                sign);
      }
    }
  }
}
