package dev.tiller.core.state;

import dev.tiller.core.model.Job;
import dev.tiller.core.model.JobSpec;
import dev.tiller.core.model.JobSpecs;
import dev.tiller.core.model.JobType;
import dev.tiller.core.model.JobVersion;
import dev.tiller.core.model.Resources;
import dev.tiller.core.model.Rollout;
import dev.tiller.core.state.ExcessUsage.Allowance;
import org.jspecify.annotations.Nullable;

/**
 * Derived: what the jobs of a namespace may occupy, whether or not their tasks are placed, and what
 * their live tasks hold beyond that. See journal/namespaces.md.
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

  /** What a job's record and versions request, whatever its slots hold. */
  record Request(NamespaceUsage usage, Allowance allowance) {
    private static final Request NONE = new Request(EMPTY, Allowance.NONE);

    static Request ofJob(@Nullable JobState job) {
      if (job == null) {
        return NONE;
      }
      NamespaceUsage usage = ofRequests(job);
      return new Request(usage, usage.getAllowance(job));
    }
  }

  static NamespaceUsage ofJob(@Nullable JobState job, Request request, ExcessUsage excess) {
    if (job == null) {
      return EMPTY;
    }
    NamespaceUsage requested = request.usage();
    Allowance allowance = request.allowance();
    if (allowance.slotCount() > 0) {
      return requested.raiseTo(
          (long) allowance.slotCount() * allowance.cpuMillis() + excess.cpuMillis(),
          (long) allowance.slotCount() * allowance.memoryMib() + excess.memoryMib());
    }
    JobSummary summary = job.getSummary();
    return allowance.slotCount() == Allowance.PER_WORKER
        ? requested.raiseTo(excess.cpuMillis(), excess.memoryMib())
        : requested.raiseTo(summary.heldCpuMillis(), summary.heldMemoryMib());
  }

  private NamespaceUsage raiseTo(long minCpuMillis, long minMemoryMib) {
    return minCpuMillis <= cpuMillis && minMemoryMib <= memoryMib
        ? this
        : new NamespaceUsage(
            jobCount,
            Math.max(cpuMillis, minCpuMillis),
            Math.max(memoryMib, minMemoryMib),
            cpuMillisPerWorker,
            memoryMibPerWorker);
  }

  /** This must be the result of {@link #ofRequests} for {@code job}. */
  private Allowance getAllowance(JobState job) {
    if (cpuMillisPerWorker != 0 || memoryMibPerWorker != 0) {
      return new Allowance(
          Allowance.PER_WORKER, (int) cpuMillisPerWorker, (int) memoryMibPerWorker);
    } else if ((cpuMillis == 0 && memoryMib == 0) || job.getSpec().getParallelism() > 0) {
      // Under a parallelism, any slot may start, but only in place of another.
      return Allowance.NONE;
    }
    int slotCount = (int) countSlots(job.getSpec());
    Resources size = job.getSpec().getTask().getResources();
    return hasStableRevision(job)
        ? new Allowance(slotCount, size.getCpuMillis(), size.getMemoryMib())
        : new Allowance(slotCount, (int) (cpuMillis / slotCount), (int) (memoryMib / slotCount));
  }

  private static boolean hasStableRevision(JobState job) {
    JobVersion stable = job.findVersion(job.record().getStableVersion());
    return stable != null && stable.getRevision() == job.getCurrentVersion().getRevision();
  }

  private static NamespaceUsage ofRequests(JobState job) {
    if (!job.isVisible()) {
      return EMPTY;
    }
    Job record = job.record();
    JobSpec spec = job.getSpec();
    if (record.getStopped() || record.getFinishedAtMs() != 0 || JobSpecs.isTemplate(spec)) {
      return IDLE_JOB;
    }
    long cpuMillis = spec.getTask().getResources().getCpuMillis();
    long memoryMib = spec.getTask().getResources().getMemoryMib();
    long slotCount = countSlots(spec);
    long largerSlotCount = 0;
    if (record.hasRollout()
        && (record.getRollout().getStatus() != Rollout.Status.SUCCEEDED
            || record.getStableVersion() != record.getVersion())) {
      // Any slot may still run an earlier version of this run, or be reverted to it.
      for (JobVersion version : job.versions()) {
        Resources earlier = version.getSpec().getTask().getResources();
        if ((earlier.getCpuMillis() > cpuMillis || earlier.getMemoryMib() > memoryMib)
            && mayHaveTasks(record, version)) {
          cpuMillis = Math.max(cpuMillis, earlier.getCpuMillis());
          memoryMib = Math.max(memoryMib, earlier.getMemoryMib());
        }
        Resources size = spec.getTask().getResources();
        if (earlier.getCpuMillis() > size.getCpuMillis()
            || earlier.getMemoryMib() > size.getMemoryMib()) {
          boolean isBounded =
              version.getSpec().getType() != JobType.SYSTEM
                  && job.findVersion(version.getVersion() - 1) != null;
          largerSlotCount =
              Math.max(largerSlotCount, isBounded ? countSlots(version.getSpec()) : slotCount);
        }
      }
    }
    // A return to the stable version starts no larger task, so only the existing ones count so.
    long largeCount = hasStableRevision(job) ? Math.min(slotCount, largerSlotCount) : slotCount;
    long otherCount = slotCount - largeCount;
    Resources resources = spec.getTask().getResources();
    return spec.getType() == JobType.SYSTEM
        ? new NamespaceUsage(1, 0, 0, cpuMillis, memoryMib)
        : new NamespaceUsage(
            1,
            largeCount * cpuMillis + otherCount * resources.getCpuMillis(),
            largeCount * memoryMib + otherCount * resources.getMemoryMib(),
            0,
            0);
  }

  private static long countSlots(JobSpec spec) {
    return (long) JobSpecs.countConcurrentSlots(spec) + spec.getUpdate().getMaxSurge();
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
