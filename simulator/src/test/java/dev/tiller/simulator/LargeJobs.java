package dev.tiller.simulator;

import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.state.ClusterState;
import dev.tiller.core.state.JobState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Derives from the log which jobs are placed as bulk work, and since when each job has waited. */
final class LargeJobs {
  private static final int BULK_TASK_COUNT = 512;

  private final Set<String> largeNames = new TreeSet<>();

  /** The entry since which each job has had slots without a record. */
  private final Map<String, Long> vacancySequences = new HashMap<>();

  /** Call it after each write of the job. */
  void recordWrite(String jobName, ClusterState state, long sequence) {
    JobState job = state.findVisibleJob(jobName);
    int vacancyCount = job == null ? 0 : countVacancies(job);
    if (vacancyCount <= 0) {
      largeNames.remove(jobName);
      vacancySequences.remove(jobName);
      return;
    }
    vacancySequences.putIfAbsent(jobName, sequence);
    if (vacancyCount > BULK_TASK_COUNT) {
      largeNames.add(jobName);
    }
  }

  /** A job stays large until its last task is placed. */
  boolean isLarge(String jobName) {
    return largeNames.contains(jobName);
  }

  /** Returns the large jobs that rank before {@code job}, or began to wait in the same entry. */
  List<JobState> listJobsBefore(ClusterState state, JobState job) {
    return largeNames.stream()
        .filter(name -> !name.equals(job.name()))
        .map(state::findVisibleJob)
        .filter(large -> large != null && mayGoBefore(large, job))
        .toList();
  }

  private boolean mayGoBefore(JobState large, JobState job) {
    if (large.getSpec().getPriority() != job.getSpec().getPriority()) {
      return large.getSpec().getPriority() > job.getSpec().getPriority();
    }
    if (job.getSpec().getType() == JobType.SYSTEM) {
      return false;
    }
    return large.record().getWaitingSinceUs() != 0
        ? large.record().getWaitingSinceUs() < job.record().getWaitingSinceUs()
        : vacancySequences.get(large.name()) <= vacancySequences.getOrDefault(job.name(), 0L);
  }

  static int countVacancies(JobState job) {
    JobSpec spec = job.getSpec();
    return job.record().getStopped()
            || JobSpecs.isTemplate(spec)
            || spec.getType() == JobType.SYSTEM
        ? 0
        : spec.getCount() - job.slots().size();
  }
}
