package dev.tiller.core.leases;

import dev.tiller.core.model.Slot;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The distinct deadlines of one silent worker and its tasks. While none has passed, a scan visits
 * only the slots that have changed.
 */
final class PendingDeadlines {

  private record Silence(long sequence, long elapsedMillis) {}

  private static final int MAX_CHANGED_SLOT_COUNT = 100;

  private final long renewalSequence;
  private final Set<TaskLease> leases = new LinkedHashSet<>();
  private final Set<Silence> silences = new LinkedHashSet<>();
  // The version whose slots the deadlines cover.
  private WorkerState worker;

  PendingDeadlines(WorkerState worker, long renewalSequence) {
    this.worker = worker;
    this.renewalSequence = renewalSequence;
  }

  /** Records a task's lease, and returns whether the task is dead. */
  boolean checkLease(LossEvidence losses, TaskLease lease) {
    leases.add(lease);
    return losses.isLost(lease);
  }

  /** Records a job's {@code surge_after}, and returns whether it has passed. */
  boolean checkSilence(LeaseAttestations attestations, long sequence, long elapsedMillis) {
    silences.add(new Silence(sequence, elapsedMillis));
    return attestations.isSilent(sequence, elapsedMillis);
  }

  /**
   * Returns the slots of {@code current} that are new or changed since the last call, whose
   * deadlines the caller must record. Returns null if all slots need a visit instead.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable List<AssignedSlot> pollChangedSlots(
      LeaseAttestations attestations, LossEvidence losses, WorkerState current, long sequence) {
    if (current.worker() != worker.worker()
        || sequence != renewalSequence
        || hasPassedDeadline(attestations, losses)) {
      return null;
    }
    List<AssignedSlot> changed = new ArrayList<>(0);
    current.forEachChangedTask(
        worker,
        (_, jobName, _, slot) -> {
          if (slot != null
              && changed.size() <= MAX_CHANGED_SLOT_COUNT
              && !isListed(changed, slot)) {
            changed.add(new AssignedSlot(jobName, slot));
          }
        });
    if (changed.size() > MAX_CHANGED_SLOT_COUNT) {
      return null;
    }
    worker = current;
    return changed;
  }

  /** A slot is visited once for each of its tasks. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isListed(List<AssignedSlot> slots, Slot slot) {
    return slot.getPredecessorsCount() > 0
        && slots.stream().anyMatch(listed -> listed.slot() == slot);
  }

  /** Asks {@code attestations} for each deadline, so that the servers keep attesting its time. */
  private boolean hasPassedDeadline(LeaseAttestations attestations, LossEvidence losses) {
    for (TaskLease lease : leases) {
      if (losses.isLost(lease)) {
        return true;
      }
    }
    for (Silence silence : silences) {
      if (attestations.isSilent(silence.sequence(), silence.elapsedMillis())) {
        return true;
      }
    }
    return false;
  }
}
