package dev.tiller.core.state;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import org.jspecify.annotations.Nullable;

/**
 * Derived: what the jobs of a namespace may occupy, whether or not their tasks are placed. See
 * journal/namespaces.md.
 *
 * @param cpuMillisPerWorker of system jobs, which count for every worker
 */
public record NamespaceUsage(
    int jobCount,
    long cpuMillis,
    long memoryMib,
    long cpuMillisPerWorker,
    long memoryMibPerWorker) {
  public static final NamespaceUsage EMPTY = new NamespaceUsage(0, 0, 0, 0, 0);

  private static final NamespaceUsage IDLE_JOB = new NamespaceUsage(1, 0, 0, 0, 0);

  static NamespaceUsage ofJob(@Nullable JobState job) {
    if (job == null || !job.isVisible()) {
      return EMPTY;
    }
    Job record = job.job();
    JobSpec spec = job.getSpec();
    if (record.getStopped() || record.getFinishedAtMs() != 0 || JobSpecs.isTemplate(spec)) {
      return IDLE_JOB;
    }
    long cpuMillis = spec.getTask().getResources().getCpuMillis();
    long memoryMib = spec.getTask().getResources().getMemoryMib();
    if (record.hasRollout() && record.getRollout().getStatus() != Rollout.Status.SUCCEEDED) {
      // Any slot may still run an earlier version of this run, or be reverted to it.
      for (JobVersion version : job.versions()) {
        Resources earlier = version.getSpec().getTask().getResources();
        if ((earlier.getCpuMillis() > cpuMillis || earlier.getMemoryMib() > memoryMib)
            && mayHaveTasks(record, version)) {
          cpuMillis = Math.max(cpuMillis, earlier.getCpuMillis());
          memoryMib = Math.max(memoryMib, earlier.getMemoryMib());
        }
      }
    }
    long slotCount = (long) spec.getCount() + spec.getUpdate().getMaxSurge();
    return spec.getType() == JobType.SYSTEM
        ? new NamespaceUsage(1, 0, 0, cpuMillis, memoryMib)
        : new NamespaceUsage(1, slotCount * cpuMillis, slotCount * memoryMib, 0, 0);
  }

  private static boolean mayHaveTasks(Job job, JobVersion version) {
    return job.getStableVersion() != 0
        ? version.getVersion() >= job.getStableVersion()
        : version.getRevision() == JobSpecs.computeRevision(version.getSpec(), job.getRunId());
  }

  public long getTotalCpuMillis(int workerCount) {
    return cpuMillis + cpuMillisPerWorker * workerCount;
  }

  public long getTotalMemoryMib(int workerCount) {
    return memoryMib + memoryMibPerWorker * workerCount;
  }

  NamespaceUsage replaceUsage(NamespaceUsage removed, NamespaceUsage added) {
    return new NamespaceUsage(
        jobCount - removed.jobCount + added.jobCount,
        cpuMillis - removed.cpuMillis + added.cpuMillis,
        memoryMib - removed.memoryMib + added.memoryMib,
        cpuMillisPerWorker - removed.cpuMillisPerWorker + added.cpuMillisPerWorker,
        memoryMibPerWorker - removed.memoryMibPerWorker + added.memoryMibPerWorker);
  }
}
