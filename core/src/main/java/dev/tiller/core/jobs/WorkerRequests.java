package dev.tiller.core.jobs;

import dev.tiller.core.decision.ProposedState;
import dev.tiller.core.jobs.counted.SlotReservations;
import dev.tiller.core.model.Constraint;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.StopReason;
import dev.tiller.core.placement.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Describes a job's vacancies to the {@code Placer}. */
final class WorkerRequests {
  private WorkerRequests() {}

  /** Returns one request for each revision that has vacancies, that of the stable version first. */
  static List<WorkerRequest> createRequests(
      ProposedState proposed, JobGoal goal, TrackedJob tracked) {
    if (!Vacancies.hasAny(goal, tracked.table)) {
      return List.of();
    }
    if (goal.getSpec().getGang()) {
      return List.of(createGangRequest(proposed, goal));
    }
    WorkerRequest stable =
        createRequest(proposed, goal, tracked, Vacancies.ofStable(goal, tracked.table));
    WorkerRequest target =
        createRequest(proposed, goal, tracked, Vacancies.ofTarget(goal, tracked.table));
    if (stable == null || target == null) {
      return List.of(Objects.requireNonNull(stable == null ? target : stable));
    }
    return List.of(stable, target);
  }

  private static WorkerRequest createGangRequest(ProposedState proposed, JobGoal goal) {
    List<Slot> slots = goal.job().slots().toList();
    proposed.addWork(slots.size() / 4);
    return new WorkerRequest(
        goal.job().name(),
        goal.target().getRevision(),
        goal.getSpec(),
        goal.getSpec().getCount(),
        slots.stream()
            .filter(goal::isAvoidingWorker)
            .map(slot -> slot.getLastEnd().getWorkerId())
            .toList(),
        /* failedWorkerIds= */ List.of(),
        /* hasVacatedWorker= */ false,
        /* isPinned= */ false,
        _ -> true,
        /* hasBoundSlot= */ null,
        "");
  }

  /**
   * Returns null if there is no vacancy. Slots that volumes pin are requested once no other waits;
   * until then they take those of the offered workers that are theirs. Slots on their last attempt
   * come before those, but after the others, which need not avoid their workers.
   */
  static @Nullable WorkerRequest createRequest(
      ProposedState proposed, JobGoal goal, TrackedJob tracked, Vacancies vacancies) {
    if (vacancies.countTasks() == 0) {
      return null;
    }
    List<Integer> avoidedWorkerIds = new ArrayList<>();
    List<Integer> failedWorkerIds = new ArrayList<>();
    boolean hasVacatedWorker = false;
    List<String> pinnedWorkerNames = new ArrayList<>();
    int examinedCount = 0;
    for (int index = vacancies.findNext(0);
        index >= 0 && examinedCount < goal.getVacancyWindow();
        index = vacancies.findNext(index + 1)) {
      examinedCount++;
      Slot slot = goal.job().slots().get(index);
      if (slot != null && goal.isPinned(slot)) {
        pinnedWorkerNames.add(slot.getVolume().getWorkerName());
      } else if (slot != null && goal.isAvoidingWorker(slot)) {
        (goal.isOnLastAttempt(slot) ? failedWorkerIds : avoidedWorkerIds)
            .add(slot.getLastEnd().getWorkerId());
      } else if (slot != null && slot.getLastEnd().getReason() == StopReason.UPDATED) {
        hasVacatedWorker = true;
      }
    }
    proposed.addWork(examinedCount / 4 + pinnedWorkerNames.size());
    JobSpec spec = vacancies.version().getSpec();
    boolean isPinned = pinnedWorkerNames.size() == examinedCount;
    int slotCount = vacancies.countSlots() - pinnedWorkerNames.size();
    if (pinnedWorkerNames.size() + failedWorkerIds.size() < examinedCount) {
      slotCount -= failedWorkerIds.size();
      failedWorkerIds.clear();
    }
    var reservations = new SlotReservations(proposed, goal, tracked);
    if (!isPinned) {
      avoidedWorkerIds.addAll(reservations.listWorkersOfRemovedSlots(spec));
    }

    IntPredicate hasBoundSlot = null;
    if (goal.strategy().hasSlotPerWorker()) {
      hasBoundSlot = vacancies::containsSlot;
    } else if (!pinnedWorkerNames.isEmpty()) {
      hasBoundSlot = workerId -> !reservations.listPinnedVacancies(workerId).isEmpty();
    }
    return new WorkerRequest(
        goal.job().name(),
        vacancies.version().getRevision(),
        isPinned ? constrainToWorkers(spec, pinnedWorkerNames) : spec,
        Math.min(vacancies.countTasks(), isPinned ? examinedCount : slotCount),
        avoidedWorkerIds,
        failedWorkerIds,
        hasVacatedWorker,
        isPinned,
        goal.strategy().hasSlotPerWorker()
            ? vacancies::containsSlot
            : workerId -> isPinned || reservations.acceptsWorker(workerId, vacancies),
        hasBoundSlot,
        isPinned ? "" : reservations.describeReservations(vacancies));
  }

  private static JobSpec constrainToWorkers(JobSpec spec, List<String> workerNames) {
    JobSpec.Builder constrained = spec.toBuilder();
    constrained
        .getPlacementBuilder()
        .addConstraints(
            0,
            Constraint.newBuilder()
                .setAttribute("name")
                .setOperator(Constraint.Operator.IN)
                .addAllValues(workerNames.stream().distinct().toList()));
    return constrained.build();
  }
}
