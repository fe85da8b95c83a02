package dev.tiller.core.state.apply;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.Slot;
import dev.tiller.core.model.WorkerReports;
import dev.tiller.core.state.AssignedSlot;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import dev.tiller.core.state.WorkerState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads into the processor's cache the records that a batch of reports will read, and has no other
 * effect. Recording a report follows one chain of references, and waits for memory at each link.
 * Each loop here follows one link of all chains, so that the processor overlaps those waits. See
 * journal/leader-capacity.md.
 */
public final class ReportPrefetcher {
  /** A smaller batch has too few loads to overlap. */
  private static final int MIN_WORKER_COUNT = 4;

  // The compiler would remove a load whose value is unused.
  @SuppressWarnings("UnusedVariable")
  private static volatile long loadedSum;

  private ReportPrefetcher() {}

  public static void loadRecords(ClusterState state, List<WorkerReports> batch) {
    if (batch.size() < MIN_WORKER_COUNT) {
      return;
    }
    @Nullable WorkerState[] workers = new WorkerState[batch.size()];
    for (int index = 0; index < workers.length; index++) {
      workers[index] = state.findWorker(batch.get(index).getSession().getWorkerId());
    }
    long sum = loadTaskIndexes(workers);
    List<Slot> slots = new ArrayList<>(workers.length);
    List<String> jobNames = new ArrayList<>(workers.length);
    for (int index = 0; index < workers.length; index++) {
      WorkerState worker = workers[index];
      WorkerReports reports = batch.get(index);
      for (int position = 0; worker != null && position < reports.getReportsCount(); position++) {
        AssignedSlot assigned = worker.findSlotOfTask(reports.getReports(position).getTaskId());
        if (assigned != null) {
          slots.add(assigned.slot());
          jobNames.add(assigned.jobName());
        }
      }
    }
    loadedSum = sum + loadTasks(slots) + loadJobs(state, jobNames);
  }

  private static long loadTaskIndexes(@Nullable WorkerState[] workers) {
    long sum = 0;
    for (WorkerState worker : workers) {
      sum += worker == null ? 0 : worker.loadArrayHeaders();
    }
    for (WorkerState worker : workers) {
      sum += worker == null ? 0 : worker.loadArrayElements();
    }
    return sum;
  }

  private static long loadTasks(List<Slot> slots) {
    long sum = 0;
    for (Slot slot : slots) {
      sum += slot.getIndex();
    }
    for (Slot slot : slots) {
      sum += slot.getTask().getId() + slot.getTask().getPortsCount() + slot.getPredecessorsCount();
    }
    return sum;
  }

  private static long loadJobs(ClusterState state, List<String> names) {
    long sum = 0;
    for (String name : names) {
      sum += name.length();
    }
    List<JobState> jobs = state.jobs.findCandidates(names);
    for (JobState job : jobs) {
      sum += job.record().getVersion() + job.versions().size() + job.slots().getRootLength();
      sum += job.storedSummary() == null ? 0 : job.storedSummary().runningCount();
    }
    for (JobState job : jobs) {
      sum += job.record().getRollout().getVersion() + getNewestSpec(job).getCount();
    }
    for (JobState job : jobs) {
      JobSpec spec = getNewestSpec(job);
      sum += spec.getTask().getResources().getCpuMillis() + spec.getUpdate().getMaxSurge();
    }
    return sum;
  }

  private static JobSpec getNewestSpec(JobState job) {
    return job.versions().isEmpty()
        ? JobSpec.getDefaultInstance()
        : job.versions().getLast().getSpec();
  }
}
