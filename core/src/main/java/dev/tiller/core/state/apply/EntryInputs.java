package dev.tiller.core.state.apply;

import dev.tiller.core.model.Entry;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobWrite;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.Slots;
import dev.tiller.core.model.Transaction;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Verifies the jobs and workers that an entry was decided on, without a second replica. */
public final class EntryInputs {
  /** The slots of a job have one checksum, and a job can be written by every entry. */
  private static final int MAX_VERIFIED_SLOT_COUNT = 256;

  private EntryInputs() {}

  /** {@code state} is the committed state that precedes {@code entry}. */
  public static boolean areIntact(ClusterState state, Entry entry) {
    Set<String> jobNames = new HashSet<>();
    Set<Integer> workerIds = new HashSet<>();
    for (Transaction transaction : entry.getTransactionsList()) {
      transaction.getPutWorkersList().forEach(worker -> workerIds.add(worker.getId()));
      workerIds.addAll(transaction.getDeletedWorkerIdsList());
      for (JobWrite write : transaction.getJobWritesList()) {
        jobNames.add(write.getName());
        Optional.ofNullable(JobSpecs.findTemplateName(write.getName())).ifPresent(jobNames::add);
        for (Slot slot : write.getPutSlotsList()) {
          Slots.getLiveTasks(slot).forEach(task -> workerIds.add(task.getWorkerId()));
        }
      }
    }
    return jobNames.stream().map(state::findJob).allMatch(EntryInputs::isIntact)
        && workerIds.stream()
            .map(state::findWorker)
            .allMatch(worker -> worker == null || worker.hasIntactRecord());
  }

  private static boolean isIntact(@Nullable JobState job) {
    return job == null
        || (job.hasIntactDefinition()
            && (job.slots().size() > MAX_VERIFIED_SLOT_COUNT || job.hasIntactSlots()));
  }
}
